package scheduler

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

// runFor steps for duration, and closes a ledger every closeInterval unless that is 0.
func (h *harness) runFor(duration, closeInterval time.Duration) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += stepTime {
		if closeInterval > 0 && elapsed%closeInterval == 0 {
			h.target++
			h.SetTip(h.target)
			h.anchorLastCheckpoint()
		}
		h.step()
	}
}

func TestHungChunkIsReplayedElsewhere(t *testing.T) {
	for name, delay := range map[string]time.Duration{"in its load": stepTime, "in replay": time.Second, "in its last segment": 0} {
		for _, worker := range []string{"worker-00", "worker-01", "worker-02"} {
			t.Run(name+"/"+worker, func(t *testing.T) {
				h := newHarness(50_000, 3)
				w := h.workers[worker]
				h.runFor(delay, 0)
				if delay == 0 {
					h.runUntil(time.Minute, func() bool { return len(w.leases) > 0 && w.leases[0].Range.Last-w.leases[0].Replayed < 200 })
				}
				w.isHung = true
				requireSynced(t, h, stallTimeout+30*time.Second)
			})
		}
	}
}

func TestLongLoadIsNeitherCancelledNorCopied(t *testing.T) {
	const loadTime = 20 * time.Minute
	h := newHarness(1023, 16)
	for index := range 3 {
		h.covered[index] = testSize.Range(index).Last
	}
	h.failOver()
	h.loadTime = loadTime
	requireSynced(t, h, loadTime+time.Second)
	if leaseCount := h.GetCounters().Leases; leaseCount > 1 {
		t.Fatalf("leases: expected 1, actual %d", leaseCount)
	}
}

func (h *harness) anchorLastCheckpoint() {
	checkpoint := h.target.LastCheckpoint()
	if err := h.anchors.Add(chain.Anchor{Ledger: checkpoint, Hash: computeTestHash(checkpoint)}); err != nil {
		panic(err)
	}
}
