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
	// firstAttemptTimeout is when the stores that missed or failed are asked again although another is still silent.
	// A later attempt keeps its call to the silent peer, and asks the others again at this interval.
	firstAttemptTimeout = readTimeout / 5
	// markTimeout is how long a read waits for a holder to learn that its segment is stitched, or to index it after a restart.
	// The watermark needs only a majority of the stores, so a client can hear of it first.
	markTimeout = leaderTimeout
	// avoidDuration is how long a peer that failed is asked last.
	avoidDuration = firstAttemptTimeout
	// stragglerTimeout lets the calls that are no longer needed finish, which is
	// cheaper than a stream reset and refreshes the peer's coverage.
	stragglerTimeout = 4 * minHedgeDelay
)

// retryDelays precede the later attempts. A segment that moves or is superseded
// between the replies of two stores is missed by one attempt.
var retryDelays = []time.Duration{10 * time.Millisecond, 100 * time.Millisecond}

// A read waits up to markTimeout while its error matches errDelayed.
var (
	errDelayed   = errors.New("a store holds a segment with it")
	errUnmarked  = fmt.Errorf("%w that the leader has not confirmed", errDelayed)
	errUnindexed = fmt.Errorf("%w that is being indexed", errDelayed)
)

// explainMiss adds an errDelayed to cause if a store has sequence in a segment that it may be about to mark as stitched, or to index.
func (r *Reader) explainMiss(local *localStore, sequence chain.Sequence, cause error) error {
	snapshot := local.segments.AcquireIndex()
	defer snapshot.Release()
	own, _ := local.getCoverage(snapshot) // nil after an error
	delay := own.explainDelay(sequence)
	for _, current := range *r.peers.Load() {
		if delay == nil && current.isConnected.Load() {
			delay = current.coverage.Load().explainDelay(sequence)
		}
	}
	if delay != nil {
		return fmt.Errorf("%w; %w", cause, delay)
	}
	return cause
}

// runAttempts calls attempt until it returns nil. attempt must return by its deadline.
func (r *Reader) runAttempts(ctx context.Context, operationName string, attempt func(local *localStore, deadline time.Time) error) error {
	local, err := r.getLocal()
	if err != nil {
		return err
	}
	start := time.Now()
	err = attempt(local, start.Add(firstAttemptTimeout))
	firstErr := err
	defer func() { r.logSlowStep("attempts", operationName, "", start, firstErr) }()
	var previousErr error
	for retryCount := 0; err != nil && ctx.Err() == nil && time.Since(start) < readTimeout; retryCount++ {
		// A mark can arrive between a miss and explainMiss, so the first miss without errDelayed is not final.
		awaitsMark := errors.Is(err, errDelayed) || errors.Is(previousErr, errDelayed)
		if retryCount >= len(retryDelays) && (!awaitsMark || time.Since(start) >= markTimeout) {
			break
		}
		previousErr = err
		delay := retryDelays[min(retryCount, len(retryDelays)-1)]
		time.Sleep(delay)
		r.options.ObserveWait(WaitRetry, delay)
		err = attempt(local, start.Add(readTimeout))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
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
	err = r.runAttempts(ctx, o.name, func(local *localStore, deadline time.Time) (err error) {
		readLocal := func() (*Reply, error) { return o.execute(execution{ctx: ctx, reader: r, localStore: local}, request) }
		if reply, err = readLocal(); err == nil {
			return nil
		}
		peers := *r.peers.Load()
		calls := o.prepareCalls(r, local, deadline, len(peers), request)
		defer calls.finish()
		cause := err
		if reply, err = calls.hedge(ctx, planStages(peers, sequence), readLocal); reply != nil {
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
// of its own, and then all the others as one. Unless one is much faster, the order
// depends on sequence, so that replicas share the load and each caches different ledgers.
func planStages(peers []*peer, sequence chain.Sequence) [][]*peer {
	var stages [][]*peer
	var others []*peer
	for _, current := range peers {
		if covered := current.coverage.Load(); current.isHealthy() && covered != nil && covered.contains(sequence) {
			stages = append(stages, []*peer{current})
		} else {
			others = append(others, current)
		}
	}
	if len(stages) > 1 {
		first := sequence.CheckpointIndex() % len(stages)
		lowestCost := stages[first][0].latency.computeCost(0)
		for i, stage := range stages {
			if cost := stage[0].latency.computeCost(1); cost < lowestCost {
				first, lowestCost = i, cost
			}
		}
		stages[0], stages[first] = stages[first], stages[0]
	}
	if len(others) > 0 {
		stages = append(stages, others)
	}
	return stages
}

// hedge starts the next stage whenever the earlier ones have failed or taken
// the hedge delay, and returns the first reply, or nil. While a peer is silent, it repeats readLocal and the calls that have failed.
func (c *peerCalls[Reply]) hedge(ctx context.Context, stages [][]*peer, readLocal func() (*Reply, error)) (_ *Reply, cause error) {
	for startedCount := 0; len(c.pending) > 0 || startedCount < len(stages); {
		var hedgeTimeout <-chan time.Time
		if len(c.pending) == 0 {
			c.start(stages[startedCount])
			startedCount++
		}
		if startedCount < len(stages) {
			hedgeTimeout = time.After(c.latency.getHedgeDelay())
		}
		switch result, isReceived := c.receive(ctx, hedgeTimeout); {
		case isReceived && result.err == nil:
			for i := 0; len(c.pending) > 0 && !slices.Contains(stages[i], result.peer); i++ {
				stages[i][0].markFailed()
			}
			return result.reply, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !isReceived && startedCount < len(stages):
			c.start(stages[startedCount])
			startedCount++
		case !isReceived:
			if reply, err := readLocal(); err == nil {
				return reply, nil
			}
			c.repeatCalls(slices.Concat(stages...))
		default:
			if cause = selectCause(cause, result.err); c.isExpired {
				return nil, cause
			}
		}
	}
	return nil, cause
}

// mergeFunc adds one store's reply to the result of a search, and returns the
// ledgers that must be covered for that result to be final: none after a
// conclusive hit. source is nil for this store. It may see a reply twice.
type mergeFunc[Reply any] func(source *peer, reply *Reply) (required chain.Range)

// search executes the operation on this store and, unless that completes it, on peers.
// It returns nil as soon as the replies cover what merge requires.
func (o operation[Request, Reply]) search(ctx context.Context, r *Reader, required chain.Range, request *Request, merge mergeFunc[Reply]) error {
	if required.Count() == 0 {
		return nil
	}
	return r.runAttempts(ctx, o.name, func(local *localStore, deadline time.Time) error {
		attempt := searchAttempt[Request, Reply]{operation: o, request: request, merge: merge, required: required}
		err := attempt.run(ctx, r, local, deadline)
		required = attempt.required
		return err
	})
}

// searchAttempt asks each store once, and again after each firstAttemptTimeout in which a peer stays silent.
type searchAttempt[Request, Reply any] struct {
	operation[Request, Reply]
	request  *Request
	merge    mergeFunc[Reply]
	required chain.Range
	// skipsUnhealthy ends the attempt once every healthy peer has replied.
	skipsUnhealthy bool

	covered *coverageUnion // of the replies
	gap     chain.Sequence // the first ledger of required that covered lacks, or 0
	cause   error
	// replies has the coverage of each reply.
	replies []*storeCoverage
}

func (s *searchAttempt[Request, Reply]) addOutcome(result outcome[Reply]) {
	if result.err != nil {
		s.cause = selectCause(s.cause, result.err)
	} else {
		s.required = s.merge(result.peer, result.reply)
		s.replies = append(s.replies, result.coverage)
		s.covered.addParts(result.coverage[:countValidParts(s.request)])
	}
	s.gap = s.covered.findGap(s.required)
}

// run asks the peers in stages. The next starts once a peer fails or is late, or the replies leave a gap.
func (s *searchAttempt[Request, Reply]) run(ctx context.Context, r *Reader, local *localStore, deadline time.Time) error {
	s.covered = newCoverageUnion(s.required, local.segmentSize)
	own := s.callLocal(ctx, r, local, s.request)
	if s.addOutcome(own); s.gap == 0 {
		return nil
	}
	peers := *r.peers.Load()
	stages := r.planSearch(local, peers, own.coverage, s.required)
	calls := s.prepareCalls(r, local, deadline, len(peers), s.request)
	defer calls.finish()
	var slowPeers []*peer // those that were pending when a hedge started
	for needsStage := true; s.gap != 0 && ctx.Err() == nil; {
		if len(stages) > 0 && !calls.isExpired && (needsStage || len(calls.pending) == 0) {
			calls.start(stages[0])
			stages = stages[1:]
		}
		if len(calls.pending) == 0 || (s.skipsUnhealthy && len(stages) == 0 && !slices.ContainsFunc(calls.pending, (*peer).isHealthy)) {
			break
		}
		var hedgeTimeout <-chan time.Time
		if len(stages) > 0 {
			hedgeTimeout = time.After(calls.latency.getHedgeDelay())
		}
		result, isReceived := calls.receive(ctx, hedgeTimeout)
		if needsStage = !isReceived || result.err != nil; isReceived {
			s.addOutcome(result)
			continue
		}
		slowPeers = slices.Clone(calls.pending)
		if hedgeTimeout == nil {
			s.repeatSearch(ctx, calls, peers)
		}
	}
	return s.finish(ctx, r, local, slices.DeleteFunc(slowPeers, func(p *peer) bool { return !slices.Contains(calls.pending, p) }))
}

// repeatSearch asks this store and the peers without a pending call again, unless ctx has ended.
func (s *searchAttempt[Request, Reply]) repeatSearch(ctx context.Context, calls *peerCalls[Reply], peers []*peer) {
	if ctx.Err() != nil {
		return
	}
	if s.addOutcome(s.callLocal(ctx, calls.reader, calls.local, s.request)); s.gap != 0 {
		calls.repeatCalls(peers)
	}
}

// finish returns the result of run. The search has overtaken silentPeers if it is complete.
func (s *searchAttempt[Request, Reply]) finish(ctx context.Context, r *Reader, local *localStore, silentPeers []*peer) error {
	switch {
	case s.gap == 0:
		for _, silent := range silentPeers {
			silent.markFailed()
		}
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case s.cause != nil:
		return r.explainMiss(local, s.gap, fmt.Errorf("no reachable store has indexed ledger %d: %w", s.gap, s.cause))
	}
	return r.explainMiss(local, s.gap, fmt.Errorf("no store has indexed ledger %d; an index may be rebuilding", s.gap))
}
