package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// firstSharedLevel is the smallest level whose snap belongs to the snapshots of several
// chunks. A smaller bucket would only cost a store its link and its cores on the way.
const firstSharedLevel = 6

// bucketHome is how a bucket reaches a worker.
type bucketHome struct {
	key uint64 // for storeclient.ListBucketRoutes
	// isShared is true if a store should fetch it from the mirrors, once for all workers.
	isShared bool
	// commitCheckpoint is that of storeclient.BucketRoute.
	commitCheckpoint chain.Sequence
}

// recordHomes remembers where the buckets of the state file that l loads belong.
func (l *lease) recordHomes(state *archive.State) {
	for level, listed := range state.Levels {
		for isCurr, hash := range map[bool]chain.Hash{true: listed.Curr, false: listed.Snap} {
			home := bucketHome{key: binary.BigEndian.Uint64(hash[:]), isShared: level > firstSharedLevel || level == firstSharedLevel && !isCurr}
			// The last curr of a period becomes the snap, which a store may have loaded for a later chunk.
			if home.isShared || level == firstSharedLevel && segment.IsStoredMerge(level, state.CurrentLedger) {
				position := bucketlist.Position{Checkpoint: state.CurrentLedger, BucketID: bucketlist.BucketID{Level: level, IsCurr: isCurr}}
				home.commitCheckpoint = position.GetCommitCheckpoint()
				home.key = l.getHomeKey(home.commitCheckpoint)
			}
			l.homes.Store(hash, home)
		}
	}
}

// GetBucket implements engine.Source.
func (s *source) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	l := getLease(ctx)
	l.bucketFetchCount.Add(1)
	defer l.bucketFetchCount.Add(-1)
	home := bucketHome{key: binary.BigEndian.Uint64(hash[:]), isShared: true}
	if recorded, isKnown := l.homes.Load(hash); isKnown {
		home = recorded.(bucketHome)
	}
	return s.fetchBucket(ctx, hash, home, l.isLoading.Load(), consume)
}

// fetchBucket is the only way by which a bucket reaches a worker: from the stores, if asksStores is set, and otherwise from the mirrors.
func (s *source) fetchBucket(ctx context.Context, hash chain.Hash, home bucketHome, asksStores bool, consume func(io.Reader) error) error {
	if asksStores {
		budget := s.worker.memory.bucketFetches
		defer budget.releaseBytes(budget.reserveBytes(ctx, bucketFetchBytes))
		scope := storeclient.ScopeNode
		if home.isShared {
			scope = storeclient.ScopeMirrors
		}
		stores, _, _ := s.worker.getStores()
		routes := s.worker.lateStores.listRoutes(stores, home.key)
		for index := range routes {
			routes[index].CommitCheckpoint = home.commitCheckpoint
		}
		err := s.worker.storeClient.FetchBucket(ctx, routes, hash, scope, func(compressed io.Reader) error {
			return segment.DecodeFile(compressed, func(content io.Reader) error { return consume(archive.NewBucketReader(content, hash)) })
		})
		if _, isDiskError := errors.AsType[*bucketlist.DiskError](err); err == nil || isDiskError {
			return err
		}
		if !errors.Is(err, storeclient.ErrNotFound) && ctx.Err() == nil {
			slog.Debug("the stores did not supply a bucket", "hash", hash, "error", err)
		}
	}
	return wrapPartError(s.pool.GetBucket(ctx, hash, consume), protocol.Part{Kind: protocol.PartBucket, Bucket: hash})
}
