package scheduler

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/source/trust"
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

// listFollowers returns the workers with a follow lease, by name.
func (h *harness) listFollowers() (names []string) {
	for name, w := range h.workers {
		if slices.ContainsFunc(w.leases, func(l *fakeLease) bool { return l.Kind == protocol.LeaseFollow }) {
			names = append(names, name)
		}
	}
	return slices.Sorted(slices.Values(names))
}

// requireFollowers waits until exactly two workers follow and have uploaded the tip.
func (h *harness) requireFollowers(t *testing.T, timeout time.Duration) []string {
	t.Helper()
	isReady := func() bool {
		names := h.listFollowers()
		return len(names) == followerCount && !slices.ContainsFunc(names, func(name string) bool { return h.workers[name].leases[0].Uploaded != h.target })
	}
	if h.runUntil(timeout, isReady) < 0 {
		t.Fatalf("expected two followers at ledger %d, actual %+v", h.target, h.ListWorkers())
	}
	return h.listFollowers()
}

func newFollowingHarness(t *testing.T, workerCount int) (h *harness, followers []string) {
	h = newHarness(50_000, workerCount)
	h.SetTip(h.target)
	h.runUntil(time.Second, h.isSynced)
	if h.isSynced() || len(h.listFollowers()) != 1 {
		t.Fatalf("expected one follower during the sync, actual %+v", h.ListWorkers())
	}
	requireSynced(t, h, getIdealTime(50_000, workerCount-1)+time.Second)
	return h, h.requireFollowers(t, time.Second)
}

func TestFailureOfOneFollowerCostsNoTime(t *testing.T) {
	for name, fail := range map[string]func(*harness, string){
		"killed":          func(h *harness, name string) { h.killWorker(name) },
		"hung in replay":  func(h *harness, name string) { h.workers[name].isHung = true },
		"hung in uploads": func(h *harness, name string) { h.workers[name].hasHungUploads = true },
		"without network": func(h *harness, name string) { h.workers[name].lacksNetwork = true },
	} {
		t.Run(name, func(t *testing.T) {
			h, followers := newFollowingHarness(t, 3)
			h.failOver()
			h.step()
			fail(h, followers[0])
			for range 10 {
				if h.runFor(time.Second, time.Second); !h.isSynced() {
					t.Fatalf("watermark: expected %d, actual %d", h.target, h.getWatermark())
				}
			}
			if actual := h.requireFollowers(t, time.Second); slices.Contains(actual, followers[0]) {
				t.Fatalf("expected a replacement for %s, actual %v", followers[0], actual)
			}
		})
	}
}

func TestRemainingFollowerNeedsNoSnapshot(t *testing.T) {
	for killedIndex := range followerCount {
		h, followers := newFollowingHarness(t, 3)
		h.failOver()
		h.step()
		h.isBadStart = func(chain.Sequence) bool { return true }
		remaining := h.workers[followers[1-killedIndex]]
		lease := remaining.leases[0]
		h.killWorker(followers[killedIndex])
		h.target += 3
		h.SetTip(h.target)
		requireSynced(t, h, 3*stepTime)
		if h.runFor(time.Minute, 5*time.Second); !h.isSynced() || !slices.Contains(remaining.leases, lease) {
			t.Fatalf("expected lease %d at ledger %d, actual %+v", lease.ID, h.target, h.ListWorkers())
		}
	}
}

func TestTwoStalledFollowersAreReplacedByAThirdWorker(t *testing.T) {
	faults := map[string]func(*fakeWorker){
		"hung in replay":  func(w *fakeWorker) { w.isHung = true },
		"hung in uploads": func(w *fakeWorker) { w.hasHungUploads = true },
		"without network": func(w *fakeWorker) { w.lacksNetwork = true },
	}
	for firstName, failFirst := range faults {
		for secondName, failSecond := range faults {
			t.Run(firstName+"/"+secondName, func(t *testing.T) {
				h, followers := newFollowingHarness(t, 3)
				failFirst(h.workers[followers[0]])
				failSecond(h.workers[followers[1]])
				h.runFor(stallTimeout+2*time.Second, time.Second)
				requireSynced(t, h, 0)
			})
		}
	}
}

func TestFollowerThatHangsInItsLoadIsCopied(t *testing.T) {
	h := newHarness(50_000, 3)
	h.SetTip(h.target)
	h.step()
	h.workers[h.listFollowers()[0]].isHung = true
	requireSynced(t, h, stallTimeout+20*time.Second)
}

func TestFollowersKeepTheirLeasesThroughFaultsOfOthers(t *testing.T) {
	for name, test := range map[string]struct {
		setFault     func(h *harness, w *fakeWorker, isFailing bool)
		maxCopyCount int
	}{
		"no fault":       {func(*harness, *fakeWorker, bool) {}, 0},
		"stalled stores": {func(_ *harness, w *fakeWorker, isFailing bool) { w.hasHungUploads = isFailing }, 7}, // each doubles the timeout
		"network outage": {func(h *harness, w *fakeWorker, isFailing bool) {
			w.lacksNetwork = isFailing
			h.SetNetworkDown(isFailing)
		}, 1}, // a chunk replays the published checkpoint
	} {
		t.Run(name, func(t *testing.T) {
			h, followers := newFollowingHarness(t, 16)
			leaseCount := h.GetCounters().Leases
			for _, isFailing := range []bool{true, false} {
				for _, w := range h.workers {
					test.setFault(h, w, isFailing)
				}
				h.runFor(5*time.Minute, 5*time.Second)
			}
			h.runFor(10*time.Minute, 0)
			counters := h.GetCounters()
			if actual := h.requireFollowers(t, 0); !slices.Equal(actual, followers) || counters.LeasesLost > 0 || counters.Leases > leaseCount+test.maxCopyCount {
				t.Fatalf("expected followers %v and at most %d leases, actual %v and %+v", followers, leaseCount+test.maxCopyCount, actual, counters)
			}
		})
	}
}

func TestFailedSecondFollowerBlocksNothingAndIsReplacedLater(t *testing.T) {
	h, followers := newFollowingHarness(t, 3)
	w := h.workers[followers[0]]
	result := protocol.LeaseResult{LeaseProgress: w.leases[0].LeaseProgress, Outcome: protocol.OutcomeDiverged}
	w.leases = nil
	if err := h.ApplyReport(h.now, followers[0], &protocol.WorkerReport{Results: []protocol.LeaseResult{result}}); err != nil {
		t.Fatal(err)
	}
	h.runFor(trust.RetryInterval/2, 0)
	if len(h.listFollowers()) != 1 || len(h.ListBlocks()) != 0 {
		t.Fatalf("expected one follower and no block, actual %v and %+v", h.listFollowers(), h.ListBlocks())
	}
	h.requireFollowers(t, trust.RetryInterval)
}

func TestFollowerMovesToAPermanentWorker(t *testing.T) {
	h, followers := newFollowingHarness(t, 3)
	for name, w := range h.workers {
		w.exitsWhenIdle = name != followers[0]
	}
	h.workers["permanent"] = &fakeWorker{ledgersPerStep: 128, needsHello: true}
	h.step()
	if actual := h.requireFollowers(t, time.Second); !slices.Contains(actual, "permanent") || !slices.Contains(h.ListSurplusWorkers(), followers[1]) {
		t.Fatalf("expected a follower on the permanent worker and %s released, actual %v and %v", followers[1], actual, h.ListSurplusWorkers())
	}
}

func TestLagOfFollowersSlowerThanTheTipIsBounded(t *testing.T) {
	for _, workerCount := range []int{2, 6} {
		h, _ := newFollowingHarness(t, workerCount)
		for _, w := range h.workers {
			w.ledgersPerStep = 4
		}
		var maxLag chain.Sequence
		for range 10_000 { // one follower would end 10,000 ledgers behind
			h.target += 5
			h.SetTip(h.target)
			h.anchorLastCheckpoint()
			h.step()
			maxLag = max(maxLag, h.target-h.getWatermark())
		}
		t.Logf("%d workers: lag of at most %d ledgers", workerCount, maxLag)
		if maxLag > 4*chain.Sequence(testSize) {
			t.Errorf("lag with %d workers: expected at most 4 segments, actual %d ledgers", workerCount, maxLag)
		}
	}
}

func TestEngineWithoutStateKeepsUpAndAHaltSettles(t *testing.T) {
	h := newHarness(2815, 5)
	h.wholeCheckpoints, h.badInput[1215] = true, true
	h.failOver()
	for _, w := range h.workers {
		w.ledgersPerStep = 3
	}
	h.runFor(time.Minute, 0)
	h.replayCount = 0
	for range 40 {
		h.target += chain.CheckpointLedgers
		h.anchorLastCheckpoint()
		if h.runFor(3200*time.Millisecond, 0); h.HasWork(h.now) {
			t.Fatalf("expected a settled halt, actual %+v", h.ListWorkers())
		}
	}
	// Four short segments and the full one. Short segments from the start of the range would give 2.5.
	if expected := 40 * chain.CheckpointLedgers * 2; h.replayCount > expected || h.replayCount < expected-int(testSize) {
		t.Fatalf("ledgers replayed: expected about %d, actual %d", expected, h.replayCount)
	}
}

func TestCopyOfASlowFollowerWithoutASnapshotIsRetriedSlowly(t *testing.T) {
	h, _ := newFollowingHarness(t, 3)
	h.isBadStart = func(chain.Sequence) bool { return true }
	for _, w := range h.workers {
		w.ledgersPerStep = 1
	}
	leaseCount := h.GetCounters().Leases
	h.target += 600
	h.SetTip(h.target)
	h.runFor(2*trust.RetryInterval, 0)
	if actual := h.GetCounters().Leases - leaseCount; actual > 4 {
		t.Fatalf("new leases: expected at most 4, actual %d", actual)
	}
}

func TestAdoptedFollowerAboveTheTipIsReplaced(t *testing.T) {
	h, _ := newFollowingHarness(t, 2)
	name, foreign := h.findLease(protocol.LeaseFollow)
	foreign.Range.First = 1 << 20
	foreign.Replayed, foreign.Uploaded = foreign.Range.First-1, foreign.Range.First-1
	h.failOver()
	h.SetTip(h.target)
	if h.runUntil(time.Minute, func() bool { return !slices.Contains(h.workers[name].leases, foreign) }) < 0 {
		t.Fatalf("expected the follower from ledger %d to be cancelled, actual %+v", foreign.Range.First, h.ListWorkers())
	}
	h.requireFollowers(t, time.Minute)
}
