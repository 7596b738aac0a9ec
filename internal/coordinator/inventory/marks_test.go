package inventory

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

func TestEqualCopiesInheritAMark(t *testing.T) {
	table, stores := newTestTable(3)
	receipt := &chain.Receipt{Range: table.size.Range(2)}
	for i, store := range stores {
		table.AddCopy(time.Time{}, store, receipt.Range, receipt)
		table.SetMarked(store, receipt.Range, i == 1)
		if i == 0 && store.HasMarks(receipt.Range.Last) {
			t.Fatal("a segment that no holder has marked gets a mark")
		}
	}
	for _, store := range []*Store{stores[0], stores[2]} {
		if actual := store.TakeMarks(receipt.Range.Last); !slices.Equal(actual, []chain.SegmentID{receipt.GetSegmentID()}) {
			t.Errorf("marks of %s: expected that of %s, actual %v", store.Name, receipt.Range, actual)
		}
	}
}
