package inventory

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const testSegmentBytes = 1 << 20

// testNode executes the actions of a table. Each step completes those of the previous one.
type testNode struct {
	*Table
	t         *testing.T
	now       time.Time
	zoneCount int
	// capacities holds the size of each store's disk in segments.
	capacities map[*Store]int
	failing    *Store
	// getSize, unless it is nil, gives the bytes of the segment with an index.
	getSize func(index int) int
	pending []Action
	// copyCount counts the copies that have succeeded, and attemptCount all.
	copyCount, attemptCount int
	// maxReceiverCount is the most stores that have copied in one step.
	maxReceiverCount int
}

func newTestNode(t *testing.T, storeCount, zoneCount int) *testNode {
	n := &testNode{Table: NewTable(256, 2), t: t, now: laterTime, zoneCount: zoneCount, capacities: map[*Store]int{}}
	n.addStores(storeCount, 1e6)
	return n
}

func (n *testNode) addStores(count, capacity int) {
	for range count {
		store := n.AddStore(protocol.Member{Name: fmt.Sprint("store-", len(n.stores))})
		if n.zoneCount > 0 {
			n.SetZone(store, fmt.Sprint("zone-", (len(n.stores)-1)%n.zoneCount))
		}
		n.capacities[store] = capacity
		n.SetCondition(store, Connected)
	}
	n.reportUsage()
}

func (n *testNode) reportUsage() {
	for _, store := range n.stores {
		store.StoredBytes = uint64(store.SegmentCount) * testSegmentBytes
		store.FreeBytes = uint64(max(0, n.capacities[store]-store.SegmentCount)) * testSegmentBytes
		n.SetUsage(store, store.Draining, store.FreeBytes == 0)
	}
}

// upload adds up to count segments as workers do, until no group is writable.
func (n *testNode) upload(count int) {
	for range count {
		groups := protocol.RankGroups(n.ListStores(), uint64(len(n.ranges)))
		if len(groups) == 0 {
			return
		}
		n.addSegment(slices.DeleteFunc(slices.Clone(n.stores), func(store *Store) bool { return !slices.Contains(groups[0], store.Member) })...)
	}
}

func (n *testNode) addSegment(holders ...*Store) {
	ledgers := n.size.Range(len(n.ranges))
	for _, store := range holders {
		n.AddCopy(startTime, store, ledgers, &chain.Receipt{Range: ledgers})
	}
	if n.getSize != nil {
		n.SetSize(ledgers, int64(n.getSize(len(n.ranges)-1)))
	}
	n.SetReported(ledgers.Last)
	n.reportUsage()
}

func (n *testNode) step() {
	n.now = n.now.Add(planInterval)
	receivers := map[*Store]bool{}
	for _, action := range n.pending {
		switch {
		case action.Kind == Verify:
			n.EndVerification(n.now, action.Store, action.GetSegmentID(), true)
		case action.Kind == Copy && action.Store == n.failing:
			n.attemptCount++
			n.EndCopy(n.now, action.Store, action.Range)
		case action.Kind == Copy && action.Store.isCopying(action.Range):
			n.copyCount++
			receivers[action.Store] = true
			n.AddCopy(n.now, action.Store, action.Range, &chain.Receipt{Range: action.Range})
		}
	}
	n.maxReceiverCount = max(n.maxReceiverCount, len(receivers))
	n.reportUsage()
	underReplicatedCount, confinedCounts := n.CountUnderReplicated(), n.CountPlacement().ConfinedCounts
	n.pending = n.Plan(n.now, n.reported)
	if n.CountUnderReplicated() > underReplicatedCount {
		n.t.Fatalf("a plan has left %d segments without all replicas", n.CountUnderReplicated())
	}
	for zone, count := range n.CountPlacement().ConfinedCounts {
		if count > confinedCounts[zone] && n.zoneCount > 1 {
			n.t.Fatalf("a plan has left %d segments in %s alone", count, zone)
		}
	}
}

// settle steps until no action is left, and returns the number of steps.
func (n *testNode) settle() (stepCount int) {
	n.t.Helper()
	for idleCount := 0; idleCount < 3; stepCount++ {
		if stepCount > 1000 {
			n.t.Fatalf("expected the moves to end, actual %v", n.pending)
		}
		n.step()
		idleCount++
		if len(n.pending) > 0 {
			idleCount = 0
		}
	}
	return stepCount
}

// requirePlaced checks that each segment is in one group, and that each of stores has about an equal part.
func (n *testNode) requirePlaced(stores ...*Store) {
	n.t.Helper()
	if counts := n.CountPlacement(); counts.MisplacedCount+counts.SharingZoneCount+n.CountUnderReplicated() > 0 {
		n.t.Fatalf("expected every segment in a group across zones, actual %+v and %d under-replicated", counts, n.CountUnderReplicated())
	}
	for _, store := range stores {
		if share := 2 * len(n.ranges) / len(stores); store.SegmentCount < share*3/4 || store.SegmentCount > share*5/4 {
			n.t.Errorf("segments of %s: expected about %d, actual %d", store.Name, share, store.SegmentCount)
		}
	}
}

func (n *testNode) setZoneCondition(zone string, condition Condition) (others []*Store) {
	for _, store := range n.stores {
		if store.Zone == zone {
			n.SetCondition(store, condition)
		} else {
			others = append(others, store)
		}
	}
	return others
}

func TestAddedStoresFillAtOnceFromEveryPartOfHistory(t *testing.T) {
	const segmentCount = 1200
	for _, test := range []struct{ before, after, zoneCount int }{{3, 4, 0}, {4, 12, 0}, {4, 12, 3}, {6, 7, 3}} {
		n := newTestNode(t, test.before, test.zoneCount)
		n.upload(segmentCount)
		if n.settle(); n.copyCount > 0 {
			t.Fatalf("%+v: copies after uploads to the groups: expected 0, actual %d", test, n.copyCount)
		}
		n.addStores(test.after-test.before, 1e6)
		n.settle()
		n.requirePlaced(n.stores...)
		addedCount := test.after - test.before
		if minCount := 2 * segmentCount * addedCount / test.after; n.copyCount > minCount*2 || n.maxReceiverCount < addedCount {
			t.Errorf("%+v: expected about %d copies to all added stores at once, actual %d to %d", test, minCount, n.copyCount, n.maxReceiverCount)
		}
		added := n.stores[len(n.stores)-1]
		var quarterCounts [4]int
		for _, ledgers := range n.ListCopies(added) {
			quarterCounts[n.size.Index(ledgers.First)*4/segmentCount]++
		}
		if slices.Min(quarterCounts[:]) < added.SegmentCount/6 {
			t.Errorf("%+v: expected segments from each quarter of history, actual %v", test, quarterCounts)
		}
	}
}

func TestStoresThatAreAddedInTurnGetEqualBytesWithoutRepeatedMoves(t *testing.T) {
	n := newTestNode(t, 4, 3)
	n.getSize = func(index int) int { return 256 + index*index }
	n.upload(800)
	for range 8 {
		n.addStores(1, 1e6)
		n.Plan(n.now, n.reported)
		for _, store := range n.stores {
			clear(store.copies) // Its copies have not begun.
		}
	}
	n.settle()
	n.requirePlaced()
	for _, store := range n.stores {
		var load int64
		for _, ledgers := range n.ListCopies(store) {
			load += n.GetSegment(ledgers).load
		}
		if share := 2 * n.load / 12; load < share*7/8 || load > share*9/8 {
			t.Errorf("load of %s: expected about %d, actual %d", store.Name, share, load)
		}
	}
	if minCount := 2 * 800 * 8 / 12; n.copyCount > minCount*5/4 {
		t.Errorf("copies: expected about %d, actual %d", minCount, n.copyCount)
	}
}

// Each addition is a plan of its own, and its copies have begun before the next.
func TestStoresThatAreAddedInTurnFillWithoutMovesBetweenTheOldOnes(t *testing.T) {
	const segmentCount = 1200
	n := newTestNode(t, 4, 3)
	n.upload(segmentCount)
	n.settle()
	for range 8 {
		n.addStores(1, 1e6)
		n.step()
	}
	var sentCount, receivedCount int // by the old stores
	for range 1000 {
		for _, action := range slices.DeleteFunc(slices.Clone(n.pending), func(action Action) bool { return action.Kind != Copy }) {
			if slices.ContainsFunc(n.stores[:4], func(store *Store) bool { return store.Member == action.Sources[0] }) {
				sentCount++
			}
			if slices.Contains(n.stores[:4], action.Store) {
				receivedCount++
			}
		}
		n.step()
	}
	n.requirePlaced(n.stores...)
	if minCount := 2 * segmentCount * 8 / 12; sentCount > minCount*7/8 || receivedCount > minCount/20 {
		t.Errorf("the old stores sent %d copies and received %d, expected clearly fewer than %d, and about 0", sentCount, receivedCount, minCount)
	}
}

func TestScatteredSegmentsMoveIntoGroupsAcrossZonesDuringASync(t *testing.T) {
	const storeCount, segmentCount = 12, 1320
	n := newTestNode(t, storeCount, 3)
	n.SetSyncing(true)
	for index := range segmentCount {
		n.addSegment(n.stores[index%storeCount], n.stores[(index+1+index/storeCount%(storeCount-1))%storeCount])
	}
	if counts := n.CountPlacement(); counts.SharingZoneCount == 0 || counts.ConfinedCounts["zone-0"] == 0 {
		t.Fatalf("expected segments in one zone, actual %+v", counts)
	}
	n.settle()
	n.requirePlaced(n.stores...)
	pairs := map[string]bool{}
	for _, segments := range n.ranges {
		pairs[min(segments[0].holders[0].Name, segments[0].holders[1].Name)+max(segments[0].holders[0].Name, segments[0].holders[1].Name)] = true
	}
	if len(pairs) != storeCount/2 || n.copyCount > segmentCount {
		t.Fatalf("expected %d pairs after at most one copy of each segment, actual %d after %d", storeCount/2, len(pairs), n.copyCount)
	}
}

func TestNoMoveStartsWhileTheWatermarkWaitsForTheLastReplica(t *testing.T) {
	n := newTestNode(t, 4, 0)
	groups := protocol.RankGroups(n.ListStores(), 0)
	full := slices.DeleteFunc(slices.Clone(n.stores), func(store *Store) bool { return !slices.Contains(groups[0], store.Member) })
	empty := slices.DeleteFunc(slices.Clone(n.stores), func(store *Store) bool { return slices.Contains(full, store) })
	for range 100 {
		n.addSegment(full...)
	}
	n.addSegment(full[0], empty[0])
	last := n.size.Range(len(n.ranges))
	n.AddCopy(startTime, empty[1], last, &chain.Receipt{Range: last})
	if n.step(); len(n.pending) != 1 || n.pending[0].Range != last {
		t.Fatalf("expected only the copy of segment %s, actual %v", last, n.pending)
	}
	n.settle()
	n.requirePlaced(n.stores...)
}

func TestLostZoneIsRestoredInParallelAndRefilledWhenItReturns(t *testing.T) {
	n := newTestNode(t, 12, 3)
	n.upload(1200)
	others := n.setZoneCondition("zone-0", Absent)
	n.upload(1200)
	if n.settle(); n.copyCount > 0 {
		t.Fatalf("copies while the zone is expected back: expected 0, actual %d", n.copyCount)
	}
	missingCount := n.CountUnderReplicated()
	n.setZoneCondition("zone-0", Lost)
	n.settle()
	n.requirePlaced(others...)
	if n.copyCount > missingCount*9/8 || n.maxReceiverCount < len(others)/2 {
		t.Fatalf("expected about %d copies in parallel, actual %d to %d stores at once", missingCount, n.copyCount, n.maxReceiverCount)
	}
	n.setZoneCondition("zone-0", Connected)
	n.settle()
	n.requirePlaced(n.stores...)
}

func TestCopiesShareAZoneOnlyWhileTheOtherIsAbsent(t *testing.T) {
	n := newTestNode(t, 4, 2)
	n.setZoneCondition("zone-0", Absent)
	n.upload(100)
	if counts := n.CountPlacement(); counts.SharingZoneCount != 100 || !maps.Equal(counts.ConfinedCounts, map[string]int{"zone-1": 100}) {
		t.Fatalf("expected 100 segments in zone-1 alone, actual %+v", counts)
	}
	n.setZoneCondition("zone-0", Connected)
	n.settle()
	n.requirePlaced(n.stores...)
}

func TestDrainOfMostStoresFillsAllOthersAtOnce(t *testing.T) {
	n := newTestNode(t, 16, 3)
	n.upload(1600)
	missingCount := 0
	for _, store := range n.stores[6:] {
		n.SetUsage(store, true, false)
		missingCount += store.SegmentCount
		n.pending = append(n.pending, n.Plan(n.now, n.reported)...)
	}
	n.settle()
	n.requirePlaced(n.stores[:6]...)
	if n.copyCount > missingCount*5/4 || n.maxReceiverCount != 6 || !n.IsDispensable(n.stores[15]) {
		t.Fatalf("expected about %d copies to 6 stores at once, actual %d to %d", missingCount, n.copyCount, n.maxReceiverCount)
	}
}

// The newest segments are all on a store that stays, so its group needs fewer copies for them than any other.
func TestDrainLeavesRoomForTheSegmentsThatAGroupPartlyHolds(t *testing.T) {
	n := newTestNode(t, 8, 0)
	n.ListStores()
	for _, g := range slices.Backward(slices.Clone(n.groups)) {
		for range 100 {
			n.addSegment(g.stores...)
		}
	}
	n.settle()
	var staying []*Store
	for index, g := range slices.Clone(n.groups) {
		for offset, store := range g.stores {
			if isStaying := index == 2 || index < 2 && offset == 0; isStaying {
				staying = append(staying, store)
			} else {
				n.SetUsage(store, true, false)
			}
		}
	}
	n.settle()
	for _, store := range staying {
		if store.SegmentCount != 200 || n.copyCount != 400 {
			t.Errorf("%s: expected 200 segments after 400 copies in all, actual %d after %d", store.Name, store.SegmentCount, n.copyCount)
		}
	}
}

func TestDrainedStoreStaysWhileTheOtherCopiesShareAZone(t *testing.T) {
	n := newTestNode(t, 4, 2)
	n.SetUsage(n.stores[1], true, false)
	n.addSegment(n.stores[:3]...)
	n.failing = n.stores[3]
	for range 3 {
		n.step()
	}
	if n.IsDispensable(n.stores[1]) {
		t.Fatal("expected the only copy in zone-1 to be needed")
	}
	n.failing = nil
	n.now = n.now.Add(maxCopyBackoff)
	if n.settle(); !n.IsDispensable(n.stores[1]) {
		t.Fatal("expected the store to be dispensable after the move")
	}
}

func TestFullNodeResumesWhenOneStoreIsAdded(t *testing.T) {
	n := newTestNode(t, 0, 0)
	n.SetSyncing(true)
	n.addStores(3, 400)
	n.upload(1000)
	if len(n.ranges) > 600 {
		t.Fatalf("segments on full disks: expected at most 600, actual %d", len(n.ranges))
	}
	n.addStores(1, 50_000)
	n.settle()
	if n.upload(1000 - len(n.ranges)); len(n.ranges) != 1000 {
		t.Fatalf("segments: expected 1000, actual %d", len(n.ranges))
	}
}

func TestPlacementFollowsCapacity(t *testing.T) {
	n := newTestNode(t, 0, 0)
	n.addStores(4, 1000)
	n.addStores(4, 4000)
	n.upload(5000)
	n.settle()
	for _, store := range n.stores {
		if share := n.capacities[store] / 2; store.SegmentCount < share*7/8 || store.SegmentCount > share*9/8 {
			t.Errorf("segments of %s: expected about %d, actual %d", store.Name, share, store.SegmentCount)
		}
	}
}

func TestNearlyEmptyDisksOfAnySizeGetEqualShares(t *testing.T) {
	n := newTestNode(t, 2, 0)
	n.addStores(2, 10_000)
	n.upload(400)
	n.settle()
	n.requirePlaced(n.stores...)
}

func TestSegmentsLeaveADiskThatSomethingElseFills(t *testing.T) {
	n := newTestNode(t, 0, 0)
	n.addStores(4, 1000)
	n.upload(800)
	n.capacities[n.stores[0]] = n.stores[0].SegmentCount
	n.SetSyncing(true)
	n.settle()
	n.requirePlaced()
	if !n.stores[0].hasSpace() {
		t.Fatalf("expected free space, actual %d of %d segments", n.stores[0].SegmentCount, n.capacities[n.stores[0]])
	}
}

func TestNewLeaderKeepsTheGroups(t *testing.T) {
	previous := newTestNode(t, 4, 3)
	for range 5 {
		previous.addStores(1, 1e6)
		previous.ListStores()
	}
	n := newTestNode(t, 0, 3)
	n.RestoreGroups(previous.GetHomeGroups())
	n.addStores(9, 1e6)
	if expected, actual := fmt.Sprint(previous.ListStores()), fmt.Sprint(n.ListStores()); expected != actual {
		t.Fatalf("stores: expected %s, actual %s", expected, actual)
	}
}

func TestFailingReceiverIsRetriedSlowlyAndDoesNotStopTheMovesToOthers(t *testing.T) {
	n := newTestNode(t, 2, 0)
	n.upload(600)
	n.addStores(4, 1e6)
	n.failing = n.stores[2]
	for range time.Minute / planInterval {
		n.step()
	}
	if n.stores[3].SegmentCount < 150 || n.attemptCount <= maxMovesInFlight || n.attemptCount > 8*maxMovesInFlight {
		t.Fatalf("expected 150 segments on a healthy receiver and a few attempts at each failed move, actual %d and %d attempts",
			n.stores[3].SegmentCount, n.attemptCount)
	}
}

func TestShortSegmentsAtTheTipCauseNoMoves(t *testing.T) {
	n := newTestNode(t, 4, 0)
	n.upload(32)
	tip := n.size.Range(32)
	for ledger := tip.First; ledger < tip.Last; ledger++ {
		addCopies(n.Table, chain.Range{First: ledger, Last: ledger}, n.groups[0].stores...)
	}
	requireActions(t, n.Plan(laterTime, tip.Last-1))
}

// The segments of the dissolved group alone bring the added store within the tolerance that keeps the balancer inactive.
func TestStoreThatIsAddedRightAfterTheUploadsGetsItsShare(t *testing.T) {
	for _, recentCount := range []int{0, 16, 32} {
		n := newTestNode(t, 3, 0)
		n.upload(32)
		n.settle()
		for index := range recentCount {
			n.GetSegment(n.size.Range(index)).addedTime = n.now
		}
		n.addStores(1, 1e6)
		for range 5 {
			n.Plan(n.now, 0) // The actions are lost, and time stands.
		}
		n.now = n.now.Add(failureLifetime)
		for _, store := range n.stores {
			clear(store.copies)
		}
		n.settle()
		if actual := n.stores[3].SegmentCount; actual != 16 {
			t.Errorf("with %d recent uploads: expected 16 segments on the added store, actual %d", recentCount, actual)
		}
	}
}
