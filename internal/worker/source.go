package worker

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// source supplies archive data to leases, and implements engine.Source for
// calls whose context belongs to a lease. Snapshot files come from the stores
// if they have them, which saves mirror egress; they are verified all the same.
type source struct {
	worker *worker
	pool   *mirror.Pool
	// verifiedCheckpoint is the highest checkpoint whose header file matched an anchor.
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
	ledgers, _, err := s.pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor})
	if err == nil {
		s.noteVerified(anchor.Ledger)
	}
	return ledgers, err
}

func (s *source) getHeaderFile(ctx context.Context, request mirror.HeaderRequest) (file headerFile) {
	file.ledgers, file.mirror, file.err = s.pool.GetHeaders(ctx, request)
	return file
}

// probePublication returns nil if a mirror has the state file of the checkpoint
// of anchor, which an archive publishes after the checkpoint's other files.
func (s *source) probePublication(ctx context.Context, anchor chain.Anchor) error {
	file := archive.File{Category: archive.CategoryHistory, Checkpoint: anchor.Ledger.Checkpoint()}
	_, err := s.pool.Fetch(ctx, mirror.Request{File: file, IsOptional: true}, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
	return err
}

// GetState implements engine.Source.
func (s *source) GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	if getLease(ctx).isLoading.Load() {
		stores, _, _ := s.worker.getStores()
		if data, err := s.worker.storeClient.FetchState(ctx, stores, checkpoint.Sequence); err == nil {
			if _, err := archive.VerifyState(data, checkpoint); err == nil {
				return data, nil
			}
		}
	}
	return s.pool.GetState(ctx, checkpoint)
}

// GetResults implements engine.Source.
func (s *source) GetResults(ctx context.Context, ledgers []chain.Ledger) error {
	return s.pool.GetResults(ctx, ledgers)
}

// GetBucket implements engine.Source.
func (s *source) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	if getLease(ctx).isLoading.Load() {
		budget := s.worker.memory.bucketFetches
		defer budget.releaseBytes(budget.reserveBytes(ctx, bucketFetchBytes))
		err := s.fetchFromCluster(ctx, hash, func(compressed io.Reader) error {
			return segment.DecodeFile(compressed, func(content io.Reader) error {
				return consume(archive.NewBucketReader(content, hash))
			})
		})
		if _, isDiskError := errors.AsType[*bucketlist.DiskError](err); err == nil || isDiskError {
			return err
		}
		if !errors.Is(err, storeclient.ErrNotFound) && ctx.Err() == nil {
			slog.Debug("the stores did not supply a bucket", "hash", hash, "error", err)
		}
	}
	return s.pool.GetBucket(ctx, hash, consume)
}

// fetchFromCluster takes a bucket by way of other workers, and if that fails from the stores alone.
func (s *source) fetchFromCluster(ctx context.Context, hash chain.Hash, consume func(compressed io.Reader) error) error {
	if sharer := s.worker.getSharer(); sharer != nil {
		err := sharer.readBucket(ctx, hash, consume)
		if err == nil || errors.Is(err, storeclient.ErrNotFound) || ctx.Err() != nil {
			return err
		}
		slog.Debug("other workers did not supply a bucket", "hash", hash, "error", err)
	}
	stores, _, _ := s.worker.getStores()
	return s.worker.storeClient.FetchBucket(ctx, stores, hash, consume)
}
