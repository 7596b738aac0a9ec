package segmentstore

import (
	"context"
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
	held := s.table.findByID(id)
	if held == nil {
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
		held := s.table.findContaining(scope, sequence)
		if held == nil {
			return ErrNotHeld
		}
		opened, err := s.acquireHandle(held)
		if err == nil {
			err = read(opened.reader)
			opened.release()
		}
		result := s.handleReadError(held, err)
		if !isDamage(err) {
			return result
		}
	}
}

// PeekFile is ReadFile for a file other than a bucket. It returns ErrNotHeld for a damaged segment, and leaves that in place.
func (s *Store) PeekFile(ctx context.Context, scope Scope, checkpoint chain.Sequence, name archive.File, read func(file segment.File) error) error {
	held := s.table.findContaining(scope, checkpoint)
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

// ListSegments returns the segments in ascending order of their first ledger.
func (s *Store) ListSegments() (files []SegmentFile) {
	for _, held := range s.table.listEntries() {
		files = append(files, held.describeFile())
	}
	return files
}

// WriteSegment writes the redacted file of the segment of exactly ledgers to output,
// and calls start with its size first. It stops at the first damaged page.
func (s *Store) WriteSegment(ledgers chain.Range, output io.Writer, start func(sizeBytes int64)) error {
	held := s.table.findExact(ledgers)
	if held == nil {
		return ErrNotHeld
	}
	return s.handleReadError(held, s.readUncached(held, func(opened *handle) error { return opened.reader.CopyRedacted(output, start) }))
}

// validate reopens a segment and its objects, and copies them to sink while it verifies every checksum.
func (s *Store) validate(held *entry, sink io.Writer) (receipt *chain.Receipt, err error) {
	err = s.readUncached(held, func(opened *handle) error {
		receipt = &opened.reader.Info().Receipt
		return s.copyPages(opened.reader, sink)
	})
	return receipt, s.handleReadError(held, err)
}

// copyPages copies the file of source and its objects to sink while it verifies every checksum.
func (s *Store) copyPages(source *segment.Reader, sink io.Writer) error {
	if err := source.CopyFile(sink); err != nil {
		return err
	}
	return s.Objects.ReadObjects(source, func(id segment.ObjectID, object io.Reader) error {
		return segment.CopyObjectPages(sink, object, id, 0)
	})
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
	if !s.table.isMember(held) { // a removal overtook the open
		s.handles.remove(held)
	}
	return opened, nil
}

// readUncached opens the file by its path, so it also detects a deleted or replaced file.
func (s *Store) readUncached(held *entry, read func(*handle) error) error {
	opened, err := s.openHandle(held)
	if err != nil {
		if current := s.table.findByID(held.id); current != nil && current != held {
			opened, err = s.openHandle(current) // A conversion has replaced the file.
		}
	}
	if err != nil {
		return err
	}
	defer opened.release()
	return read(opened)
}

// openHandle opens a member. Its reader accepts only the pages that the file was stored with.
func (s *Store) openHandle(held *entry) (*handle, error) {
	opened, err := s.files.openFile(s.files.getPath(held), held)
	if err == nil {
		opened.reader = s.checksums.bindChecksums(held, opened.reader)
	}
	return opened, err
}

// FindLongest returns the longest stitched segment that starts at ledgers.First and includes ledgers.Last.
func (s *Store) FindLongest(ledgers chain.Range) (chain.Range, bool) {
	held := s.table.find(ScopeStitched, ledgers.First, func(held chain.Range) bool {
		return held.First == ledgers.First && held.Last >= ledgers.Last
	})
	if held == nil {
		return chain.Range{}, false
	}
	return held.id.Range, true
}

// RawFile is an open file of a segment. Reads verify nothing.
type RawFile struct {
	*io.SectionReader
	io.Closer
}

// OpenRawFile opens the file of the segment of exactly ledgers. It verifies the segment
// first, since the raw file does not reveal a page of another segment.
func (s *Store) OpenRawFile(ctx context.Context, ledgers chain.Range) (RawFile, error) {
	held := s.table.findExact(ledgers)
	if held == nil {
		return RawFile{}, ErrNotHeld
	}
	if err := s.VerifySegment(ctx, held.id); err != nil {
		return RawFile{}, err
	}
	file, err := s.options.FS.Open(s.files.getPath(held))
	if err != nil {
		return RawFile{}, err
	}
	return RawFile{io.NewSectionReader(file, 0, held.sizeBytes), file}, nil
}
