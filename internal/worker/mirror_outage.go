package worker

import (
	"context"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// mirrorOutage decides how long a query waits for a bucket that no store can fetch from the mirrors.
// A whole snapshot needs the same mirrors, so a fallback helps only if they answer the worker.
type mirrorOutage struct {
	lease *lease
	hash  chain.Hash

	startTime time.Time // of the first failure
	// hasMirrorAnswered is true if a mirror has answered the worker since the previous failure.
	hasMirrorAnswered bool
}

// waitAfter follows an attempt in which every store failed, and returns nil if the stores should be asked again. It returns
// failure if a mirror had answered the worker before that attempt, or if the transient timeout has passed.
func (o *mirrorOutage) waitAfter(failure error) error {
	pool := o.lease.node.source.pool
	if o.startTime.IsZero() {
		o.startTime = time.Now()
	}
	if o.hasMirrorAnswered || time.Since(o.startTime) >= pool.GetTransientTimeout() {
		return failure
	}
	o.lease.worker.problems.raiseProblem(problemMirrors, failure)
	_, err := pool.GetSize(o.lease.getBackgroundContext(), archive.File{Category: archive.CategoryBucket, Bucket: o.hash})
	fileFailure := getFileFailure(err)
	o.hasMirrorAnswered = err == nil || fileFailure != nil && fileFailure.HasAnswer(protocol.AnswerMissing)
	wait.Sleep(o.lease.ctx, maxStoreBackoff)
	return context.Cause(o.lease.ctx)
}

func (o *mirrorOutage) clearProblem() {
	if !o.startTime.IsZero() {
		o.lease.worker.problems.clearProblem(problemMirrors)
	}
}
