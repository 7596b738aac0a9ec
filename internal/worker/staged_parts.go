package worker

import (
	"context"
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

// stagedPart is a deep bucket that answers lookups. A large snap takes a store half a minute to load, or
// minutes on a slow one. Until then its inputs answer for it: they hold the same changes, and load four times as fast.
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
		parts[index] = started
		d.getLease().worker.leaseGroup.Go(func() {
			defer close(started.loaded)
			started.loadErr = started.bucket.loadAtStore(d.getLease(), part.HasLookupInputs(d.firstLevel))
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
	inputsUsable := make(chan struct{})
	if p.HasLookupInputs(p.source.firstLevel) {
		p.source.getLease().worker.leaseGroup.Go(func() {
			if wait.Sleep(ctx, stagingDelay) && !p.isLoaded() && p.stageInputs(ctx) == nil {
				close(inputsUsable)
			}
		})
	}
	select {
	case <-p.loaded:
		return p.loadErr
	case <-inputsUsable:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *stagedPart) stageInputs(ctx context.Context) error {
	listed, err := p.source.resolver.ListLookupInputs(p.source.getLease().ctx, p.Part)
	if err != nil {
		return err
	}
	if p.isLoaded() || ctx.Err() != nil {
		return context.Canceled
	}
	inputs := p.source.startParts(listed)
	if err := inputs.waitUntilUsable(ctx); err != nil {
		return err
	}
	p.inputs.Store(&inputs)
	return nil
}

func (p *stagedPart) isLoaded() bool {
	select {
	case <-p.loaded:
		return p.loadErr == nil
	default:
		return false
	}
}

// appendBuckets appends the buckets that answer for p at present, newest first.
func (p stagedParts) appendBuckets(buckets remoteParts) remoteParts {
	for _, part := range p {
		if inputs := part.inputs.Load(); inputs != nil && !part.isLoaded() {
			buckets = inputs.appendBuckets(buckets)
		} else {
			buckets = append(buckets, part.bucket)
		}
	}
	return buckets
}

// Query implements bucketlist.RemoteParts.
func (p stagedParts) Query(query []byte, isMiss bool) ([][]byte, error) {
	return p.appendBuckets(nil).Query(query, isMiss)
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
		older, err = p[index:].appendBuckets(nil).queryMerged(l, query)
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
func (p remoteParts) queryMerged(l *lease, query []byte) ([][]byte, error) {
	if len(p) < 2 {
		return p.Query(query, false)
	}
	loaded := make([]storeclient.LoadedBucket, len(p))
	for index, part := range p {
		loaded[index] = storeclient.LoadedBucket{Hash: part.id.Hash, Address: *part.lastAddress.Load()}
	}
	answer, err := l.worker.storeClient.QueryMerged(l.ctx, loaded, query)
	if err != nil {
		slog.Debug("a store did not merge the answers of the oldest buckets", "error", err)
		l.countLookupRetry(true)
		return p.Query(query, false)
	}
	l.worker.metrics.recordAnswer(len(query), answer.ReplyBytes)
	return [][]byte{answer.Records}, nil
}
