package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxUploadBytes bounds the segments of one lease that wait for a store.
	// Each counts as between 1/32 and 1/2 of it.
	maxUploadBytes   = 128 << 20
	minUploadBackoff = 25 * time.Millisecond
	maxUploadBackoff = time.Second
	// problemDelay is how long a failure lasts before it is reported as a problem.
	problemDelay = 2 * time.Second
)

var errNoWritableStore = errors.New("no store is writable")

// uploadQueue uploads the segments of one lease concurrently, and advances
// the lease's Uploaded in order. Its methods belong to one goroutine.
type uploadQueue struct {
	lease  *lease
	budget *byteBudget
	window uploadWindow
	// unfinishedBytes is the size of the segments that wait or are being uploaded.
	unfinishedBytes atomic.Int64
	// previousDone is closed once every segment started so far has succeeded or failed.
	previousDone chan struct{}
}

func newUploadQueue(l *lease) *uploadQueue {
	q := &uploadQueue{lease: l, budget: newByteBudget(maxUploadBytes), window: uploadWindow{size: initialUploadWindow}, previousDone: make(chan struct{})}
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
	q.unfinishedBytes.Add(content.sizeBytes)
	// Small segments are many and cost a store little, so only the budget bounds them.
	var admitted <-chan struct{}
	if content.sizeBytes >= storeclient.LargeUploadBytes {
		admitted = q.window.enqueue()
	}
	go func() {
		defer close(done)
		if admitted != nil {
			<-admitted
		}
		startTime := time.Now()
		if err := l.uploadSegment(ledgers, content, q.shouldForward(content)); err != nil {
			l.abort(fmt.Errorf("upload segment %s: %w", ledgers, err))
		}
		if admitted != nil {
			q.window.finish(time.Since(startTime))
		}
		q.unfinishedBytes.Add(-content.sizeBytes)
		content.release()
		q.budget.releaseBytes(reservedBytes) // before the wait, so that one slow upload does not stop the replay
		<-previousDone
		if l.ctx.Err() == nil {
			l.uploaded.Store(uint32(ledgers.Last))
			l.noteActivity()
		}
	}()
}

func (q *uploadQueue) waitForUploads() { <-q.previousDone }

// uploadSegment returns nil once at least one store has the segment.
func (l *lease) uploadSegment(ledgers chain.Range, content *spool, shouldForward bool) error {
	w, startTime, onProgress := l.worker, time.Now(), l.noteActivity
	for backoff := minUploadBackoff; ; backoff = min(2*backoff, maxUploadBackoff) {
		stores, replicaCount, storesChanged := w.getStores()
		ranked := protocol.RankUploadStores(stores, uint64(l.node.identity.SegmentSize.Index(ledgers.First)))
		var failures []error
		if shouldForward && min(replicaCount, len(ranked)) > 1 && !w.hasForwardingFailed() {
			failures = l.forwardReplicas(ranked, replicaCount, content, onProgress)
		} else {
			failures = l.uploadReplicas(ranked, max(replicaCount, 1), content, onProgress)
		}
		if len(failures) < len(ranked) {
			w.problems.clearProblem(problemUpload)
			w.metrics.segments.Inc()
			w.metrics.segmentBytes.Add(float64(content.sizeBytes))
			return nil
		}
		err := errors.Join(failures...)
		switch {
		case l.ctx.Err() != nil:
			return context.Cause(l.ctx)
		case errors.Is(err, storeclient.ErrInvalidSegment):
			w.problems.raiseProblem(problemDamage, fmt.Errorf("spooled segment %s: %w", ledgers, err))
			return err
		case errors.Is(err, storeclient.ErrConflict):
			return err
		case err == nil:
			err = errNoWritableStore
		}
		if time.Since(startTime) > problemDelay {
			w.problems.raiseProblem(problemUpload, fmt.Errorf("segment %s: %w", ledgers, err))
		}
		if len(ranked) > 0 {
			onProgress = nil // a repeated attempt is not progress
		}
		select {
		case <-storesChanged:
		case <-time.After(backoff):
		case <-l.ctx.Done():
		}
	}
}

// uploadReplicas uploads to the first replicaCount of ranked at once, and to
// the next store for each that fails. It returns the errors of the failed stores.
func (l *lease) uploadReplicas(ranked []protocol.Member, replicaCount int, content *spool, onProgress func()) []error {
	candidates := make(chan protocol.Member, len(ranked))
	for _, store := range ranked {
		candidates <- store
	}
	close(candidates)
	var mutex sync.Mutex
	var failures []error
	var group sync.WaitGroup
	for range replicaCount {
		group.Go(func() {
			for store := range candidates {
				err := retryStraggler(l.ctx, content.sizeBytes, l.hasReplayedChunk, func(ctx context.Context) error {
					return l.worker.storeClient.UploadSegment(ctx, store.Address, content, content.sizeBytes, onProgress)
				})
				if err == nil {
					return
				}
				l.worker.metrics.uploadFailures.Inc()
				mutex.Lock()
				failures = append(failures, fmt.Errorf("%s: %w", store.Name, err))
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return failures
}
