package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	// readTimeout bounds a read or a search, with its retries.
	readTimeout = 4 * protocol.FailureTimeout
	// firstAttemptTimeout is when the peers that failed are asked again although another is still silent.
	firstAttemptTimeout = readTimeout / 5
	// markTimeout is how long a read waits for a holder to learn that its segment is stitched.
	// The watermark needs only a majority of the stores, so a client can hear of it first.
	markTimeout = leaderTimeout
	// hedgeDelay is how long a read waits for one holder before it also asks the next.
	hedgeDelay = protocol.HeartbeatInterval / 10
	// avoidDuration is how long a peer that failed is asked last.
	avoidDuration = firstAttemptTimeout
	// stragglerTimeout lets the calls that are no longer needed finish, which is
	// cheaper than a stream reset and refreshes the peer's coverage.
	stragglerTimeout = 4 * hedgeDelay
)

// retryDelays precede the later attempts. A segment that moves or is superseded
// between the replies of two stores is missed by one attempt.
var retryDelays = []time.Duration{10 * time.Millisecond, 100 * time.Millisecond}

var errUnmarked = errors.New("a store holds a segment with it that the leader has not confirmed")

// explainMiss adds errUnmarked to cause if a store has sequence in a segment that it may be about to mark as stitched.
func (r *Reader) explainMiss(local *localStore, sequence chain.Sequence, cause error) error {
	snapshot := local.segments.AcquireIndex()
	defer snapshot.Release()
	own, _ := local.getCoverage(snapshot) // nil after an error
	if own.hasUnstitched(sequence) || slices.ContainsFunc(*r.peers.Load(), func(p *peer) bool {
		return p.isConnected.Load() && p.coverage.Load().hasUnstitched(sequence)
	}) {
		return fmt.Errorf("%w; %w", cause, errUnmarked)
	}
	return cause
}

// runAttempts calls attempt until it returns nil. attempt must return by its deadline.
func (r *Reader) runAttempts(ctx context.Context, attempt func(local *localStore, deadline time.Time) error) error {
	local, err := r.getLocal()
	if err != nil {
		return err
	}
	start := time.Now()
	err = attempt(local, start.Add(firstAttemptTimeout))
	for retryCount := 0; err != nil && ctx.Err() == nil && time.Since(start) < readTimeout; retryCount++ {
		if retryCount >= len(retryDelays) && (!errors.Is(err, errUnmarked) || time.Since(start) >= markTimeout) {
			break
		}
		time.Sleep(retryDelays[min(retryCount, len(retryDelays)-1)])
		err = attempt(local, start.Add(readTimeout))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// peerCalls is the calls of one attempt.
type peerCalls[Reply any] struct {
	call         func(*peer) outcome[Reply]
	cancel       context.CancelFunc
	outcomes     chan outcome[Reply]
	pendingCount int
}

func (o operation[Request, Reply]) prepareCalls(r *Reader, local *localStore, deadline time.Time, peerCount int, request *Request) *peerCalls[Reply] {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	return &peerCalls[Reply]{
		call:   func(target *peer) outcome[Reply] { return o.callPeer(ctx, r, local, target, request) },
		cancel: cancel, outcomes: make(chan outcome[Reply], peerCount),
	}
}

func (c *peerCalls[Reply]) start(targets []*peer) {
	c.pendingCount += len(targets)
	for _, target := range targets {
		go func() { c.outcomes <- c.call(target) }()
	}
}

func (c *peerCalls[Reply]) finish() {
	if c.pendingCount == 0 {
		c.cancel()
	} else {
		time.AfterFunc(stragglerTimeout, c.cancel)
	}
}

// selectCause prefers a failure to a store's statement that it lacks the segment.
func selectCause(previous, next error) error {
	if previous == nil || errors.Is(previous, segmentstore.ErrNotHeld) {
		return next
	}
	return previous
}

// route executes the operation on one store that holds the ledger sequence.
func (o operation[Request, Reply]) route(ctx context.Context, r *Reader, sequence chain.Sequence, request *Request) (reply *Reply, err error) {
	err = r.runAttempts(ctx, func(local *localStore, deadline time.Time) (err error) {
		if reply, err = o.execute(execution{ctx: ctx, reader: r, localStore: local}, request); err == nil {
			return nil
		}
		peers := *r.peers.Load()
		calls := o.prepareCalls(r, local, deadline, len(peers), request)
		defer calls.finish()
		cause := err
		if reply, err = calls.hedge(ctx, planStages(peers, sequence)); reply != nil {
			return nil
		}
		if err != nil {
			cause = selectCause(cause, err)
		}
		if errors.Is(cause, segmentstore.ErrNotHeld) {
			return r.explainMiss(local, sequence, fmt.Errorf("no store has a copy of ledger %d", sequence))
		}
		return r.explainMiss(local, sequence, fmt.Errorf("no reachable store has a copy of ledger %d: %w", sequence, cause))
	})
	return reply, err
}

// planStages returns each healthy peer that is known to hold sequence as a stage
// of its own, and then all the others as one. The order depends on sequence, so
// that replicas share the load and each caches different ledgers.
func planStages(peers []*peer, sequence chain.Sequence) [][]*peer {
	var stages [][]*peer
	var others []*peer
	for _, current := range peers {
		covered, failedAt := current.coverage.Load(), current.failedAt.Load()
		isHealthy := current.isConnected.Load() && (failedAt == nil || time.Since(*failedAt) > avoidDuration)
		if isHealthy && covered != nil && covered.contains(sequence) {
			stages = append(stages, []*peer{current})
		} else {
			others = append(others, current)
		}
	}
	if len(stages) > 1 {
		first := sequence.CheckpointIndex() % len(stages)
		stages[0], stages[first] = stages[first], stages[0]
	}
	if len(others) > 0 {
		stages = append(stages, others)
	}
	return stages
}

// hedge starts the next stage whenever the earlier ones have failed or taken
// hedgeDelay, and returns the first reply, or nil.
func (c *peerCalls[Reply]) hedge(ctx context.Context, stages [][]*peer) (_ *Reply, cause error) {
	for startedCount := 0; c.pendingCount > 0 || startedCount < len(stages); {
		var hedgeTimeout <-chan time.Time
		if c.pendingCount == 0 {
			c.start(stages[startedCount])
			startedCount++
		}
		if startedCount < len(stages) {
			hedgeTimeout = time.After(hedgeDelay)
		}
		select {
		case result := <-c.outcomes:
			c.pendingCount--
			if result.err != nil {
				cause = selectCause(cause, result.err)
				continue
			}
			for i := 0; c.pendingCount > 0 && !slices.Contains(stages[i], result.peer); i++ {
				stages[i][0].markFailed()
			}
			return result.reply, nil
		case <-hedgeTimeout:
			c.start(stages[startedCount])
			startedCount++
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, cause
}

// mergeFunc adds one store's reply to the result of a search, and returns the
// ledgers that must be covered for that result to be final: none after a
// conclusive hit. source is nil for this store. It may see a reply twice.
type mergeFunc[Reply any] func(source *peer, reply *Reply) (required chain.Range)

// search executes the operation on this store and, unless that completes it,
// on every peer. It returns nil as soon as the replies cover what merge requires.
func (o operation[Request, Reply]) search(ctx context.Context, r *Reader, required chain.Range, request *Request, merge mergeFunc[Reply]) error {
	if required.Count() == 0 {
		return nil
	}
	return r.runAttempts(ctx, func(local *localStore, deadline time.Time) error {
		return o.searchOnce(ctx, r, local, deadline, &required, request, merge)
	})
}

func (o operation[Request, Reply]) searchOnce(ctx context.Context, r *Reader, local *localStore, deadline time.Time, required *chain.Range, request *Request, merge mergeFunc[Reply]) error {
	var coverages []*coverage
	var cause error
	var gap chain.Sequence
	isComplete := func(result outcome[Reply]) bool {
		if result.err != nil {
			cause = selectCause(cause, result.err)
		} else {
			*required, coverages = merge(result.peer, result.reply), append(coverages, result.coverage[:countValidParts(request)]...)
		}
		gap = findGap(coverages, *required, local.segmentSize)
		return gap == 0
	}
	if isComplete(o.callLocal(ctx, r, local, request)) {
		return nil
	}
	peers := *r.peers.Load()
	calls := o.prepareCalls(r, local, deadline, len(peers), request)
	defer calls.finish()
	for calls.start(peers); calls.pendingCount > 0; {
		select {
		case result := <-calls.outcomes:
			if calls.pendingCount--; isComplete(result) {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if cause != nil {
		return r.explainMiss(local, gap, fmt.Errorf("no reachable store has indexed ledger %d: %w", gap, cause))
	}
	return r.explainMiss(local, gap, fmt.Errorf("no store has indexed ledger %d; an index may be rebuilding", gap))
}
