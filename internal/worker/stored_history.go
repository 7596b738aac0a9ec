package worker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// getProvenHeaders returns the headers of a checkpoint that is in one of anchorLists, or that precedes l and is in one of the
// node's segments. Those are proven, and no header walk anchors them again. The error may match deeplevels.ErrNotAnchored.
func (l *lease) getProvenHeaders(ctx context.Context, checkpoint chain.Sequence, anchorLists ...[]chain.Anchor) ([]chain.Ledger, error) {
	for _, anchors := range anchorLists {
		if index := slices.IndexFunc(anchors, func(anchor chain.Anchor) bool { return anchor.Ledger == checkpoint }); index >= 0 {
			return l.node.source.getHeaders(ctx, anchors[index])
		}
	}
	if checkpoint < l.Range.First {
		for _, relay := range l.worker.cloner.sources.listRelays(clonesource.StoredLocation, "", checkpoint.CheckpointIndex()) {
			readContext, cancel := context.WithTimeout(ctx, earlierFileTimeout)
			content, err := relay.ReadFile(readContext, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint})
			if cancel(); err == nil {
				return segment.DecodeHeaders(content, checkpoint, nil)
			}
		}
	}
	return nil, fmt.Errorf("ledger %d %w", checkpoint, deeplevels.ErrNotAnchored)
}

// addOmittedBuckets completes the snapshot of batch if it follows one of l.UnprovenStates. The engine takes the
// outputs of the true pending merges for stored, but the node has only those that its cloned state file names.
func (l *lease) addOmittedBuckets(batch chain.Batch) error {
	snapshot := batch.Snapshot
	if snapshot == nil || len(l.UnprovenStates) == 0 {
		return nil
	}
	previousCheckpoint := batch.Ledgers[0].Sequence.CheckpointRange().First - 1
	if _, isUnproven := slices.BinarySearch(l.UnprovenStates, previousCheckpoint); !isUnproven {
		return nil
	}
	previous := l.readStoredState(previousCheckpoint)
	if previous == nil {
		return nil // Its segment may be lost too. The coordinator's row check or verify finds a row that is still missing.
	}
	state, err := archive.ParseState(snapshot.State)
	if err != nil {
		return err
	}
	for _, hash := range state.ListNewBuckets(previous) {
		index, isListed := slices.BinarySearchFunc(snapshot.NewBuckets, hash, func(bucket chain.Bucket, target chain.Hash) int {
			listed := bucket.Hash()
			return bytes.Compare(listed[:], target[:])
		})
		if isListed {
			continue
		}
		bucket := &spooledBucket{hash: hash, content: l.worker.spooler.newSpool(l.ctx)}
		snapshot.NewBuckets = slices.Insert(snapshot.NewBuckets, index, chain.Bucket(bucket))
		if err := l.node.source.GetBucket(l.ctx, hash, func(content io.Reader) error {
			bucket.content.release()
			bucket.content = l.worker.spooler.newSpool(l.ctx)
			_, err := io.Copy(bucket.content, content)
			return err
		}); err != nil {
			return fmt.Errorf("fetch bucket %s, which the cloned state file of ledger %d omits: %w", hash, previousCheckpoint, err)
		}
	}
	return nil
}

// readStoredState returns the state file of checkpoint from the node's segments, or nil.
func (l *lease) readStoredState(checkpoint chain.Sequence) *archive.State {
	stores, _, _ := l.worker.getStores()
	if data, err := l.worker.storeClient.FetchState(l.ctx, stores, checkpoint); err == nil {
		if state, err := archive.ParseState(data); err == nil {
			return state
		}
	}
	return nil
}

// spooledBucket is a chain.Bucket whose uncompressed content is in a spool.
type spooledBucket struct {
	hash    chain.Hash
	content *spool
}

func (b *spooledBucket) Hash() chain.Hash { return b.hash }
func (b *spooledBucket) SizeBytes() int64 { return b.content.sizeBytes }
func (b *spooledBucket) Release()         { b.content.release() }

func (b *spooledBucket) WriteTo(output io.Writer) (int64, error) {
	return io.Copy(output, archive.NewBucketReader(io.NewSectionReader(b.content, 0, b.content.sizeBytes), b.hash))
}
