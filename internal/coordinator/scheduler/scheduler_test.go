package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// getIdealTime returns the time that workerCount harness workers need for ledgerCount ledgers.
func getIdealTime(ledgerCount, workerCount int) time.Duration {
	return time.Duration(ledgerCount) * stepTime / time.Duration(128*workerCount)
}

func requireSynced(t interface{ Fatalf(string, ...any) }, h *harness, timeout time.Duration) time.Duration {
	elapsed := h.runUntil(timeout, h.isSynced)
	if elapsed < 0 {
		t.Fatalf("watermark after %v: expected %d, actual %d; workers %+v", timeout, h.target, h.getWatermark(), h.ListWorkers())
	}
	return elapsed
}

func (h *harness) isReplaying(ledger chain.Sequence, except string) bool {
	for name, w := range h.workers {
		if name != except && slices.ContainsFunc(w.leases, func(l *fakeLease) bool { return l.Range.Contains(ledger) }) {
			return true
		}
	}
	return false
}

func TestEvenChainTakesOneChunkPerWorker(t *testing.T) {
	h := newHarness(400_000, 8)
	requireSynced(t, h, getIdealTime(400_000, 8)*105/100)
	if leases := h.GetCounters().Leases; leases != 8 || h.replayCount != 400_000 {
		t.Fatalf("expected 8 leases and 400000 ledgers replayed, actual %d and %d", leases, h.replayCount)
	}
}

func TestChunksAreCutByWork(t *testing.T) {
	h := newHarness(102_399, 2)
	h.SetEstimate(NewEstimate([]LoadSample{{Ledger: 76_799}, {Ledger: 102_399, Operations: 10_000_000}}))
	h.step()
	for _, w := range h.workers {
		if cut := w.leases[0].Range.First; cut != 1 && (cut < 89_000 || cut > 90_000) {
			t.Fatalf("expected a cut in the middle of the loaded quarter, actual %d", cut)
		}
	}
}

func TestSlowWorkerIsSplit(t *testing.T) {
	h := newHarness(400_000, 8)
	h.workers["worker-03"].ledgersPerStep = 16
	requireSynced(t, h, getIdealTime(400_000, 7)*110/100)
}

func TestKilledWorkersRangeRunsAgainWithoutAnIdleWorker(t *testing.T) {
	h := newHarness(400_000, 8)
	h.runUntil(5*time.Second, h.isSynced)
	next := h.workers["worker-02"].leases[0].Uploaded + 1
	h.killWorker("worker-02")
	if h.runUntil(2*time.Second, func() bool { return h.isReplaying(next, "") }) < 0 {
		t.Fatalf("ledger %d is not leased 2 s after its worker was killed", next)
	}
	requireSynced(t, h, getIdealTime(400_000, 7))
	if redone := h.replayCount - 400_000; redone > int(testSize) || h.GetCounters().SegmentsRedone > 1 {
		t.Fatalf("expected at most one segment redone, actual %d ledgers", redone)
	}
}

func TestNewLeaderRunsTheRangesOfWorkersThatDiedWithTheOldOne(t *testing.T) {
	h := newHarness(9_000_063, 9)
	h.runFor(10*time.Second, 0)
	lostEnds := map[string]chain.Sequence{}
	for _, name := range []string{"worker-01", "worker-04", "worker-07"} {
		lostEnds[name] = h.workers[name].leases[0].Range.Last
		h.killWorker(name)
	}
	h.failOver()
	h.runFor(time.Second, 0)
	for name, last := range lostEnds {
		if !h.isReplaying(last, name) {
			t.Errorf("expected a lease of ledger %d, which %s had, actual %+v", last, name, h.ListWorkers())
		}
	}
}

func TestStalledLeaseIsCopiedAndCancelled(t *testing.T) {
	h := newHarness(100_000, 4)
	h.runUntil(time.Second, h.isSynced)
	h.workers["worker-01"].ledgersPerStep = 0
	requireSynced(t, h, 20*time.Second)
	h.step()
	if leases := h.workers["worker-01"].leases; len(leases) != 0 {
		t.Fatalf("expected the stalled lease to be cancelled, actual %+v", leases[0])
	}
}

func TestFailoverAdoptsRunningLeases(t *testing.T) {
	h := newHarness(400_000, 8)
	h.runUntil(5*time.Second, h.isSynced)
	h.failOver()
	requireSynced(t, h, getIdealTime(400_000, 8))
	if h.replayCount != 400_000 {
		t.Fatalf("ledgers replayed: expected 400000, actual %d", h.replayCount)
	}
}

func TestBadInputHaltsAndResumes(t *testing.T) {
	h := newHarness(50_000, 4)
	h.badInput[20_095] = true
	h.runUntil(time.Minute, h.isSynced)
	blocks := h.ListBlocks()
	if h.getWatermark() != 20_031 || len(blocks) != 1 || blocks[0].Boundary != 20_031 || h.HasWork(h.now) {
		t.Fatalf("expected a settled halt at 20031, actual watermark %d, blocks %+v", h.getWatermark(), blocks)
	}
	if count, _ := h.MeasureCommitted(h.target); count != 50_000-(20_223-20_031) {
		t.Fatalf("expected every later segment to be committed, actual %d ledgers", count)
	}
	clear(h.badInput)
	requireSynced(t, h, 7*time.Second)
	if blocks := h.ListBlocks(); len(blocks) != 0 {
		t.Fatalf("expected no blocks, actual %+v", blocks)
	}
}

func TestBadHeaderHaltsAtTheTrustedHashBelow(t *testing.T) {
	h := newHarness(50_000, 4, 1000)
	h.badHeaders[20_095] = true
	h.runUntil(time.Minute, h.isSynced)
	if blocks := h.ListBlocks(); h.getWatermark() != 1000 || len(blocks) != 1 || blocks[0].Boundary != 1000 || h.HasWork(h.now) {
		t.Fatalf("expected a settled halt at 1000, actual watermark %d, blocks %+v", h.getWatermark(), blocks)
	}
	if last := testSize.Index(50_000); h.covered[last] != 50_000 {
		t.Fatalf("expected the chunks above the bad file to finish, actual %d", h.covered[last])
	}
	clear(h.badHeaders)
	requireSynced(t, h, 15*time.Second)
}

func TestBadSnapshotsAreReplayedThrough(t *testing.T) {
	h := newHarness(100_000, 8)
	h.isBadStart = func(chain.Sequence) bool { return true }
	requireSynced(t, h, getIdealTime(100_000, 1)*11/10)
}

func TestLostSegmentIsReplayedFromAnEarlierSnapshot(t *testing.T) {
	h := newHarness(50_000, 2)
	requireSynced(t, h, time.Minute)
	h.runUntil(3*time.Second, func() bool { return false })
	h.isBadStart = func(first chain.Sequence) bool { return first > 20_000 }
	delete(h.covered, 100)
	h.SetCoverage(100, testSize.Range(100).First-1, false)
	requireSynced(t, h, 10*time.Second)
}

func TestFollowerTakesTheNewestRangeAndIsReplaced(t *testing.T) {
	h := newHarness(50_000, 3)
	h.SetTip(50_000)
	requireSynced(t, h, 10*time.Second)
	name, follower := h.findLease(protocol.LeaseFollow)
	if follower == nil || follower.Range.First != 49_920 || h.replayCount != 50_000 {
		t.Fatalf("expected a follower from 49920 and no repeated ledger, actual %+v and %d ledgers", follower, h.replayCount)
	}
	h.killWorker(name)
	h.target += 300
	h.SetTip(h.target)
	requireSynced(t, h, 2*time.Second)
}

func TestRangesStayWithinTheStatusLimit(t *testing.T) {
	h := newHarness(48_000_000, 0)
	for index := 0; index < 187_500; index += 2 {
		h.SetCoverage(index, testSize.Range(index).Last, true)
	}
	ranges := h.ListRanges(255, h.target)
	next := chain.Sequence(1)
	for _, run := range ranges {
		if run.First != next {
			t.Fatalf("expected a run from %d, actual %v", next, run)
		}
		next = run.Last + 1
	}
	if len(ranges) > protocol.MaxStatusRanges || next != h.target+1 {
		t.Fatalf("actual %d runs that end at %d", len(ranges), next-1)
	}
}

func TestRandomFaultsNeverPreventTheSync(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		target := chain.Sequence(rapid.IntRange(1, 60_000).Draw(t, "target"))
		workerCount := rapid.IntRange(1, 8).Draw(t, "workerCount")
		var trusted []chain.Sequence
		if rapid.Bool().Draw(t, "sparseTrust") {
			trusted = append(trusted, target/2+1)
		}
		h := newHarness(target, workerCount, trusted...)
		badFrom, badTo := rapid.IntRange(0, 60_000).Draw(t, "badFrom"), rapid.IntRange(0, 60_000).Draw(t, "badTo")
		h.isBadStart = func(first chain.Sequence) bool { return badFrom <= int(first) && int(first) < badTo }
		for range rapid.IntRange(0, 12).Draw(t, "faultCount") {
			h.runUntil(time.Duration(rapid.IntRange(0, 3000).Draw(t, "delay"))*time.Millisecond, func() bool { return false })
			name := fmt.Sprintf("worker-%02d", rapid.IntRange(0, workerCount-1).Draw(t, "worker"))
			switch w := h.workers[name]; rapid.IntRange(0, 4).Draw(t, "fault") {
			case 0:
				h.killWorker(name)
			case 1:
				w.isSilent, w.needsHello = true, true
				h.DisconnectWorker(h.now, name)
			case 2:
				w.isSilent = false
			case 3:
				h.failOver()
			case 4:
				index := rapid.IntRange(0, testSize.Index(target)).Draw(t, "lostIndex")
				delete(h.covered, index)
				h.SetCoverage(index, testSize.Range(index).First-1, false)
			}
		}
		for _, w := range h.workers {
			w.isSilent = false
		}
		requireSynced(t, h, 2*time.Minute)
	})
}

func TestIdleWorkerTakesOverALeaseThatIsStillLoading(t *testing.T) {
	h := newHarness(51_199, 2)
	h.step()
	for _, w := range h.workers {
		if l := w.leases[0]; l.Range.First > 1 {
			l.readyTime = h.now.Add(time.Hour)
		}
	}
	requireSynced(t, h, getIdealTime(51_199, 1))
	if h.replayCount != 51_199 {
		t.Fatalf("ledgers replayed: expected 51199, actual %d", h.replayCount)
	}
}

func TestPartlyAnchoredRangeWaitsForItsWalk(t *testing.T) {
	var trusted []chain.Sequence
	for ledger := chain.Sequence(63); ledger <= 25_727; ledger += 64 {
		trusted = append(trusted, ledger)
	}
	h := newHarness(25_855, 4, trusted...)
	requireSynced(t, h, getIdealTime(25_855, 4)+time.Second)
	if h.replayCount != 25_855 {
		t.Fatalf("ledgers replayed: expected 25855, actual %d", h.replayCount)
	}
}

func TestBlockHasTheCheckpointThatWasVerifiedBeforeItsAttempt(t *testing.T) {
	h := newHarness(1023, 1)
	h.badInput[959] = true
	h.SetVerifiedCheckpoint(895)
	h.runUntil(time.Minute, func() bool { return h.probeCount > 0 })
	h.SetVerifiedCheckpoint(1023)
	h.runUntil(time.Minute, func() bool { return len(h.ListBlocks()) > 0 })
	for _, expected := range []chain.Sequence{895, 1023} {
		if blocks := h.ListBlocks(); len(blocks) != 1 || blocks[0].File.VerifiedCheckpoint != expected {
			t.Fatalf("expected one block with verified checkpoint %d, actual %+v", expected, blocks)
		}
		h.runUntil(trust.RetryInterval+time.Second, h.isSynced)
	}
}
