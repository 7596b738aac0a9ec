package scheduler

import (
	"maps"
	"slices"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// badStartTimeout is how long a snapshot without a good copy is avoided.
const badStartTimeout = 4 * probeInterval

// badStart marks a segment boundary at which no chunk should start.
type badStart struct {
	until time.Time
	span  int
}

// applySnapshotFailure starts the round that decides whether the snapshot or the worker is at fault.
func (s *Scheduler) applySnapshotFailure(now time.Time, failed *failure) {
	switch part := failed.Part; {
	case isStartHeader(part, failed):
		s.addBlock(now, failed) // No chunk can replay through a header file.
	case part == nil || failed.lease.worker.passedParts[*part]:
		s.ruleOutSnapshot(now, failed)
	case !s.isStartProbed(s.size.Index(failed.Range.First)):
		s.startRound(now, &round{part: *part, size: probeCount, snapshot: failed}, failed.lease.worker)
	}
}

func isStartHeader(part *protocol.Part, failed *failure) bool {
	return part != nil && part.Kind == protocol.PartHeaders && part.Anchor.Ledger == failed.Range.First-1
}

// isStartProbed reports whether a round tests the snapshot before the aligned range with the given index. No lease starts there meanwhile.
func (s *Scheduler) isStartProbed(index int) bool {
	return slices.ContainsFunc(s.rounds, func(r *round) bool { return r.snapshot != nil && s.size.Index(r.snapshot.Range.First) == index })
}

// confirmBadSnapshot follows the round r, in which no worker got a good copy. If an outage has spread
// to the snapshot's header file, the range is blocked, since an earlier chunk would only wait for a second timeout.
func (s *Scheduler) confirmBadSnapshot(now time.Time, r *round) {
	failed := r.snapshot
	probed, isDefinite := r.selectFailure()
	isOutage := probed != nil && !isDefinite && failed.File.HasAnswer(protocol.AnswerTransient)
	if !isOutage || failed.Kind != protocol.LeaseReplay || !isStartHeader(probed.Part, failed) {
		s.ruleOutSnapshot(now, failed)
		return
	}
	failed.Part = probed.Part
	failed.File = probed.File
	failed.Message = probed.Message
	s.addBlock(now, failed)
}

func (s *Scheduler) ruleOutSnapshot(now time.Time, failed *failure) {
	s.markBadStart(now, s.size.Index(failed.Range.First))
	s.badSnapshots = append(s.badSnapshots, failed.LeaseResult)
	if failed.File != nil && failed.File.HasAnswer(protocol.AnswerTransient) {
		s.recordAttempt(failed.lease) // Earlier starts may meet the same outage without ever reaching a block.
	}
}

// TakeBadSnapshots returns the failures by which snapshots were ruled out since the last call.
func (s *Scheduler) TakeBadSnapshots() (results []protocol.LeaseResult) {
	results = s.badSnapshots
	s.badSnapshots = nil
	return results
}

// markBadStart rules out the snapshot before the aligned range with the given
// index. A deep bucket belongs to many snapshots, so each failure next to an
// earlier one rules out twice as many neighbours.
func (s *Scheduler) markBadStart(now time.Time, index int) {
	s.failedStarts[index] = true
	span := 1
	for _, neighbour := range []int{index - 1, index + 1} {
		if start := s.starts[neighbour]; start != nil {
			span = max(span, min(2*start.span, len(s.segments)))
		}
	}
	for marked := max(1, index-span+1); marked < index+span; marked++ {
		s.starts[marked] = &badStart{until: now.Add(badStartTimeout), span: span}
	}
}

// expireBadStarts keeps a start bad for as long as its header file fails transiently, or a chunk that
// would replay through it waits for its own snapshot, since each attempt takes a whole timeout.
func (s *Scheduler) expireBadStarts(now time.Time) {
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.Loading || !l.isStalled(now) {
			continue
		}
		for index := s.size.Index(l.Range.First) + 1; index <= s.size.Index(l.Range.Last) && s.starts[index] != nil; index++ {
			s.starts[index].until = now.Add(badStartTimeout)
		}
	}
	maps.DeleteFunc(s.starts, func(_ int, start *badStart) bool { return now.After(start.until) })
	keepBadStart := func(file *protocol.FileFailure) {
		if file == nil || !file.HasAnswer(protocol.AnswerTransient) {
			return
		}
		index := s.size.Index(file.Range.Last)
		if s.starts[index+1] == nil && file.Path == archive.GetCheckpointPath(archive.CategoryLedger, s.size.Range(index).Last) {
			s.starts[index+1] = &badStart{until: now, span: 1}
		}
	}
	for index, block := range s.blocks {
		if block.File != nil && s.size.Index(block.File.Range.Last) >= index { // An earlier start would need the same file.
			keepBadStart(block.File)
		}
	}
	for _, failure := range s.walker.ListFailures() {
		keepBadStart(failure.File)
	}
}

// findRetainingWorker returns the index in workers of one whose open engine
// session ends just before the aligned range with the given index, or -1.
func (s *Scheduler) findRetainingWorker(workers []*worker, index int) int {
	before := s.size.Range(index).First - 1
	return slices.IndexFunc(workers, func(w *worker) bool { return before > 0 && w.retainedLedger == before })
}

// findStart returns where a chunk must start to reach the aligned range with
// the given index: there, or at an earlier boundary from which it replays
// committed segments again. It returns false if the chunk before will arrive at
// index by itself, or if nothing can.
func (s *Scheduler) findStart(idle []*worker, index int) (int, bool) {
	for s.starts[index] != nil && s.findRetainingWorker(idle, index) < 0 {
		index--
		if !s.segments[index].full || s.getAnchored(index) != s.size.Range(index).Last {
			return 0, false
		}
	}
	return index, true
}
