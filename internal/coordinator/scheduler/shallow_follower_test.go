package scheduler

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// startFirstFollower returns a harness at the start of a sync, and the lease of its only follower.
func startFirstFollower(t *testing.T, workerCount, remoteLevel int) (*harness, *fakeLease) {
	t.Helper()
	h := newHarness(50_000, workerCount)
	h.remoteLevel = remoteLevel
	h.failOver()
	h.SetTip(h.target)
	if h.runUntil(time.Minute, func() bool { return len(h.listFollowers()) == 1 }) < 0 {
		t.Fatalf("expected one follower, actual %+v", h.ListWorkers())
	}
	_, first := h.findLease(protocol.LeaseFollow)
	return h, first
}

// listFollowLeases returns the follow leases of all workers.
func (h *harness) listFollowLeases() (leases []*fakeLease) {
	for _, w := range h.workers {
		leases = append(leases, w.leases...)
	}
	return slices.DeleteFunc(leases, func(l *fakeLease) bool { return l.Kind != protocol.LeaseFollow })
}

func TestFirstFollowerMayBeShallowOnlyIfAnotherWorkerCanLoadTheDeepLevels(t *testing.T) {
	for _, test := range []struct {
		workerCount, remoteLevel int
		expected                 bool
	}{{2, 7, true}, {1, 7, false}, {2, 0, false}} {
		if _, first := startFirstFollower(t, test.workerCount, test.remoteLevel); first.mayBeShallow != test.expected {
			t.Errorf("%+v: MayBeShallow is %t", test, first.mayBeShallow)
		}
	}
}

func TestShallowFollowerIsReplacedOnceAWholeOneHasCaughtUp(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			h, shallow := startFirstFollower(t, 2, 7)
			if h.runUntil(time.Minute, func() bool { return len(h.listFollowers()) == followerCount }) < 0 {
				t.Fatalf("expected a second follower, actual %+v", h.ListWorkers())
			}
			leases := h.listFollowLeases()
			whole := leases[1-slices.Index(leases, shallow)]
			if !shallow.IsShallow || whole.mayBeShallow {
				t.Fatalf("expected a shallow and a whole follower, actual %+v and %+v", shallow, whole)
			}
			whole.Loading, whole.readyTime = true, h.now.Add(time.Minute)
			if changesLeader {
				h.failOver()
			}
			isReplaced := func() bool { return !slices.Contains(h.listFollowLeases(), shallow) }
			if h.runFor(30*time.Second, time.Second); isReplaced() || !h.isSynced() {
				t.Fatalf("expected the shallow follower at ledger %d during the load, actual %+v", h.target, h.ListWorkers())
			}
			for _, w := range h.workers {
				w.ledgersPerStep = 4 // so that the whole follower is loaded but behind for several steps
			}
			if h.runUntil(time.Minute, isReplaced) < 0 || whole.Loading || whole.Uploaded < shallow.Uploaded {
				t.Fatalf("expected the end of the shallow follower after the whole one has reached ledger %d, actual %+v", shallow.Uploaded, h.ListWorkers())
			}
			h.requireFollowers(t, 10*time.Second)
			leases = h.listFollowLeases()
			if !slices.Contains(leases, whole) || slices.ContainsFunc(leases, func(l *fakeLease) bool { return l.mayBeShallow }) {
				t.Fatalf("expected lease %d and another whole follower, actual %+v", whole.ID, h.ListWorkers())
			}
		})
	}
}

func TestWholeFollowerStartsDuringASyncOnlyBeforeAChangeOfTheDeepLevels(t *testing.T) {
	change := bucketlist.GetNextDeepChange(5_000_000, 7)
	for distance, expected := range map[chain.Sequence]bool{100: true, 1000: false} {
		h := newHarness(change-distance, 4)
		h.remoteLevel = 7
		h.failOver()
		h.SetTip(h.target)
		h.runFor(time.Minute, 0)
		leases := h.listFollowLeases()
		hasWhole := slices.ContainsFunc(leases, func(l *fakeLease) bool { return !l.mayBeShallow })
		if h.isSynced() || hasWhole != expected {
			t.Errorf("%d ledgers before the change: expected a whole follower=%t during the sync, actual %+v",
				distance, expected, h.ListWorkers())
		}
	}
}
