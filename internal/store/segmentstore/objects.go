package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// ReadFile is ReadInScope for a file of the segment that contains checkpoint. It opens the object of a
// bucket that has one, so file.External is set only for a merge. A damaged object is damage of its segment.
func (s *Store) ReadFile(
	ctx context.Context, scope Scope, checkpoint chain.Sequence, name archive.File, read func(file segment.File) error,
) error {
	return s.ReadInScope(scope, checkpoint, func(source *segment.Reader) error {
		file, err := source.OpenFileContext(ctx, name)
		if err != nil {
			return err
		}
		if file.External == nil || file.External.Storage != segment.StorageObject {
			return read(file)
		}
		return s.Objects.ReadObject(file.External.GetObjectID(), func(_, bucket *io.SectionReader) error {
			return read(segment.File{SectionReader: bucket})
		})
	})
}

// ListObjects returns the objects of the segment of exactly ledgers.
func (s *Store) ListObjects(ledgers chain.Range) (ids []segment.ObjectID, err error) {
	held := s.table.findExact(ledgers)
	if held == nil {
		return nil, ErrNotHeld
	}
	err = s.readUncached(held, func(opened *handle) (err error) {
		ids, err = opened.reader.ListObjects()
		return err
	})
	return ids, s.handleReadError(held, err)
}

// WriteObject is objectfiles.Directory.WriteObject for an object of a held segment.
func (s *Store) WriteObject(id segment.ObjectID, offset int64, output io.Writer, start func(sizeBytes int64)) error {
	var isStarted bool
	return s.Read(id.Checkpoint, func(source *segment.Reader) error {
		ids, err := source.ListObjects()
		if err != nil {
			return errors.Join(err, ErrNotHeld)
		}
		if !slices.Contains(ids, id) {
			return ErrNotHeld
		}
		if isStarted { // Read must not repeat the output with another segment.
			return ErrNotHeld
		}
		return s.Objects.WriteObject(id, offset, output, func(sizeBytes int64) {
			isStarted = true
			start(sizeBytes)
		})
	})
}

// MeasureArchiveLayout is objectfiles.Directory.MeasureArchiveLayout for an object of a held segment.
// If the bucket lacks its hash, the segment is quarantined.
func (s *Store) MeasureArchiveLayout(ctx context.Context, id segment.ObjectID) (layout *segment.ArchiveLayout, _ error) {
	err := s.Read(id.Checkpoint, func(source *segment.Reader) error {
		bucket, err := source.FindBucket(id.Hash)
		if err != nil {
			return ErrNotHeld
		}
		if bucket.Storage != segment.StorageObject {
			return ErrNotHeld
		}
		if bucket.GetObjectID() != id {
			return ErrNotHeld
		}
		layout, err = s.Objects.MeasureArchiveLayout(ctx, id, bucket.SizeBytes)
		return err
	})
	return layout, err
}

// orphanTimeout is how long an object, or a part of one, waits for its segment.
const orphanTimeout = 10 * time.Minute

// removeOrphanObjects deletes the objects that no awaited, held, quarantined or foreign segment contains.
func (s *Store) removeOrphanObjects(isAwaited func(checkpoint chain.Sequence) bool) {
	foreignLedgers, err := s.Foreign.listLedgers()
	if err != nil { // Any object may be that of a foreign segment.
		s.problems.report(nil, fmt.Errorf("unused objects are not deleted: %w", err))
		return
	}
	s.Objects.RemoveOrphans(s.orphanTimeout, func(checkpoint chain.Sequence) bool {
		return isAwaited(checkpoint) ||
			s.table.findContaining(ScopeAll, checkpoint) != nil ||
			s.suspects.isQuarantined(checkpoint) ||
			foreignLedgers.Contains(uint32(checkpoint))
	})
}
