package bucketcache

import (
	"context"
	"math"
	"time"

	"ledgersync/internal/stellar/chain"
)

// streamIdleTimeout is how long a load keeps its stream slot without a block. It outlasts the pauses of a stream that shares
// a full link, so that the link goes to the loads of the highest rank, but not those of a mirror that stalls.
const streamIdleTimeout = 100 * time.Millisecond

// Urgency is how many workers are idle until a load ends.
type Urgency int

// The values of Urgency, from the highest.
const (
	// UrgencyState is for a bucket without which no later state can be read.
	UrgencyState Urgency = iota
	// UrgencyScan is for a bucket that the eviction scan of a few chunks reads.
	UrgencyScan
	// UrgencyBackground is for a bucket for which no worker is idle.
	UrgencyBackground
)

// Rank orders the loads of a cache, so that they end one after another instead of all at the end. The zero value is the highest.
// See journal/first-loads.md.
type Rank struct {
	Urgency Urgency
	// Checkpoint is the first that lists the bucket. A state needs only older buckets, so these load first.
	Checkpoint chain.Sequence
}

type rankKey struct{}

// WithRank returns the context of a call that waits for a load with rank.
func WithRank(ctx context.Context, rank Rank) context.Context {
	return context.WithValue(ctx, rankKey{}, rank)
}

// The classes of loads, in ascending priority. A store races another only with slots that its own loads of that kind leave free.
const (
	classBackgroundRace = iota
	classBackground
	classScanRace
	classScan
	classStateRace
	classState
	classCount
)

// classPriorityCount is the number of priorities in a class: one for each checkpoint.
const classPriorityCount = math.MaxUint32/chain.CheckpointLedgers + 1

// getPriority returns the positive priority of the call with ctx and needed.
func getPriority(ctx context.Context, needed demand) int {
	rank, _ := ctx.Value(rankKey{}).(Rank)
	class, index := classState-2*int(rank.Urgency), classPriorityCount-rank.Checkpoint.CheckpointIndex()
	if needed == demandWhileWaiting { // A race takes the other store's queue from its end, so that the two rarely load the same bucket.
		class, index = class-1, classPriorityCount+1-index
	}
	return class*classPriorityCount + index
}

func (e *entry) getPriority() int { return int(e.priority.Load()) }

// getBlockPriority returns the priority of the next block of the load.
func (e *entry) getBlockPriority() int {
	if e.isUninterruptible.Load() {
		return classCount*classPriorityCount + 1
	}
	return e.getPriority()
}

// BeginUninterruptible waits for the turn of the fetch that has ctx, which then yields to no other load.
// It is for sources that end a download which is not read.
func BeginUninterruptible(ctx context.Context) {
	if loading, isFetch := ctx.Value(entryKey{}).(*entry); isFetch {
		loading.waitForTurn(ctx)
		loading.isUninterruptible.Store(true)
	}
}

// IsUrgent reports whether a caller that is not in the background has asked for the load whose fetch has ctx.
func IsUrgent(ctx context.Context) bool {
	loading, isFetch := ctx.Value(entryKey{}).(*entry)
	return isFetch && loading.isUrgent()
}

func (e *entry) getClass() int { return (e.getPriority() - 1) / classPriorityCount }

func (e *entry) getUrgency() Urgency { return Urgency((classState - e.getClass()) / 2) }

func (e *entry) isUrgent() bool { return e.getClass() == classState || e.getClass() == classScan }

// acquireStream reports whether the next block of the load has a stream slot. It waits only briefly, so that the source sees no stall.
func (e *entry) acquireStream() bool {
	if mustYield := !e.isUninterruptible.Load() && e.activity.isBusyAbove(e.getClass()); mustYield {
		time.Sleep(streamIdleTimeout)
		return false
	}
	return e.stream.AcquireForBlock(e.getBlockPriority())
}

// waitForTurn returns once the load of e has a stream slot, or ctx has ended. Until then it costs the sources nothing.
// The wait of an urgent load counts as this machine's time, so that a rival with a shorter queue takes it.
func (e *entry) waitForTurn(ctx context.Context) {
	defer e.beginWait()()
	for startTime := time.Now(); !e.acquireStream() && ctx.Err() == nil; startTime = time.Now() {
		if e.isUrgent() {
			e.localTime.Add(int64(time.Since(startTime)))
		}
	}
}
