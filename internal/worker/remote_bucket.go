package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/storeclient"
)

// loadTimePerByte is what a store takes to load a bucket from a peer. A worker leaves a store once its queries
// have waited that long for a core there, so a burst causes no load and a lasting overload costs at most twice the optimum.
const loadTimePerByte = 10 * time.Nanosecond

// remoteBucket is a deep bucket that the stores hold for a replayer. It implements chain.RemoteBucket.
//
// The first store of the segment of bucketlist.GetHomeCheckpoint answers for it, since it needs the
// bucket anyway to make an object. If it fails or is overloaded, the second loads the bucket too.
type remoteBucket struct {
	replayer   *replayer
	id         segment.ObjectID
	hasShadows bool
	sizeBytes  atomic.Int64
	// queueTime is the sum of BucketAnswer.QueueTime since the last move, in nanoseconds.
	queueTime atomic.Int64
	// isMoving is true while another store loads the bucket to relieve an overloaded or silent one.
	isMoving atomic.Bool
	// lastAddress is the store to ask first, which has the bucket. A store that returns after a failure would have to load the bucket again.
	lastAddress atomic.Pointer[string]
	// preparation is set once the stores have been asked to make the bucket's object ahead of its segment.
	preparation atomic.Pointer[objectPreparation]
}

func newRemoteBucket(r *replayer, id segment.ObjectID) *remoteBucket {
	return &remoteBucket{replayer: r, id: id}
}

func (b *remoteBucket) Hash() chain.Hash { return b.id.Hash }
func (b *remoteBucket) SizeBytes() int64 { return b.sizeBytes.Load() }
func (b *remoteBucket) HasShadows() bool { return b.hasShadows }
func (b *remoteBucket) Release()         {}

// Load implements chain.RemoteBucket.
func (b *remoteBucket) Load() error { return b.loadAtStore(b.replayer.lease.Load(), false) }

// loadAtStore returns once a store has the bucket. isBackground is that of storeclient.BucketRoute.
func (b *remoteBucket) loadAtStore(l *lease, isBackground bool) error {
	if b.SizeBytes() > 0 {
		return nil
	}
	if _, err := b.sendQuery(l, nil, isBackground); err != nil {
		return fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	}
	return nil
}

// WriteTo is called only for a bucket that is too small for an object.
func (b *remoteBucket) WriteTo(output io.Writer) (int64, error) {
	l := b.replayer.lease.Load()
	home := bucketHome{key: l.getHomeKey(b.id.Checkpoint), isShared: true}
	var content []byte
	err := l.node.source.fetchBucket(l.ctx, b.id.Hash, home, true, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	}
	count, err := output.Write(content)
	return int64(count), err
}

// getPlacementKey returns the key for protocol.RankStores of the segment that contains ledger.
func (l *lease) getPlacementKey(ledger chain.Sequence) uint64 {
	return uint64(l.node.identity.SegmentSize.Index(ledger))
}

// getHomeKey returns the key for protocol.RankStores of the deep bucket that is committed at commit.
func (l *lease) getHomeKey(commit chain.Sequence) uint64 {
	return l.getPlacementKey(bucketlist.GetHomeCheckpoint(commit, l.remoteLevel))
}

// query returns the bucket's answer. It retries until the bucket is found to have no good copy, or no store can hold or fetch it.
func (b *remoteBucket) query(l *lease, query []byte) ([]byte, error) {
	return b.sendQuery(l, query, false)
}

func (b *remoteBucket) sendQuery(l *lease, query []byte, isBackground bool) ([]byte, error) {
	w := l.worker
	outage := mirrorOutage{lease: l, hash: b.id.Hash}
	defer outage.clearProblem()
	allowsRace := true
	for retries := w.startRetries(problemLookup); ; {
		last := b.getHolder(l)
		routes, storesChanged := b.listRoutes(l, last)
		failure, fullCount, unavailableCount := errNoConnectedStore, 0, 0
		if len(routes) == 0 {
			w.metrics.lookupRetries.Inc()
		}
		for index, route := range routes {
			isLast := last != nil && *last == route.Address
			route.IsBackground, route.AllowsRace = isBackground, allowsRace
			answer, err := b.queryStore(l, route, query, last == nil && index == 0)
			allowsRace = allowsRace && index == 0 // The first store must not refer to a rival that has failed this worker.
			l.countLookupRetry(err != nil || last != nil && !isLast)
			if errors.Is(err, storeclient.ErrDiskFull) {
				fullCount++
			} else if errors.Is(err, storeclient.ErrMirrorsUnavailable) {
				unavailableCount++
			}
			switch failure = err; {
			case err == nil:
				w.metrics.recordAnswer(len(query), answer.ReplyBytes)
				b.recordAnswer(l, answer, routes[index:], isLast)
				retries.clearProblem()
				return answer.Records, nil
			case errors.Is(err, storeclient.ErrNotFound) || fullCount == len(routes):
				return nil, err
			}
			// A store that is only busy answers again long before another has loaded the bucket, so both are tried.
			if errors.Is(err, httpclient.ErrStalled) {
				b.startMove(l.ctx, w, routes[index+1:], false)
				break
			} else if errors.Is(err, errRankingChanged) {
				break
			}
		}
		if unavailableCount > 0 && unavailableCount+fullCount == len(routes) {
			if err := outage.waitAfter(failure); err != nil {
				return nil, err
			}
		} else if !retries.waitAfter(l.ctx, storesChanged, fmt.Errorf("bucket %s: %w", b.id.Hash, failure)) {
			return nil, context.Cause(l.ctx)
		}
	}
}

// getHolder returns b.lastAddress, which it first sets to any store that an earlier ranking has made load the bucket.
func (b *remoteBucket) getHolder(l *lease) *string {
	if b.lastAddress.Load() == nil {
		b.lastAddress.CompareAndSwap(nil, b.findEarlierHolder(l))
	}
	return b.lastAddress.Load()
}

// countLookupRetry counts a retry, unless the end of the lease has caused it.
func (l *lease) countLookupRetry(isRetry bool) {
	if isRetry && l.ctx.Err() == nil {
		l.worker.metrics.lookupRetries.Inc()
	}
}

// recordAnswer follows an answer from the first of routes. isLast means that this store gave the previous one too.
func (b *remoteBucket) recordAnswer(l *lease, answer storeclient.BucketAnswer, routes []storeclient.BucketRoute, isLast bool) {
	if b.sizeBytes.Store(answer.BucketBytes); !isLast {
		b.lastAddress.Store(&routes[0].Address)
		return
	}
	queues := &l.worker.storeQueues
	queues.recordQueueTime(routes[0].Address, answer.QueueTime)
	isOverloaded := b.queueTime.Add(int64(answer.QueueTime)) > answer.BucketBytes*int64(loadTimePerByte)
	// Two overloaded partners must not load each other's buckets.
	if isOverloaded && len(routes) > 1 && queues.hasShorterQueue(routes[1].Address, routes[0].Address) {
		b.startMove(l.getBackgroundContext(), l.worker, routes[1:], true)
	}
}

// listRoutes returns the stores to ask, in order. The one at last, if not nil, is first even if it
// is not listed as connected, since a new leader lists each store only once that has found it.
func (b *remoteBucket) listRoutes(l *lease, last *string) (_ []storeclient.BucketRoute, storesChanged <-chan struct{}) {
	stores, _, storesChanged := l.worker.getStores()
	routes := storeclient.ListBucketRoutes(stores, l.getHomeKey(b.id.Checkpoint))
	if last == nil {
		return routes, storesChanged
	}
	index := slices.IndexFunc(routes, func(route storeclient.BucketRoute) bool { return route.Address == *last })
	if index < 0 {
		return slices.Insert(routes, 0, storeclient.BucketRoute{Address: *last}), storesChanged
	}
	routes[0], routes[index] = routes[index], routes[0]
	return routes, storesChanged
}

// queryStore asks one store. With isByRank, it stops waiting for that store's load once another ranks first.
func (b *remoteBucket) queryStore(l *lease, route storeclient.BucketRoute, query []byte, isByRank bool) (storeclient.BucketAnswer, error) {
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	if isByRank {
		go func() {
			for ctx.Err() == nil {
				routes, storesChanged := b.listRoutes(l, nil)
				if len(routes) > 0 && routes[0].Address != route.Address {
					cancel(errRankingChanged)
				}
				select {
				case <-storesChanged:
				case <-ctx.Done():
				}
			}
		}()
	}
	route.CommitCheckpoint = b.getCommitCheckpoint()
	route.AllowsRace = route.AllowsRace && isByRank
	return l.worker.storeClient.QueryBucket(ctx, route, b.id.Hash, query)
}

var errRankingChanged = errors.New("another store ranks first for the bucket")

var errNoConnectedStore = errors.New("no store is connected")

// startMove directs later queries to the first of routes that loads the bucket, once it has. Until then they stay where they are.
// isBackground is that of storeclient.BucketRoute, and is true if they are answered there.
func (b *remoteBucket) startMove(ctx context.Context, w *worker, routes []storeclient.BucketRoute, isBackground bool) {
	if !b.isMoving.CompareAndSwap(false, true) {
		return
	}
	w.leaseGroup.Go(func() {
		defer b.isMoving.Store(false)
		for _, route := range routes {
			target := b.getRouteTo(route.Address)
			target.IsBackground = isBackground
			if _, err := w.storeClient.QueryBucket(ctx, target, b.id.Hash, nil); err == nil {
				b.lastAddress.Store(&route.Address)
				b.queueTime.Store(0)
				return
			}
		}
	})
}

// getCommitCheckpoint returns storeclient.BucketRoute.CommitCheckpoint. No store can repeat a merge with shadows.
func (b *remoteBucket) getCommitCheckpoint() chain.Sequence {
	if b.hasShadows {
		return 0
	}
	return b.id.Checkpoint
}

// getRouteTo returns the route by which the store at address takes the bucket from the one that has answered.
func (b *remoteBucket) getRouteTo(address string) storeclient.BucketRoute {
	route := storeclient.BucketRoute{Address: address, CommitCheckpoint: b.getCommitCheckpoint()}
	if last := b.lastAddress.Load(); last != nil && *last != address {
		route.PeerAddress = *last
	}
	return route
}

// remoteParts implements bucketlist.RemoteParts.
type remoteParts []*remoteBucket

// Query implements bucketlist.RemoteParts.
func (p remoteParts) Query(query []byte, isMiss bool) ([][]byte, error) {
	answers := make([][]byte, len(p))
	var group errgroup.Group
	for index, part := range p {
		l := part.replayer.lease.Load()
		if index == 0 {
			defer l.worker.metrics.recordLookup(time.Now(), isMiss)
		}
		group.Go(func() (err error) {
			answers[index], err = part.query(l, query)
			return err
		})
	}
	return answers, group.Wait()
}
