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

func TestTricklingLeaseIsCopied(t *testing.T) {
	for name, test := range map[string]struct {
		delay   time.Duration
		trusted []chain.Sequence
	}{"in its load": {delay: stepTime}, "in replay": {delay: time.Second}, "in a walk": {trusted: []chain.Sequence{63}}} {
		for _, workers := range [][]string{{"worker-00"}, {"worker-02"}, {"worker-00", "worker-01"}} {
			t.Run(name, func(t *testing.T) {
				h := newHarness(50_000, 3, test.trusted...)
				h.runFor(test.delay, 0)
				for _, worker := range workers {
					h.workers[worker].isTrickling = true
				}
				requireSynced(t, h, time.Duration(len(workers)*len(workers))*2*time.Minute)
				t.Log(h.now.Sub(h.startTime))
			})
		}
	}
}

func TestCopiesBackOffIfEveryWorkerTrickles(t *testing.T) {
	h := newHarness(255, 16)
	for _, w := range h.workers {
		w.isTrickling = true
	}
	if h.runFor(10*time.Minute, 0); h.GetCounters().Leases > 4 {
		t.Fatalf("leases: expected at most 4, actual %d", h.GetCounters().Leases)
	}
}

func TestNoLeaseIsCopiedSoonIfOneLinkLimitsEveryWorker(t *testing.T) {
	h := newHarness(511, 6)
	h.SetEstimate(NewEstimate([]LoadSample{{Ledger: 511, Operations: 1e4}}))
	for _, w := range h.workers {
		w.isTrickling = true
	}
	h.runFor(time.Second, 0)
	expected := h.GetCounters().Leases
	if h.runFor(4*time.Minute, 0); expected < 2 || h.GetCounters().Leases != expected {
		t.Fatalf("leases after 4 minutes: expected the first %d, actual %d", expected, h.GetCounters().Leases)
	}
	if h.runFor(10*time.Minute, 0); h.GetCounters().Leases == expected {
		t.Fatal("expected a copy, since an unused worker may have a faster link")
	}
}

func TestFalseSnapshotSizeLeavesNoWorkerIdle(t *testing.T) {
	h := newHarness(4095, 4)
	estimate := NewEstimate([]LoadSample{{Ledger: 4095, Operations: 1e6}})
	h.SetEstimate(estimate.WithSnapshots([]SnapshotSample{{Ledger: 319, SizeBytes: 99e9}, {Ledger: 3775, SizeBytes: 99e9}}, chain.Range{}))
	if h.step(); h.GetCounters().Leases != 4 {
		t.Fatalf("expected 4 leases, actual %+v", h.ListWorkers())
	}
}
