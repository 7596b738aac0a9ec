package laketest

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ReplayArchive returns the ledgers from 2 of a generated archive, with the meta that execution gives.
func ReplayArchive(t testing.TB, directory, passphrase string) *Chain {
	t.Helper()
	chains, err := recording.Read(directory)
	require.NoError(t, err)
	recloser, err := replay.OpenRecloser(t.Context(), replay.Options{Passphrase: passphrase}, nil, nil)
	require.NoError(t, err)
	defer recloser.Close()
	c := &Chain{Path: directory, Passphrase: passphrase}
	for index := range chains[0].Ledgers {
		ledger, err := recloser.CloseLedger(&chains[0].Ledgers[index], nil)
		if require.NoError(t, err); ledger.Sequence > 1 {
			c.Ledgers, c.RecordedMeta = append(c.Ledgers, ledger), append(c.RecordedMeta, ledger.Meta)
		}
	}
	c.Genesis, err = c.FindGenesis(passphrase, "")
	require.NoError(t, err)
	return c
}

// AppendUpgrade appends a ledger without transactions to c, which starts at ledger 2 and ends below
// protocol 20. That ledger repeats the upgrade by which recorded leaves the protocols that replay executes.
func (c *Chain) AppendUpgrade(t testing.TB, recorded *Chain) {
	t.Helper()
	prover, err := meta.NewProver(archive.ComputeNetworkID(c.Passphrase), c.Genesis.Version, c.Genesis.Entries)
	require.NoError(t, err)
	defer prover.Close()
	for index := range c.Ledgers {
		require.NoError(t, prover.Prove(&c.Ledgers[index]))
	}
	var template, previous xdr.LedgerCloseMeta
	require.NoError(t, template.UnmarshalBinary(recorded.Ledgers[slices.IndexFunc(recorded.Ledgers, func(ledger chain.Ledger) bool {
		header, _ := archive.ParseHeader(ledger.Header)
		return !replay.IsProtocolSupported(header.Version)
	})].Meta))
	require.NoError(t, previous.UnmarshalBinary(c.Ledgers[len(c.Ledgers)-1].Meta))
	header, previousHash := previous.LedgerHeaderHistoryEntry().Header, previous.LedgerHash()
	header.LedgerSeq++
	upgrade := template.UpgradesProcessing()[0]
	for _, change := range upgrade.Changes {
		for _, entry := range []*xdr.LedgerEntry{change.Created, change.State, change.Updated} {
			if entry != nil {
				entry.LastModifiedLedgerSeq = header.LedgerSeq
			}
		}
	}
	header.LedgerVersion, header.PreviousLedgerHash, header.TxSetResultHash = *upgrade.Upgrade.NewLedgerVersion, previousHash, sha256.Sum256(make([]byte, 4))
	header.ScpValue = xdr.StellarValue{TxSetHash: sha256.Sum256(previousHash[:]), CloseTime: header.ScpValue.CloseTime + 5, Upgrades: []xdr.UpgradeType{Encode(t, upgrade.Upgrade)}}
	c.appendLedger(t, prover, header, func(entry xdr.LedgerHeaderHistoryEntry) xdr.LedgerCloseMeta {
		return xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{LedgerHeader: entry, TxSet: xdr.TransactionSet{PreviousLedgerHash: previousHash}, UpgradesProcessing: []xdr.UpgradeEntryMeta{upgrade}}}
	})
}
