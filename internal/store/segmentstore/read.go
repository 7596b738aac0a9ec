package segmentstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// Read calls read with the longest segment that contains sequence. If that
// segment was just deleted or read finds it damaged, Read calls read again with
// the next one, and returns ErrNotHeld when none is left. The reader is valid
// only during the call.
func (s *Store) Read(sequence chain.Sequence, read func(*segment.Reader) error) error {
	for {
		held := s.find(sequence, func(ledgers chain.Range) bool { return ledgers.Contains(sequence) })
		if held == nil {
			return ErrNotHeld
		}
		opened, err := s.acquireHandle(held)
		if err == nil {
			err = read(opened.reader)
			opened.release()
		}
		if !isDamage(err) {
			return err
		}
		_ = s.discard(held, err) // reported as a problem
	}
}

// WriteSegment writes the file of the segment of exactly ledgers to output,
// and calls start with its size first. It stops at the first damaged page.
func (s *Store) WriteSegment(ledgers chain.Range, output io.Writer, start func(sizeBytes int64)) error {
	held := s.findExact(ledgers)
	if held == nil {
		return ErrNotHeld
	}
	start(held.sizeBytes)
	_, err := s.validate(held, output)
	return err
}

// validate reopens a segment and copies it to output while it verifies every checksum.
func (s *Store) validate(held *entry, output io.Writer) (receipt *chain.Receipt, err error) {
	err = s.readUncached(held, func(opened *handle) error {
		receipt = &opened.reader.Info().Receipt
		_, _, err := segment.CopyValidated(output, io.NewSectionReader(opened.file, 0, held.sizeBytes))
		return err
	})
	return receipt, s.discardIfDamaged(held, err)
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
	if err != nil {
		return err
	}
	defer opened.release()
	return read(opened)
}

func (s *Store) openHandle(held *entry) (*handle, error) {
	file, err := s.options.FS.Open(s.getPath(held))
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
	if err == nil && index.NewSegmentID(&opened.reader.Info().Receipt) != held.id {
		err = fmt.Errorf("%w: file holds another segment, of range %s", segment.ErrCorrupt, opened.reader.Info().Receipt.Range)
	}
	if err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

// isDamage tells a lost file from a transient error, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// damageError reports a segment that a read found damaged. It matches ErrNotHeld.
type damageError struct{ message string }

func (e *damageError) Error() string { return e.message }
func (e *damageError) Unwrap() error { return ErrNotHeld }

// discard returns a damageError, or ErrNotHeld if the segment was removed before.
func (s *Store) discard(held *entry, cause error) error {
	if !s.remove(held) {
		return ErrNotHeld
	}
	err := &damageError{fmt.Sprintf("segment %s is damaged on the local disk and was discarded: %s: %v", held.id.Range, s.getPath(held), cause)}
	s.reportProblem(&held.id.Range, err)
	return err
}

func (s *Store) discardIfDamaged(held *entry, err error) error {
	if isDamage(err) {
		return s.discard(held, err)
	}
	return err
}
