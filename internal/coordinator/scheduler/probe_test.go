package scheduler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// maxHaltDelay is the time that docs/guarantees.md promises.
const maxHaltDelay = 30 * time.Second

func listAllFiles(target chain.Sequence) map[chain.Sequence]bool {
	files := map[chain.Sequence]bool{}
	for checkpoint := chain.Sequence(63); checkpoint <= target.Checkpoint(); checkpoint += chain.CheckpointLedgers {
		files[checkpoint] = true
	}
	return files
}

func (h *harness) setOutage(hasOutage bool) {
	for _, w := range h.workers {
		w.hasOutage = hasOutage
	}
}

func TestWorkerThatFailsEveryLeaseIsNamedUntilItIsRepaired(t *testing.T) {
	const target = 2_000_063
	for name, setFault := range map[string]func(*fakeWorker){
		"transactions": func(w *fakeWorker) { w.badInput = listAllFiles(target) },
		"headers":      func(w *fakeWorker) { w.badHeaders, w.badInput = listAllFiles(target), listAllFiles(target) },
		"snapshots":    func(w *fakeWorker) { w.lacksSnapshots = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(target, 4)
			h.runFor(time.Second, 0)
			h.addWorker("faulty")
			setFault(h.workers["faulty"])
			if h.runUntil(10*time.Second, h.hasProblem) < 0 {
				t.Fatalf("expected a problem, actual %+v", h.ListWorkers())
			}
			first, leaseCount := h.ListProblems()[0], h.GetCounters().Leases
			h.runUntil(2*time.Minute, func() bool {
				// The leader identifies a problem whose text changes by its time.
				if actual := h.ListProblems(); len(actual) != 1 || actual[0].Source != "faulty" || !actual[0].Time.Equal(first.Time) {
					t.Fatalf("expected one problem of worker faulty since %v, actual %+v", first.Time, actual)
				}
				if h.hasBlock() || len(h.starts) > 0 {
					t.Fatalf("expected no block and no bad snapshot, actual %+v and %v", h.ListBlocks(), h.starts)
				}
				return false
			})
			if h.ListProblems()[0].Message == first.Message {
				t.Errorf("expected the message of the latest round, actual %q", first.Message)
			}
			if count := h.GetCounters().Leases - leaseCount; count > 20 {
				t.Errorf("leases in two minutes: expected at most 20, actual %d", count)
			}
			h.workers["faulty"].badInput, h.workers["faulty"].badHeaders, h.workers["faulty"].lacksSnapshots = nil, nil, false
			if h.runUntil(maxFaultBackoff+time.Second, func() bool { return !h.hasProblem() }) < 0 {
				t.Fatalf("expected no problem after the repair, actual %+v", h.ListProblems())
			}
			repairTime := h.now
			setFault(h.workers["faulty"])
			h.loseSegments(8, 200)
			if h.runUntil(10*time.Minute, h.hasProblem) < 0 || h.ListProblems()[0].Time.Before(repairTime) {
				t.Fatalf("expected a new problem after %v, actual %+v", repairTime, h.ListProblems())
			}
		})
	}
}

func TestProbeThatIsSlowerThanAFailureCausesNoBlock(t *testing.T) {
	h := newHarness(200_063, 2)
	h.workers["worker-00"].badInput, h.workers["worker-01"].probeDelay = listAllFiles(h.target), probeTimeout-time.Second
	if h.runUntil(10*time.Minute, func() bool { return h.isSynced() || h.hasBlock() }); !h.isSynced() {
		t.Fatalf("expected a sync without a block, actual %+v", h.ListBlocks())
	}
}

func TestHungProbeDelaysAHaltByLessThanThePromisedTime(t *testing.T) {
	h := newHarness(1023, 2)
	h.badInput[575], h.workers["worker-01"].probeDelay = true, time.Hour
	requireBlock(t, h, maxHaltDelay)
	h.runFor(10*time.Minute, 0)
	if count := len(h.workers["worker-01"].probes); count > 1 || h.hasProblem() {
		t.Fatalf("expected at most one probe and no problem, actual %d and %+v", count, h.ListProblems())
	}
	clear(h.badInput)
	requireSynced(t, h, probeTimeout+time.Second)
}

func TestTransientAnswersAfterADefiniteOneWaitForTheTransientTimeout(t *testing.T) {
	h := newHarness(1023, 3)
	h.badInput[575] = true
	h.runUntil(time.Minute, func() bool { return len(h.blocks) > 0 })
	h.setOutage(true)
	elapsed := h.runUntil(2*testTransientTimeout, h.hasBlock)
	if elapsed < testTransientTimeout-time.Second || elapsed > testTransientTimeout+maxHaltDelay {
		t.Fatalf("expected a block soon after %v, actual %v", testTransientTimeout, elapsed)
	}
}

func TestHaltKeepsItsDefiniteAnswersThroughAShortOutage(t *testing.T) {
	h := newHarness(1023, 3)
	h.badInput[575] = true
	requireBlock(t, h, maxHaltDelay)
	h.setOutage(true)
	if h.runUntil(time.Minute, func() bool { return !h.hasBlock() || h.ListBlocks()[0].File.HasAnswer(protocol.AnswerTransient) }) >= 0 {
		t.Fatalf("expected a block with definite answers, actual %+v", h.ListBlocks())
	}
}

func TestOutageDuringTheLoadOfASnapshotHaltsAfterOneTimeout(t *testing.T) {
	h := newHarness(4095, 2)
	requireSynced(t, h, time.Minute)
	h.outageCategory, h.transientFile = archive.CategoryHistory, archive.File{Category: archive.CategoryLedger, Checkpoint: 2047}
	h.loseSegments(8, 8)
	requireBlock(t, h, testTransientTimeout+maxHaltDelay)
	if block := h.ListBlocks()[0]; block.Boundary != 2047 || block.File.Path != h.transientFile.Path() {
		t.Fatalf("expected a block at ledger 2047 for %s, actual %+v", h.transientFile.Path(), block)
	}
}

func TestFailureThatNoProbeRepeatsHaltsAndResumes(t *testing.T) {
	for name, setFault := range map[string]func(*harness){
		"rejected by the engine": func(h *harness) { h.badInput[575], h.rejectsContent = true, true },
		"input passes probes":    func(h *harness) { h.badInput[575], h.passesProbes = true, true },
		"headers pass probes":    func(h *harness) { h.badHeaders[575], h.passesProbes = true, true },
	} {
		for _, workerCount := range []int{1, 8} {
			t.Run(fmt.Sprintf("%s, %d workers", name, workerCount), func(t *testing.T) {
				h := newHarness(4095, workerCount, 63)
				setFault(h)
				requireBlock(t, h, maxHaltDelay)
				h.runFor(10*time.Second, 0)
				if requireLeaseRate(t, h, 14); h.runUntil(time.Minute, func() bool { return !h.hasBlock() || h.HasWork(h.now) }) >= 0 {
					t.Fatalf("expected a settled halt, actual %+v and %+v", h.ListBlocks(), h.ListWorkers())
				}
				clear(h.badInput)
				clear(h.badHeaders)
				requireSynced(t, h, 10*time.Second)
			})
		}
	}
}

func TestContentThatOneWorkerRejectsIsNoBlock(t *testing.T) {
	h := newHarness(200_063, 2)
	h.rejectsContent, h.workers["worker-00"].badInput = true, listAllFiles(h.target)
	if h.runUntil(10*time.Minute, func() bool { return h.isSynced() || h.hasBlock() }); !h.isSynced() {
		t.Fatalf("expected a sync without a block, actual %+v", h.ListBlocks())
	}
}

func TestProbesOfAHaltHaveABoundedRate(t *testing.T) {
	h := newHarness(25_599, 16)
	h.removeInput(chain.Range{First: 1, Last: h.target})
	h.runFor(time.Minute, 0)
	before := h.probeCount
	h.runFor(time.Minute, 0)
	if expected := probeCount * int(time.Minute/probeInterval); h.probeCount-before != expected {
		t.Fatalf("probes in a minute: expected %d, actual %d", expected, h.probeCount-before)
	}
}

func TestHaltAndBlameAreTrueUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const target = 20_479
		h := newHarness(target, rapid.IntRange(1, 6).Draw(t, "workerCount"))
		names := slices.Sorted(maps.Keys(h.workers))
		faulty := rapid.SliceOfNDistinct(rapid.SampledFrom(names), 0, len(names)-1, rapid.ID).Draw(t, "faulty")
		for _, name := range faulty {
			w := h.workers[name]
			switch rapid.IntRange(0, 2).Draw(t, "fault") {
			case 0:
				w.badInput = listAllFiles(target)
			case 1:
				w.badInput, w.badHeaders = listAllFiles(target), listAllFiles(target)
			case 2:
				w.lacksSnapshots = true
			}
		}
		missing := chain.Sequence(rapid.IntRange(64, target).Draw(t, "missing")).Checkpoint()
		h.badInput[missing] = true
		expected := archive.GetCheckpointPath(archive.CategoryTransactions, missing)
		failoverTime := h.now.Add(time.Duration(rapid.IntRange(1, 400).Draw(t, "failoverStep")) * stepTime)
		checkStatus := func() {
			if h.now.Equal(failoverTime) {
				h.failOver()
			}
			for _, problem := range h.ListProblems() {
				if !slices.Contains(faulty, problem.Source) {
					t.Fatalf("expected blame only for %v, actual %+v", faulty, problem)
				}
			}
			for _, block := range h.ListBlocks() {
				if (!block.IsUnconfirmed || len(faulty) < probeCount) && block.File.Path != expected {
					t.Fatalf("expected a halt only for %s, actual %+v", expected, block)
				}
			}
		}
		isHalted := func() bool { return h.hasBlock() && h.getWatermark() == missing-chain.CheckpointLedgers }
		if h.runUntil(3*time.Minute, func() bool { checkStatus(); return isHalted() }) < 0 {
			t.Fatalf("expected a halt before %d, actual watermark %d and %+v", missing, h.getWatermark(), h.ListBlocks())
		}
		clear(h.badInput)
		if h.runUntil(3*time.Minute, func() bool { checkStatus(); return h.isSynced() }) < 0 {
			t.Fatalf("expected a sync after the repair, actual watermark %d and %+v", h.getWatermark(), h.ListWorkers())
		}
	})
}

func TestMirrorThatFailsAtRandomGetsNoWorkerNamed(t *testing.T) {
	for _, failureRate := range []float64{0.3, 0.5, 0.8} {
		for _, workerCount := range []int{2, 5} {
			h, random := newHarness(1023, workerCount), rand.New(rand.NewPCG(1, 2))
			h.badInput[575] = true
			h.failsAtRandom = func() bool { return random.Float64() < failureRate }
			for range 30 { // A worker whose probe has passed fails at its lease, after which only a new leader probes again.
				if h.runUntil(20*time.Second, h.hasProblem) >= 0 {
					t.Fatalf("failure rate %g, %d workers: expected no problem, actual %+v", failureRate, workerCount, h.ListProblems())
				}
				h.failOver()
			}
		}
	}
}
