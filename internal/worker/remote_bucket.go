package worker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/storeclient"
)

// remoteBucket is a deep bucket that the stores hold for a replayer. It implements chain.RemoteBucket.
// The first store of storeclient.ListBucketRoutes answers for it. If that fails or is late, the next loads the bucket too.
type remoteBucket struct {
	replayer   *replayer
	id         segment.ObjectID
	hasShadows bool
	// hasInputs is true if smaller buckets can answer for it, so that no worker is idle for its load.
	hasInputs bool
	isScanned bool // as in storeclient.BucketRoute
	sizeBytes atomic.Int64
	holder    bucketHolder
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
	load := bucketQuery{remoteBucket: b, lease: l, isBackground: isBackground, round: new(lookupRound)}
	if _, err := load.send(l.ctx); err != nil {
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

// getHomeKey returns the key for storeclient.ListBucketRoutes of the deep bucket that is committed at commit.
func (l *lease) getHomeKey(commit chain.Sequence) uint64 {
	return bucketlist.GetHomeIndex(commit, l.remoteLevel)
}

// query returns the bucket's answer to a query of round.
func (b *remoteBucket) query(ctx context.Context, l *lease, round *lookupRound, query []byte) ([]byte, error) {
	return (&bucketQuery{remoteBucket: b, lease: l, content: query, round: round}).send(ctx)
}

// listConnectedRoutes returns the stores to ask, in order, while the bucket has no holder.
func (b *remoteBucket) listConnectedRoutes(l *lease) (_ []storeclient.BucketRoute, storesChanged <-chan struct{}) {
	stores, _, storesChanged := l.worker.getStores()
	return l.worker.lateStores.listRoutes(stores, l.getHomeKey(b.id.Checkpoint)), storesChanged
}

// getCommitCheckpoint returns storeclient.BucketRoute.CommitCheckpoint. No store can repeat a merge with shadows.
func (b *remoteBucket) getCommitCheckpoint() chain.Sequence {
	if b.hasShadows {
		return 0
	}
	return b.id.Checkpoint
}

// completeRoute returns route with the properties of the bucket. formerAddress is a holder that has failed or is late, or empty.
func (b *remoteBucket) completeRoute(route storeclient.BucketRoute, formerAddress string) storeclient.BucketRoute {
	route.CommitCheckpoint = b.getCommitCheckpoint()
	route.IsBackground, route.IsScanned = b.hasInputs, b.isScanned
	route.AvoidedAddress = cmp.Or(formerAddress, route.AvoidedAddress)
	return route
}

// scannedBucket implements bucketlist.RemoteParts for the one bucket that eviction scans.
type scannedBucket struct{ *remoteBucket }

// Query implements bucketlist.RemoteParts.
func (b scannedBucket) Query(query []byte, isMiss bool) ([][]byte, error) {
	l := b.replayer.lease.Load()
	defer l.worker.metrics.recordLookup(time.Now(), isMiss)
	answer, err := b.query(l.ctx, l, new(lookupRound), query)
	return [][]byte{answer}, err
}
