package worker

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// stagingDelay is how long a large snap may lag before its inputs are asked. It keeps a small state from loading both.
const stagingDelay = 2 * protocol.HeartbeatInterval

var errNoInputs = errors.New("no smaller buckets can answer for the bucket")

// stagedPart is a deep bucket that answers lookups. A large snap takes a store half a minute to load, or
// minutes on a slow one. Until then, and while it moves to another store, its inputs answer for it:
// they hold the same changes, and load four times as fast.
type stagedPart struct {
	deeplevels.Part
	source *deepSource
	bucket *remoteBucket
	// loadErr is set when loaded is closed.
	loaded  chan struct{}
	loadErr error
	// inputs is nil until all of them can answer.
	inputs atomic.Pointer[stagedParts]
}

// stagedParts implements bucketlist.StateParts. It is in the order of bucketlist.ListDeepParts.
type stagedParts []*stagedPart

// startParts has the stores load listed, and last the parts for which others can answer.
func (d *deepSource) startParts(listed []deeplevels.Part) stagedParts {
	parts := make(stagedParts, len(listed))
	for index, part := range listed {
		started := &stagedPart{Part: part, source: d, bucket: d.openPart(part), loaded: make(chan struct{})}
		started.bucket.hasInputs = part.HasLookupInputs(d.firstLevel)
		parts[index] = started
		d.getLease().worker.leaseGroup.Go(func() {
			defer close(started.loaded)
			startTime := time.Now()
			started.loadErr = started.bucket.loadAtStore(d.getLease(), false)
			slog.Debug("deep bucket ready", "hash", part.Hash, "bucket_level", part.Level, "duration", time.Since(startTime),
				"error", started.loadErr)
		})
	}
	return parts
}

// waitForStart is waitUntilUsable for the parts of a lease's state.
func (p stagedParts) waitForStart(l *lease) error {
	l.storeWaitCount.Add(1)
	defer l.storeWaitCount.Add(-1)
	startTime := time.Now()
	err := p.waitUntilUsable(l.ctx)
	slog.Debug("deep buckets ready", "range", l.Range, "duration", time.Since(startTime), "bucket_count", len(p.appendBuckets(nil)))
	if time.Since(startTime) > storeclient.KeepAliveInterval {
		l.hasUnusualStart.Store(true)
	}
	return err
}

// waitUntilUsable returns once each part or its inputs can answer.
func (p stagedParts) waitUntilUsable(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range p {
		group.Go(func() error { return part.waitUntilUsable(ctx) })
	}
	return group.Wait()
}

// waitUntilUsable reports only the failure of p's own load, since the inputs are merely faster.
func (p *stagedPart) waitUntilUsable(ctx context.Context) error {
	_, err := raceCalls(ctx, p.source.getLease().worker, p.waitForLoad, func(ctx context.Context) (stagedParts, error) {
		if !wait.Sleep(ctx, stagingDelay) {
			return nil, ctx.Err()
		}
		return p.stageInputs(ctx)
	})
	return err
}

func (p *stagedPart) waitForLoad(ctx context.Context) (stagedParts, error) {
	select {
	case <-p.loaded:
		return stagedParts{p}, p.loadErr
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// stageInputs returns the inputs of p once all of them can answer.
func (p *stagedPart) stageInputs(ctx context.Context) (stagedParts, error) {
	if !p.bucket.hasInputs {
		return nil, errNoInputs
	}
	if inputs := p.inputs.Load(); inputs != nil {
		return *inputs, nil
	}
	listed, err := p.source.resolver.ListLookupInputs(p.source.getLease().ctx, p.Part)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	inputs := p.source.startParts(listed)
	if err := inputs.waitUntilUsable(ctx); err != nil {
		return nil, err
	}
	p.inputs.Store(&inputs)
	return inputs, nil
}

func (p *stagedPart) isLoaded() bool {
	select {
	case <-p.loaded:
		return p.loadErr == nil
	default:
		return false
	}
}

// getAnsweringInputs returns the inputs of p if they answer for it at present, and otherwise nil.
func (p *stagedPart) getAnsweringInputs() *stagedParts {
	if state, _ := p.bucket.holder.getState(); p.isLoaded() && !state.isMoving {
		return nil
	}
	return p.inputs.Load()
}

// appendBuckets appends the buckets that answer for p at present, newest first.
func (p stagedParts) appendBuckets(buckets []*remoteBucket) []*remoteBucket {
	for _, part := range p {
		if inputs := part.getAnsweringInputs(); inputs != nil {
			buckets = inputs.appendBuckets(buckets)
		} else {
			buckets = append(buckets, part.bucket)
		}
	}
	return buckets
}

// Query implements bucketlist.RemoteParts.
func (p stagedParts) Query(query []byte, isMiss bool) ([][]byte, error) {
	if len(p) == 0 {
		return nil, nil
	}
	l := p[0].source.getLease()
	defer l.worker.metrics.recordLookup(time.Now(), isMiss)
	return p.queryParts(l.ctx, l, new(lookupRound), query)
}

func (p stagedParts) queryParts(ctx context.Context, l *lease, round *lookupRound, query []byte) ([][]byte, error) {
	answers := make([][][]byte, len(p))
	var group errgroup.Group
	for index, part := range p {
		group.Go(func() (err error) {
			answers[index], err = part.queryPart(ctx, l, round, query)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(answers...), err
}

// queryPart returns the answer of p, or those of its inputs, newest first.
func (p *stagedPart) queryPart(ctx context.Context, l *lease, round *lookupRound, query []byte) ([][]byte, error) {
	queryBucket := func(ctx context.Context) ([][]byte, error) {
		answer, err := p.bucket.query(ctx, l, round, query)
		return [][]byte{answer}, err
	}
	if !p.bucket.hasInputs {
		return queryBucket(ctx)
	}
	if inputs := p.getAnsweringInputs(); inputs != nil {
		return inputs.queryParts(ctx, l, round, query)
	}
	return raceCalls(ctx, l.worker, queryBucket, func(ctx context.Context) ([][]byte, error) {
		if err := p.bucket.holder.waitForMove(ctx); err != nil {
			return nil, err
		}
		inputs, err := p.stageInputs(ctx)
		if err != nil {
			return nil, err
		}
		return inputs.queryParts(ctx, l, round, query)
	})
}

// QueryTypes implements bucketlist.StateParts.
func (p stagedParts) QueryTypes(query []byte) ([][]byte, error) {
	if len(p) == 0 {
		return nil, nil
	}
	l, firstLevel := p[0].source.getLease(), p[0].source.firstLevel
	l.storeWaitCount.Add(1)
	defer l.storeWaitCount.Add(-1)
	index := slices.IndexFunc(p, func(part *stagedPart) bool { return part.Level >= firstLevel })
	if index < 0 || !l.sharesDeepSnaps(firstLevel) {
		return p.Query(query, false)
	}
	defer func(startTime time.Time) {
		slog.Debug("offers received", "range", l.Range, "duration", time.Since(startTime))
	}(time.Now())
	var newer, older [][]byte
	var group errgroup.Group
	group.Go(func() (err error) {
		newer, err = p[:index].Query(query, false)
		return err
	})
	group.Go(func() (err error) {
		older, err = p[index:].queryMerged(l, query)
		return err
	})
	err := group.Wait()
	return append(newer, older...), err
}

// sharesDeepSnaps reports whether several chunks of the length of l start between two snaps of level.
// A merge for a single chunk would only move its work to a store.
func (l *lease) sharesDeepSnaps(level int) bool {
	const minChunkCount = 2
	start := l.Range.First.Checkpoint()
	change := bucketlist.GetNextDeepChange(start, level+1)
	interval := bucketlist.GetNextDeepChange(change, level+1) - change
	return !l.Kind.IsOpenEnded() && chain.Sequence(l.last.Load()) < start+interval/minChunkCount
}

// queryMerged is Query for the oldest buckets of a state, which have answered before. If it can, it returns one merged answer.
func (p stagedParts) queryMerged(l *lease, query []byte) ([][]byte, error) {
	var loaded []storeclient.LoadedBucket
	for _, bucket := range p.appendBuckets(nil) {
		loaded = append(loaded, storeclient.LoadedBucket{Hash: bucket.id.Hash, Address: bucket.holder.getAddress()})
	}
	if len(loaded) < 2 {
		return p.Query(query, false)
	}
	mergeFailed := make(chan struct{})
	return raceCalls(l.ctx, l.worker, func(ctx context.Context) ([][]byte, error) {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-mergeFailed:
		case <-time.After(storeclient.DefaultStallTimeout): // A slow store must cost no more than a silent one.
		}
		return p.queryParts(ctx, l, new(lookupRound), query)
	}, func(ctx context.Context) ([][]byte, error) {
		answer, err := l.worker.storeClient.QueryMerged(ctx, loaded, query)
		if err != nil {
			slog.Debug("a store did not merge the answers of the oldest buckets", "error", err)
			l.countLookupRetry(ctx)
			close(mergeFailed)
			return nil, err
		}
		l.worker.metrics.recordAnswer(len(query), answer.ReplyBytes)
		return [][]byte{answer.Records}, nil
	})
}
