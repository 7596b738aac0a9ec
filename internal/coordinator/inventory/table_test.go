package inventory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

var (
	startTime = time.Unix(1e9, 0)
	laterTime = startTime.Add(uploadGrace)
	fullRange = chain.Range{First: 256, Last: 511}
)

func newTestTable(storeCount int) (*Table, []*Store) {
	table := NewTable(256, 2)
	var stores []*Store
	for i := range storeCount {
		stores = append(stores, table.AddStore(protocol.Member{Name: fmt.Sprint("store-", i)}))
		table.SetCondition(stores[i], Connected)
	}
	return table, stores
}

func addCopies(table *Table, ledgers chain.Range, stores ...*Store) {
	for _, store := range stores {
		table.AddCopy(startTime, store, ledgers, &chain.Receipt{Range: ledgers})
	}
}

func requireActions(t *testing.T, actions []Action, expected ...string) {
	t.Helper()
	var actual []string
	for _, action := range actions {
		verb := map[ActionKind]string{Copy: "copy", CancelCopy: "cancel", Delete: "delete", Verify: "verify"}[action.Kind]
		actual = append(actual, fmt.Sprint(verb, " ", action.Range, " ", action.Store.Name))
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Fatalf("actions: expected %q, actual %q", expected, actual)
	}
}

// planVerified answers the verifications of a Plan, and returns the other actions of that Plan and the next.
func planVerified(table *Table, now time.Time, watermark chain.Sequence) []Action {
	actions := slices.DeleteFunc(table.Plan(now, watermark), func(action Action) bool {
		if action.Kind == Verify {
			table.EndVerification(now, action.Store, action.GetSegmentID(), true)
		}
		return action.Kind == Verify
	})
	if table.completed.IsEmpty() {
		return actions
	}
	return append(actions, planVerified(table, now, watermark)...)
}

func TestMissingReplicaIsCopiedAfterTheUploadGrace(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores[0])
	if last, _ := table.GetCoverage(1, Durable); last != 255 {
		t.Fatalf("one copy is durable through %d", last)
	}
	requireActions(t, table.Plan(startTime, 0))
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-1")
	requireActions(t, table.Plan(laterTime, 0))
	table.EndCopy(laterTime, stores[1], fullRange)
	requireActions(t, table.Plan(laterTime.Add(minCopyBackoff), 0), "copy 256..511 store-1")
}

func TestReplicaIsNotCopiedWhileItsWorkerUploadsIt(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores[0])
	table.SetUploading([]chain.Range{{First: 256, Last: 600}})
	requireActions(t, table.Plan(laterTime, 0))
	table.SetUploading([]chain.Range{{First: 512, Last: 600}})
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-1")
}

func TestShortSegmentsAreDeletedOnlyAfterTheirReplacementIsReplicated(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, chain.Range{First: 256, Last: 300}, stores...)
	addCopies(table, chain.Range{First: 301, Last: 301}, stores...)
	addCopies(table, fullRange, stores[0])
	if last, full := table.GetCoverage(1, Durable); last != 301 || full {
		t.Fatalf("expected short segments through 301, actual %d, full %v", last, full)
	}
	requireActions(t, table.Plan(startTime, 0))
	addCopies(table, fullRange, stores[1])
	requireActions(t, planVerified(table, startTime, 0), "delete 256..300 store-0", "delete 256..300 store-1", "delete 301..301 store-0", "delete 301..301 store-1")
}

func TestOverlappingShortSegmentsLeaveOneChain(t *testing.T) {
	table, stores := newTestTable(2)
	for _, ledgers := range []chain.Range{{First: 256, Last: 270}, {First: 271, Last: 272}, {First: 256, Last: 260}, {First: 261, Last: 280}} {
		addCopies(table, ledgers, stores...)
	}
	requireActions(t, planVerified(table, startTime, 0), "delete 256..270 store-0", "delete 256..270 store-1", "delete 271..272 store-0", "delete 271..272 store-1")
}

func TestAbsentStoreIsReplacedOnlyOnceLost(t *testing.T) {
	table, stores := newTestTable(3)
	addCopies(table, fullRange, stores[0], stores[1])
	table.SetCondition(stores[1], Absent)
	requireActions(t, table.Plan(laterTime, 0))
	table.SetCondition(stores[1], Lost)
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-2")
	addCopies(table, fullRange, stores[2])
	table.SetCondition(stores[1], Connected)
	if actions := planVerified(table, laterTime, 0); len(actions) != 1 || actions[0].Kind != Delete {
		t.Fatalf("expected the surplus copy to be deleted, actual %+v", actions)
	}
}

func TestDrainedStoreIsDispensableAfterItsCopies(t *testing.T) {
	table, stores := newTestTable(3)
	addCopies(table, fullRange, stores[0], stores[1])
	table.SetUsage(stores[0], true, false)
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-2")
	before := table.IsDispensable(stores[0])
	addCopies(table, fullRange, stores[2])
	if before || !table.IsDispensable(stores[0]) {
		t.Fatalf("dispensable before the copy: %v; after: %v", before, table.IsDispensable(stores[0]))
	}
}

func TestConflictingReceiptIsNotRecorded(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores[0])
	if table.AddCopy(startTime, stores[1], fullRange, &chain.Receipt{Range: fullRange, TransactionCount: 1}) || stores[1].SegmentCount != 0 {
		t.Fatal("a different receipt for the same range was accepted")
	}
}
