package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxForwardBacklogBytes is the size of a lease's other unfinished uploads from which
	// the stores, not the worker, are the limit. Forwarding would add to their load.
	maxForwardBacklogBytes = 8 << 20
	// forwardBackoff is how long a worker uploads every replica itself after forwarding has failed.
	forwardBackoff = 10 * time.Second
)

// shouldForward reports whether the first store should send the second replica, which halves what the
// worker sends. The follower uploads both at once, for the lower latency. See journal/multi-machine.md.
func (q *uploadQueue) shouldForward(content *spool) bool {
	return !q.lease.Kind.IsOpenEnded() && content.sizeBytes >= storeclient.LargeUploadBytes &&
		q.unfinishedBytes.Load()-content.sizeBytes < maxForwardBacklogBytes
}

func (w *worker) hasForwardingFailed() bool {
	failureTime := w.forwardFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < forwardBackoff
}

// forwardReplicas is uploadReplicas, except that ranked[0] forwards the segment to ranked[1].
func (l *lease) forwardReplicas(ranked []protocol.Member, replicaCount int, content *spool, onProgress func()) []error {
	var isForwarded bool
	err := retryStraggler(l.ctx, content.sizeBytes, l.hasReplayedChunk, func(ctx context.Context) (err error) {
		isForwarded, err = l.worker.storeClient.UploadAndForwardSegment(ctx, ranked[0].Address, ranked[1].Name, content, content.sizeBytes, onProgress)
		return err
	})
	if err == nil && isForwarded {
		return l.uploadReplicas(ranked[2:], replicaCount-2, content, onProgress)
	}
	l.worker.metrics.uploadFailures.Inc()
	if l.ctx.Err() == nil {
		l.worker.forwardFailureTime.Store(new(time.Now()))
	}
	if err == nil {
		// ranked[1] goes last, because it has probably timed out once already.
		return l.uploadReplicas(slices.Concat(ranked[2:], ranked[1:2]), replicaCount-1, content, onProgress)
	}
	return append(l.uploadReplicas(ranked[1:], replicaCount, content, onProgress), fmt.Errorf("%s: %w", ranked[0].Name, err))
}
