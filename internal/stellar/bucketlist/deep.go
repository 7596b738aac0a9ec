package bucketlist

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ErrDeepUnavailable reports that a list cannot go on without its deep buckets. A list that holds them may.
var ErrDeepUnavailable = errors.New("the deep levels are not available")

// DeepSource stands in for the deep levels of a list: those from DeepOptions.FirstLevel, and at first the
// snap of the level above. The list takes their hashes from it instead of merging them, and asks it for their
// entries. The list's hash, which each header covers, proves those hashes. It is safe for concurrent use.
type DeepSource interface {
	// GetLevels returns what the archive publishes for the deep levels at a checkpoint.
	GetLevels(checkpoint chain.Sequence) (*[LevelCount]Level, error)
	// OpenParts returns the buckets of ListDeepParts.
	OpenParts(checkpoint chain.Sequence) (StateParts, error)
	// OpenBucket returns a deep bucket that is new at checkpoint. It must not block.
	OpenBucket(checkpoint chain.Sequence, hash chain.Hash, hasShadows bool) chain.RemoteBucket
	// GetProtocolVersion returns the protocol in the header of a ledger.
	GetProtocolVersion(ledger chain.Sequence) (uint32, error)
	// OpenScanned returns the one bucket at position, which has hash. It must not block.
	OpenScanned(position Position, hash chain.Hash) RemoteParts
}

// DeepOptions configures a list that does not hold its deep levels. Its other levels must have no shadows.
type DeepOptions struct {
	Source DeepSource
	// HotArchiveSource is the Source of the hot archive of the same state, if that has one.
	HotArchiveSource DeepSource
	// SkipsResidents omits the fetch of all offers and pools, which only execution reads without naming them.
	SkipsResidents bool
	// FindScanned, unless it is nil, returns the bucket that the first scan will read, given a list with only the
	// local levels. The stores then load that bucket at the same time as the parts.
	FindScanned func(local *List) (id BucketID, isFound bool)
	// FirstLevel is at least MinDeepLevel.
	FirstLevel int
	// MaxCacheBytes bounds the answers of Source that the list keeps, apart from the pinned ones. Larger resident entries go to a file.
	MaxCacheBytes int
	// MaxOverlayBytes is the size of the list's own spills from which RebaseIfLarge drops them.
	MaxOverlayBytes int
}

// deepState is what a list has in place of its deep buckets. The zero value belongs to a list that holds them.
type deepState struct {
	DeepOptions
	// overlay is the merge of the earlier snaps of the last local level, as far as remote lacks them.
	overlay *bucket
	remote  *remoteState
	scans   *remoteScans
}

// newStub returns a bucket that has a hash and no records, or nil for the zero hash.
func newStub(hash chain.Hash, hasShadows bool) *bucket {
	if hash.IsZero() {
		return nil
	}
	stub := &bucket{hash: hash, isStub: true, index: index{slots: make([]slot, 1)}}
	if !hasShadows {
		stub.version = versionWithoutShadows
	}
	return stub.retain()
}

// RestoreShallow is RestoreState for a list that leaves its deep levels to options.Source.
func RestoreShallow(ctx context.Context, directory *Directory, state *archive.State, source BucketSource, options DeepOptions) (*List, error) {
	return restoreShallow(ctx, directory, state.CurrentLedger, state.Levels, source, options)
}

func restoreShallow(
	ctx context.Context, directory *Directory, ledger chain.Sequence, levels archive.Levels, source BucketSource, options DeepOptions,
) (*List, error) {
	last := options.FirstLevel - 1
	deepLevels, err := options.Source.GetLevels(ledger)
	if err != nil {
		return nil, wrapDeepError(err)
	}
	var local archive.Levels
	copy(local[:], levels[:options.FirstLevel])
	local[last].Snap = chain.Hash{}
	for index := options.FirstLevel; index < LevelCount; index++ {
		local[index].Next.State = archive.NextOutput // of no bucket, so that nothing is resolved
	}
	var list *List
	var remote *remoteState
	scans := newRemoteScans(options.Source)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		list, err = restoreList(ctx, directory, ledger, local, source.GetBucket, nil)
		slog.Debug("own levels loaded", "ledger", ledger, "error", err)
		if err == nil && options.FindScanned != nil {
			if id, isFound := options.FindScanned(list); isFound {
				scans.startLoad(Position{ledger, id}, options.FirstLevel, &levels)
			}
		}
		return err
	})
	group.Go(func() (err error) {
		remote, err = openRemoteState(directory, ledger, &options)
		return err
	})
	if err := group.Wait(); err != nil {
		if list != nil {
			list.Close()
		}
		remote.getResident().Release()
		return nil, err
	}
	list.deep = deepState{DeepOptions: options, remote: remote, scans: scans}
	list.levels[last].snap = newStub(levels[last].Snap, false)
	list.setDeepLevels(deepLevels)
	list.updateHash(LevelCount, true)
	return list, nil
}

func wrapDeepError(err error) error { return fmt.Errorf("%w: %w", ErrDeepUnavailable, err) }

// IsShallow reports whether l leaves its deep levels to a DeepSource.
func (l *List) IsShallow() bool { return l.deep.remote != nil }

// setDeepLevels replaces the deep levels by stubs, from which GetSnapshot gives levels again.
func (l *List) setDeepLevels(levels *[LevelCount]Level) {
	for index := l.deep.FirstLevel; index < LevelCount; index++ {
		published, target := &levels[index], &l.levels[index]
		target.release()
		// The merge of a snap with shadows is the only one that a state file describes. A curr
		// that resulted from such a merge is not new at its commit, so its version is never read.
		target.curr, target.snap = newStub(published.Curr, false), newStub(published.Snap, index+1 < LevelCount && levels[index+1].HasNext)
		if published.HasNext {
			output := newStub(published.Next, true)
			target.next = newPendingMerge(merge{newer: output})
			output.Release()
		}
	}
}

// spillIntoDeep is spillInto for all deep levels at once.
func (l *List) spillIntoDeep() error {
	levels, err := l.deep.Source.GetLevels(l.ledger.Checkpoint())
	if err != nil {
		return wrapDeepError(err)
	}
	last := &l.levels[l.deep.FirstLevel-1]
	if last.snap != nil && !last.snap.isStub {
		description := merge{older: l.deep.overlay, newer: last.snap}
		// No header covers the overlay, so its inputs are checked as for a published merge.
		overlay, err := description.run(l.directory, nil)
		if err == nil {
			err = description.verifyFiles()
		}
		if err != nil {
			overlay.Release()
			return err
		}
		l.deep.overlay.releaseSuperseded()
		l.deep.overlay = overlay
	}
	last.snap.releaseSuperseded()
	last.snap, last.curr = last.curr, nil
	l.setDeepLevels(levels)
	l.deep.scans.dropReplaced(l)
	return nil
}

// RebaseIfLarge bounds the spills that a shallow list holds. At a checkpoint at which they exceed
// DeepOptions.MaxOverlayBytes, it drops them for the remote buckets of that checkpoint and returns true.
func (l *List) RebaseIfLarge() (isRebased bool, _ error) {
	if l.deep.overlay.getSizeBytes() <= l.deep.MaxOverlayBytes || !l.ledger.IsCheckpoint() {
		return false, nil
	}
	remote, err := openRemoteState(l.directory, l.ledger, &l.deep.DeepOptions)
	if err != nil {
		return false, err
	}
	// The remote buckets include the snap. In the overlay, its creation of an
	// entry would cancel a later removal, which would uncover the remote entry.
	last := &l.levels[l.deep.FirstLevel-1]
	snap := last.snap
	last.snap = newStub(snap.Hash(), false)
	snap.releaseSuperseded()
	l.deep.overlay.releaseSuperseded()
	l.deep.remote.resident.Release()
	l.deep.overlay, l.deep.remote = nil, remote
	return true, nil
}
