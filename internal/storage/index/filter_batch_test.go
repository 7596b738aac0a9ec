package index

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
)

func TestSortedKeySetsShareTheirReads(t *testing.T) {
	const accountCount = 60_000
	var entries []Entry
	var keySets []KeySet
	expected := map[Key]chain.Sequence{}
	for account := range accountCount {
		keySets = append(keySets, NewTrustLineSet(getTestHash(account)))
		if key := getTrustLineKey(account, 0); account%2 == 0 {
			entries, expected[key] = append(entries, Entry{Key: key, Ledger: 3}, Entry{Key: key, Ledger: 5}, Entry{Key: key, Ledger: 9}), 5
		}
	}
	snapshot, source := newSingleRunSnapshot(t, entries)
	for _, isSorted := range []bool{false, true} {
		if isSorted {
			slices.SortFunc(keySets, func(a, b KeySet) int { return cmp.Compare(a.Key.Prefix, b.Key.Prefix) })
		}
		source.readCount = 0
		if actual, err := snapshot.SearchNewest(keySets, 8); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("sorted %t: expected %d keys at ledger 5, actual %d keys, error %v", isSorted, len(expected), len(actual), err)
		}
	}
	if source.readCount > accountCount/20 {
		t.Errorf("%d sorted key sets took %d reads", accountCount, source.readCount)
	}
}
