package scheduler

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	testSize    = chain.DefaultSegmentSize
	stepTime    = 50 * time.Millisecond
	testLoadAge = 200 * time.Millisecond

	testTransientTimeout = 5 * time.Minute
)

func computeTestHash(ledger chain.Sequence) (hash chain.Hash) {
	binary.BigEndian.PutUint32(hash[:], uint32(ledger))
	return hash
}

type fakeLease struct {
	protocol.LeaseProgress
	retryCheckpoint chain.Sequence
	mayBeShallow    bool
	probe           *protocol.Part
	probeRepeats    int
	anchors         []chain.Anchor
	readyTime       time.Time
	failureTime     time.Time // when its wait for harness.transientFile ends
}

type fakeWorker struct {
	leases, probes []*fakeLease
	ledgersPerStep chain.Sequence
	retainedLedger chain.Sequence
	needsHello     bool
	exitsWhenIdle  bool
	isSilent       bool // it has no session
	lacksNetwork   bool // its follow lease receives no ledgers
	isHung         bool // its leases do not advance
	hasHungUploads bool // its uploads neither end nor fail
	// isTrickling makes its leases receive one byte in each step, and nothing else.
	isTrickling  bool
	fetchedBytes uint64
	// badInput and badHeaders hold the checkpoints whose files only this worker cannot fetch.
	badInput, badHeaders map[chain.Sequence]bool
	// hasOutage makes its leases fail as after a transient timeout, at the first header file that they request.
	hasOutage      bool
	lacksSnapshots bool
	// probeDelay is how long its probes receive nothing.
	probeDelay time.Duration
}

// harness runs a Scheduler against workers that replay at a fixed rate.
type harness struct {
	*Scheduler
	now     time.Time
	target  chain.Sequence
	anchors *trust.Anchors
	workers map[string]*fakeWorker
	covered map[int]chain.Sequence
	// replayCount is the number of ledgers replayed, repeats included.
	replayCount      int
	probeCount       int
	badInput         map[chain.Sequence]bool // by checkpoint
	badHeaders       map[chain.Sequence]bool // by checkpoint
	isBadStart       func(first chain.Sequence) bool
	badStartDelay    time.Duration // after which the load of a bad start fails
	loadTime         time.Duration
	wholeCheckpoints bool
	remoteLevel      int
	losesUploads     bool // the stores acknowledge uploads and never report them
	// delaysResults makes a worker report the end of a lease one step after the stores have reported its last segment.
	delaysResults bool
	// rejectsContent makes each failure one that only a replay shows.
	rejectsContent bool
	// failsAtRandom, if not nil, is drawn for each read of a probe that would fail. The read passes unless it returns true.
	failsAtRandom func() bool
	// passesProbes makes probes succeed at files at which other leases fail.
	passesProbes bool
	// transientFile makes each lease that needs it wait for testTransientTimeout, and then fail.
	transientFile archive.File
	// outageCategory makes each load of a snapshot wait for testTransientTimeout, and then fail at a file of that category.
	outageCategory archive.Category
}

// newHarness trusts every checkpoint, or with trusted only those ledgers.
func newHarness(target chain.Sequence, workerCount int, trusted ...chain.Sequence) *harness {
	h := &harness{
		now: time.Unix(1e9, 0), target: target, anchors: new(trust.Anchors), workers: map[string]*fakeWorker{}, covered: map[int]chain.Sequence{},
		badInput: map[chain.Sequence]bool{}, badHeaders: map[chain.Sequence]bool{}, isBadStart: func(chain.Sequence) bool { return false },
		loadTime: testLoadAge,
	}
	if len(trusted) == 0 {
		for ledger := chain.Sequence(63); ledger < target; ledger += 64 {
			trusted = append(trusted, ledger)
		}
	}
	for _, ledger := range append(trusted, target) {
		if err := h.anchors.Add(chain.Anchor{Ledger: ledger, Hash: computeTestHash(ledger)}); err != nil {
			panic(err)
		}
	}
	for i := range workerCount {
		h.workers[fmt.Sprintf("worker-%02d", i)] = &fakeWorker{ledgersPerStep: 128}
	}
	h.failOver()
	return h
}

// failOver replaces the scheduler by one that knows only the stores' segments.
func (h *harness) failOver() {
	h.Scheduler = New(Config{WholeCheckpoints: h.wholeCheckpoints, RemoteLevel: h.remoteLevel, SegmentSize: testSize, FirstLeaseID: protocol.LeaseID(h.now.UnixMilli() << 16), ExpectedWorkers: len(h.workers), Anchors: h.anchors})
	h.SetTransientTimeout(testTransientTimeout)
	for index, covered := range h.covered {
		h.SetCoverage(index, covered, covered == testSize.Range(index).Last)
	}
	for _, w := range h.workers {
		w.needsHello = true
	}
}

func (h *harness) killWorker(name string) {
	h.workers[name] = &fakeWorker{ledgersPerStep: 128, isSilent: true, needsHello: true}
	h.DisconnectWorker(h.now, name)
}

func (h *harness) getWatermark() chain.Sequence {
	for index := 0; ; index++ {
		if aligned := testSize.Range(index); h.covered[index] != aligned.Last {
			return max(h.covered[index], aligned.First-1)
		}
	}
}

// runUntil steps until condition holds, and returns the time taken, or -1 after timeout.
func (h *harness) runUntil(timeout time.Duration, condition func() bool) time.Duration {
	for start := h.now; h.now.Sub(start) <= timeout; h.step() {
		if condition() {
			return h.now.Sub(start)
		}
	}
	return -1
}

func (h *harness) isSynced() bool { return h.getWatermark() >= h.target }

func (h *harness) step() {
	h.now = h.now.Add(stepTime)
	for _, name := range slices.Sorted(maps.Keys(h.workers)) {
		w := h.workers[name]
		if w.isSilent {
			continue
		}
		report := &protocol.WorkerReport{ExitsWhenIdle: w.exitsWhenIdle}
		if w.needsHello {
			report.Hello, w.needsHello = &protocol.Hello{}, false
		}
		advance := func(l *fakeLease) bool {
			result := h.advanceLease(w, l)
			if result == nil {
				report.Leases = append(report.Leases, l.LeaseProgress)
				return false
			}
			result.LeaseProgress = l.LeaseProgress
			if h.rejectsContent {
				result.Part = nil
			}
			report.Results = append(report.Results, *result)
			return true
		}
		w.leases, w.probes = slices.DeleteFunc(w.leases, advance), slices.DeleteFunc(w.probes, advance)
		report.RetainedLedger, report.Mirrors = w.retainedLedger, []protocol.MirrorStats{{BytesFetched: w.fetchedBytes}}
		if err := h.ApplyReport(h.now, name, report); err != nil {
			panic(err)
		}
	}
	for _, action := range h.Schedule(h.now) {
		w, message := h.workers[action.Worker], action.Lease
		index := slices.IndexFunc(w.leases, func(l *fakeLease) bool { return l.ID == message.ID })
		switch {
		case w.isSilent:
		case action.Cancel && index < 0:
			w.probes = slices.DeleteFunc(w.probes, func(l *fakeLease) bool { return l.ID == message.ID })
		case action.Cancel:
			w.leases = slices.Delete(w.leases, index, index+1)
		case index >= 0:
			w.leases[index].Kind, w.leases[index].Range.Last = message.Kind, message.Range.Last
		default:
			before := message.Range.First - 1
			l := &fakeLease{
				probe: message.Probe, probeRepeats: message.ProbeRepeats,
				retryCheckpoint: message.RetryCheckpoint, mayBeShallow: message.MayBeShallow,
				anchors: message.Anchors, readyTime: h.now.Add(h.loadTime),
			}
			l.LeaseProgress = protocol.LeaseProgress{ID: message.ID, Kind: message.Kind, Range: message.Range, Replayed: before, Uploaded: before}
			l.Loading = before == 0 || before != w.retainedLedger
			if message.Kind == protocol.LeaseProbe {
				w.probes = append(w.probes, l)
				h.probeCount++
			} else {
				w.leases, w.retainedLedger = append(w.leases, l), 0
			}
		}
	}
}

var partKinds = map[archive.Category]protocol.PartKind{
	archive.CategoryLedger: protocol.PartHeaders, archive.CategoryTransactions: protocol.PartContent,
	archive.CategoryHistory: protocol.PartState,
}

func newFailure(category archive.Category, ledger chain.Sequence, answer protocol.AnswerKind) *protocol.LeaseResult {
	path := archive.GetCheckpointPath(category, ledger.Checkpoint())
	return &protocol.LeaseResult{
		Outcome: protocol.OutcomeNoGoodCopy, Message: "no good copy of " + path,
		File: &protocol.FileFailure{Path: path, Range: ledger.CheckpointRange(), Answers: []protocol.MirrorAnswer{{Kind: answer}}},
		Part: &protocol.Part{Kind: partKinds[category], Anchor: chain.Anchor{Ledger: ledger, Hash: computeTestHash(ledger)}},
	}
}

func newFileFailure(checkpoint chain.Sequence) *protocol.LeaseResult {
	return newFailure(archive.CategoryTransactions, checkpoint, protocol.AnswerMissing)
}

// repeatProbe applies h.failsAtRandom to the reads of l.
func (h *harness) repeatProbe(w *fakeWorker, l *fakeLease) *protocol.LeaseResult {
	result := h.runProbe(w, l)
	if h.failsAtRandom == nil || result == nil || result.File == nil {
		return result
	}
	failureCount := 0
	for range 1 + l.probeRepeats {
		if h.failsAtRandom() {
			failureCount++
		}
	}
	if failureCount > l.probeRepeats {
		return result
	}
	return &protocol.LeaseResult{Outcome: protocol.OutcomeDone, IsIntermittent: failureCount > 0}
}

// runProbe reads the headers of the probed part, and then the part itself.
func (h *harness) runProbe(w *fakeWorker, l *fakeLease) *protocol.LeaseResult {
	if w.isHung || h.now.Before(l.readyTime.Add(w.probeDelay-h.loadTime)) {
		return nil
	}
	ledger := l.probe.Anchor.Ledger
	checkpoint := ledger.Checkpoint()
	isMissing := map[archive.Category]bool{
		archive.CategoryLedger:       h.badHeaders[checkpoint] || w.badHeaders[checkpoint],
		archive.CategoryTransactions: h.badInput[checkpoint] || w.badInput[checkpoint],
		archive.CategoryHistory:      h.isBadStart(ledger+1) || w.lacksSnapshots,
	}
	for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryHistory} {
		switch {
		case category != archive.CategoryLedger && partKinds[category] != l.probe.Kind:
		case w.hasOutage || h.outageCategory == category || h.transientFile == (archive.File{Category: category, Checkpoint: checkpoint}):
			return newFailure(category, ledger, protocol.AnswerTransient)
		case isMissing[category] && !h.passesProbes:
			return newFailure(category, ledger, protocol.AnswerMissing)
		}
	}
	return &protocol.LeaseResult{Outcome: protocol.OutcomeDone}
}

func (h *harness) advanceLease(w *fakeWorker, l *fakeLease) *protocol.LeaseResult {
	if w.ledgersPerStep == 0 || w.lacksNetwork && l.Kind.IsOpenEnded() {
		return nil
	}
	if l.Kind == protocol.LeaseProbe {
		return h.repeatProbe(w, l)
	}
	if w.hasOutage {
		return waitForFirstHeaderFile(h.now, l)
	}
	if h.outageCategory != "" && l.Loading && l.Range.First > 1 {
		if h.now.Sub(l.readyTime) < testTransientTimeout {
			return nil
		}
		result := newFailure(h.outageCategory, l.Range.First-1, protocol.AnswerTransient)
		result.Outcome = protocol.OutcomeBadSnapshot
		return result
	}
	if !l.failureTime.IsZero() {
		return h.waitForTransientFile(l)
	}
	if w.isTrickling {
		l.Activity++
		w.fetchedBytes++
		return nil
	}
	if w.isHung {
		return nil
	}
	if l.Loading || l.Replayed < h.target && !w.hasHungUploads {
		l.Activity++
	}
	switch {
	case h.needsTransientFile(l):
		l.failureTime = h.now.Add(testTransientTimeout)
		return nil
	case l.Kind == protocol.LeaseWalk:
		return h.walkHeaders(l, w.badHeaders)
	case (h.badInput[l.retryCheckpoint] || w.badInput[l.retryCheckpoint]) && l.retryCheckpoint >= l.Range.First:
		return newFileFailure(l.retryCheckpoint)
	case l.Loading && h.isBadStart(l.Range.First) && h.now.Before(l.readyTime.Add(h.badStartDelay-h.loadTime)):
		return nil
	case l.Loading && l.Range.First > 1 && (h.isBadStart(l.Range.First) || w.lacksSnapshots || w.badHeaders[l.Range.First-1]):
		result := newFailure(archive.CategoryHistory, l.Range.First-1, protocol.AnswerMissing)
		if w.badHeaders[l.Range.First-1] {
			result = newFailure(archive.CategoryLedger, l.Range.First-1, protocol.AnswerMissing)
		}
		result.Outcome = protocol.OutcomeBadSnapshot
		return result
	case l.Loading && h.now.Before(l.readyTime):
		return nil
	}
	l.Loading, l.IsShallow = false, l.mayBeShallow
	last := l.Range.Last
	if l.Kind.IsOpenEnded() {
		last = h.target
	}
	upload := func() {
		if w.hasHungUploads {
			return
		}
		if l.Uploaded = l.Replayed; h.losesUploads {
			return
		}
		index := testSize.Index(l.Replayed)
		h.covered[index] = max(h.covered[index], l.Replayed)
		aligned := testSize.Range(index)
		h.SetCoverage(index, h.covered[index], h.covered[index] == aligned.Last && l.Range.First <= aligned.First)
	}
	mayEnd := !h.delaysResults || l.Replayed >= last
	for range max(1, w.ledgersPerStep/chain.Sequence(len(w.leases))) {
		if l.Replayed >= last || h.needsTransientFile(l) {
			break
		}
		if checkpoint := (l.Replayed + 1).Checkpoint(); h.badInput[checkpoint] || w.badInput[checkpoint] {
			if l.Replayed > l.Uploaded {
				upload()
			}
			return newFileFailure(checkpoint)
		}
		l.Replayed++
		h.replayCount++
		if l.Replayed == last || (l.Replayed+1)%chain.Sequence(testSize) == 0 {
			upload()
		}
	}
	if l.Kind == protocol.LeaseFollow && l.Replayed == last && l.Uploaded < last {
		upload() // after hung uploads
	}
	if l.Kind.IsOpenEnded() || l.Replayed < last || !mayEnd {
		return nil
	}
	w.retainedLedger = l.Replayed
	return &protocol.LeaseResult{Outcome: protocol.OutcomeDone}
}

func (h *harness) walkHeaders(l *fakeLease, badHeaders map[chain.Sequence]bool) *protocol.LeaseResult {
	result, walk := &protocol.LeaseResult{Outcome: protocol.OutcomeDone}, &protocol.WalkResult{First: l.Range.Last + 1}
	for last := l.Range.Last; last >= l.Range.First; last = walk.First - 1 {
		if h.badHeaders[last.Checkpoint()] || badHeaders[last.Checkpoint()] || h.transientFile == (archive.File{Category: archive.CategoryLedger, Checkpoint: last}) {
			result = newFailure(archive.CategoryLedger, last, protocol.AnswerMissing)
			break
		}
		walk.First = last.CheckpointRange().First
		walk.Hashes = slices.Insert(walk.Hashes, 0, chain.Anchor{Ledger: last, Hash: computeTestHash(last)})
	}
	walk.PreviousHash = computeTestHash(walk.First - 1)
	result.Walk = walk
	return result
}

func (h *harness) needsTransientFile(l *fakeLease) bool {
	checkpoint, isHeaderFile := h.transientFile.Checkpoint, h.transientFile.Category == archive.CategoryLedger
	switch {
	case checkpoint == 0:
		return false
	case l.Kind == protocol.LeaseWalk:
		return isHeaderFile && l.Range.Contains(checkpoint)
	case l.Loading:
		return l.retryCheckpoint == checkpoint || isHeaderFile && l.Range.First-1 == checkpoint
	default:
		return l.Replayed < l.Range.Last && (l.Replayed+1).Checkpoint() == checkpoint
	}
}

func (h *harness) waitForTransientFile(l *fakeLease) *protocol.LeaseResult {
	if h.now.Before(l.failureTime) {
		return nil
	}
	result := newFailure(h.transientFile.Category, h.transientFile.Checkpoint, protocol.AnswerTransient)
	switch {
	case l.Kind == protocol.LeaseWalk:
		result = h.walkHeaders(l, nil)
	case l.Loading && l.retryCheckpoint == 0:
		result.Outcome = protocol.OutcomeBadSnapshot
	case l.Replayed > l.Uploaded:
		l.Uploaded, h.covered[testSize.Index(l.Replayed)] = l.Replayed, l.Replayed
		h.SetCoverage(testSize.Index(l.Replayed), l.Replayed, false)
	}
	result.File.Answers = []protocol.MirrorAnswer{{Kind: protocol.AnswerTransient}}
	return result
}

// waitForFirstHeaderFile fails l after testTransientTimeout. A retry requests its checkpoint before the header of its start.
func waitForFirstHeaderFile(now time.Time, l *fakeLease) *protocol.LeaseResult {
	if now.Sub(l.readyTime) < testTransientTimeout {
		return nil
	}
	if l.retryCheckpoint >= l.Range.First {
		return newFailure(archive.CategoryLedger, l.retryCheckpoint, protocol.AnswerTransient)
	}
	if !l.Loading || l.Range.First == 1 {
		return newFailure(archive.CategoryLedger, (l.Replayed + 1).Checkpoint(), protocol.AnswerTransient)
	}
	result := newFailure(archive.CategoryLedger, l.Range.First-1, protocol.AnswerTransient)
	result.Outcome = protocol.OutcomeBadSnapshot
	return result
}
