package scheduler

import (
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// confirmingWorkerCount is the number of workers that must fail at a file before the sources are blamed, if there are as many.
	confirmingWorkerCount = 3
	// confirmationTimeout is how long a confirmation may have no running lease. It outlasts the hold after a lease.
	confirmationTimeout = 2 * reportGrace
)

// confirmation is the phase of a failed task in which other workers show whether the first was at fault.
// It starts when the task is the lowest of its kind, and does not resume once it has ended.
type confirmation struct {
	activityTime time.Time
	hasEnded     bool
}

// listLowestFailures returns the first aligned range and the first header walk that lack a good copy of a file.
func (s *Scheduler) listLowestFailures() (tasks []task) {
	if index := s.findLowestBlock(); s.blocks[index] != nil && s.blocks[index].Cause == protocol.OutcomeNoGoodCopy {
		tasks = append(tasks, newReplayTask(index))
	}
	if failures := s.walker.ListFailures(); len(failures) > 0 {
		tasks = append(tasks, newWalkTask(failures[0]))
	}
	return tasks
}

// isUnconfirmed reports whether the workers that have failed at a task may be at fault, and another can show it.
func (s *Scheduler) isUnconfirmed(failed task) bool {
	if block := s.blocks[failed.index]; failed.kind == protocol.LeaseReplay && (block == nil || block.Cause != protocol.OutcomeNoGoodCopy) {
		return false
	}
	times := s.retries.failureTimes[failed]
	return !s.retries.confirmations[failed].hasEnded && len(times) < confirmingWorkerCount &&
		slices.ContainsFunc(s.workers, func(w *worker) bool { return w.connected && !w.leaving && times[w.name].IsZero() })
}

// updateConfirmations starts and ends the confirmations of the lowest failures. A retry without progress counts as a failure.
func (s *Scheduler) updateConfirmations(now time.Time) {
	for _, failed := range s.listLowestFailures() {
		state, hasStarted := s.retries.confirmations[failed]
		if !hasStarted {
			state.activityTime = now
		}
		for _, l := range s.listRetries(failed) {
			if now.Sub(l.activityTime) > stallTimeout {
				s.recordFailure(now, failed, l.worker)
			} else {
				state.activityTime = now
			}
		}
		state.hasEnded = !s.isUnconfirmed(failed) || now.Sub(state.activityTime) > confirmationTimeout
		s.retries.confirmations[failed] = state
		for other, otherState := range s.retries.confirmations { // A lower failure has interrupted it.
			if other != failed && other.kind == failed.kind && !otherState.hasEnded {
				delete(s.retries.confirmations, other)
			}
		}
	}
}
