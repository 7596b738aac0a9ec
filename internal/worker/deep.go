package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// preparedLedgers is how far ahead of the engine the stores prepare the deep buckets that
// a chunk's segments need. At the public network's density that is about a minute.
const preparedLedgers = 8192

// deepSource implements bucketlist.DeepSource for one replayer: the hashes come from anchored
// state files and the entries from the stores. Its calls use the replayer's present lease.
type deepSource struct {
	replayer   *replayer
	firstLevel int
	resolver   *deeplevels.Resolver
	// hotArchive is the source of the second list, if the start state has one. isHotArchive is set in that source.
	hotArchive   *deepSource
	isHotArchive bool

	mutex sync.Mutex
	// newBuckets holds the buckets that are prepared for checkpoints up to preparedThrough, until the engine takes them.
	newBuckets      map[segment.ObjectID]*remoteBucket
	preparedThrough chain.Sequence
}

var _ bucketlist.DeepSource = (*deepSource)(nil)

// GetDeepOptions implements engine.DeepProvider for the context of replayer.openSession.
func (s *source) GetDeepOptions(ctx context.Context, start *archive.State) (*bucketlist.DeepOptions, error) {
	l, r := getLease(ctx), ctx.Value(replayerKey{}).(*replayer)
	if l.remoteLevel == 0 || bucketlist.GetMergeVersionLedger(start.CurrentLedger, l.remoteLevel) == 0 {
		return nil, nil
	}
	deep := &deepSource{replayer: r, firstLevel: l.remoteLevel, newBuckets: map[segment.ObjectID]*remoteBucket{}}
	deep.resolver = deeplevels.NewResolver(deep, deep.firstLevel)
	deep.resolver.AddState(start)
	// If the merge into the first deep level has no shadows, no smaller one has.
	if hasShadows, err := deep.resolver.HasShadows(ctx, start.CurrentLedger, deep.firstLevel); err != nil {
		return nil, fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	} else if hasShadows {
		return nil, nil
	}
	r.deep = deep
	memory := s.worker.memory
	options := &bucketlist.DeepOptions{
		Source: deep, FirstLevel: deep.firstLevel, MaxCacheBytes: memory.answerCacheBytes, MaxOverlayBytes: memory.overlayBytes,
	}
	if start.HotArchive != nil {
		deep.hotArchive = &deepSource{
			replayer: r, firstLevel: deep.firstLevel, resolver: deep.resolver.ForHotArchive(), isHotArchive: true,
			newBuckets: map[segment.ObjectID]*remoteBucket{},
		}
		options.HotArchiveSource = deep.hotArchive
	}
	return options, nil
}

func (d *deepSource) getLease() *lease { return d.replayer.lease.Load() }

// GetHeaders implements deeplevels.Source.
func (d *deepSource) GetHeaders(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
	l := d.getLease()
	return l.getProvenHeaders(ctx, checkpoint, l.Anchors, l.MergeAnchors)
}

// GetState implements deeplevels.Source. The stores come second, because one asks all others.
func (d *deepSource) GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	mirrors, stores := d.getLease().node.source.getStateSources(checkpoint)
	return readSources(ctx, mirrors, stores)
}

// GetLevels implements bucketlist.DeepSource. It also starts to prepare the following changes.
func (d *deepSource) GetLevels(checkpoint chain.Sequence) (*deeplevels.Levels, error) {
	d.prepareChanges(checkpoint)
	return d.resolver.GetLevels(d.getLease().ctx, checkpoint)
}

// prepareChanges has the stores prepare, in the background, the changes of the deep levels that follow checkpoint within the lease.
func (d *deepSource) prepareChanges(checkpoint chain.Sequence) {
	if d.hotArchive != nil {
		d.hotArchive.prepareChanges(checkpoint)
	}
	l := d.getLease()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for previous := checkpoint; previous < checkpoint+preparedLedgers; {
		change := bucketlist.GetNextDeepChange(previous, d.firstLevel)
		if change > chain.Sequence(l.last.Load()) {
			return
		}
		if before := previous; change > d.preparedThrough {
			d.preparedThrough = change
			l.worker.leaseGroup.Go(func() { d.prepareChange(l, before, change) })
		}
		previous = change
	}
}

// prepareChange has the stores load the buckets that the segment of change stores, and make their objects.
// It drops errors, since the engine and the upload repeat what has failed.
func (d *deepSource) prepareChange(l *lease, previous, change chain.Sequence) {
	before, err := d.resolver.GetLevels(l.ctx, previous)
	if err != nil {
		return
	}
	after, err := d.resolver.GetLevels(l.ctx, change)
	for level := d.firstLevel; level < bucketlist.LevelCount && err == nil; level++ {
		prepare := func(hash chain.Hash, hasShadows bool) {
			if !hash.IsZero() && !slices.ContainsFunc(before[:], func(old bucketlist.Level) bool { return old.Curr == hash || old.Snap == hash || old.Next == hash }) {
				bucket := d.getNewBucket(segment.ObjectID{Checkpoint: change, Hash: hash}, hasShadows, true)
				bucket.startObjectPreparation(l)
			}
		}
		if prepare(after[level].Next, true); d.isHotArchive || segment.IsStoredMerge(level, change) {
			prepare(after[level].Curr, false)
		}
	}
}

func (d *deepSource) getNewBucket(id segment.ObjectID, hasShadows, isKept bool) *remoteBucket {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	bucket := d.newBuckets[id]
	if bucket == nil {
		bucket = newRemoteBucket(d.replayer, id)
		bucket.hasShadows = hasShadows
	}
	if delete(d.newBuckets, id); isKept {
		d.newBuckets[id] = bucket
	}
	return bucket
}

// OpenBucket implements bucketlist.DeepSource.
func (d *deepSource) OpenBucket(checkpoint chain.Sequence, hash chain.Hash, hasShadows bool) chain.RemoteBucket {
	return d.getNewBucket(segment.ObjectID{Checkpoint: checkpoint, Hash: hash}, hasShadows, false)
}

// GetProtocolVersion implements bucketlist.DeepSource.
func (d *deepSource) GetProtocolVersion(ledger chain.Sequence) (uint32, error) {
	return d.resolver.GetProtocolVersion(d.getLease().ctx, ledger)
}

// OpenScanned implements bucketlist.DeepSource.
func (d *deepSource) OpenScanned(position bucketlist.Position, hash chain.Hash) bucketlist.RemoteParts {
	bucket := d.openPart(deeplevels.Part{Position: position, Hash: hash})
	bucket.isScanned = true
	return scannedBucket{bucket}
}

// OpenParts implements bucketlist.DeepSource.
func (d *deepSource) OpenParts(checkpoint chain.Sequence) (bucketlist.StateParts, error) {
	l := d.getLease()
	listed, err := d.resolver.ListParts(l.ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	parts := d.startParts(listed)
	return parts, parts.waitForStart(l)
}

func (d *deepSource) openPart(part deeplevels.Part) *remoteBucket {
	return newRemoteBucket(d.replayer, segment.ObjectID{Checkpoint: part.GetCommitCheckpoint(), Hash: part.Hash})
}

// needsWholeSnapshot reports whether a chunk that failed with err may succeed if it holds and merges the deep levels.
func needsWholeSnapshot(err error) bool { return errors.Is(err, bucketlist.ErrDeepUnavailable) }
