package scheduler

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func (h *harness) findLeaseWorker(kind protocol.LeaseKind) *fakeWorker {
	name, _ := h.findLease(kind)
	return h.workers[name]
}

// runFor steps for duration, and closes a ledger every closeInterval unless that is 0.
func (h *harness) runFor(duration, closeInterval time.Duration) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += stepTime {
		if closeInterval > 0 && elapsed%closeInterval == 0 {
			h.target++
			h.SetTip(h.target)
		}
		h.step()
	}
}

func newStandbyHarness(t *testing.T) *harness {
	h := newFollowingHarness(t)
	h.SetWritableStoreCount(1)
	h.requireStandby(t, time.Second)
	return h
}

func TestHungFollowerIsReplacedByTheStandby(t *testing.T) {
	for name, hang := range map[string]func(*fakeWorker){
		"in replay":    func(w *fakeWorker) { w.isHung = true },
		"in an upload": func(w *fakeWorker) { w.hasHungUploads = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newStandbyHarness(t)
			_, standby := h.findLease(protocol.LeaseStandby)
			hang(h.findLeaseWorker(protocol.LeaseFollow))
			h.runFor(stallTimeout+time.Second, time.Second)
			if _, follower := h.findLease(protocol.LeaseFollow); follower != standby || !h.isSynced() {
				t.Fatalf("expected the standby as the follower and watermark %d, actual %+v and %d", h.target, h.ListWorkers(), h.getWatermark())
			}
			h.requireStandby(t, time.Second)
		})
	}
}

func TestFollowerThatHangsInItsLoadIsReplaced(t *testing.T) {
	h := newHarness(50_000, 3)
	h.SetWritableStoreCount(1)
	h.SetTip(h.target)
	h.step()
	name, _ := h.findLease(protocol.LeaseFollow)
	h.workers[name].isHung = true
	requireSynced(t, h, hangTimeout+time.Minute)
}

func TestHungFollowerAndStandbyAreReplacedByAThirdWorker(t *testing.T) {
	h := newStandbyHarness(t)
	h.findLeaseWorker(protocol.LeaseFollow).isHung, h.findLeaseWorker(protocol.LeaseStandby).isHung = true, true
	h.runFor(hangTimeout+3*stallTimeout, time.Second)
	requireSynced(t, h, time.Second)
}

func TestHealthyFollowerKeepsItsLease(t *testing.T) {
	h := newStandbyHarness(t)
	leaseCount := h.GetCounters().Leases
	h.runFor(10*time.Minute, 5*time.Second)
	h.runFor(10*time.Minute, 0)
	if counters := h.GetCounters(); counters.Leases != leaseCount || counters.LeasesLost > 0 {
		t.Fatalf("expected %d leases and none lost, actual %+v", leaseCount, counters)
	}
}

func TestSlowStoresCauseFewReplacementsOfTheFollower(t *testing.T) {
	h := newStandbyHarness(t)
	for _, w := range h.workers {
		w.hasHungUploads = true
	}
	h.runFor(10*time.Minute, 5*time.Second)
	if lostCount := h.GetCounters().LeasesLost; lostCount > 6 {
		t.Fatalf("leases lost: expected at most 6, actual %d", lostCount)
	}
}

func TestHungChunkThatReportsActivityIsReplayedElsewhere(t *testing.T) {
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
				requireSynced(t, h, hangTimeout+30*time.Second)
			})
		}
	}
}

func TestLongLoadIsNotCancelledAndHasFewCopies(t *testing.T) {
	const loadTime = 20 * time.Minute
	h := newHarness(1023, 16)
	for index := range 3 {
		h.covered[index] = testSize.Range(index).Last
	}
	h.failOver()
	h.loadTime = loadTime
	requireSynced(t, h, loadTime+time.Second)
	if leaseCount := h.GetCounters().Leases; leaseCount > 5 {
		t.Fatalf("leases: expected at most 5, actual %d", leaseCount)
	}
}
