package scheduler

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/wire/protocol"
)

const (
	// confirmationDelay is how soon after a first failure a retry must start to show whether the worker was at fault.
	confirmationDelay = time.Second
	// maxFaultBackoff bounds the time without leases for a worker that fails where others succeed.
	maxFaultBackoff = 30 * time.Second
)

// task identifies work that can fail: the replay of an aligned range, or the walk from a header file, by index.
type task struct {
	kind  protocol.LeaseKind
	index int
}

func newReplayTask(index int) task { return task{protocol.LeaseReplay, index} }

func newWalkTask(failure *trust.FailedWalk) task {
	return task{protocol.LeaseWalk, failure.File.Range.Last.CheckpointIndex()}
}

// getRetriedTask returns the task of the retry l.
func (s *Scheduler) getRetriedTask(l *lease) task {
	if l.Kind == protocol.LeaseWalk {
		return task{l.Kind, l.Range.Last.CheckpointIndex()}
	}
	return newReplayTask(s.size.Index(l.Range.Last))
}

// recordFailure notes that w has failed or stalled at failed, which may be its own fault.
func (s *Scheduler) recordFailure(now time.Time, failed task, w *worker) {
	if s.retries.failureTimes[failed] == nil {
		s.retries.failureTimes[failed] = map[string]time.Time{}
	}
	s.retries.failureTimes[failed][w.name] = now
}

// recordWalkFailure is recordFailure for the result of a walk. It also forgets the files that no longer fail.
func (s *Scheduler) recordWalkFailure(now time.Time, w *worker, file *protocol.FileFailure) {
	failing := map[task]bool{}
	for _, failure := range s.walker.ListFailures() {
		if failing[newWalkTask(failure)] = true; failure.File == file {
			s.recordFailure(now, newWalkTask(failure), w)
		}
	}
	for failed := range s.retries.failureTimes {
		if failed.kind == protocol.LeaseWalk && !failing[failed] {
			delete(s.retries.failureTimes, failed)
			delete(s.retries.confirmations, failed)
		}
	}
}

// compareFailures orders workers by their last failure at a task, so that retries rotate through all of them.
func (s *Scheduler) compareFailures(failed task, a, b *worker) int {
	times := s.retries.failureTimes[failed]
	return times[a.name].Compare(times[b.name])
}

// listRetries returns the running retries of failed.
func (s *Scheduler) listRetries(failed task) (retries []*lease) {
	for l := range s.iterateLeases(failed.kind) {
		if l.isRetry && s.getRetriedTask(l) == failed {
			retries = append(retries, l)
		}
	}
	return retries
}

// startUrgentRetry retries a task that the watermark waits for, and that has failed since since, unless a retry
// of it makes progress. With allowsBusy it needs no idle worker. start returns the lease, or nil if it cannot start.
func (s *Scheduler) startUrgentRetry(now time.Time, failed task, since time.Time, allowsBusy bool, start func(*worker) *lease) {
	running := s.listRetries(failed)
	if slices.ContainsFunc(running, func(l *lease) bool { return !l.isStalled(now) }) {
		return
	}
	isUnconfirmed := s.isUnconfirmed(failed)
	candidates := slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool {
		if isUnconfirmed && !s.retries.failureTimes[failed][w.name].IsZero() {
			return true
		}
		return !w.isAvailable(now) || !allowsBusy && s.countFreeSlots(now, w) <= 0 || slices.ContainsFunc(running, func(l *lease) bool { return l.worker == w })
	})
	if len(candidates) == 0 {
		return
	}
	w := slices.MinFunc(candidates, func(a, b *worker) int {
		if order := cmp.Or(s.compareFailures(failed, a, b), a.lastFailureTime.Compare(b.lastFailureTime)); isUnconfirmed && order != 0 {
			return order // Workers that fail elsewhere may share the fault.
		}
		return cmp.Or(s.compareFailures(failed, a, b), s.countFreeSlots(now, b)-s.countFreeSlots(now, a), len(a.leases)-len(b.leases))
	})
	if l := start(w); l != nil {
		times := s.retries.failureTimes[failed]
		l.isRetry, l.isUrgent = true, true
		isImmediate := times[w.name].IsZero() && now.Sub(since) < confirmationDelay
		if index := slices.IndexFunc(s.workers, func(other *worker) bool { return times[other.name].Equal(since) }); isImmediate && index >= 0 {
			l.failedWorker = s.workers[index]
		}
		l.stallTimeout <<= min(len(running), maxStallDoublings) // while a mirror fails transiently, every copy stalls
	}
}

// retryLowestBlock starts the retry of the first aligned range that the watermark cannot pass, if it is due.
func (s *Scheduler) retryLowestBlock(now time.Time) {
	index := s.findLowestBlock()
	block := s.blocks[index]
	if block == nil || now.Before(block.retryTime) && !s.isUnconfirmed(newReplayTask(index)) {
		return
	}
	// The retry of a file starts with a request for it. That of the engine loads a snapshot, and the workers above it are idle.
	s.startUrgentRetry(now, newReplayTask(index), block.Since, block.Cause == protocol.OutcomeNoGoodCopy, func(w *worker) *lease {
		for _, waiting := range s.listStartableRuns(now, []*worker{w}) {
			if waiting.last == index && waiting.retryCheckpoint != 0 {
				return s.startChunk(now, w, waiting)
			}
		}
		return nil
	})
}

// retryLowestWalk starts the retry of the first header file without a good copy, if it is due.
func (s *Scheduler) retryLowestWalk(now time.Time) {
	failures := s.walker.ListFailures()
	if walk, failure := s.walker.PlanRetry(now, len(failures) > 0 && s.isUnconfirmed(newWalkTask(failures[0]))); failure != nil {
		s.startUrgentRetry(now, newWalkTask(failure), failure.Since, true, func(w *worker) *lease { return s.startWalk(now, w, walk) })
	}
}

// recordOutcome notes the failure of l, or backs off the worker whose failure l has refuted.
func (s *Scheduler) recordOutcome(now time.Time, l *lease, result *protocol.LeaseResult) {
	if result.Outcome != protocol.OutcomeDone {
		l.worker.lastFailure, l.worker.lastFailureTime = result.Message, now
		if l.Kind != protocol.LeaseWalk {
			s.recordFailure(now, newReplayTask(s.size.Index(l.Uploaded+1)), l.worker)
		}
		if l.isRetry {
			s.recordFailure(now, s.getRetriedTask(l), l.worker)
		}
		return
	}
	l.worker.refutedCount = 0
	if w := l.failedWorker; w != nil {
		if !w.isFaulty(now) {
			w.faultTime = now
		}
		w.refutedCount++
		w.retryTime = now.Add(wait.ComputeBackoff(time.Second, maxFaultBackoff, w.refutedCount))
	}
}

// isFaulty reports whether w has repeatedly and recently failed where others succeeded.
func (w *worker) isFaulty(now time.Time) bool {
	return w.refutedCount > 1 && now.Sub(w.retryTime) < maxFaultBackoff
}

// ListProblems names the faulty workers.
func (s *Scheduler) ListProblems(now time.Time) (problems []protocol.Problem) {
	for _, w := range s.workers {
		if w.isFaulty(now) {
			problems = append(problems, protocol.Problem{
				Party: protocol.PartyCluster, Source: w.name, Time: w.faultTime,
				Message: "worker " + w.name + " fails at files that other workers fetch; check its proxy and its link to the sources: " + w.lastFailure,
			})
		}
	}
	return problems
}
