package store_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
)

// requireBalances reads every other balance entry of every third ledger in one call, which spans all stores.
func requireBalances(t *testing.T, s *testStore, source *segmenttest.Chain) {
	t.Helper()
	requireLedger(t, s, source, 4) // so that one selection is answered from the cache
	var selections []reader.BalanceSelection
	expected, actual := map[chain.Sequence]map[string][]byte{}, map[chain.Sequence]map[string][]byte{}
	for sequence := chain.Sequence(1); sequence <= source.GetRange().Last; sequence += 3 {
		entries, err := ledgerview.GetFinalEntries(source.GetLedger(sequence).Meta, ledgerview.IsBalanceKey)
		require.NoError(t, err)
		selection := reader.BalanceSelection{Ledger: sequence}
		expected[sequence], actual[sequence] = map[string][]byte{}, map[string][]byte{}
		for ledgerKey, entry := range entries {
			owner, _ := ledgerview.GetOwner([]byte(ledgerKey))
			if selection.Owners = append(selection.Owners, owner); len(selection.Owners)%2 == 1 {
				selection.Keys, expected[sequence][ledgerKey] = append(selection.Keys, index.NewEntryKey([]byte(ledgerKey))), entry
			}
		}
		selections = append(selections, selection)
	}
	versions, err := s.reader.ReadBalances(t.Context(), selections)
	require.NoError(t, err)
	for _, version := range versions {
		actual[version.Ledger][string(version.Key)] = version.Entry
	}
	if len(versions) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: the %d balance entries differ from those of the source", s.Name, len(versions))
	}
}
