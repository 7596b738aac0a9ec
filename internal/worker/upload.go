package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxUploadBytes bounds the segments of one lease that wait for a store.
	// Each counts as between 1/32 and 1/2 of it.
	maxUploadBytes = 128 << 20
)

var errNoWritableStore = errors.New("no store is writable")

// uploadQueue uploads the segments of one lease concurrently, and advances
// the lease's Uploaded in order. Its methods belong to one goroutine.
type uploadQueue struct {
	lease  *lease
	budget *byteBudget
	// isReplacement is true if the segments replace uploaded ones, and so do not advance the lease.
	isReplacement bool
	// previousDone is closed once every segment started so far has succeeded or failed.
	previousDone chan struct{}
}

func newUploadQueue(l *lease) *uploadQueue {
	q := &uploadQueue{lease: l, budget: newByteBudget(maxUploadBytes), previousDone: make(chan struct{})}
	close(q.previousDone)
	return q
}

// startUpload takes ownership of content. It waits while too many uploads are
// unfinished. A failure that no retry can fix aborts the lease.
func (q *uploadQueue) startUpload(ledgers chain.Range, content *spool) {
	l := q.lease
	reservedBytes := q.budget.reserveBytes(l.ctx, min(max(content.sizeBytes, maxUploadBytes/32), maxUploadBytes/2))
	previousDone, done := q.previousDone, make(chan struct{})
	q.previousDone = done
	l.uploadCount.Add(1)
	ctx := activity.WithObserver(l.ctx, func() {
		if !l.Kind.IsOpenEnded() || l.uploaded.Load()+1 >= uint32(ledgers.First) {
			l.activity.Add(1)
		}
	})
	go func() {
		defer close(done)
		defer l.uploadCount.Add(-1)
		content.objectWriters.Wait() // A failure has aborted the lease, so nothing is sent.
		if err := l.uploadSegment(ctx, ledgers, content); err != nil {
			l.abort(fmt.Errorf("upload segment %s: %w", ledgers, err))
		}
		content.release()
		q.budget.releaseBytes(reservedBytes) // before the wait, so that one slow upload does not stop the replay
		<-previousDone
		if l.ctx.Err() == nil && !q.isReplacement {
			l.uploaded.Store(uint32(ledgers.Last))
		}
	}()
}

func (q *uploadQueue) waitForUploads() { <-q.previousDone }

// uploadSegment returns nil once at least one store has the segment.
func (l *lease) uploadSegment(ctx context.Context, ledgers chain.Range, content *spool) error {
	w := l.worker
	for retries := w.startRetries(problemUpload); ; {
		stores, replicaCount, storesChanged := w.getStores()
		ranked := protocol.RankStores(stores, l.getPlacementKey(ledgers.First))
		isStored, err := l.uploadReplicas(ctx, ranked, max(replicaCount, 1), content)
		switch {
		case isStored:
			retries.clearProblem()
			w.metrics.segments.Inc()
			w.metrics.segmentBytes.Add(float64(content.sizeBytes))
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, storeclient.ErrInvalidSegment):
			w.problems.raiseProblem(problemDamage, fmt.Errorf("spooled segment %s: %w", ledgers, err))
			return err
		case errors.Is(err, storeclient.ErrConflict) || needsWholeSnapshot(err):
			return err
		case err == nil:
			err = errNoWritableStore
		default:
			ctx = activity.WithObserver(ctx, func() {}) // a repeated attempt is not progress
		}
		retries.waitAfter(ctx, storesChanged, fmt.Errorf("segment %s: %w", ledgers, err))
	}
}

// uploadReplicas uploads to replicaCount of ranked at once, and to another store for each that fails.
// It returns the errors of the failed stores.
func (l *lease) uploadReplicas(ctx context.Context, ranked []protocol.Member, replicaCount int, content *spool) (isStored bool, _ error) {
	candidates := slices.Clone(ranked) // guarded by the mutex of creditRequests
	// The first stores have made the remote objects, so no other is preferred for being free.
	needsCredit := content.sizeBytes >= storeclient.LargeUploadBytes && len(content.remoteObjects) == 0
	var mutex sync.Mutex
	var failures []error
	var group sync.WaitGroup
	for range replicaCount {
		group.Go(func() {
			for {
				store, endRequest, isFound := l.worker.creditRequests.takeStore(ctx, &candidates, needsCredit)
				if !isFound {
					return
				}
				err := l.sendSegment(ctx, store.Address, content, endRequest)
				endRequest()
				mutex.Lock()
				if isStored = isStored || err == nil; err != nil {
					failures = append(failures, fmt.Errorf("%s: %w", store.Name, err))
				}
				mutex.Unlock()
				if err == nil {
					return
				}
				l.worker.metrics.uploadFailures.Inc()
			}
		})
	}
	group.Wait()
	return isStored, errors.Join(failures...)
}
