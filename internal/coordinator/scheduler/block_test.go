package scheduler

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestNoWorkRemainsSoonAfterATransientTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		file    archive.File
		trusted []chain.Sequence
	}{
		"transactions":                      {file: archive.File{Category: archive.CategoryTransactions, Checkpoint: 10_367}},
		"headers":                           {file: archive.File{Category: archive.CategoryLedger, Checkpoint: 10_367}},
		"headers that the next start needs": {file: archive.File{Category: archive.CategoryLedger, Checkpoint: 10_239}},
		"headers in a walk":                 {archive.File{Category: archive.CategoryLedger, Checkpoint: 10_367}, []chain.Sequence{1023}},
		"headers in a walk that the next start needs": {archive.File{Category: archive.CategoryLedger, Checkpoint: 10_239}, []chain.Sequence{1023}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(20_479, 4, test.trusted...)
			h.transientFile = test.file
			if h.runUntil(testTransientTimeout+time.Minute, func() bool { return len(h.ListBlocks()) > 0 }) < 0 {
				t.Fatalf("expected a block, actual %+v", h.ListWorkers())
			}
			h.runFor(stallTimeout+4*time.Second, 0)
			if elapsed := h.runUntil(2*testTransientTimeout, func() bool { return h.HasWork(h.now) }); elapsed >= 0 {
				t.Fatalf("expected no work, actual %+v after %v", h.ListWorkers(), elapsed)
			}
			if last := testSize.Index(h.target); h.covered[last] != h.target {
				t.Fatalf("last ledger on the stores: expected %d, actual %d", h.target, h.covered[last])
			}
			h.transientFile = archive.File{}
			for _, w := range h.workers {
				for _, l := range w.leases {
					l.failureTime = time.Time{}
				}
			}
			requireSynced(t, h, time.Minute)
		})
	}
}

func TestInconclusiveFailureIsRetriedWhileEveryWorkerIsBusy(t *testing.T) {
	h := newHarness(2_000_000, 2)
	h.badInput[10_367] = true
	h.SetVerifiedCheckpoint(1_000_063)
	h.runFor(time.Second, 0)
	h.failOver() // an adopted lease has no verified checkpoint
	h.SetVerifiedCheckpoint(1_000_063)
	isConclusive := func() bool {
		blocks := h.ListBlocks()
		return len(blocks) > 0 && blocks[0].File.VerifiedCheckpoint == 1_000_063
	}
	if h.runUntil(15*time.Second, isConclusive) < 0 {
		t.Fatalf("expected a block with verified checkpoint 1000063, actual %+v and %+v", h.ListBlocks(), h.ListWorkers())
	}
}

func TestHaltDoesNotSettleWhileUploadsAreUnreported(t *testing.T) {
	h := newHarness(4095, 4)
	h.badInput[127], h.losesUploads = true, true
	if h.runUntil(time.Minute, func() bool { return len(h.ListBlocks()) > 0 }) < 0 {
		t.Fatalf("expected a block, actual %+v", h.ListWorkers())
	}
	if elapsed := h.runUntil(time.Minute, func() bool { return !h.HasWork(h.now) }); elapsed >= 0 {
		t.Fatalf("expected work while the stores lack the segments above the block, actual none after %v", elapsed)
	}
}

func (h *harness) loseSegments(first, last int) {
	for _, w := range h.workers {
		w.retainedLedger = 0 // a repair then needs a snapshot
	}
	for index := first; index <= last; index++ {
		h.covered[index] = testSize.Range(index).First - 1
		h.SetCoverage(index, h.covered[index], false)
	}
}

func (h *harness) removeInput(ledgers chain.Range) {
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		h.badInput[checkpoint] = true
	}
}

// requireLeaseRate runs for a minute, and requires that at most maxCount leases start in it.
func requireLeaseRate(t *testing.T, h *harness, maxCount int) {
	t.Helper()
	before := h.GetCounters().Leases
	h.runFor(time.Minute, 0)
	if count := h.GetCounters().Leases - before; count > maxCount {
		t.Fatalf("leases in a minute: expected at most %d, actual %d", maxCount, count)
	}
}

func TestFailureInACommittedSegmentBlocksTheLostOneAfterIt(t *testing.T) {
	h := newHarness(5119, 2)
	requireSynced(t, h, time.Minute)
	h.isBadStart = func(chain.Sequence) bool { return true }
	h.removeInput(chain.Range{First: 1, Last: h.target})
	h.loseSegments(7, 7)
	h.runFor(10*time.Second, 0)
	requireLeaseRate(t, h, 60)
	if blocks := h.ListBlocks(); len(blocks) != 1 || blocks[0].Boundary != 1791 || blocks[0].File.Range.Last > 1791 {
		t.Fatalf("expected one block at ledger 1791 that names an earlier file, actual %+v", blocks)
	}
	if h.runUntil(time.Minute, func() bool { return !h.HasWork(h.now) }) < 0 {
		t.Fatalf("expected no work, actual %+v", h.ListWorkers())
	}
	if elapsed := h.runUntil(time.Minute, func() bool { return h.HasWork(h.now) }); elapsed >= 0 {
		t.Fatalf("expected the halt to stay settled, actual %+v after %v", h.ListWorkers(), elapsed)
	}
	clear(h.badInput)
	requireSynced(t, h, 15*time.Second)
}

func TestSnapshotThatWasOnlyNearABadOneIsTriedBeforeAHalt(t *testing.T) {
	h := newHarness(5119, 1)
	requireSynced(t, h, time.Minute)
	h.isBadStart = func(first chain.Sequence) bool { return first < testSize.Range(7).First }
	h.removeInput(chain.Range{First: 1, Last: 1791})
	h.markBadStart(h.now, 5)
	h.markBadStart(h.now, 6)
	h.loseSegments(7, 7)
	if h.runUntil(5*time.Second, func() bool { return h.isSynced() || len(h.ListBlocks()) > 0 }); !h.isSynced() {
		t.Fatalf("expected a repair, actual the blocks %+v", h.ListBlocks())
	}
}

func TestFailureBeforeTheEndOfShortSegmentsBacksOff(t *testing.T) {
	for covered, expectedBlockCount := range map[chain.Sequence]int{2700: 1, 2815: 0} {
		h := newHarness(5119, 2)
		requireSynced(t, h, time.Minute)
		h.badInput[2623], h.covered[10] = true, covered
		h.SetCoverage(10, covered, false)
		requireLeaseRate(t, h, 14)
		if blocks := h.ListBlocks(); len(blocks) != expectedBlockCount || len(blocks) > 0 && blocks[0].Boundary != covered {
			t.Fatalf("expected %d blocks at ledger %d, actual %+v", expectedBlockCount, covered, blocks)
		}
		clear(h.badInput)
		if h.runUntil(10*time.Second, func() bool { return h.segments[10].full && len(h.blocks) == 0 }) < 0 {
			t.Fatalf("expected a full segment, actual %+v", h.ListWorkers())
		}
	}
}

func TestRetriesOfManyBlocksHaveABoundedRateAndEndTogether(t *testing.T) {
	h := newHarness(255_999, 16)
	h.removeInput(chain.Range{First: 1, Last: h.target})
	if h.runUntil(5*time.Minute, func() bool { return len(h.ListBlocks()) == 1000 }) < 0 {
		t.Fatalf("expected 1000 blocks, actual %d", len(h.ListBlocks()))
	}
	requireLeaseRate(t, h, 260)
	clear(h.badInput)
	requireSynced(t, h, 45*time.Second)
}

func TestWalksOverManyMissingHeaderFilesHaveABoundedRate(t *testing.T) {
	var sparseAnchors []chain.Sequence
	for ledger := chain.Sequence(1023); ledger < 500_000; ledger += 1024 {
		sparseAnchors = append(sparseAnchors, ledger)
	}
	for _, trusted := range [][]chain.Sequence{{63}, sparseAnchors} {
		h := newHarness(511_999, 16, trusted...)
		for checkpoint := chain.Sequence(63); checkpoint <= h.target; checkpoint += chain.CheckpointLedgers {
			h.badHeaders[checkpoint] = true
		}
		h.runFor(10*time.Second, 0)
		requireLeaseRate(t, h, 450)
		clear(h.badHeaders)
		requireSynced(t, h, time.Minute)
	}
}

func TestRangeThatIsRejectedRepeatedlyBacksOff(t *testing.T) {
	h, rejectionCount := newHarness(5119, 2), 0
	h.runUntil(5*time.Minute, func() bool {
		if h.segments != nil && h.segments[10].full {
			h.loseSegments(10, 10)
			h.RejectRange(h.now, 10)
			rejectionCount++
		}
		return false
	})
	if rejectionCount < 8 || rejectionCount > 12 {
		t.Fatalf("replays in 5 minutes: expected 8 to 12, actual %d", rejectionCount)
	}
	requireSynced(t, h, engineRetryInterval+5*time.Second)
}
