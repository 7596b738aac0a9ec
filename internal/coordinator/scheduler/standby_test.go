package scheduler

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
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

// removeNetwork makes the network fail for the workers that hold leases of the given kinds, and closes three ledgers.
func (h *harness) removeNetwork(kinds ...protocol.LeaseKind) {
	for _, kind := range kinds {
		name, _ := h.findLease(kind)
		h.workers[name].lacksNetwork = true
	}
	h.target += 3
	h.SetTip(h.target)
}

func TestFollowerThatCannotReachTheNetworkIsReplaced(t *testing.T) {
	for name, kinds := range map[string][]protocol.LeaseKind{
		"by the standby":    {protocol.LeaseFollow},
		"by a third worker": {protocol.LeaseFollow, protocol.LeaseStandby},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFollowingHarness(t)
			h.requireStandby(t, time.Second)
			h.removeNetwork(kinds...)
			requireSynced(t, h, stallTimeout+2*time.Second)
			if len(kinds) == 1 {
				h.requireStandby(t, time.Second)
			}
		})
	}
}

func TestFollowerKeepsItsLeaseThroughAnOutageOfTheNetwork(t *testing.T) {
	h := newFollowingHarness(t)
	standby := h.requireStandby(t, time.Second)
	_, follower := h.findLease(protocol.LeaseFollow)
	h.removeNetwork(protocol.LeaseFollow, protocol.LeaseStandby)
	h.SetNetworkDown(true)
	h.runUntil(time.Minute, h.isSynced)
	h.SetNetworkDown(false) // the coordinator notices the recovery first
	h.runUntil(stallTimeout/2, h.isSynced)
	for _, w := range h.workers {
		w.lacksNetwork = false
	}
	requireSynced(t, h, time.Second)
	if _, actual := h.findLease(protocol.LeaseFollow); actual != follower || h.requireStandby(t, time.Second) != standby {
		t.Fatalf("expected the same follower and standby, actual %+v", h.ListWorkers())
	}
}

func TestFollowerThatCannotUploadIsReplacedOnlyIfAStoreIsWritable(t *testing.T) {
	h := newFollowingHarness(t)
	h.requireStandby(t, time.Second)
	name, follower := h.findLease(protocol.LeaseFollow)
	h.workers[name].lacksStores = true
	h.target += 3
	h.SetTip(h.target)
	h.runUntil(time.Minute, h.isSynced)
	if _, actual := h.findLease(protocol.LeaseFollow); actual != follower {
		t.Fatalf("expected the same follower without a writable store, actual %+v", h.ListWorkers())
	}
	h.SetWritableStoreCount(1)
	requireSynced(t, h, stallTimeout+time.Second)
}
