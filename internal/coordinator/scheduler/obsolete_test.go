package scheduler

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func requireNoBlock(t *testing.T, h *harness, closeInterval time.Duration) {
	t.Helper()
	for range 300 {
		if h.hasBlock() {
			t.Fatalf("expected no block at watermark %d, actual %+v", h.getWatermark(), h.ListBlocks())
		}
		h.runFor(time.Second, closeInterval)
	}
}

func TestLateFailureInACommittedRangeIsNoBlock(t *testing.T) {
	h := newHarness(1983, 2)
	requireSynced(t, h, time.Minute)
	result := newFileFailure(1855)
	result.LeaseProgress = protocol.LeaseProgress{ID: 1, Kind: protocol.LeaseReplay, Range: chain.Range{First: 1792, Last: 1983}, Replayed: 1791, Uploaded: 1791}
	if err := h.ApplyReport(h.now, "worker-00", &protocol.WorkerReport{Results: []protocol.LeaseResult{*result}}); err != nil {
		t.Fatal(err)
	}
	requireNoBlock(t, h, 0)
}

func TestHeaderFileThatFollowersHavePassedIsNoBlock(t *testing.T) {
	h := newHarness(2047, 3)
	requireSynced(t, h, time.Minute)
	h.target, h.badHeaders[2175] = 2180, true
	h.anchorLastCheckpoint()
	h.SetTip(h.target)
	requireSynced(t, h, time.Minute)
	requireNoBlock(t, h, time.Second)
}

func TestFollowerFarBelowTheTipYieldsItsRangesToChunks(t *testing.T) {
	h := newHarness(2_000_063, 4)
	h.isBadStart = func(chain.Sequence) bool { return true }
	h.SetTip(h.target)
	h.runFor(3*time.Second, 0)
	h.isBadStart = func(chain.Sequence) bool { return false }
	requireSynced(t, h, 6*time.Minute) // One worker needs 13 minutes.
}

func TestAnchoredLedgersAboveTheTipAreReplayedAsChunks(t *testing.T) {
	h := newHarness(2815, 3)
	h.target = 2000 // of the followers
	h.SetTip(h.target)
	if h.runUntil(time.Minute, func() bool { return h.getWatermark() == 2815 }) < 0 {
		t.Fatalf("watermark: expected 2815, actual %d", h.getWatermark())
	}
	requireLeaseRate(t, h, 2)
}
