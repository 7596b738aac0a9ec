package worker

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// source supplies archive data to leases, and implements engine.Source for
// calls whose context belongs to a lease. Snapshot files come from the stores
// if they have them, which saves mirror egress; they are verified all the same.
type source struct {
	worker *worker
	pool   *mirror.Pool
	// verifiedCheckpoint is the highest checkpoint whose header file, from a mirror or a clone source, matched an anchor.
	verifiedCheckpoint atomic.Uint32
}

// getFileFailure returns the file without a good copy that err reports, or nil.
func getFileFailure(err error) *protocol.FileFailure {
	if failure, ok := errors.AsType[*mirror.NoGoodCopyError](err); ok {
		return &failure.Failure
	}
	return nil
}

func (s *source) noteVerified(ledger chain.Sequence) {
	for {
		previous := s.verifiedCheckpoint.Load()
		if uint32(ledger.Checkpoint()) <= previous || s.verifiedCheckpoint.CompareAndSwap(previous, uint32(ledger.Checkpoint())) {
			return
		}
	}
}

// getHeaders returns the proven headers of the checkpoint of anchor, up to anchor.
func (s *source) getHeaders(ctx context.Context, anchor chain.Anchor) ([]chain.Ledger, error) {
	file := s.getHeaderFile(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor})
	if file.err == nil && file.mirror != "" {
		s.noteVerified(anchor.Ledger)
	}
	return file.ledgers, wrapPartError(file.err, protocol.Part{Kind: protocol.PartHeaders, Anchor: anchor})
}

// getHeaderFile returns the headers of request, at least up to its anchor or the end of the lease's walk.
func (s *source) getHeaderFile(ctx context.Context, request mirror.HeaderRequest) headerFile {
	l, last := getLease(ctx), request.Checkpoint.Checkpoint()
	if request.Anchor != nil {
		last = request.Anchor.Ledger
	} else if l.Kind == protocol.LeaseWalk {
		last = min(last, l.Range.Last)
	}
	return l.fetchHeaderFile(ctx, request, last)
}

// probePublication returns nil if a mirror has the state file of the checkpoint
// of anchor, which an archive publishes after the checkpoint's other files.
func (s *source) probePublication(ctx context.Context, anchor chain.Anchor) error {
	_, err := s.pool.GetUnprovenState(ctx, anchor.Ledger.Checkpoint())
	return err
}

// GetState implements engine.Source.
func (s *source) GetState(ctx context.Context, checkpoint *chain.Ledger) (data []byte, err error) {
	l := getLease(ctx)
	mirrors, stores := s.getStateSources(checkpoint)
	isLoading := l.isLoading.Load()
	if isLoading { // The stores are asked again while the mirrors fail, since an earlier chunk may upload the file.
		data, err = readSources(ctx, stores, mirrors)
	} else {
		data, err = mirrors.read(ctx)
	}
	if err != nil || !isLoading {
		return data, wrapPartError(err, protocol.Part{Kind: protocol.PartState, Anchor: getAnchor(checkpoint)})
	}
	state, err := archive.ParseState(data)
	if err == nil {
		l.recordHomes(state)
	}
	return data, err
}

func (s *source) getStateSources(checkpoint *chain.Ledger) (mirrors, stores partSource[[]byte]) {
	readMirrors := func(ctx context.Context) ([]byte, error) { return s.pool.GetState(ctx, checkpoint) }
	readStores := func(ctx context.Context) ([]byte, error) { return s.fetchStoredState(ctx, checkpoint) }
	return partSource[[]byte]{role: roleMirrors, read: readMirrors}, partSource[[]byte]{role: roleOptional, read: readStores}
}

// fetchStoredState returns the verified state file of checkpoint from a segment, without its pending merges. Neither a hash nor
// a receipt covers those, and any copy may have false ones from a clone of an earlier release, so pendingmerge.Resolver proves them.
func (s *source) fetchStoredState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	state := s.getStoredState(ctx, checkpoint)
	if state == nil {
		return nil, fmt.Errorf("no store has the state file of checkpoint %d", checkpoint.Sequence)
	}
	getLease(ctx).hasStoredState.Store(true)
	state.ClearPendingMerges()
	return state.Encode(), nil
}

// getStoredState returns the verified state file of checkpoint from a segment, or nil. Its pending merges are unproven.
func (s *source) getStoredState(ctx context.Context, checkpoint *chain.Ledger) *archive.State {
	stores, _, _ := s.worker.getStores()
	data, err := s.worker.storeClient.FetchState(ctx, stores, checkpoint.Sequence)
	if err != nil {
		return nil
	}
	state, _ := archive.VerifyState(data, checkpoint) // A mirror then supplies it.
	return state
}

// GetResults implements engine.Source.
func (s *source) GetResults(ctx context.Context, ledgers []chain.Ledger) error {
	if err := s.pool.GetResults(ctx, ledgers); err != nil {
		return wrapPartError(err, protocol.Part{Kind: protocol.PartResults, Anchor: getAnchor(&ledgers[len(ledgers)-1])})
	}
	return nil
}
