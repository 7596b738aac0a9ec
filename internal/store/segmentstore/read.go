package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// Scope selects the segments that a read may use.
type Scope uint8

const (
	// ScopeStitched is for everything that clients see.
	ScopeStitched Scope = iota
	// ScopeAll adds the segments that are not marked as stitched. The caller verifies what it reads.
	ScopeAll
)

// Read is ReadInScope with ScopeAll.
func (s *Store) Read(sequence chain.Sequence, read func(*segment.Reader) error) error {
	return s.ReadInScope(ScopeAll, sequence, read)
}

// ReadSegment calls read with the segment of id. The reader is valid only during the call.
func (s *Store) ReadSegment(id chain.SegmentID, read func(*segment.Reader) error) error {
	held := s.findExact(id.Range)
	if held == nil || held.id != id {
		return ErrNotHeld
	}
	return s.handleReadError(held, s.readUncached(held, func(opened *handle) error { return read(opened.reader) }))
}

// ReadInScope calls read with the longest segment of scope that contains sequence. If that
// segment was just deleted or read finds it damaged, it calls read again with
// the next one, and returns ErrNotHeld when none is left. The reader is valid
// only during the call.
func (s *Store) ReadInScope(scope Scope, sequence chain.Sequence, read func(*segment.Reader) error) error {
	for {
		held := s.findInScope(scope, sequence, func(ledgers chain.Range) bool { return ledgers.Contains(sequence) })
		if held == nil {
			return ErrNotHeld
		}
		opened, err := s.acquireHandle(held)
		if err == nil {
			err = read(opened.reader)
			opened.release()
		}
		if result := s.handleReadError(held, err); !isDamage(err) {
			return result
		}
	}
}

// PeekFile is ReadFile for a file other than a bucket. It returns ErrNotHeld for a damaged segment, and leaves that in place.
func (s *Store) PeekFile(ctx context.Context, scope Scope, checkpoint chain.Sequence, name archive.File, read func(file segment.File) error) error {
	held := s.findInScope(scope, checkpoint, func(ledgers chain.Range) bool { return ledgers.Contains(checkpoint) })
	if held == nil {
		return ErrNotHeld
	}
	err := s.readUncached(held, func(opened *handle) error {
		file, err := opened.reader.OpenFileContext(ctx, name)
		if err != nil {
			return err
		}
		return read(file)
	})
	if isDamage(err) {
		return ErrNotHeld
	}
	return err
}

// SegmentFile describes the file of a segment.
type SegmentFile struct {
	Range     chain.Range
	Digest    uint64 // of index.SegmentID
	SizeBytes int64
}

// ListSegments returns the segments in ascending order of their first ledger.
func (s *Store) ListSegments() (files []SegmentFile) {
	for _, held := range s.listEntries() {
		files = append(files, held.describeFile())
	}
	return files
}

func (e *entry) describeFile() SegmentFile {
	return SegmentFile{Range: e.id.Range, Digest: e.id.Digest, SizeBytes: e.sizeBytes}
}

// WriteSegment writes the redacted file of the segment of exactly ledgers to output,
// and calls start with its size first. It stops at the first damaged page.
func (s *Store) WriteSegment(ledgers chain.Range, output io.Writer, start func(sizeBytes int64)) error {
	held := s.findExact(ledgers)
	if held == nil {
		return ErrNotHeld
	}
	return s.handleReadError(held, s.readUncached(held, func(opened *handle) error { return opened.reader.CopyRedacted(output, start) }))
}

// validate reopens a segment and its objects, and copies them to sink while it verifies every checksum.
func (s *Store) validate(held *entry, sink io.Writer) (receipt *chain.Receipt, err error) {
	err = s.readUncached(held, func(opened *handle) error {
		receipt = &opened.reader.Info().Receipt
		if err := opened.reader.CopyFile(sink); err != nil {
			return err
		}
		return s.readObjects(opened.reader, func(id segment.ObjectID, object io.Reader) error { return segment.CopyObjectPages(sink, object, id, 0) })
	})
	return receipt, s.handleReadError(held, err)
}

// checkContent recomputes every hash of a segment and of its objects.
func (s *Store) checkContent(ctx context.Context, source *segment.Reader) error {
	objectResult := make(chan error, 1)
	go func() { objectResult <- s.readObjects(source, segment.CheckObject) }()
	options := segment.CheckOptions{History: s.options.History, IsFull: s.options.Identity.SegmentSize.IsFull(source.Info().Receipt.Range)}
	_, err := source.Check(ctx, options)
	if options.History = nil; errors.Is(err, ErrNoHistory) {
		_, err = source.Check(ctx, options)
	}
	return cmp.Or(err, <-objectResult)
}

// proveContent is checkContent for a file that will become a member, and returns the checksums of the checked pages.
func (s *Store) proveContent(ctx context.Context, source *segment.Reader) (segment.PageChecksums, error) {
	return source.ProvePageChecksums(func(source *segment.Reader) error { return s.checkContent(ctx, source) })
}

func (s *Store) acquireHandle(held *entry) (*handle, error) {
	if cached := s.handles.acquire(held); cached != nil {
		return cached, nil
	}
	opened, err := s.openHandle(held)
	if err != nil {
		return nil, err
	}
	vfs.DisableReadahead(opened.file)
	s.handles.add(held, opened)
	if s.findExact(held.id.Range) != held { // a removal overtook the open
		s.handles.remove(held)
	}
	return opened, nil
}

// readUncached opens the file by its path, so it also detects a deleted or replaced file.
func (s *Store) readUncached(held *entry, read func(*handle) error) error {
	opened, err := s.openHandle(held)
	if current := s.findExact(held.id.Range); err != nil && current != nil && current != held && current.id == held.id {
		opened, err = s.openHandle(current) // A conversion has replaced the file.
	}
	if err != nil {
		return err
	}
	defer opened.release()
	return read(opened)
}

// openHandle opens a member. Its reader accepts only the pages that the file was stored with.
func (s *Store) openHandle(held *entry) (*handle, error) {
	opened, err := s.openFile(s.getPath(held), held)
	if err == nil {
		opened.reader = s.bindChecksums(held, opened.reader)
	}
	return opened, err
}

func (s *Store) openFile(path string, held *entry) (*handle, error) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &handle{file: file}
	opened.referenceCount.Store(1)
	sizeBytes, err := file.Size()
	if err == nil && sizeBytes != held.sizeBytes {
		err = fmt.Errorf("%w: file has %d bytes, expected %d", segment.ErrCorrupt, sizeBytes, held.sizeBytes)
	}
	if err == nil {
		opened.reader, err = segment.Open(file, sizeBytes)
	}
	if err == nil && opened.reader.Info().Receipt.GetSegmentID() != held.id {
		err = fmt.Errorf("%w: file holds another segment, of range %s", segment.ErrCorrupt, opened.reader.Info().Receipt.Range)
	}
	if err == nil {
		if err = s.checkIdentity(opened.reader.Info()); err != nil {
			err = fmt.Errorf("%w: %w", errForeignFile, err)
		}
	}
	if err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}
