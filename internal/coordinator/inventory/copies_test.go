package inventory

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const planInterval = 50 * time.Millisecond

// newTableWithLostStore places two replicas of each segment as workers do, and loses the first store.
func newTableWithLostStore(storeCount, segmentCount int) (*Table, []*Store, chain.Sequence) {
	table, stores := newTestTable(storeCount)
	for index := range segmentCount {
		ranked := protocol.RankStores(table.ListStores(), uint64(index))
		addCopies(table, table.size.Range(index), slices.DeleteFunc(slices.Clone(stores), func(store *Store) bool {
			return !slices.Contains(ranked[:2], store.Member)
		})...)
	}
	table.SetCondition(stores[0], Lost)
	return table, stores, table.size.Range(segmentCount - 1).Last
}

func TestSlowCopiesStayWithinTheLimitAndRestoreEveryReplica(t *testing.T) {
	const copyDuration = 1600 * time.Millisecond // of 160 MB at 100 MB/s
	n := newTestNode(t, 12, 3)
	n.upload(1200)
	n.setZoneCondition("zone-0", Lost)
	missingCount := n.CountUnderReplicated()
	queues := map[*Store][]chain.Range{}
	for now := laterTime; n.CountUnderReplicated() > 0; now = now.Add(copyDuration / 2) {
		for _, action := range slices.DeleteFunc(n.Plan(now, n.reported), func(action Action) bool { return action.Kind != Copy }) {
			if queues[action.Store] = append(queues[action.Store], action.Range); len(queues[action.Store]) > maxCopiesInFlight {
				t.Fatalf("queue of %s after %v: expected at most %d copies, actual more", action.Store.Name, now.Sub(laterTime), maxCopiesInFlight)
			}
		}
		for store, queue := range queues {
			if len(queue) > 0 && now.Sub(laterTime)%copyDuration == 0 {
				addCopies(n.Table, queue[0], store)
				queues[store] = queue[1:]
			}
		}
		// The four stores that have lost their partners are the only sources.
		if limit := copyDuration * time.Duration(missingCount) / 4 * 9 / 8; now.Sub(laterTime) > limit {
			t.Fatalf("expected all replicas within %v, actual %d missing", limit, n.CountUnderReplicated())
		}
	}
}

func TestCopiesAreCancelledWhenTheyAreNoLongerNeeded(t *testing.T) {
	for name, change := range map[string]func(*Table, []*Store){
		"the store returns":      func(table *Table, stores []*Store) { table.SetCondition(stores[0], Connected) },
		"replicas is lowered":    func(table *Table, _ []*Store) { table.SetReplicas(1) },
		"the target is drained":  func(table *Table, stores []*Store) { table.SetUsage(stores[2], true, false) },
		"the segment is deleted": func(table *Table, _ []*Store) { table.DeleteSegment(fullRange) },
	} {
		t.Run(name, func(t *testing.T) {
			table, stores := newTestTable(3)
			addCopies(table, fullRange, stores[0], stores[1])
			table.SetCondition(stores[0], Lost)
			requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-2")
			change(table, stores)
			actions := slices.DeleteFunc(table.Plan(laterTime, 0), func(action Action) bool { return action.Kind == Delete })
			requireActions(t, actions, "cancel 256..511 store-2")
		})
	}
}

func TestFailingCopiesBackOffAndDoNotDelayTheOthers(t *testing.T) {
	const duration, failingCount = 10 * time.Minute, 300
	table, _, watermark := newTableWithLostStore(3, 900)
	attemptCounts := map[chain.Range]int{}
	for now := laterTime; now.Sub(laterTime) < duration; now = now.Add(planInterval) {
		for _, action := range table.Plan(now, watermark) {
			if table.size.Index(action.Range.First) >= failingCount {
				addCopies(table, action.Range, action.Store)
			} else if attemptCounts[action.Range]++; !table.EndCopy(now, action.Store, action.Range) {
				t.Fatalf("expected the copy of %s to be in flight", action.Range)
			}
		}
	}
	if count := table.CountUnderReplicated(); count != len(attemptCounts) {
		t.Errorf("segments without all replicas: expected the %d failing ones, actual %d", len(attemptCounts), count)
	}
	for ledgers, count := range attemptCounts {
		if count < 10 || count > 16 {
			t.Fatalf("attempts at %s in %v: expected 10 to 16, actual %d", ledgers, duration, count)
		}
	}
}

func TestRangeAboveTheWatermarkIsCopiedBeforeTheRestOfARepair(t *testing.T) {
	table, stores, watermark := newTableWithLostStore(3, 10_000)
	running := table.Plan(laterTime, watermark)
	next := table.size.Range(10_000)
	addCopies(table, next, slices.DeleteFunc(slices.Clone(stores[1:]), func(store *Store) bool { return store == running[0].Store })...)
	addCopies(table, running[0].Range, running[0].Store)
	requireActions(t, table.Plan(laterTime, watermark), "copy "+next.String()+" "+running[0].Store.Name)
}

func TestRangesThatCannotBeCopiedAreNotExaminedAgain(t *testing.T) {
	for _, condition := range []Condition{Absent, Lost} {
		table, stores, watermark := newTableWithLostStore(2, 100)
		table.SetCondition(stores[0], condition)
		requireActions(t, table.Plan(laterTime, watermark))
		if !table.unsettled.IsEmpty() || table.CountUnderReplicated() != 100 {
			t.Fatalf("expected 0 unsettled and 100 under-replicated ranges, actual %d and %d", table.unsettled.GetCardinality(), table.CountUnderReplicated())
		}
		table.SetCondition(stores[0], Lost)
		table.SetCondition(table.AddStore(protocol.Member{Name: "added"}), Connected)
		if actions := table.Plan(laterTime, watermark); len(actions) != maxCopiesInFlight {
			t.Fatalf("copies to an added store: expected %d, actual %d", maxCopiesInFlight, len(actions))
		}
	}
}

func TestCopyGoesToAnotherStoreAfterAFailure(t *testing.T) {
	table, stores := newTestTable(3)
	addCopies(table, fullRange, stores[0])
	failing := table.Plan(laterTime, 0)[0].Store
	healthy := stores[3-slices.Index(stores, failing)]
	table.EndCopy(laterTime, failing, fullRange)
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 "+healthy.Name)
	for index := 2; index < 10; index++ {
		ledgers := table.size.Range(index)
		addCopies(table, ledgers, stores[0])
		requireActions(t, table.Plan(laterTime, 0), "copy "+ledgers.String()+" "+healthy.Name)
	}
}

func TestFailingStoreIsUsedOnlyUntilAnotherReturns(t *testing.T) {
	table, stores := newTestTable(3)
	table.SetCondition(stores[2], Absent)
	addCopies(table, fullRange, stores[0])
	requireActions(t, table.Plan(laterTime, 0), "copy 256..511 store-1")
	table.EndCopy(laterTime, stores[1], fullRange)
	now := laterTime.Add(maxCopyBackoff)
	requireActions(t, table.Plan(now, 0), "copy 256..511 store-1")
	table.SetCondition(stores[2], Connected)
	requireActions(t, table.Plan(now, 0), "copy 256..511 store-2")
	addCopies(table, fullRange, stores[2])
	requireActions(t, table.Plan(now, 0), "cancel 256..511 store-1")
}
