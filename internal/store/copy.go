package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	// copyConcurrency is enough for the copies of small segments to share their syncs.
	copyConcurrency = 16
	minWriteBackoff = maxWriteBackoff / 60
	maxWriteBackoff = vfs.RecoveryTimeout
)

// copyQueue holds the copies that wait or run, and the results that are not reported yet.
type copyQueue struct {
	slots *semaphore.Weighted

	mutex   sync.Mutex
	tasks   map[chain.Range]*copyTask
	results []protocol.CopyResult
	// failureCount is the number of backoffs since a copy last succeeded. No copy starts before resumeTime.
	failureCount int
	resumeTime   time.Time
}

type copyTask struct{ cancel context.CancelFunc }

func newCopyQueue() *copyQueue {
	return &copyQueue{slots: semaphore.NewWeighted(copyConcurrency), tasks: map[chain.Range]*copyTask{}}
}

// addTask returns false if the queue has a task for ledgers.
func (q *copyQueue) addTask(ledgers chain.Range, task *copyTask) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks[ledgers] != nil {
		return false
	}
	q.tasks[ledgers] = task
	return true
}

// containsLedger reports whether the range of a task contains ledger.
func (q *copyQueue) containsLedger(ledger chain.Sequence) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ledgers := range q.tasks {
		if ledgers.Contains(ledger) {
			return true
		}
	}
	return false
}

// cancelTask ends the copy of ledgers without a result.
func (q *copyQueue) cancelTask(ledgers chain.Range) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if task := q.tasks[ledgers]; task != nil {
		task.cancel()
		delete(q.tasks, ledgers)
	}
}

func (q *copyQueue) finishTask(ledgers chain.Range, task *copyTask, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks[ledgers] != task {
		return
	}
	delete(q.tasks, ledgers)
	result := protocol.CopyResult{Range: ledgers}
	if err != nil && !errors.Is(err, context.Canceled) {
		result.Failure = err.Error()
	}
	q.results = append(q.results, result)
}

// runCopy calls copySegment once it has a slot and the backoff has ended. The leader's backoff is for each segment, but a
// failed write, as under a quota or on a read-only disk, would recur for every other one, so it delays them all.
func (q *copyQueue) runCopy(ctx context.Context, copySegment func() error) error {
	if err := q.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.slots.Release(1)
	q.mutex.Lock()
	resumeTime := q.resumeTime
	q.mutex.Unlock()
	if !wait.Sleep(ctx, time.Until(resumeTime)) {
		return ctx.Err()
	}
	err := copySegment()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now := time.Now(); err == nil {
		q.failureCount = 0
	} else if localdisk.IsWriteFailure(err) && !now.Before(q.resumeTime) {
		q.failureCount++
		q.resumeTime = now.Add(wait.ComputeBackoff(minWriteBackoff, maxWriteBackoff, q.failureCount))
	}
	return err
}

func (q *copyQueue) takeResults() (results []protocol.CopyResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results, q.results = q.results, nil
	return results
}

// startCopy fetches a segment in the background. A copy that has not begun when
// sessionContext ends is dropped, since the next leader plans its own.
func (s *session) startCopy(sessionContext context.Context, segments *segmentstore.Store, request protocol.CopyRequest) {
	ctx, cancel := context.WithCancel(s.ctx)
	task := &copyTask{cancel}
	isNew := s.copies.addTask(request.Range, task)
	if !isNew {
		cancel()
		return
	}
	s.background.Go(func() {
		defer cancel()
		detach := context.AfterFunc(sessionContext, cancel)
		defer detach()
		err := s.copies.runCopy(ctx, func() error {
			s.buckets.Cache.YieldToUrgentLoads(ctx)
			detach()
			return s.transfers.copySegment(ctx, segments, request)
		})
		s.copies.finishTask(request.Range, task, err)
		if err != nil {
			s.requestReport()
		}
	})
}
