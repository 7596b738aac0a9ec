package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/source/pendingmerge"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// provisionalStart is a start snapshot below protocol 12, some of whose pending merges come from a mirror's state file.
type provisionalStart struct {
	resolver *pendingmerge.Resolver
	opener   engine.Engine
	ledger   *chain.Ledger
	replayer *replayer
}

type (
	resolverKey struct{}
	replayerKey struct{}
)

var _ bucketlist.MergeResolver = (*source)(nil)

// ResolveMerges implements bucketlist.MergeResolver for the context of provisionalStart.openSession.
func (s *source) ResolveMerges(ctx context.Context, levels *archive.Levels, indexes []int) error {
	resolver, ok := ctx.Value(resolverKey{}).(*pendingmerge.Resolver)
	if !ok {
		return bucketlist.ErrMergeNotRestartable
	}
	return resolver.ResolveMerges(ctx, levels, indexes)
}

// GetMergeBucket implements bucketlist.MergeResolver. The absence of a bucket that only a state file names is no other mirror's fault.
func (s *source) GetMergeBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	if resolver, ok := ctx.Value(resolverKey{}).(*pendingmerge.Resolver); ok && resolver.IsClaimed(hash) {
		return s.pool.GetUnprovenBucket(ctx, hash, consume)
	}
	return s.GetBucket(ctx, hash, consume)
}

// openSession loads the snapshot of start, which is nil before genesis.
func (r *replayer) openSession(opener engine.Engine, start *chain.Ledger) (err error) {
	l := r.lease.Load()
	if start, err = l.addClonedMeta(start); err != nil {
		return err
	}
	getHeaders := func(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
		return l.getProvenHeaders(ctx, checkpoint, l.MergeAnchors)
	}
	p := &provisionalStart{resolver: pendingmerge.NewResolver(l.node.source.pool, start, getHeaders), opener: opener, ledger: start, replayer: r}
	p.resolver.GetStoredState = func(ctx context.Context, checkpoint *chain.Ledger) *archive.State {
		if !l.hasStoredState.Load() { // A start from a mirror does not wait for the stores again.
			return nil
		}
		return l.node.source.getStoredState(ctx, checkpoint)
	}
	if r.session, err = p.openSession(l.ctx); err == nil && p.resolver.IsProvisional() {
		r.provisional = p
	}
	return err
}

// openSession tries the state file of one mirror after another, since a false one may name a bucket that does not exist.
func (p *provisionalStart) openSession(ctx context.Context) (engine.Session, error) {
	ctx = activity.WithObserver(context.WithValue(ctx, replayerKey{}, p.replayer), p.replayer.noteActivity)
	for {
		session, err := p.opener.Open(context.WithValue(ctx, resolverKey{}, p.resolver), p.ledger)
		if !p.isSuspected(ctx, err) || errors.Is(err, pendingmerge.ErrUnproven) {
			return session, err
		}
		if replaceErr := p.resolver.ReplaceClaim(ctx); replaceErr != nil {
			return nil, fmt.Errorf("%w; %w", err, replaceErr)
		}
	}
}

// isSuspected reports whether a false pending merge may have caused err.
func (p *provisionalStart) isSuspected(ctx context.Context, err error) bool {
	_, isDiskError := errors.AsType[*bucketlist.DiskError](err)
	_, isUnsupported := errors.AsType[*engine.UnsupportedError](err)
	// A state file cannot cause the failure of a local file.
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
		return false
	}
	return err != nil && ctx.Err() == nil && p.resolver.IsProvisional() && !isDiskError && !isUnsupported
}

// advanceProvisionally calls advance, which uses r.session. While the first ledger after a provisional start
// fails, it loads the snapshot again with other pending merges. If none remain, the snapshot is at fault and
// not the engine: the chunk before replays through it, and reports a divergence if there is one.
func (r *replayer) advanceProvisionally(advance func() ([]chain.Batch, error)) ([]chain.Batch, error) {
	ctx, p := r.lease.Load().ctx, r.provisional
	batches, err := advance()
	for p != nil && r.ledger == p.ledger.Sequence && (len(batches) == 0 || len(batches[0].Ledgers) == 0) && p.isSuspected(ctx, err) {
		var session engine.Session
		if err = p.resolver.ReplaceClaim(ctx); err == nil {
			session, err = p.openSession(ctx)
		}
		if err != nil {
			return nil, snapshotError{fmt.Errorf("start from the snapshot of ledger %d: %w", r.ledger, err), getAnchor(p.ledger)}
		}
		r.session.Close()
		r.session = session
		batches, err = advance()
	}
	if index := slices.IndexFunc(batches, func(batch chain.Batch) bool { return batch.Snapshot != nil }); p != nil && index >= 0 {
		p.resolver.BlameMirrors(batches[index].Snapshot.State)
		r.provisional = nil
	}
	return batches, err
}
