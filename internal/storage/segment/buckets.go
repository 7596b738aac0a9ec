package segment

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// minMergedLevel is the smallest level whose buckets may be merges of the previous
	// checkpoint's. The smaller levels change several times within a checkpoint.
	minMergedLevel = 3
	// lastLevel never spills, and drops tombstones.
	lastLevel = archive.LevelCount - 1
	// minStoredSnapLevel is the smallest level whose snap buckets are always stored. It bounds a derivation.
	minStoredSnapLevel = 5
)

// BucketStorage is how a segment provides a bucket.
type BucketStorage uint8

// The ways to provide a bucket, in the order of the kinds of file.
const (
	// StorageInline is within the segment file.
	StorageInline BucketStorage = iota
	// StorageObject is in the file of BucketInfo.GetObjectID.
	StorageObject
	// StorageLedgers is derived from the segment's own meta by Reader.OpenFile.
	StorageLedgers
	// StorageMerge is the merge of the buckets of BucketInfo.ListMergeInputs.
	StorageMerge
)

// BucketInfo describes a bucket that is new at a checkpoint.
type BucketInfo struct {
	Hash       chain.Hash
	Checkpoint chain.Sequence
	Storage    BucketStorage
	SizeBytes  int64 // uncompressed; 0 for StorageInline and StorageMerge
	// Level and IsHotArchive locate a bucket with StorageMerge.
	Level        int
	IsHotArchive bool
}

// DropsTombstones reports whether the merge of a bucket with StorageMerge omits them.
func (b *BucketInfo) DropsTombstones() bool { return b.Level == lastLevel }

// getLevels returns the list of state that has a bucket with StorageMerge. An absent hot archive is empty.
func (b *BucketInfo) getLevels(state *archive.State) *archive.Levels {
	if b.IsHotArchive {
		return cmp.Or(state.HotArchive, new(archive.Levels))
	}
	return &state.Levels
}

// IsDerived reports whether the bucket's content is computed on request.
func (b *BucketInfo) IsDerived() bool { return b.Storage >= StorageLedgers }

// GetObjectID returns the object of a bucket with StorageObject.
func (b *BucketInfo) GetObjectID() ObjectID { return ObjectID{Checkpoint: b.Checkpoint, Hash: b.Hash} }

// getCommitIndex returns how many merges the curr of level had received since its
// last spill before the newest one as of checkpoint: from 0 to 3.
func getCommitIndex(level int, checkpoint chain.Sequence) int {
	return int(checkpoint >> (2*level - 1) % 4)
}

// IsStoredMerge reports whether a full segment stores the curr that a level has received by a merge without shadows as of checkpoint.
func IsStoredMerge(level int, checkpoint chain.Sequence) bool {
	return level == lastLevel || level >= minStoredSnapLevel && getCommitIndex(level, checkpoint) == 3
}

// ListMergeInputs returns the non-empty inputs of a bucket with StorageMerge, oldest first.
// previous is the state of the checkpoint before b.Checkpoint.
func (b *BucketInfo) ListMergeInputs(previous *archive.State) []chain.Hash {
	levels := b.getLevels(previous)
	own, upper, commitIndex := levels[b.Level], levels[b.Level-1], getCommitIndex(b.Level, b.Checkpoint)
	newer := []chain.Hash{upper.Snap}
	if b.Level == minMergedLevel { // It receives two merges in each checkpoint.
		newer = append(newer, upper.Curr)
	}
	if commitIndex >= len(newer) || b.Level == lastLevel {
		newer = slices.Insert(newer, 0, own.Curr)
	}
	return slices.DeleteFunc(newer, chain.Hash.IsZero)
}

// isMergeOfPrevious reports whether b is the curr of its level in state and, if it
// was merged without shadows, the merge of ListMergeInputs.
func (b *BucketInfo) isMergeOfPrevious(state *archive.State) bool {
	checkpoint, level, levels := state.CurrentLedger, b.Level, b.getLevels(state)
	switch {
	case level < minMergedLevel || levels[level].Curr != b.Hash:
		return false
	case level == minMergedLevel:
		// The first of its two merges has no shadows either if the one pending into the next level has none.
		return checkpoint >= 3*chain.CheckpointLedgers && levels[level+1].Next.State == archive.NextClear
	}
	commitLedger := checkpoint.CheckpointRange().First
	return commitLedger%(1<<(2*level-1)) == 0
}

// prefixWriter keeps the start of a bucket and then fails.
type prefixWriter struct{ prefix []byte }

var errPrefixComplete = errors.New("the prefix is complete")

func (w *prefixWriter) Write(content []byte) (int, error) {
	w.prefix = append(w.prefix, content[:min(len(content), bucketlist.VersionPrefixBytes-len(w.prefix))]...)
	if len(w.prefix) == bucketlist.VersionPrefixBytes {
		return 0, errPrefixComplete
	}
	return len(content), nil
}

// hasNoShadows reports false if bucket cannot be read, which storing it then reports.
func hasNoShadows(bucket chain.Bucket) bool {
	if remote, isRemote := bucket.(chain.RemoteBucket); isRemote {
		return !remote.HasShadows()
	}
	var start prefixWriter
	_, _ = bucket.WriteTo(&start)
	return bucketlist.HasNoShadows(start.prefix)
}

// comparingWriter fails at the first write that does not continue the expected bytes.
type comparingWriter struct{ expected []byte }

var errContentDiffers = errors.New("the content differs")

func (w *comparingWriter) Write(content []byte) (int, error) {
	var isEqual bool
	if w.expected, isEqual = bytes.CutPrefix(w.expected, content); !isEqual {
		return 0, errContentDiffers
	}
	return len(content), nil
}

// hasContent is cheaper than hashing content. It reports false if bucket cannot be read, which storing it then reports.
func hasContent(bucket chain.Bucket, content []byte) bool {
	comparer := comparingWriter{expected: content}
	_, err := bucket.WriteTo(&comparer)
	return err == nil && len(comparer.expected) == 0
}

func (r *fileRow) getBucketInfo() BucketInfo {
	info := BucketInfo{Hash: r.hash, Checkpoint: r.checkpoint, Storage: BucketStorage(r.kind - kindBucket)}
	if r.kind == kindMergedBucket { // Nothing can check the size in its row.
		info.Level, info.IsHotArchive = int(r.offset%archive.LevelCount), r.offset >= archive.LevelCount
	} else if r.kind != kindBucket {
		info.SizeBytes = r.sizeBytes
	}
	return info
}

// getLedgers returns the range from which a row of kindLedgerBucket is derived.
func (r *fileRow) getLedgers() chain.Range {
	return chain.Range{First: chain.Sequence(r.offset >> 32), Last: chain.Sequence(r.offset)}
}

// setLedgers makes r a row of kindLedgerBucket.
func (r *fileRow) setLedgers(ledgers chain.Range, bucketBytes int64) {
	r.kind, r.extent = kindLedgerBucket, extent{offset: int64(ledgers.First)<<32 | int64(ledgers.Last), sizeBytes: bucketBytes}
}

// FindBucket describes a bucket that is new in the segment, or returns ErrNotFound.
func (r *Reader) FindBucket(hash chain.Hash) (BucketInfo, error) {
	row, err := r.findFile(archive.File{Category: archive.CategoryBucket, Bucket: hash})
	if err != nil {
		return BucketInfo{}, err
	}
	return row.getBucketInfo(), nil
}

// ListObjects returns the objects that belong to the segment.
func (r *Reader) ListObjects() (objects []ObjectID, err error) {
	rows, err := r.readFileRows()
	for i := range rows {
		if rows[i].kind == kindObject {
			objects = append(objects, ObjectID{Checkpoint: rows[i].checkpoint, Hash: rows[i].hash})
		}
	}
	return objects, err
}
