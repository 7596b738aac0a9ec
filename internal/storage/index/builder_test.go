package index_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestRunOfASegmentHasEveryKeyOfItsLedgers(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 200, MaxTransactions: 20})
	reader := source.OpenSegment(t, source.GetRange())
	merged, err := index.Open(index.Options{FS: memfs.New(), Directory: "/index"}, nil)
	require.NoError(t, err)
	defer merged.Close()
	run, err := reader.BuildIndexRun()
	require.NoError(t, err)
	require.NoError(t, merged.Add(reader.Info().Receipt.GetSegmentID(), run))

	expected := map[index.Key][]chain.Sequence{}
	for _, ledger := range source.Ledgers {
		addKey := func(key index.Key) { expected[key] = slices.Compact(append(expected[key], ledger.Sequence)) }
		transactions, err := ledgerview.GetTransactions(&ledger, source.NetworkID)
		require.NoError(t, err)
		for _, transaction := range transactions {
			addKey(index.NewTransactionKey(transaction.Hash))
			require.NoError(t, ledgerview.VisitParticipants(transaction.Envelope, func(account [32]byte) { addKey(index.NewAccountKey(account)) }))
		}
		require.NoError(t, ledgerview.VisitChangedKeys(ledger.Meta, func(key []byte) { addKey(index.NewEntryKey(key)) }))
		if snapshot := source.Snapshots[ledger.Sequence]; snapshot != nil {
			for _, bucket := range snapshot.NewBuckets {
				addKey(index.NewBucketKey(bucket.Hash()))
			}
		}
	}
	snapshot := merged.Acquire()
	defer snapshot.Release()
	for key, ledgers := range expected {
		var actual []chain.Sequence
		for ledger, err := range snapshot.Search(key, source.GetRange(), index.Ascending) {
			require.NoError(t, err)
			actual = append(actual, ledger)
		}
		if !slices.Equal(actual, ledgers) {
			t.Fatalf("key %x: expected ledgers %v, actual %v", key, ledgers, actual)
		}
	}
}
