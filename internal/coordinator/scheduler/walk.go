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
// rest would be too small to repay their snapshots.
func (s *Scheduler) assignWalks(now time.Time) bool {
	s.retryLowestWalk(now)
	var running []chain.Range
	failures := s.walker.ListFailures()
	for l := range s.iterateLeases(protocol.LeaseWalk) {
		isCopy := slices.ContainsFunc(running, func(other chain.Range) bool { return other.Last == l.Range.Last })
		switch {
		case !l.isStalled(now), isRetryWalk(l, failures) && (l.isUrgent || !isCopy):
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
			planned := task{protocol.LeaseWalk, walk.Range.Last.CheckpointIndex()}
			index := slices.Index(idle, slices.MinFunc(idle, func(a, b *worker) int { return s.compareFailures(planned, a, b) }))
			s.startWalk(now, idle[index], walk)
			idle = slices.Delete(idle, index, index+1)
			running = append(running, walk.Range)
		}
	}
	anchors := s.config.Anchors
	return len(running) > 0 && len(failures) == 0 && anchors.CountLedgers() < anchors.GetHighest()/10*9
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

// lacksLedgers reports whether the stores lack a full segment, or a ledger up to the highest anchor.
func (s *Scheduler) lacksLedgers() bool {
	if s.firstNeeded == len(s.segments) {
		return false
	}
	highest := s.config.Anchors.GetHighest()
	return s.segments[s.firstNeeded].covered < highest || s.size.Range(s.firstNeeded).Last <= highest
}
