package scheduler

import (
	"slices"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// assignWalks gives header walks to idle workers. It returns true while walks
// make progress on more than a tenth of the chain: chunks cut from the anchored
// rest would be too small to repay their snapshots. It also does while shallow chunks would lack anchors.
func (s *Scheduler) assignWalks(now time.Time) bool {
	var running []chain.Range
	failures := s.walker.ListFailures()
	for l := range s.iterateLeases(protocol.LeaseWalk) {
		isCopy := slices.ContainsFunc(running, func(other chain.Range) bool { return other.Last == l.Range.Last })
		switch {
		case !l.isStalled(now), isRetryWalk(l, failures) && !isCopy:
			running = append(running, l.Range)
		case slices.ContainsFunc(failures, func(failure *trust.FailedWalk) bool { return l.Range.Contains(failure.File.Range.First) }),
			s.config.Anchors.GetAnchoredThrough(chain.Range{First: l.Range.First, Last: l.Range.Last.Checkpoint()}) >= l.Range.Last:
			s.cancelLease(l)
		}
	}
	idle := s.listIdleWorkers(now)
	if len(idle) > 0 && s.lacksLedgers() {
		workerCount := s.countSlots() + s.countJoiningSlots(now)
		for _, walk := range s.walker.PlanWalks(now, s.findWalkFloor(), running, workerCount, len(idle)) {
			index := slices.Index(idle, slices.MinFunc(idle, func(a, b *worker) int { return compareHealth(now, a, b) }))
			s.startWalk(now, idle[index], walk)
			idle = slices.Delete(idle, index, index+1)
			running = append(running, walk.Range)
		}
	}
	if len(running) == 0 || len(failures) > 0 {
		return false
	}
	anchors := s.config.Anchors
	isMostlyUnanchored := anchors.CountLedgers() < anchors.GetHighest()/10*9
	return isMostlyUnanchored || slices.ContainsFunc(running, s.anchorsDeepLevels)
}

// anchorsDeepLevels reports whether a shallow chunk could start above walk before that has ended. The chunk reads
// the state files of checkpoints as far back as its oldest bucket, and would load a whole snapshot without their anchors.
func (s *Scheduler) anchorsDeepLevels(walk chain.Range) bool {
	_, isAnchoredAbove := s.config.Anchors.GetHash(walk.Last.Checkpoint() + chain.CheckpointLedgers)
	return s.config.RemoteLevel > 0 && isAnchoredAbove
}

// findWalkFloor returns the lowest ledger that needs an anchor.
// Ranges before a bad snapshot are anchored too, so that it can be replayed through.
func (s *Scheduler) findWalkFloor() chain.Sequence {
	lowest := s.firstNeeded
	for lowest > 0 && s.starts[lowest] != nil {
		lowest--
	}
	return s.size.Range(lowest).First - 1
}

func (s *Scheduler) startWalk(now time.Time, w *worker, walk trust.Walk) *lease {
	return s.startLease(now, w, protocol.Lease{Kind: protocol.LeaseWalk, Range: walk.Range, Anchors: walk.Anchors, AvoidMirrors: walk.AvoidMirrors})
}

// isRetryWalk reports whether the walk l begins with a file among failures.
func isRetryWalk(l *lease, failures []*trust.FailedWalk) bool {
	return slices.ContainsFunc(failures, func(failure *trust.FailedWalk) bool { return failure.File.Range.Contains(l.Range.Last) })
}

// listWalkFailures returns the header files without a good copy on which the watermark can depend. Followers need no anchors.
func (s *Scheduler) listWalkFailures() []*trust.FailedWalk {
	return slices.DeleteFunc(s.walker.ListFailures(), func(failure *trust.FailedWalk) bool {
		return !s.lacksLedgers() || s.followStart <= s.firstNeeded && s.segments[s.firstNeeded].covered >= failure.File.Range.Last
	})
}

// updateWalkBlock keeps walkBlock at the lowest of listWalkFailures. ended is the walk that has just ended, or nil.
func (s *Scheduler) updateWalkBlock(ended *failure) {
	failures := s.listWalkFailures()
	if len(failures) == 0 {
		s.walkBlock = nil
		return
	}
	lowest := failures[0]
	if block := s.walkBlock; block != nil && block.walk.Anchor == lowest.Anchor {
		if block.part != nil || block.walk == lowest {
			return // Rounds observe it, or the failure is the same.
		}
	}
	result := protocol.LeaseResult{Outcome: protocol.OutcomeNoGoodCopy, Message: lowest.Message, File: lowest.File}
	result.Part = &protocol.Part{Kind: protocol.PartHeaders, Anchor: lowest.Anchor}
	reporter := new(worker)
	if ended != nil && haveSamePath(ended.File, lowest.File) { // The end of a walk may uncover another's failure.
		reporter = ended.lease.worker
	}
	s.walkBlock = newBlock(lowest.Since, &failure{result, &lease{worker: reporter, startTime: s.sourceChangeTime}})
	s.walkBlock.walk = lowest
	s.walkBlock.isConfirmed = s.walkBlock.part == nil
}

// listWalkBlocks returns a block for each of listWalkFailures.
func (s *Scheduler) listWalkBlocks() (blocks []BlockedRange) {
	for _, failure := range s.listWalkFailures() {
		block := BlockedRange{
			Cause: protocol.OutcomeNoGoodCopy, Message: failure.Message, File: failure.File, Since: failure.Since, walk: failure,
		}
		if s.walkBlock != nil && s.walkBlock.walk.Anchor == failure.Anchor {
			block = *s.walkBlock
		}
		block.Boundary = s.findAnchoredBoundary(failure.File.Range.First - 1)
		blocks = append(blocks, block)
	}
	return blocks
}

// findAnchoredBoundary returns the highest ledger up to last that can be replayed. Below a bad header file, that is the next trusted hash.
func (s *Scheduler) findAnchoredBoundary(last chain.Sequence) chain.Sequence {
	for index := min(s.size.Index(last), len(s.segments)-1); index >= 0; index-- {
		if anchored := s.getAnchored(index); anchored >= s.size.Range(index).First {
			return min(last, anchored)
		}
	}
	return 0
}

// lacksLedgers reports whether the stores lack a full segment, or a ledger up to the highest anchor.
func (s *Scheduler) lacksLedgers() bool {
	if s.firstNeeded == len(s.segments) {
		return false
	}
	highest := s.config.Anchors.GetHighest()
	return s.segments[s.firstNeeded].covered < highest || s.size.Range(s.firstNeeded).Last <= highest
}
