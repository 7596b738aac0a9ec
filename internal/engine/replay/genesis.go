package replay

import (
	"crypto/ed25519"
	"fmt"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	genesisTotalCoins   = 1_000_000_000_000_000_000
	genesisBaseFee      = 100
	genesisBaseReserve  = 100_000_000
	genesisMaxTxSetSize = 100
)

// ComputeGenesisHash returns the hash of ledger 1 of the network with the given passphrase.
func ComputeGenesisHash(passphrase string) chain.Hash { return ComputeGenesis(passphrase).Hash }

// ComputeGenesis returns ledger 1 of the network with the given passphrase, with its meta.
func ComputeGenesis(passphrase string) chain.Ledger {
	c := newCloser(Options{Passphrase: passphrase})
	defer c.close()
	genesis, err := c.closeGenesis(newGenesisHeader())
	if err != nil {
		panic(fmt.Sprintf("close genesis in memory: %v", err))
	}
	return genesis
}

// ComputeGenesisEntry returns the xdr(LedgerEntry) of the root account, the only
// entry of ledger 1. No meta records its creation.
func ComputeGenesisEntry(passphrase string) ([]byte, error) {
	producer, _, err := NewProducer(Options{Passphrase: passphrase})
	if err != nil {
		return nil, err
	}
	defer producer.Close()
	// The entry type and the public key type of an account's key are both 0.
	return producer.GetEntry(append(make([]byte, 8), deriveRootAccount(passphrase)[:]...))
}

func deriveRootAccount(passphrase string) *envelope.AccountID {
	networkID := archive.ComputeNetworkID(passphrase)
	return (*envelope.AccountID)(ed25519.NewKeyFromSeed(networkID[:]).Public().(ed25519.PublicKey))
}

func newGenesisHeader() header {
	return header{
		sequence:     1,
		value:        newConsensusValue(chain.Hash{}, 0, nil),
		totalCoins:   genesisTotalCoins,
		baseFee:      genesisBaseFee,
		baseReserve:  genesisBaseReserve,
		maxTxSetSize: genesisMaxTxSetSize,
		extension:    []byte(emptyExtension),
	}
}

// closeGenesis closes ledger 1, which creates the root account. Its meta has no transactions.
func (c *closer) closeGenesis(genesis header) (chain.Ledger, error) {
	c.state.LoadAccount(deriveRootAccount(c.options.Passphrase)).Create(genesis.totalCoins, 0)
	c.state.EndStep(uint32(genesis.sequence), nil)
	c.state.Commit()
	ledger, err := c.sealLedger(&genesis)
	if err == nil && !c.options.SkipMeta {
		ledger.Meta = encodeMeta(&ledger, []byte(emptyList), []byte(emptyList))
	}
	return ledger, err
}
