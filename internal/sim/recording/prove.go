package recording

import (
	"errors"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// Genesis is the state after ledger 1.
type Genesis struct {
	Version uint32
	Entries [][]byte // LedgerEntry values
}

// FindGenesis returns the state from which c starts, or nil if c starts after
// ledger 2 or from a ledger 1 that neither the passphrase nor genesisDirectory, which may be empty, gives.
func (c *Chain) FindGenesis(passphrase, genesisDirectory string) (*Genesis, error) {
	first := &c.Ledgers[0]
	hash := first.PreviousHash
	if first.Sequence == 1 {
		hash = first.Hash
	}
	if hash == replay.ComputeGenesisHash(passphrase) {
		root, err := replay.ComputeGenesisEntry(passphrase)
		return &Genesis{Entries: [][]byte{root}}, err
	}
	if first.Sequence != 2 || genesisDirectory == "" || first.Meta == nil {
		return nil, nil
	}
	entries, err := ReadGenesis(genesisDirectory, hash)
	if entries == nil {
		return nil, err
	}
	var parsed ledgermeta.Ledger
	if err := parsed.ParseValid(first.Meta); err != nil {
		return nil, err
	}
	// Ledger 1 has the protocol of ledger 2, unless that upgrades from protocol 0.
	genesis := &Genesis{Version: xdr.LedgerHeaderHistoryEntryView(first.Header).MustHeader().MustLedgerVersion().MustValue(), Entries: entries}
	for _, upgrade := range parsed.Upgrades {
		if xdr.LedgerUpgradeView(upgrade.Upgrade).MustType() == xdr.LedgerUpgradeTypeLedgerUpgradeVersion {
			genesis.Version = 0
		}
	}
	return genesis, nil
}

// ProofResult is the outcome of [Chain.ProveMeta].
type ProofResult struct {
	// Checked holds the ledgers whose meta passed.
	Checked []chain.Ledger
	// HasCompleteState is set if their header hashes were reproduced. Otherwise only their STATE entries were compared.
	HasCompleteState bool
	// Mismatches has an element for each ledger that failed. With complete state, the first ends the chain.
	Mismatches []*engine.InvalidMetaError
}

// ProveMeta closes the ledgers of c from their meta. genesis is the result of FindGenesis.
func (c *Chain) ProveMeta(passphrase string, genesis *Genesis) (result ProofResult, err error) {
	if c.Archive != nil {
		return result, errors.New("an archive has no meta")
	}
	networkID := archive.ComputeNetworkID(passphrase)
	check := (&meta.PartialChecker{NetworkID: networkID}).Check
	if result.HasCompleteState = genesis != nil; genesis != nil {
		prover, err := meta.NewProver(networkID, genesis.Version, genesis.Entries)
		if err != nil {
			return result, fmt.Errorf("close ledger 1: %w", err)
		}
		defer prover.Close()
		check = prover.Prove
	}
	for _, ledger := range c.Ledgers {
		if ledger.Sequence > 1 { // FindGenesis has compared the hash of ledger 1.
			err = check(&ledger)
		}
		invalid, isInvalid := errors.AsType[*engine.InvalidMetaError](err)
		switch {
		case err == nil:
			result.Checked = append(result.Checked, ledger)
		case !isInvalid:
			return result, err
		default:
			if result.Mismatches = append(result.Mismatches, invalid); result.HasCompleteState {
				return result, nil
			}
		}
	}
	return result, nil
}
