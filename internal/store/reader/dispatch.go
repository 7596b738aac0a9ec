package reader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	// readTimeout bounds a read or a search, with its retries.
	readTimeout = 4 * protocol.FailureTimeout
	// firstAttemptTimeout bounds a call or a search that the caller can do without.
	firstAttemptTimeout = readTimeout / 5
	// repeatInterval is when all stores that have missed or failed are asked again, while another has not replied.
	repeatInterval = firstAttemptTimeout
	// A read that waits for a mark asks again at intervals that double between these.
	minCheckInterval = 10 * time.Millisecond
	maxCheckInterval = readTimeout / 50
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
var retryDelays = []time.Duration{minCheckInterval, maxCheckInterval}

// A read waits up to markTimeout while its error matches errDelayed.
var (
	errDelayed   = errors.New("a store holds a segment with it")
	errUnmarked  = fmt.Errorf("%w that the leader has not confirmed", errDelayed)
	errUnindexed = fmt.Errorf("%w that is being indexed", errDelayed)
)

// explainMiss adds an errDelayed to cause if a store has sequence in a segment that it may be about to mark as stitched, or to index.
func (r *Reader) explainMiss(local *localStore, request any, sequence chain.Sequence, cause error) error {
	snapshot := local.segments.AcquireIndex()
	defer snapshot.Release()
	own, _ := local.getCoverage(snapshot) // nil after an error
	delay := own.explainDelay(sequence)
	for _, current := range *r.peers.Load() {
		if delay == nil && current.isConnected.Load() {
			delay = current.coverage.Load().explainDelay(sequence)
		}
	}
	if errors.Is(delay, errUnmarked) && readsUnstitched(request) { // A mark would change nothing.
		return cause
	}
	if delay != nil {
		return fmt.Errorf("%w; %w", cause, delay)
	}
	return cause
}

// readsUnstitched reports whether request has segmentstore.ScopeAll.
func readsUnstitched(request any) bool {
	switch request := request.(type) {
	case *readFileRequest:
		return request.Scope == segmentstore.ScopeAll
	case *findBucketRequest:
		return request.Scope == segmentstore.ScopeAll
	}
	return false
}

// runAttempts calls attempt until it returns nil. attempt must return by its deadline.
func (r *Reader) runAttempts(ctx context.Context, operationName string, attempt func(local *localStore, deadline time.Time) error) error {
	local, err := r.getLocal()
	if err != nil {
		return err
	}
	start := time.Now()
	err = attempt(local, start.Add(readTimeout))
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
		if awaitsMark { // It is usually a few milliseconds late.
			delay = min(max(time.Since(start)/2, minCheckInterval), maxCheckInterval)
		}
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
	// A bucket may wait seconds for a core of its holder. Calls to all other stores would multiply the load that delays it,
	// so only a later attempt makes them.
	asksOnlyHolders := isBulk(request)
	err = r.runAttempts(ctx, o.name, func(local *localStore, deadline time.Time) error {
		attempt := &routeAttempt[Request, Reply]{
			operation: o, local: execution{ctx: ctx, reader: r, localStore: local}, request: request, sequence: sequence,
		}
		if attempt.readLocal(); !attempt.isComplete() {
			peers := *r.peers.Load()
			calls := o.prepareCalls(r, local, deadline, len(peers), request)
			defer calls.finish()
			if stages, others := planStages(peers, sequence); asksOnlyHolders && len(stages) > 0 {
				calls.runStages(ctx, stages, attempt, awaitIfPresent)
			} else {
				calls.runStages(ctx, append(stages, others), attempt, awaitUnlessSilent)
			}
			asksOnlyHolders = false
		}
		if reply = attempt.reply; attempt.isComplete() {
			return nil
		}
		cause := attempt.cause
		if ctx.Err() != nil {
			cause = selectCause(cause, ctx.Err())
		}
		if errors.Is(cause, segmentstore.ErrNotHeld) {
			return r.explainMiss(local, request, sequence, fmt.Errorf("no store has a copy of ledger %d", sequence))
		}
		return r.explainMiss(local, request, sequence, fmt.Errorf("no reachable store has a copy of ledger %d: %w", sequence, cause))
	})
	return reply, err
}

// routeAttempt is a stagedRead that the first reply completes.
type routeAttempt[Request, Reply any] struct {
	operation[Request, Reply]
	local    execution
	request  *Request
	sequence chain.Sequence

	reply *Reply
	cause error
}

func (a *routeAttempt[Request, Reply]) readLocal() {
	reply, err := a.execute(a.local, a.request)
	a.addOutcome(outcome[Reply]{reply: reply, err: err})
}

func (a *routeAttempt[Request, Reply]) addOutcome(result outcome[Reply]) {
	if result.err != nil {
		a.cause = selectCause(a.cause, result.err)
	} else {
		a.reply = result.reply
	}
}

func (a *routeAttempt[Request, Reply]) isComplete() bool { return a.reply != nil }

func (a *routeAttempt[Request, Reply]) getMissingLedger() chain.Sequence { return a.sequence }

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
		attempt := searchAttempt[Request, Reply]{operation: o, request: request, merge: merge, required: required, isAwaited: awaitUnlessSilent}
		err := attempt.run(ctx, r, local, deadline)
		required = attempt.required
		return err
	})
}

// searchAttempt is a stagedRead that is complete once the replies cover required.
type searchAttempt[Request, Reply any] struct {
	operation[Request, Reply]
	request   *Request
	merge     mergeFunc[Reply]
	required  chain.Range
	isAwaited awaitFunc

	local   execution
	covered *coverageUnion // of the replies
	gap     chain.Sequence // the first ledger of required that covered lacks, or 0
	cause   error
	// replies has the coverage of each reply.
	replies []*storeCoverage
}

func (s *searchAttempt[Request, Reply]) readLocal() {
	s.addOutcome(s.callLocal(s.local.ctx, s.local.reader, s.local.localStore, s.request))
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

func (s *searchAttempt[Request, Reply]) isComplete() bool { return s.gap == 0 }

func (s *searchAttempt[Request, Reply]) getMissingLedger() chain.Sequence { return s.gap }

// run asks this store, and then the peers in the stages of planSearch.
func (s *searchAttempt[Request, Reply]) run(ctx context.Context, r *Reader, local *localStore, deadline time.Time) error {
	s.local, s.covered = execution{ctx: ctx, reader: r, localStore: local}, newCoverageUnion(s.required, local.segmentSize)
	own := s.callLocal(ctx, r, local, s.request)
	if s.addOutcome(own); !s.isComplete() {
		peers := *r.peers.Load()
		calls := s.prepareCalls(r, local, deadline, len(peers), s.request)
		defer calls.finish()
		calls.runStages(ctx, r.planSearch(local, peers, own.coverage, s.required), s, s.isAwaited)
	}
	switch {
	case s.isComplete():
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case s.cause != nil:
		return r.explainMiss(local, s.request, s.gap, fmt.Errorf("no reachable store has indexed ledger %d: %w", s.gap, s.cause))
	}
	return r.explainMiss(local, s.request, s.gap, fmt.Errorf("no store has indexed ledger %d; an index may be rebuilding", s.gap))
}
