package inventory

import (
	"fmt"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestAddedStoreGetsItsShareOfEveryPartOfHistory(t *testing.T) {
	const segmentCount = 1200
	table, stores := newTestTable(3)
	for index := range segmentCount {
		addCopies(table, table.size.Range(index), stores[index%3], stores[(index+1)%3])
	}
	watermark := table.size.Range(segmentCount - 1).Last
	requireActions(t, table.PlanMoves(laterTime, watermark))
	added := table.AddStore(protocol.Member{Name: "added"})
	requireActions(t, table.PlanMoves(laterTime, watermark))
	table.SetCondition(added, Connected)

	copyCount := 0
	for range segmentCount {
		for _, action := range append(planVerified(table, laterTime, watermark), table.PlanMoves(laterTime, watermark)...) {
			if len(action.Sources) > 0 {
				addCopies(table, action.Range, action.Store)
				copyCount++
			}
		}
		if count := table.CountUnderReplicated(); count > 0 {
			t.Fatalf("%d segments lack a replica during the moves", count)
		}
	}
	const share = 2 * segmentCount / 4
	for _, store := range append(stores, added) {
		if store.SegmentCount < share-maxMovesInFlight || store.SegmentCount > share+maxMovesInFlight {
			t.Errorf("segments of %s: expected about %d, actual %d", store.Name, share, store.SegmentCount)
		}
	}
	if copyCount != added.SegmentCount {
		t.Errorf("copies: expected %d, one for each moved segment, actual %d", added.SegmentCount, copyCount)
	}
	var quarterCounts [4]int
	for _, ledgers := range table.ListCopies(added) {
		quarterCounts[table.size.Index(ledgers.First)*4/segmentCount]++
	}
	for _, count := range quarterCounts {
		if count < share/5 {
			t.Fatalf("expected segments from each quarter of history, actual %s", fmt.Sprint(quarterCounts))
		}
	}
}

func TestFailedMovesAreRepeatedAndNotMultiplied(t *testing.T) {
	table, stores := newTestTable(3)
	for index := range 100 {
		addCopies(table, table.size.Range(index), stores[0], stores[1])
	}
	first := table.PlanMoves(startTime, 1e6)
	requireActions(t, table.PlanMoves(startTime, 1e6))
	for _, action := range first {
		table.EndCopy(startTime, action.Store, action.Range)
	}
	now := startTime.Add(minCopyBackoff)
	table.Plan(now, 1e6)
	if second := table.PlanMoves(now, 1e6); len(first) != maxMovesInFlight || fmt.Sprint(first) != fmt.Sprint(second) {
		t.Fatalf("expected the same %d moves, actual %v and %v", maxMovesInFlight, first, second)
	}
}

func TestShortSegmentsAtTheTipCauseNoMoves(t *testing.T) {
	table, stores := newTestTable(4)
	for index := range 32 {
		addCopies(table, table.size.Range(index), stores[index%4], stores[(index+1)%4])
	}
	tip := table.size.Range(32)
	for ledger := tip.First; ledger < tip.Last; ledger++ {
		addCopies(table, chain.Range{First: ledger, Last: ledger}, stores[0], stores[1])
	}
	requireActions(t, table.PlanMoves(laterTime, tip.Last-1))
}

func TestMovesContinueIfASurplusDeletionTakesACopyFromTheAddedStore(t *testing.T) {
	const segmentCount = 32
	table, stores := newTestTable(4)
	for index := range segmentCount {
		addCopies(table, table.size.Range(index), stores[index%3], stores[(index+1)%3])
	}
	added, watermark := stores[3], table.size.Range(segmentCount-1).Last
	actions := table.PlanMoves(laterTime, watermark)
	for len(actions) > 0 {
		for _, action := range actions {
			addCopies(table, action.Range, added)
		}
		table.Plan(laterTime, watermark) // Its verifications stay pending.
		actions = table.PlanMoves(laterTime, watermark)
	}
	table.DeleteCopy(added, table.ListCopies(added)[0])
	table.DeleteCopy(added, table.ListCopies(added)[0])
	if len(table.PlanMoves(laterTime, watermark)) == 0 {
		t.Fatalf("expected a move to the store with %d segments, actual none", added.SegmentCount)
	}
}
