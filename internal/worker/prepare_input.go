package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A full mirror divides its bandwidth by connection, and the workers have far more of those than the loads that they all wait for.
// So a preparation whose input takes longer than maxPreparationWait pauses for a multiple of the excess.
// See journal/first-loads-at-scale.md.
const (
	maxPreparationWait       = 2 * protocol.HeartbeatInterval
	preparationBackoffFactor = 4
)

// openWhilePreparing is openAnchoredReplayer. While that only waits for the stores, input is fetched and prepared.
func (l *lease) openWhilePreparing(start chain.Anchor, input *prefetcher) (*replayer, error) {
	ctx, cancel := context.WithCancel(l.ctx)
	var preparation sync.WaitGroup
	defer preparation.Wait()
	defer cancel()
	if l.remoteLevel > 0 {
		preparation.Go(func() {
			if count := input.prepareAhead(ctx); count > 0 {
				slog.Info("input prepared while the stores loaded buckets", "range", l.Range, "checkpoint_count", count)
			}
		})
	}
	return l.openAnchoredReplayer(start)
}

// waitUntilIdle returns true once the lease waits for the stores' buckets and for none of its own, which
// would compete with further input for the mirrors. It returns false if ctx ends first.
func (l *lease) waitUntilIdle(ctx context.Context) bool {
	wait.Retry(ctx, wait.Constant(protocol.HeartbeatInterval), func() bool {
		return l.storeWaitCount.Load() > 0 && l.bucketFetchCount.Load() == 0
	})
	return ctx.Err() == nil
}

// prepareAhead fetches one checkpoint after another, and has the engine do the work that needs no state,
// until ctx ends or memoryPlan.preparedInput is full. No other method of p may be called meanwhile.
func (p *prefetcher) prepareAhead(ctx context.Context) (checkpointCount int) {
	preparer, isPreparer := p.lease.node.engine.(engine.Preparer)
	for isPreparer && p.lease.waitUntilIdle(ctx) {
		startTime := time.Now()
		checkpoint := p.waitForCheckpoint(ctx, checkpointCount)
		lateTime := time.Since(startTime) - maxPreparationWait
		if checkpoint == nil || !preparer.PrepareInput(checkpoint.ledgers) {
			break
		}
		checkpointCount++
		if !checkpoint.moveToBudget(p.lease.worker.memory.preparedInput) {
			break
		}
		wait.Sleep(ctx, preparationBackoffFactor*lateTime)
	}
	return checkpointCount
}

// waitForCheckpoint returns the element of the window with the given index once it has
// arrived. It returns nil if that has failed or is beyond the lease, or if ctx ends first.
func (p *prefetcher) waitForCheckpoint(ctx context.Context, index int) *prefetchedCheckpoint {
	p.dropAbove(chain.Sequence(p.lease.last.Load()))
	p.fillWindow(index + minWindow) // More would take a full mirror from the loads that the lease waits for.
	if index >= len(p.window) {
		return nil
	}
	select {
	case <-p.window[index].done:
		if p.window[index].err == nil {
			return p.window[index]
		}
	case <-ctx.Done():
	}
	return nil
}

// moveToBudget reserves the size of the fetched c in target instead of its present budget, and reports whether it fits.
func (c *prefetchedCheckpoint) moveToBudget(target *byteBudget) bool {
	sizeBytes := countBytes(c.ledgers)
	if !target.tryReserveBytes(sizeBytes) {
		return false
	}
	c.releaseBytes()
	c.budget = target
	c.reservedBytes = sizeBytes
	return true
}
