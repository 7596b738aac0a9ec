package scheduler

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
)

// findLease returns a lease of the given kind and the name of its worker, or nil.
func (h *harness) findLease(kind protocol.LeaseKind) (string, *fakeLease) {
	for name, w := range h.workers {
		for _, l := range w.leases {
			if l.Kind == kind {
				return name, l
			}
		}
	}
	return "", nil
}

func (h *harness) requireStandby(t *testing.T, timeout time.Duration) *fakeLease {
	t.Helper()
	var standby *fakeLease
	isReady := func() bool {
		_, standby = h.findLease(protocol.LeaseStandby)
		return standby != nil && standby.Replayed == h.target
	}
	if h.runUntil(timeout, isReady) < 0 {
		t.Fatalf("expected a standby at ledger %d, actual %+v", h.target, h.ListWorkers())
	}
	return standby
}

func newFollowingHarness(t *testing.T) *harness {
	h := newHarness(50_000, 3)
	h.SetTip(h.target)
	h.runUntil(5*time.Second, h.isSynced)
	if _, standby := h.findLease(protocol.LeaseStandby); h.isSynced() || standby != nil {
		t.Fatalf("expected no standby during the sync, actual %+v", h.ListWorkers())
	}
	requireSynced(t, h, 5*time.Second)
	return h
}

func TestStandbyReplacesTheFollowerWithoutASnapshot(t *testing.T) {
	h := newFollowingHarness(t)
	standby := h.requireStandby(t, time.Second)
	h.failOver()
	h.step()
	h.isBadStart = func(chain.Sequence) bool { return true }
	name, _ := h.findLease(protocol.LeaseFollow)
	h.killWorker(name)
	h.target += 3
	h.SetTip(h.target)
	requireSynced(t, h, reconnectGrace+3*stepTime)
	if _, follower := h.findLease(protocol.LeaseFollow); follower != standby {
		t.Fatalf("follower: expected the standby %+v, actual %+v", standby, follower)
	}
}

func TestFailedStandbyBlocksNothingAndIsReplacedLater(t *testing.T) {
	h := newFollowingHarness(t)
	failed := h.requireStandby(t, time.Second)
	name, _ := h.findLease(protocol.LeaseStandby)
	h.workers[name].leases = nil
	result := protocol.LeaseResult{LeaseProgress: failed.LeaseProgress, Outcome: protocol.OutcomeDiverged}
	if err := h.ApplyReport(h.now, name, &protocol.WorkerReport{Results: []protocol.LeaseResult{result}}); err != nil {
		t.Fatal(err)
	}
	h.runUntil(standbyRetryInterval/2, func() bool { return false })
	if _, standby := h.findLease(protocol.LeaseStandby); standby != nil || len(h.ListBlocks()) != 0 {
		t.Fatalf("expected no standby and no block, actual %+v and %+v", standby, h.ListBlocks())
	}
	h.requireStandby(t, standbyRetryInterval)
}

func TestStandbyMovesToAPermanentWorker(t *testing.T) {
	h := newFollowingHarness(t)
	h.requireStandby(t, time.Second)
	follower, _ := h.findLease(protocol.LeaseFollow)
	for name, w := range h.workers {
		w.exitsWhenIdle = name != follower
	}
	h.step()
	temporary, _ := h.findLease(protocol.LeaseStandby)
	h.workers["permanent"] = &fakeWorker{ledgersPerStep: 128, needsHello: true}
	h.step()
	h.requireStandby(t, time.Second)
	if name, _ := h.findLease(protocol.LeaseStandby); name != "permanent" || !slices.Contains(h.ListSurplusWorkers(), temporary) {
		t.Fatalf("expected the standby on the permanent worker and %s released, actual %s and %v", temporary, name, h.ListSurplusWorkers())
	}
}
