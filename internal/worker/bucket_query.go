package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

var (
	errRouteChanged     = errors.New("another store answers for the bucket")
	errNoConnectedStore = errors.New("no store is connected")
)

// bucketQuery is one query of a remoteBucket, with all its attempts.
type bucketQuery struct {
	*remoteBucket
	lease *lease
	// content is empty for a query that only loads the bucket.
	content []byte
	// isBackground is that of storeclient.BucketRoute.
	isBackground bool
	round        *lookupRound
	// hasFailed holds the address of each store that has failed. No other store may then refer the worker to that one.
	hasFailed map[string]bool
}

// routeFailures is the outcome of one attempt at each route.
type routeFailures struct {
	last error
	// refusal is the last error of a store that cannot supply the bucket, or nil. That may be its own fault.
	refusal error
	// mayRecover is true if a store that is neither absent, silent nor blocked has had another error.
	mayRecover bool
	// outage is the refusal of a store that got no answer from the mirrors, or nil.
	outage error
}

// send returns the bucket's answer. It retries until no store finds a good copy, or can hold or fetch it.
func (q *bucketQuery) send(ctx context.Context) ([]byte, error) {
	outage := mirrorOutage{lease: q.lease, hash: q.id.Hash}
	defer outage.clearProblem()
	q.hasFailed = map[string]bool{}
	for retries := q.lease.worker.startRetries(problemLookup); ; {
		_, _, storesChanged := q.lease.worker.getStores()
		records, failures := q.askRoutes(ctx)
		switch {
		case failures.last == nil:
			retries.clearProblem()
			return records, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case errors.Is(failures.last, errRouteChanged):
		case failures.refusal == nil || failures.mayRecover:
			retries.waitAfter(ctx, storesChanged, fmt.Errorf("bucket %s: %w", q.id.Hash, failures.last))
		case failures.outage == nil:
			return nil, failures.refusal
		default:
			if err := outage.waitAfter(failures.outage); err != nil {
				return nil, err
			}
		}
	}
}

// askRoutes asks one store after another, until one answers.
func (q *bucketQuery) askRoutes(ctx context.Context) (records []byte, _ routeFailures) {
	holder := q.holder.getAddress()
	connected, _ := q.listConnectedRoutes(q.lease)
	routes := moveToFront(connected, holder)
	failures := routeFailures{last: errNoConnectedStore}
	if len(routes) == 0 {
		q.lease.countLookupRetry(ctx)
	}
	for index, route := range routes {
		answer, err := q.askStore(ctx, routes, index, holder)
		if err == nil {
			q.lease.worker.metrics.recordAnswer(len(q.content), answer.ReplyBytes)
			q.sizeBytes.Store(answer.BucketBytes)
			q.holder.updateState(func(state *holderState) { state.replaceAddress(holder, route.Address) })
			return answer.Records, routeFailures{}
		}
		q.lease.countLookupRetry(ctx)
		if errors.Is(err, errRouteChanged) || ctx.Err() != nil { // The store has not failed.
			return nil, routeFailures{last: err}
		}
		// A silent store may answer again long before another has loaded the bucket, so it is passed over only once the move has failed.
		state, _ := q.holder.getState()
		isRepeated := errors.Is(err, storeclient.ErrStalled) && (state.isMoving || !q.hasFailed[route.Address])
		q.hasFailed[route.Address] = true
		if isRepeated || route.Address == holder {
			q.startMove(q.lease, route.Address, routes[index+1:])
		}
		if isRepeated {
			return nil, routeFailures{last: err}
		}
		failures.add(err, slices.ContainsFunc(connected, func(other storeclient.BucketRoute) bool { return other.Address == route.Address }))
	}
	return nil, failures
}

func (f *routeFailures) add(err error, isConnected bool) {
	switch f.last = err; {
	case errors.Is(err, storeclient.ErrMirrorsUnavailable):
		f.outage, f.refusal = err, err
	case errors.Is(err, storeclient.ErrNotFound), errors.Is(err, storeclient.ErrDiskFull):
		f.refusal = err
	case errors.Is(err, storeclient.ErrStalled), errors.Is(err, storeclient.ErrDiskBlocked):
		// The store counts as absent, so that it cannot keep the others' refusals from ending the query.
	case isConnected:
		f.mayRecover = true
	}
}

// countLookupRetry counts a failed request, unless the end of its ctx has caused that.
func (l *lease) countLookupRetry(ctx context.Context) {
	if ctx.Err() == nil {
		l.worker.metrics.lookupRetries.Inc()
	}
}

// askStore asks the store of routes[index], until another replaces holder.
func (q *bucketQuery) askStore(
	ctx context.Context, routes []storeclient.BucketRoute, index int, holder string,
) (storeclient.BucketAnswer, error) {
	formerAddress := holder
	if routes[index].Address == holder {
		formerAddress = ""
	}
	route := q.completeRoute(routes[index], formerAddress)
	route.IsBackground = route.IsBackground || q.isBackground
	route.AllowsRace = route.Address != holder && route.PeerAddress != holder && !q.hasFailed[route.PeerAddress]
	defer q.round.beginRequest(route.Address)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	q.lease.worker.leaseGroup.Go(func() {
		q.watchRequest(ctx, routes, index, holder)
		cancel(errRouteChanged)
	})
	return q.lease.worker.storeClient.QueryBucket(ctx, route, q.id.Hash, q.content)
}

// watchRequest returns once ctx ends, or the request to routes[index] should go elsewhere. It moves the bucket if the holder is late.
// It counts ticks instead of reading the clock, so that a pause of the worker is not the store's.
func (q *bucketQuery) watchRequest(ctx context.Context, routes []storeclient.BucketRoute, index int, holder string) {
	ticker := time.NewTicker(protocol.HeartbeatInterval)
	defer ticker.Stop()
	isLookup, isLate := routes[index].Address == holder && len(q.content) > 0, false
	for {
		state, holderChanged := q.holder.getState()
		connected, storesChanged := q.listConnectedRoutes(q.lease)
		if state.address != holder && state.address != routes[index].Address {
			return
		}
		// A new leader lists each store only once that has found it, so the first store may appear after a load has begun elsewhere.
		if holder == "" && len(connected) > 0 && connected[0].Address != routes[0].Address {
			return
		}
		select {
		case <-ctx.Done():
			if isLookup && !isLate {
				q.holder.resetLateTime()
			}
			return
		case <-ticker.C:
			if isLate = isLookup && q.round.isHalfAnswered(); isLate {
				q.recordLateTick(holder, connected)
			}
		case <-holderChanged:
		case <-storesChanged:
		}
	}
}

// recordLateTick moves the bucket to another of routes once holder has been late for maxLateTime, for this bucket or another.
func (q *bucketQuery) recordLateTick(holder string, routes []storeclient.BucketRoute) {
	late := &q.lease.worker.lateStores
	if q.holder.addLateTime(protocol.HeartbeatInterval) {
		late.addStore(holder)
	}
	if late.isLate(holder) {
		q.startMove(q.lease, holder, q.holder.listRivals(routes))
	}
}

// moveToFront returns routes with one to address first, unless that is empty. That store need not be listed as connected.
func moveToFront(routes []storeclient.BucketRoute, address string) []storeclient.BucketRoute {
	if address == "" {
		return routes
	}
	ordered := []storeclient.BucketRoute{{Address: address}}
	for _, route := range routes {
		if route.Address == address {
			ordered[0] = route
		} else {
			ordered = append(ordered, route)
		}
	}
	return ordered
}
