package bucketlist

import (
	"context"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The hot archive of protocol 23 is a second list with the same schedule and
// order. Its ARCHIVED and LIVE records have the encoding and the merge rules of
// Live and Dead, so only its METAENTRY differs. hotArchiveFlag, in the version of a bucket, selects that.
const hotArchiveFlag = 1 << 31

// AddHotArchiveBatch is AddBatch for a hot archive. A Live change archives an entry, and a Dead change marks it as restored.
func (l *List) AddHotArchiveBatch(ledger chain.Sequence, protocolVersion uint32, changes []Change) error {
	return l.AddBatch(ledger, protocolVersion|hotArchiveFlag, changes)
}

// RestoreHotArchive returns the hot archive with the given levels after ledger. source may be nil if they are all empty.
func RestoreHotArchive(ctx context.Context, directory *Directory, ledger chain.Sequence, levels archive.Levels, source BucketSource) (*List, error) {
	var fetch FetchFunc
	if source != nil {
		fetch = source.GetBucket
	}
	return restoreList(ctx, directory, ledger, markEmptyMerges(levels), fetch, nil)
}

// RestoreShallowHotArchive is RestoreShallow for the hot archive of state, which leaves its deep levels to options.HotArchiveSource.
func RestoreShallowHotArchive(
	ctx context.Context, directory *Directory, state *archive.State, source BucketSource, options DeepOptions,
) (*List, error) {
	options.Source = options.HotArchiveSource
	options.SkipsResidents = true
	options.FindScanned = nil
	return restoreShallow(ctx, directory, state.CurrentLedger, markEmptyMerges(*state.HotArchive), source, options)
}

func markEmptyMerges(levels archive.Levels) archive.Levels {
	for index := range levels {
		// This applies only to the levels that no batch has reached, whose pending output is empty.
		levels[index].Next = archive.Next{State: archive.NextOutput}
	}
	return levels
}
