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
