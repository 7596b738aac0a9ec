package segmentstore

import (
	"io"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/statefile"
)

// A segment counts as a replica only with all its objects, and only its file lists them. So no inventory names a
// segment that this process has not checked. The log of the files without objects spares a restart most of those reads.

// objectState is what this process knows of the objects of a segment file.
type objectState struct {
	// isComplete is true once the store has been found to have them all.
	isComplete atomic.Bool
	isEmpty    atomic.Bool
}

// getFileID tells apart the files of one content, which may keep a bucket in different ways.
func (e *entry) getFileID() chain.SegmentID {
	return chain.SegmentID{Range: e.id.Range, Digest: e.id.Digest ^ uint64(e.sizeBytes)}
}

func (s *Store) loadObjectlessLog() {
	// Without the log, every segment is read, and its entries are overwritten.
	log, ids, _ := statefile.OpenSegmentIDLog(s.options.FS, s.options.Directory, statefile.ObjectlessFileName, s.options.NodeID)
	s.objectless = log
	for _, held := range s.table.listEntries() {
		held.objects.isEmpty.Store(ids[held.getFileID()])
		held.objects.isComplete.Store(ids[held.getFileID()])
	}
}

func (s *Store) flushObjectlessLog(segmentCount int) error {
	return s.objectless.Flush(segmentCount, func() (ids []chain.SegmentID) {
		for _, held := range s.table.listEntries() {
			if held.objects.isEmpty.Load() {
				ids = append(ids, held.getFileID())
			}
		}
		return ids
	})
}

// checkObjects opens each object of held, whose file is source. The error for an absent or truncated one satisfies isDamage.
func (s *Store) checkObjects(held *entry, source *segment.Reader) error {
	if held.objects.isComplete.Load() {
		return nil
	}
	objectCount := 0
	err := s.Objects.ReadObjects(source, func(segment.ObjectID, io.Reader) error {
		objectCount++
		return nil
	})
	if err == nil {
		s.markObjectsComplete(held, objectCount)
	}
	return err
}

func (s *Store) markObjectsComplete(held *entry, objectCount int) {
	held.objects.isComplete.Store(true)
	// An inventory reads every short segment anyway.
	if objectCount == 0 && s.table.segmentSize.IsFull(held.id.Range) {
		held.objects.isEmpty.Store(true)
		s.objectless.Add(held.getFileID())
	}
}

// recheckDeletedObjects quarantines the segments that have lost an object while the store runs.
func (s *Store) recheckDeletedObjects() {
	for _, id := range s.Objects.ListDeleted() {
		for _, held := range s.table.listIntersecting(chain.Range{First: id.Checkpoint, Last: id.Checkpoint}) {
			if held.objects.isEmpty.Load() {
				continue
			}
			held.objects.isComplete.Store(false)
			// It reports the problem, and the next call tries again.
			_ = s.handleReadError(held, s.readUncached(held, func(opened *handle) error { return s.checkObjects(held, opened.reader) }))
		}
	}
}
