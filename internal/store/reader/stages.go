package reader

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
)

// This file decides when an attempt calls which peer, for routed reads and for searches alike. A peer
// that does not reply delays an attempt only while no other store can complete it. See journal/queries-beside-a-frozen-zone.md.

// stagedRead is the state of one attempt at a routed read or a search.
type stagedRead[Reply any] interface {
	// readLocal executes the operation on this store.
	readLocal()
	addOutcome(result outcome[Reply])
	isComplete() bool
	// getMissingLedger returns the first ledger that the outcomes do not answer for. It requires that isComplete is false.
	getMissingLedger() chain.Sequence
}

// awaitFunc reports whether an attempt whose last stage began waitDuration ago still waits for the call to target.
type awaitFunc func(target *peer, waitDuration time.Duration) bool

// awaitUnlessSilent is for a read whose miss is a refusal. A request that waited for silent peers would hold memory that others need.
func awaitUnlessSilent(target *peer, waitDuration time.Duration) bool {
	return waitDuration < maxCheckInterval || !target.pipeline.IsSilent()
}

// awaitIfHealthy is for a search that reports its gap.
func awaitIfHealthy(target *peer, waitDuration time.Duration) bool {
	return target.isHealthy() && awaitUnlessSilent(target, waitDuration)
}

// awaitIfPresent is for a poll or a first attempt, whose miss proves nothing. A disconnected store may run, so it gets minHedgeDelay.
func awaitIfPresent(target *peer, waitDuration time.Duration) bool {
	return (target.isConnected.Load() || waitDuration < minHedgeDelay) && !target.pipeline.IsSilent()
}

// runStages calls the peers of stages until read is complete, or no awaited call remains. Each stage
// starts once the previous one has replied, or one of its peers has failed or taken the hedge delay.
func (c *peerCalls[Reply]) runStages(ctx context.Context, stages [][]*peer, read stagedRead[Reply], isAwaited awaitFunc) {
	stages = slices.DeleteFunc(stages, func(stage []*peer) bool { return len(stage) == 0 })
	for i := 0; i < len(stages) && c.canContinue(ctx, read); i++ {
		if c.start(stages[i]); i < len(stages)-1 {
			c.waitForStage(ctx, stages[i], read)
		} else {
			c.waitForLastStage(ctx, slices.Concat(stages...), read, isAwaited)
		}
	}
	for _, target := range c.pending {
		switch {
		case ctx.Err() != nil:
		case !read.isComplete():
			read.addOutcome(c.abandonCall(target))
		case slices.Contains(c.overdue, target): // Another store has overtaken it.
			target.markFailed()
		}
	}
}

func (c *peerCalls[Reply]) canContinue(ctx context.Context, read stagedRead[Reply]) bool {
	return !read.isComplete() && ctx.Err() == nil && time.Now().Before(c.deadline)
}

// waitForStage returns when the next stage is due. The calls of earlier stages are late already, so it waits for none of them.
func (c *peerCalls[Reply]) waitForStage(ctx context.Context, stage []*peer, read stagedRead[Reply]) {
	for !read.isComplete() && slices.ContainsFunc(stage, c.isPending) {
		result, isReceived := c.receive(ctx, time.Now().Add(c.latency.getHedgeDelay()))
		if !isReceived {
			c.overdue = slices.Clone(c.pending)
			return
		}
		if read.addOutcome(result); result.err != nil {
			return
		}
	}
}

// waitForLastStage receives the pending calls to peers. Meanwhile it asks the stores that have replied again,
// since one may have marked a segment as stitched, or restarted: the holders of the missing ledger soon, and all in each repeatInterval.
func (c *peerCalls[Reply]) waitForLastStage(ctx context.Context, peers []*peer, read stagedRead[Reply], isAwaited awaitFunc) {
	startTime, checkInterval := time.Now(), minCheckInterval
	checkTime, repeatTime := startTime.Add(checkInterval), startTime.Add(repeatInterval)
	// Only the first call to each peer prolongs the repetitions, so they do not prolong each other.
	unanswered := slices.Clone(c.pending)
	awaitsCall := func(target *peer) bool { return isAwaited(target, time.Since(startTime)) }
	for c.canContinue(ctx, read) && slices.ContainsFunc(c.pending, awaitsCall) {
		if result, isReceived := c.receive(ctx, checkTime); isReceived {
			unanswered = slices.DeleteFunc(unanswered, func(p *peer) bool { return p == result.peer })
			read.addOutcome(result)
			continue
		}
		checkInterval = min(2*checkInterval, maxCheckInterval)
		checkTime = time.Now().Add(checkInterval)
		switch {
		case !c.canContinue(ctx, read), !slices.ContainsFunc(unanswered, awaitsCall):
		case time.Now().Before(repeatTime):
			c.repeatAtHolders(peers, read)
		default:
			repeatTime, c.overdue = time.Now().Add(repeatInterval), slices.Clone(c.pending)
			if read.readLocal(); !read.isComplete() {
				c.repeatCalls(peers)
			}
		}
	}
}

// repeatAtHolders asks the stores again that are known to have a segment with the missing ledger.
func (c *peerCalls[Reply]) repeatAtHolders(peers []*peer, read stagedRead[Reply]) {
	missing := read.getMissingLedger()
	if missing > c.reader.GetReportedLedger() { // No mark is due for it.
		return
	}
	if c.local.mayHold(missing) {
		read.readLocal()
	}
	if !read.isComplete() {
		c.repeatCalls(slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !p.isKnownToHold(missing) }))
	}
}
