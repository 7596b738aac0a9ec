package scheduler

import (
	"fmt"
	"testing"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (h *harness) hasBlock() bool { return len(h.ListBlocks()) > 0 }

func (h *harness) hasProblem() bool { return len(h.ListProblems()) > 0 }

func requireBlock(t *testing.T, h *harness, timeout time.Duration) {
	t.Helper()
	if h.runUntil(timeout, h.hasBlock) < 0 {
		t.Fatalf("expected a block within %v, actual %+v", timeout, h.ListWorkers())
	}
}

func (h *harness) addWorker(name string) {
	h.workers[name] = &fakeWorker{ledgersPerStep: 128, needsHello: true}
}

func TestRetryGoesToAWorkerThatHasNotFailed(t *testing.T) {
	for _, isWalk := range []bool{false, true} {
		t.Run(fmt.Sprint("walk=", isWalk), func(t *testing.T) {
			h := newHarness(4095, 1, 63)
			if failing, files := h.workers["worker-00"], map[chain.Sequence]bool{3967: true}; isWalk {
				failing.badHeaders = files
			} else {
				failing.badInput = files
			}
			requireBlock(t, h, time.Minute)
			h.runFor(time.Minute, 0)
			h.addWorker("worker-01")
			requireSynced(t, h, 2*trust.RetryInterval)
		})
	}
}

func TestFailureOfOneWorkerIsNoBlock(t *testing.T) {
	for _, name := range []string{"worker-00", "worker-01"} {
		h := newHarness(200_063, 2, 63)
		h.workers[name].badInput, h.workers[name].badHeaders = map[chain.Sequence]bool{639: true}, map[chain.Sequence]bool{200_063: true}
		if h.runUntil(5*time.Minute, func() bool { return h.isSynced() || h.hasBlock() }); !h.isSynced() {
			t.Fatalf("%s fails: expected no block, actual %+v", name, h.ListBlocks())
		}
	}
}

func TestWorkerThatFetchesNothingDoesNotStallTheSync(t *testing.T) {
	const target = 200_063
	files := map[chain.Sequence]bool{}
	for checkpoint := chain.Sequence(63); checkpoint <= target; checkpoint += chain.CheckpointLedgers {
		files[checkpoint] = true
	}
	for _, trusted := range [][]chain.Sequence{nil, {63}} {
		healthy := newHarness(target, 3, trusted...)
		expected := healthy.runUntil(time.Hour, healthy.isSynced)
		for _, name := range []string{"worker-00", "worker-03"} {
			for _, badHeaders := range []map[chain.Sequence]bool{nil, files} {
				h := newHarness(target, 4, trusted...)
				h.workers[name].badInput, h.workers[name].badHeaders = files, badHeaders
				if actual := h.runUntil(time.Hour, h.isSynced); actual < 0 || actual > 2*expected {
					t.Errorf("%s fails, %d bad header files, trusted %v: expected at most twice %v, actual %v", name, len(badHeaders), trusted, expected, actual)
				}
			}
		}
	}
}

func TestHungRetryIsCopied(t *testing.T) {
	for _, isWalk := range []bool{false, true} {
		t.Run(fmt.Sprint("walk=", isWalk), func(t *testing.T) {
			h := newHarness(1023, 1, 63)
			h.badInput[575], h.badHeaders[575] = true, isWalk
			requireBlock(t, h, time.Minute)
			h.runFor(time.Minute, 0)
			h.workers["worker-00"].isHung, h.badInput[575], h.badHeaders[575] = true, false, false
			h.runFor(2*trust.RetryInterval, 0)
			h.addWorker("worker-01")
			requireSynced(t, h, 3*stallTimeout)
		})
	}
}

// A retry on a busy worker may wait for a connection to the mirror for longer than stallTimeout.
func TestRetryThatResumesIsNotCancelledByACopyWithoutProgress(t *testing.T) {
	requireRetryResumesBesideCopy(t, false)
}

func TestRetryThatResumesIsNotCancelledByACopyThatHasFetchedAFile(t *testing.T) {
	requireRetryResumesBesideCopy(t, true)
}

func requireRetryResumesBesideCopy(t *testing.T, hasFetchedFile bool) {
	for _, isProbe := range []bool{false, true} { // Only a failure that no probe repeats has copies of its retry.
		t.Run(fmt.Sprint("isProbe=", isProbe), func(t *testing.T) {
			h := newHarness(4095, 1)
			requireSynced(t, h, time.Minute)
			h.workers["worker-00"].hasOutage, h.workers["worker-00"].badInput = isProbe, listAllFiles(h.target)
			h.rejectsContent = !isProbe
			h.loseSegments(8, 8)
			requireBlock(t, h, testTransientTimeout+4*stallTimeout)
			h.killWorker("worker-00")
			h.addWorker("worker-01")
			resumed := h.workers["worker-01"]
			resumed.isHung = true
			h.runFor(time.Second, 0)
			h.addWorker("worker-02")
			other := h.workers["worker-02"]
			other.hasOutage, other.probeDelay = true, time.Minute
			copies := &other.leases
			if isProbe {
				copies = &other.probes
			}
			if h.runUntil(time.Minute, func() bool { return len(*copies) > 0 && len(resumed.leases) > 0 }) < 0 {
				t.Fatalf("expected a retry and a copy, actual %+v", h.ListWorkers())
			}
			if hasFetchedFile {
				(*copies)[0].Activity++
			}
			resumed.isHung, resumed.leases[0].readyTime = false, h.now.Add(time.Second)
			requireSynced(t, h, 2*time.Second)
		})
	}
}

func TestRepairEndsABlockWhileEveryWorkerIsBusy(t *testing.T) {
	for _, isWalk := range []bool{false, true} {
		t.Run(fmt.Sprint("walk=", isWalk), func(t *testing.T) {
			h := newHarness(2_000_063, 2, 1_999_359)
			h.badInput[639], h.badHeaders[1_999_999] = !isWalk, isWalk
			requireBlock(t, h, time.Minute)
			h.runFor(time.Minute, 0)
			h.badInput[639], h.badHeaders[1_999_999] = false, false
			if h.runUntil(2*trust.RetryInterval, func() bool { return !h.hasBlock() }) < 0 {
				t.Fatalf("expected no block, actual %+v", h.ListBlocks())
			}
		})
	}
}

func TestOutageAtTheStartOfTheLowestChunkIsASettledBlock(t *testing.T) {
	h := newHarness(40_959, 2)
	requireSynced(t, h, time.Minute)
	h.outageCategory = archive.CategoryLedger
	h.loseSegments(8, 159)
	requireBlock(t, h, testTransientTimeout+2*stallTimeout)
	h.runFor(outageTimeout, 0)
	if elapsed := h.runUntil(4*testTransientTimeout, func() bool { return h.HasWork(h.now) || !h.hasBlock() || h.ListBlocks()[0].Boundary != 2047 }); elapsed >= 0 {
		t.Fatalf("expected a block at ledger 2047 and no work, actual %+v and %+v after %v", h.ListBlocks(), h.ListWorkers(), elapsed)
	}
	h.outageCategory = ""
	requireSynced(t, h, time.Minute)
}

func TestOutageOfOneWorkerAtTheStartOfAChunkIsNoBlock(t *testing.T) {
	h := newHarness(4_000_063, 2)
	h.runFor(10*time.Second, 0)
	watermark := h.getWatermark()
	h.killWorker("worker-01")
	h.killWorker("worker-00")
	h.runFor(2*reportGrace, 0)
	h.addWorker("worker-02")
	h.workers["worker-02"].hasOutage = true
	h.runFor(time.Second, 0)
	h.addWorker("worker-03")
	h.runFor(time.Second, 0)
	h.runUntil(2*testTransientTimeout, func() bool { return h.hasBlock() || h.getWatermark() > watermark+chain.Sequence(testSize) })
	if h.hasBlock() || h.getWatermark() <= watermark+chain.Sequence(testSize) {
		t.Fatalf("expected no block and a watermark above %d, actual %+v and %d", watermark, h.ListBlocks(), h.getWatermark())
	}
}

func TestOutageAtTheStartOfAChunkEndsSoonAfterTheRepair(t *testing.T) {
	for _, workerCount := range []int{1, 4} {
		for _, duration := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprintf("%d workers, %v", workerCount, duration), func(t *testing.T) {
				h := newHarness(409_599, workerCount)
				requireSynced(t, h, time.Hour)
				h.setOutage(true)
				h.loseSegments(1500, 1599)
				requireBlock(t, h, testTransientTimeout+4*stallTimeout)
				if block := h.ListBlocks()[0]; block.Cause != protocol.OutcomeNoGoodCopy {
					t.Errorf("cause: expected %s, actual %s", protocol.OutcomeNoGoodCopy, block.Cause)
				}
				h.runFor(duration, 0)
				h.setOutage(false)
				watermark := h.getWatermark()
				if h.runUntil(2*trust.RetryInterval, func() bool { return h.getWatermark() > watermark }) < 0 {
					t.Fatalf("expected a watermark above %d, actual %+v and %+v", watermark, h.ListBlocks(), h.ListWorkers())
				}
				requireSynced(t, h, time.Minute)
			})
		}
	}
}

func TestOutageAboveTheLowestChunkDoesNotMoveItsRetry(t *testing.T) {
	h := newHarness(409_599, 8)
	requireSynced(t, h, time.Hour)
	for _, w := range h.workers {
		w.hasOutage = true
	}
	h.loseSegments(1500, 1599)
	watermark := h.getWatermark()
	h.runUntil(time.Hour, func() bool {
		for l := range h.iterateLeases(protocol.LeaseReplay) {
			if l.Range.First <= watermark {
				t.Fatalf("expected no lease at or below the watermark %d, actual %s", watermark, l.Range)
			}
		}
		return false
	})
}

func TestBadSnapshotAfterAnOutageAtItsStartIsReplayedThrough(t *testing.T) {
	h := newHarness(4095, 2)
	requireSynced(t, h, time.Minute)
	h.outageCategory = archive.CategoryLedger
	h.loseSegments(8, 8)
	requireBlock(t, h, testTransientTimeout+4*stallTimeout)
	h.outageCategory, h.isBadStart = "", func(first chain.Sequence) bool { return first > 1024 }
	requireSynced(t, h, 2*trust.RetryInterval)
}

func TestSearchForASnapshotOutlastsTransientTimeouts(t *testing.T) {
	h := newHarness(4095, 1)
	requireSynced(t, h, time.Minute)
	h.outageCategory = archive.CategoryHistory
	h.loseSegments(8, 8)
	requireSynced(t, h, 8*testTransientTimeout)
}

func TestFailuresOfSomeWorkersInSeveralRangesAreNoBlock(t *testing.T) {
	const target = 8191
	files := map[chain.Sequence]bool{}
	for checkpoint := chain.Sequence(63); checkpoint <= target; checkpoint += chain.CheckpointLedgers {
		files[checkpoint] = true
	}
	for _, names := range [][]string{{"worker-00"}, {"worker-03"}, {"worker-00", "worker-01"}, {"worker-01", "worker-02", "worker-03"}} {
		for _, trusted := range [][]chain.Sequence{nil, {1023, 2047, 4095}} {
			h := newHarness(target, 4, trusted...)
			for _, name := range names {
				if h.workers[name].badInput = files; trusted != nil {
					h.workers[name].badHeaders = files
				}
			}
			if h.runUntil(2*time.Minute, func() bool { return h.isSynced() || h.hasBlock() }); !h.isSynced() {
				t.Errorf("%v fail, trusted %v: expected a sync without a block, actual %+v", names, trusted, h.ListBlocks())
			}
		}
	}
}

func TestChangeOfSourcesRetriesAnEngineFailureAtOnce(t *testing.T) {
	h := newHarness(1023, 1)
	h.badInput[575] = true
	requireBlock(t, h, time.Minute)
	h.runFor(time.Second, 0)
	result := protocol.LeaseResult{Outcome: protocol.OutcomeUnsupported, LeaseProgress: protocol.LeaseProgress{Uploaded: 511}}
	h.addBlock(h.now, &failure{result, &lease{worker: h.Scheduler.workers[0]}})
	clear(h.badInput)
	h.RetryBlocks(h.now)
	requireSynced(t, h, trust.RetryInterval)
}

// requireHalt checks whether s lists one block, or else none and has work.
func requireHalt(t *testing.T, s *Scheduler, now time.Time, expected bool) {
	t.Helper()
	if blocks := s.ListBlocks(); len(blocks) > 1 || len(blocks) == 1 != expected || !expected && !s.HasWork(now) {
		t.Fatalf("expected a block=%t, or else work, actual %+v", expected, blocks)
	}
}

func TestFailureOfALeaseWithEarlierSourcesIsRetriedOnce(t *testing.T) {
	for _, failsFirst := range []bool{true, false} {
		now, s := time.Unix(1e9, 0), newHarness(1023, 0).Scheduler
		s.SetCoverage(0, 255, true)
		s.SetCoverage(1, 511, true)
		s.SetCoverage(3, 1023, true)
		applyResults := func(results ...protocol.LeaseResult) {
			if err := s.ApplyReport(now, "worker", &protocol.WorkerReport{Results: results}); err != nil {
				t.Fatal(err)
			}
		}
		failLease := func(actions []Action) {
			if len(actions) != 1 {
				t.Fatalf("expected one lease, actual %+v", actions)
			}
			leased := actions[0].Lease
			applyResults(protocol.LeaseResult{Outcome: protocol.OutcomeUnsupported, LeaseProgress: protocol.LeaseProgress{
				ID: leased.ID, Kind: leased.Kind, Range: leased.Range, Replayed: 511, Uploaded: 511,
			}})
		}
		applyResults()
		actions := s.Schedule(now)
		if failsFirst {
			failLease(actions)
			requireHalt(t, s, now, true)
		}
		now = now.Add(time.Second)
		s.RetryBlocks(now)
		if !failsFirst {
			s.Schedule(now)
			failLease(actions)
		}
		requireHalt(t, s, now, false)
		failLease(s.Schedule(now))
		requireHalt(t, s, now, true)
		if actions := s.Schedule(now); len(actions) > 0 || s.HasWork(now) {
			t.Fatalf("expected no further retry and no work, actual %+v", actions)
		}
	}
}

func TestOutageAtTheStartOfARetryConfirmsAStaleBlock(t *testing.T) {
	for answer, isConfirmed := range map[protocol.AnswerKind]bool{protocol.AnswerTransient: true, protocol.AnswerInvalid: false} {
		now, s := time.Unix(1e9, 0), newHarness(1023, 0).Scheduler
		s.SetCoverage(0, 255, true)
		s.SetCoverage(1, 511, true)
		s.SetCoverage(3, 1023, true)
		failLease := func(outcome protocol.Outcome, file *protocol.FileFailure) {
			err := s.ApplyReport(now, "worker", &protocol.WorkerReport{})
			actions := s.Schedule(now)
			if err != nil || len(actions) != 1 {
				t.Fatalf("expected one lease, actual %+v, error %v", actions, err)
			}
			progress := protocol.LeaseProgress{ID: actions[0].Lease.ID, Kind: actions[0].Lease.Kind, Range: actions[0].Lease.Range, Replayed: 511, Uploaded: 511}
			if err := s.ApplyReport(now, "worker", &protocol.WorkerReport{Results: []protocol.LeaseResult{{Outcome: outcome, LeaseProgress: progress, File: file}}}); err != nil {
				t.Fatal(err)
			}
		}
		failLease(protocol.OutcomeUnsupported, nil)
		now = now.Add(time.Second)
		s.RetryBlocks(now)
		failLease(protocol.OutcomeBadSnapshot, &protocol.FileFailure{Path: "meta", Answers: []protocol.MirrorAnswer{{Kind: answer}}})
		requireHalt(t, s, now, isConfirmed)
	}
}

// A follower walks the headers before it replays, so it can fail at a file far above its last upload.
func TestBlockOfAFollowerIsListedAtTheLastLedgerThatCanBeCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		tip, uploaded, checkpoint, expected chain.Sequence
		isNetworkDown                       bool
	}{
		"no upload":                  {tip: 710, uploaded: 511, checkpoint: 639, expected: 550},
		"unreported upload":          {tip: 710, uploaded: 575, checkpoint: 639, expected: 575},
		"start in a full range":      {tip: 710, uploaded: 255, checkpoint: 639, expected: 550},
		"file in the next range":     {tip: 900, uploaded: 511, checkpoint: 895, expected: 550},
		"chunks below the followers": {tip: 1030, uploaded: 511, checkpoint: 895, expected: 831},
		"chunks without the network": {tip: 710, uploaded: 511, checkpoint: 639, expected: 575, isNetworkDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			now, s := time.Unix(1e9, 0), newHarness(703, 0).Scheduler
			s.SetCoverage(0, 255, true)
			s.SetCoverage(1, 511, true)
			s.SetCoverage(2, 550, false)
			s.SetTip(test.tip)
			s.SetNetworkDown(test.isNetworkDown)
			result := protocol.LeaseResult{
				LeaseProgress: protocol.LeaseProgress{ID: 1000, Kind: protocol.LeaseFollow, Range: chain.Range{First: s.size.Range(s.size.Index(test.uploaded + 1)).First}, Replayed: test.uploaded, Uploaded: test.uploaded},
				Outcome:       protocol.OutcomeNoGoodCopy,
				File:          &protocol.FileFailure{Path: archive.GetCheckpointPath(archive.CategoryLedger, test.checkpoint), Range: test.checkpoint.CheckpointRange()},
			}
			if err := s.ApplyReport(now, "worker", &protocol.WorkerReport{Results: []protocol.LeaseResult{result}}); err != nil {
				t.Fatal(err)
			}
			s.Schedule(now)
			if blocks := s.ListBlocks(); len(blocks) != 1 || blocks[0].Boundary != test.expected {
				t.Errorf("expected one block with Boundary %d, actual %+v", test.expected, blocks)
			}
		})
	}
}

// A follower replays its aligned range from the start, so it can fail at a committed checkpoint.
func TestBlockOfAFollowerIsRetriedOnceWithNewSources(t *testing.T) {
	now, s := time.Unix(1e9, 0), newHarness(703, 0).Scheduler
	s.SetCoverage(0, 255, true)
	s.SetCoverage(1, 511, true)
	s.SetCoverage(2, 705, false)
	s.SetTip(710)
	failFollower := func() {
		err := s.ApplyReport(now, "worker", &protocol.WorkerReport{})
		actions := s.Schedule(now)
		if err != nil || len(actions) != 1 || actions[0].Lease.Kind != protocol.LeaseFollow {
			t.Fatalf("expected one follower, actual %+v, error %v", actions, err)
		}
		leased := actions[0].Lease
		result := protocol.LeaseResult{
			LeaseProgress: protocol.LeaseProgress{ID: leased.ID, Kind: leased.Kind, Range: leased.Range, Replayed: 511, Uploaded: 511},
			Outcome:       protocol.OutcomeNoGoodCopy,
			File:          newFileFailure(575).File,
		}
		if err := s.ApplyReport(now, "worker", &protocol.WorkerReport{Results: []protocol.LeaseResult{result}}); err != nil {
			t.Fatal(err)
		}
		now = now.Add(time.Second)
	}
	failFollower()
	failFollower() // The first failure is retried at once.
	s.RetryBlocks(now)
	requireHalt(t, s, now, false)
	failFollower()
	if blocks, actions := s.ListBlocks(), s.Schedule(now); len(blocks) != 1 || blocks[0].Boundary != 705 || len(actions) > 0 {
		t.Errorf("expected one block with Boundary 705 and no further retry, actual %+v and %+v", blocks, actions)
	}
}

func TestRetryThatOutlastsAnOutageBlamesNoWorker(t *testing.T) {
	h := newHarness(40_000_063, 2)
	h.runFor(10*time.Second, 0)
	for range 20 {
		for _, w := range h.workers {
			w.hasOutage = true
			for _, l := range w.leases {
				l.readyTime = h.now.Add(-testTransientTimeout) // The outage has just exceeded the timeout of the running leases.
			}
		}
		h.runFor(2*time.Second, 0)
		for _, w := range h.workers {
			w.hasOutage = false
		}
		if h.runUntil(5*time.Second, h.hasProblem) >= 0 {
			t.Fatalf("expected no problem, actual %+v", h.ListProblems())
		}
	}
}
