package worker

import (
	"context"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

const (
	// retryInterval is the first or the only delay before a failed read of a source, or a write to a full disk, is repeated.
	retryInterval   = protocol.HeartbeatInterval
	minStoreBackoff = retryInterval / 10
	maxStoreBackoff = 4 * retryInterval
	// problemDelay is how long a failure lasts before it is reported as a problem.
	problemDelay = protocol.LeaseStallTimeout / 3
)

// retries paces the attempts of one request to the stores, and shows why it waits.
type retries struct {
	problems *problemSet
	kind     problemKind
	// failingSince is the end of the first failed attempt, which may have waited long for credit or for a load.
	failingSince time.Time
	failureCount int
}

func (w *worker) startRetries(kind problemKind) *retries {
	return &retries{problems: &w.problems, kind: kind}
}

// waitAfter waits, after a failure, for the backoff or for a change of the stores. It reports whether ctx is still active.
func (r *retries) waitAfter(ctx context.Context, storesChanged <-chan struct{}, failure error) bool {
	if r.failingSince.IsZero() {
		r.failingSince = time.Now()
	} else if time.Since(r.failingSince) > problemDelay && ctx.Err() == nil {
		r.problems.raiseProblem(r.kind, failure)
	}
	r.failureCount++
	select {
	case <-storesChanged:
	case <-time.After(wait.ComputeBackoff(minStoreBackoff, maxStoreBackoff, r.failureCount)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (r *retries) clearProblem() { r.problems.clearProblem(r.kind) }
