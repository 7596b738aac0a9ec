package scheduler

import (
	"testing"

	"ledgersync/internal/stellar/chain"
)

// A restore without a mirror has the snapshot after its cloned ledgers and no later one. Idle workers still split the
// only lease that can run, so its worker must continue at each of its ends instead of another one starting at genesis.
func TestChainWithOneSnapshotIsReplayedOnce(t *testing.T) {
	const target, clonedSegmentCount = 200_000, 390
	for _, delaysResults := range []bool{false, true} {
		h := newHarness(target, 5)
		for index := range clonedSegmentCount {
			h.covered[index] = testSize.Range(index).Last
		}
		h.failOver()
		start := testSize.Range(clonedSegmentCount).First
		h.isBadStart = func(first chain.Sequence) bool { return first > start }
		h.delaysResults = delaysResults
		missingCount := int(target - start + 1)
		elapsed := requireSynced(t, h, 10*getIdealTime(missingCount, 1))
		if limit := getIdealTime(missingCount, 1) * 11 / 10; elapsed > limit {
			t.Errorf("delaysResults %v: the sync took %v, expected at most %v", delaysResults, elapsed, limit)
		}
		if limit := missingCount * 11 / 10; h.replayCount > limit {
			t.Errorf("delaysResults %v: %d ledgers were replayed, expected at most %d", delaysResults, h.replayCount, limit)
		}
	}
}
