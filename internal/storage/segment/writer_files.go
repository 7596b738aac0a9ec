package segment

import (
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// maxTrivialBucketBytes is the size up to which a bucket is stored, because a derivation would cost more than it saves.
const maxTrivialBucketBytes = 1 << 10

// appendFileTasks adds the files of the checkpoint that the newest ledger ends.
func (w *Writer) appendFileTasks(tasks []task, snapshot *chain.Snapshot) ([]task, error) {
	earlierRows := w.fileRows
	// Tasks hold pointers to their rows.
	w.fileRows = slices.Grow(w.fileRows, int(kindBucket)+len(snapshot.NewBuckets))
	addRow := func(kind fileKind, hash chain.Hash) *fileRow {
		w.fileRows = append(w.fileRows, fileRow{kind: kind, checkpoint: w.footer.Last, hash: hash})
		return &w.fileRows[len(w.fileRows)-1]
	}
	addTask := func(row *fileRow, write func(io.Writer) error) {
		tasks = append(tasks, task{write: write, setExtent: row.setExtent})
	}
	addTask(addRow(kindState, chain.Hash{}), func(output io.Writer) error {
		_, err := output.Write(snapshot.State)
		return err
	})
	// The blocks have the headers too, but a header walk should not read the meta.
	addTask(addRow(kindHeaders, chain.Hash{}), func(output io.Writer) error { return writeHeaders(output, w.checkpoint) })
	for kind := kindTransactions; kind <= kindResults; kind++ {
		addTask(addRow(kind, chain.Hash{}), func(output io.Writer) error {
			if w.isDerivable(kind) {
				return nil
			}
			return archive.WriteCheckpointFile(output, checkpointCategories[kind], w.checkpoint)
		})
	}
	var state *archive.State
	for _, bucket := range snapshot.NewBuckets {
		row := addRow(kindBucket, bucket.Hash())
		if index := slices.IndexFunc(earlierRows, func(earlier fileRow) bool { return earlier.hash == row.hash && earlier.kind == kindBucket }); index >= 0 {
			row.extent = earlierRows[index].extent
			continue
		}
		var provenState *archive.State
		remote, isRemote := bucket.(chain.RemoteBucket)
		if w.isStateProven() {
			if state == nil {
				var err error
				if state, err = archive.ParseState(snapshot.State); err != nil {
					return nil, err
				}
			}
			if merged, isFound := w.findMergedRow(state, bucket); isFound {
				*row = merged
				continue
			}
			if bucket.SizeBytes() > maxTrivialBucketBytes {
				provenState = state
			}
		}
		if isRemote {
			if needsObject, err := w.referenceObject(remote); err != nil {
				return nil, fmt.Errorf("bucket %s: %w", row.hash, err)
			} else if needsObject {
				continue
			}
		}
		write, err := w.prepareBucket(row, bucket, provenState)
		if err != nil {
			return nil, fmt.Errorf("bucket %s: %w", row.hash, err)
		}
		addTask(row, func(output io.Writer) error {
			if err := write(output); err != nil {
				return fmt.Errorf("bucket %s: %w", row.hash, err)
			}
			return nil
		})
	}
	return tasks, nil
}

// referenceObject makes the newest file row that of the object of bucket, if that needs one.
func (w *Writer) referenceObject(bucket chain.RemoteBucket) (needsObject bool, err error) {
	if needsObject, err = w.options.ReferenceObject(bucket); needsObject {
		if w.remoteObjects == nil {
			w.remoteObjects = map[int]chain.RemoteBucket{}
		}
		w.fileRows[len(w.fileRows)-1].kind, w.remoteObjects[len(w.fileRows)-1] = kindObject, bucket
	}
	return needsObject, err
}

// setObjectSizes completes the rows of referenceObject. A bad copy of a small bucket can be large, so its proven size decides.
func (w *Writer) setObjectSizes() error {
	for index, bucket := range w.remoteObjects {
		if w.fileRows[index].sizeBytes = bucket.SizeBytes(); !NeedsObject(bucket.SizeBytes()) {
			return fmt.Errorf("%w: bucket %s has %d bytes, too few for an object", bucketlist.ErrDeepUnavailable, bucket.Hash(), bucket.SizeBytes())
		}
	}
	return nil
}

// isStateProven reports whether the meta of every ledger that the segment has of the newest checkpoint is proven.
func (w *Writer) isStateProven() bool { return w.lastUnproven < w.footer.Last.CheckpointRange().First }

// findMergedRow returns the row of a bucket that need not be stored because it is a merge.
// From bucketlist.MinDeepLevel on that does not depend on its size, which a writer may not know.
func (w *Writer) findMergedRow(state *archive.State, bucket chain.Bucket) (_ fileRow, isFound bool) {
	levels := state.Levels[:]
	if state.HotArchive != nil {
		levels = slices.Concat(levels, state.HotArchive[:])
	}
	row := fileRow{kind: kindMergedBucket, checkpoint: state.CurrentLedger, hash: bucket.Hash()}
	row.offset = int64(slices.IndexFunc(levels, func(level archive.Level) bool { return level.Curr == row.hash }))
	info := row.getBucketInfo()
	isTrivial := info.Level < bucketlist.MinDeepLevel && bucket.SizeBytes() <= maxTrivialBucketBytes
	isStored := !w.options.IsTemporary && (info.IsHotArchive || IsStoredMerge(info.Level, row.checkpoint))
	return row, info.isMergeOfPrevious(state) && !isTrivial && !isStored && hasNoShadows(bucket)
}

// NeedsObject reports whether a stored bucket of sizeBytes has a file of its own.
func NeedsObject(sizeBytes int64) bool { return sizeBytes > maxDeferredBytes }

// prepareBucket returns the write function of the task that completes row. With a nil state the bucket is stored.
func (w *Writer) prepareBucket(row *fileRow, bucket chain.Bucket, state *archive.State) (func(io.Writer) error, error) {
	if NeedsObject(bucket.SizeBytes()) && w.options.CreateObject != nil {
		id := ObjectID{Checkpoint: row.checkpoint, Hash: row.hash}
		row.kind, row.sizeBytes = kindObject, bucket.SizeBytes()
		file, err := w.options.CreateObject(id)
		write := func() error {
			return WriteObject(file, id, func(content io.Writer) error { return writeStream(content, bucket) })
		}
		if err == nil && w.options.DeferObject != nil {
			w.options.DeferObject(write)
			return func(io.Writer) error { return nil }, nil
		}
		return func(io.Writer) error { return write() }, err
	}
	return func(output io.Writer) error {
		if state != nil && bucket.SizeBytes() <= maxDeferredBytes {
			w.scanning.Wait()
			if isDerived, err := w.spans.writeDerived(output, row, bucket, state); isDerived || err != nil {
				return err
			}
		}
		return writeBucket(output, bucket)
	}, nil
}

// isDerivable reports whether a file of the open checkpoint is left to Reader.OpenFile,
// which writes it from the ledger blocks.
func (w *Writer) isDerivable(kind fileKind) bool {
	if w.checkpoint[0].Sequence < w.footer.Identity.First {
		return false
	}
	var sizeBytes int64
	for i := range w.checkpoint {
		sizeBytes += int64(len(archive.GetRecord(&w.checkpoint[i], checkpointCategories[kind])))
	}
	return sizeBytes <= maxDeferredBytes
}
