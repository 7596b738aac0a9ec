package horizon

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestCacheKeepsOnlyWholeLedgersWithinItsCapacity(t *testing.T) {
	descending := NewSelection(Payments)
	descending.Account, descending.IsDescending = new([32]byte), true
	newRecords := func(sequence chain.Sequence) []*Record {
		id := NewTransactionID(sequence, 0)
		return []*Record{{ID: id + 3}, {ID: id + 2}, {ID: id + 1}}
	}
	cache := NewCache(2 * computeCachedBytes(newRecords(0)))
	for sequence := chain.Sequence(5); sequence <= 7; sequence++ {
		cache.AddRecords(&descending, &Ledger{Sequence: sequence}, newRecords(sequence))
	}
	partial, withFailed := descending, descending
	partial.Advance(newRecords(8)[0].ID)
	cache.AddRecords(&partial, &Ledger{Sequence: 8}, newRecords(8)[1:])
	withFailed.IncludesFailed = true
	if cache.GetLedger(&descending, 5) != nil || cache.GetLedger(&descending, 8) != nil || cache.GetLedger(&withFailed, 7) != nil {
		t.Error("expected no entry for the oldest ledger, for a part of a ledger, or for another selection")
	}
	ascending := descending
	ascending.IsDescending = false
	ascending.Advance(NewTransactionID(6, 0) + 1)
	var actual []ID
	for record, err := range cache.GetLedger(&ascending, 6).ListRecords(ascending) {
		require.NoError(t, err)
		actual = append(actual, record.ID-NewTransactionID(6, 0))
	}
	if expected := []ID{2, 3}; !slices.Equal(expected, actual) {
		t.Errorf("expected the operations %v, actual %v", expected, actual)
	}
}
