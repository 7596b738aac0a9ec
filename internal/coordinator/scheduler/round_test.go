package scheduler

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (h *harness) hasRound() bool { return len(h.rounds) > 0 }

// requireSyncedWithoutBlock fails at the first step with a halt or a bad snapshot.
func requireSyncedWithoutBlock(t *testing.T, h *harness) {
	t.Helper()
	if h.runUntil(10*time.Minute, func() bool { return h.isSynced() || h.hasBlock() || len(h.starts) > 0 }); !h.isSynced() {
		t.Fatalf("expected a sync, actual watermark %d, blocks %+v and bad starts %v", h.getWatermark(), h.ListBlocks(), h.starts)
	}
}

func TestWorkersThatLeaveDuringARoundAreReplaced(t *testing.T) {
	for name, setFault := range map[string]func(*harness, *fakeWorker){
		"transactions": func(h *harness, w *fakeWorker) { w.badInput = listAllFiles(h.target) },
		"snapshots":    func(_ *harness, w *fakeWorker) { w.lacksSnapshots = true },
	} {
		for _, isReconnect := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isReconnect=%t", name, isReconnect), func(t *testing.T) {
				h := newHarness(400_063, 2*haltProbeCount)
				for _, w := range h.workers {
					w.probeDelay = time.Second
				}
				setFault(h, h.workers["worker-00"])
				if h.runUntil(time.Minute, h.hasRound) < 0 {
					t.Fatal("expected a round")
				}
				for name, w := range h.workers {
					switch {
					case name == "worker-00" || len(w.probes) == 0:
					case isReconnect:
						w.needsHello = true
					default:
						h.killWorker(name)
					}
				}
				requireSyncedWithoutBlock(t, h)
			})
		}
	}
}

func TestWorkerWhoseSessionEndsAtEveryProbeDelaysNoHalt(t *testing.T) {
	h := newHarness(1023, 2)
	h.badInput[575] = true
	flapping := h.workers["worker-01"]
	flapping.probeDelay = time.Second
	if h.runUntil(maxHaltDelay, func() bool { flapping.needsHello = len(flapping.probes) > 0; return h.hasBlock() }) < 0 {
		t.Fatalf("expected a block within %v", maxHaltDelay)
	}
}

// failSnapshots makes every chunk of workerCount workers fail at its snapshot, and returns once their rounds have started.
func failSnapshots(t *testing.T, workerCount int) *harness {
	h := newHarness(20_000_063, workerCount)
	h.isBadStart = func(chain.Sequence) bool { return true }
	if h.runUntil(time.Minute, func() bool { return len(h.rounds) >= workerCount-1 }) < 0 {
		t.Fatalf("rounds: expected %d, actual %d", workerCount-1, len(h.rounds))
	}
	return h
}

// The mirror returns between the probes of one worker and those of the others.
func TestOneOutageDuringSimultaneousRoundsNamesNoWorker(t *testing.T) {
	h := failSnapshots(t, 8)
	earliest := slices.MaxFunc(slices.Collect(maps.Values(h.workers)), func(a, b *fakeWorker) int { return len(a.probes) - len(b.probes) })
	if len(earliest.probes) < faultyRoundCount {
		t.Fatalf("probes of one worker: expected at least %d, actual %d", faultyRoundCount, len(earliest.probes))
	}
	for _, w := range h.workers {
		if w != earliest {
			w.probeDelay = time.Second
		}
	}
	h.runFor(time.Second/2, 0)
	h.isBadStart = func(chain.Sequence) bool { return false }
	if h.runUntil(time.Minute, h.hasProblem) >= 0 {
		t.Fatalf("expected no problem, actual %+v", h.ListProblems())
	}
}

// The probes of a worker share one connection to each mirror.
func TestSimultaneousRoundsAreSpreadOverTheWorkers(t *testing.T) {
	h := failSnapshots(t, 64)
	for name, w := range h.workers {
		if len(w.probes) > probeCount+1 {
			t.Errorf("probes of %s in %d rounds: expected at most %d, actual %d", name, len(h.rounds), probeCount+1, len(w.probes))
		}
	}
}

// A probe reads one byte of a bucket, so it passes where every transfer fails later. The two failures alternate.
func TestSnapshotsThatPassOnlyProbesAreRuledOut(t *testing.T) {
	h := newHarness(40_959, 3)
	requireSynced(t, h, time.Minute)
	h.isBadStart = func(first chain.Sequence) bool { return first == 2560 || first == 25_600 }
	h.passesProbes, h.badStartDelay = true, 4*time.Second
	h.loseSegments(10, 10)
	h.runFor(h.badStartDelay/2, 0)
	h.loseSegments(100, 100)
	requireSynced(t, h, time.Minute)
}

// One source has meta that the engine rejects, and one worker cannot reach the other source.
func TestTransientFailureOfOneWorkerThatNoProbeRepeatsIsNoBlock(t *testing.T) {
	h := newHarness(1023, 1)
	h.rejectsContent, h.workers["worker-00"].hasOutage = true, true
	h.runFor(testTransientTimeout, 0)
	h.addWorker("worker-01")
	h.loadTime = time.Second
	if h.runUntil(time.Minute, func() bool { return h.isSynced() || h.hasBlock() }); !h.isSynced() {
		t.Fatalf("expected a sync without a block, actual %+v", h.ListBlocks())
	}
}

func TestTransientFailureThatNoProbeRepeatsHaltsAfterOneTimeout(t *testing.T) {
	for _, workerCount := range []int{1, 2, 3, 16} {
		t.Run(fmt.Sprintf("%d workers", workerCount), func(t *testing.T) {
			h := newHarness(1023, workerCount)
			h.rejectsContent, h.transientFile = true, archive.File{Category: archive.CategoryTransactions, Checkpoint: 575}
			requireBlock(t, h, testTransientTimeout+maxHaltDelay)
			h.transientFile = archive.File{}
			requireSynced(t, h, testTransientTimeout+maxHaltDelay)
		})
	}
}

func TestFaultyWorkerAboveAHaltIsNamedInsteadOfGoodFiles(t *testing.T) {
	h := newHarness(2_000_063, 4)
	h.badInput[575] = true
	requireBlock(t, h, maxHaltDelay)
	h.addWorker("faulty")
	h.workers["faulty"].badInput = listAllFiles(h.target)
	leaseCount, wasNamed := h.GetCounters().Leases, false
	h.runUntil(time.Minute, func() bool {
		if blocks := h.ListBlocks(); len(blocks) != 1 {
			t.Fatalf("blocks: expected 1, actual %d", len(blocks))
		}
		wasNamed = wasNamed || h.hasProblem()
		return false
	})
	if count := h.GetCounters().Leases - leaseCount; !wasNamed || !h.hasProblem() || count > 40 {
		t.Fatalf("expected a problem and at most 40 leases, actual %+v and %d", h.ListProblems(), count)
	}
}

// A zone has lost its link to the mirrors, and its workers have neighbouring names.
func TestManyFaultyWorkersCauseNoHalt(t *testing.T) {
	for _, target := range []chain.Sequence{1023, 20_479, 200_063} {
		t.Run(fmt.Sprintf("%d ledgers", target), func(t *testing.T) {
			h := newHarness(target, 24)
			for index := range 8 {
				h.workers[fmt.Sprintf("worker-%02d", index)].badInput = listAllFiles(target)
			}
			requireSyncedWithoutBlock(t, h)
		})
	}
}

// Two followers that wait for one file fail in turn, each while the other has just started.
func TestFailureOfAFollowerCountsUnlessAnotherHasPassedIt(t *testing.T) {
	for otherReplayed, expected := range map[chain.Sequence]int{767: 1, 768: 0} {
		h, result := newHarness(1000, 0), newFileFailure(831)
		h.SetTip(h.target)
		progress := protocol.LeaseProgress{ID: 1, Kind: protocol.LeaseFollow, Range: chain.Range{First: 768}, Replayed: 767, Uploaded: 767}
		result.LeaseProgress = progress
		progress.ID, progress.Replayed = 2, otherReplayed
		if err := errors.Join(
			h.ApplyReport(h.now, "other", &protocol.WorkerReport{Hello: &protocol.Hello{}, Leases: []protocol.LeaseProgress{progress}}),
			h.ApplyReport(h.now, "failed", &protocol.WorkerReport{Results: []protocol.LeaseResult{*result}}),
		); err != nil {
			t.Fatal(err)
		}
		if len(h.blocks) != expected {
			t.Errorf("blocks with the other follower at ledger %d: expected %d, actual %d", otherReplayed, expected, len(h.blocks))
		}
	}
}

func TestFollowersThatWaitAtAFailureWithoutAPartConfirmIt(t *testing.T) {
	h, result := newHarness(1000, 4), newFailure(archive.CategoryTransactions, 1023, protocol.AnswerTransient)
	h.SetTip(h.target)
	requireSynced(t, h, time.Minute)
	h.runFor(time.Second, 0)
	for _, w := range h.workers {
		w.lacksNetwork = true
	}
	h.target++
	h.SetTip(h.target)
	h.runFor(time.Minute, 0)
	for name, w := range h.workers {
		if len(w.leases) > 0 {
			result.Part, result.LeaseProgress, w.leases = nil, w.leases[0].LeaseProgress, nil
			if err := h.ApplyReport(h.now, name, &protocol.WorkerReport{Results: []protocol.LeaseResult{*result}}); err != nil {
				t.Fatal(err)
			}
			break
		}
	}
	requireBlock(t, h, maxHaltDelay)
}

func TestSuspectGetsNoLeaseUntilEachOfItsRoundsHasEnded(t *testing.T) {
	h := newHarness(4095, 4)
	requireSynced(t, h, time.Minute)
	suspect := h.listActiveWorkers()[0]
	for range 2 {
		h.startRound(h.now, &round{size: probeCount}, suspect)
	}
	for index, r := range slices.Clone(h.rounds) {
		for _, p := range r.probes {
			p.result = &protocol.LeaseResult{Outcome: protocol.OutcomeLocalError}
		}
		h.endRounds(h.now)
		if expected, actual := index == 1, suspect.isAvailable(h.now); actual != expected {
			t.Fatalf("availability after %d of 2 rounds: expected %t, actual %t", index+1, expected, actual)
		}
	}
}
