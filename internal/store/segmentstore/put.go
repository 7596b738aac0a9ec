package segmentstore

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// ConflictError reports a segment whose range the store holds with different
// content. It matches storeclient.ErrConflict.
type ConflictError struct{ Range chain.Range }

func (e *ConflictError) Error() string { return fmt.Sprintf("%v %s", storeclient.ErrConflict, e.Range) }
func (e *ConflictError) Unwrap() error { return storeclient.ErrConflict }

// diskError marks an error as one of the local disk, not of the source.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

type diskWriter struct{ file io.Writer }

func (w diskWriter) Write(data []byte) (int, error) {
	byteCount, err := w.file.Write(data)
	if err != nil {
		return byteCount, diskError{err}
	}
	return byteCount, nil
}

// Put stores the segment that source holds, and returns nil once it is durable
// and searchable. It is idempotent. sizeHintBytes is the expected size, or at
// most zero if that is unknown. Errors match those of package storeclient.
//
// Order: write a temporary file while validating, sync it, rename it, sync the
// directory, add it to the index, report it.
func (s *Store) Put(source io.Reader, sizeHintBytes int64) error {
	if err := s.checkSpace(sizeHintBytes); err != nil {
		return err
	}
	temporaryPath := filepath.Join(s.segmentDirectory, fmt.Sprint(s.temporaryCount.Add(1), vfs.TemporarySuffix))
	receipt, added, run, err := s.receive(temporaryPath, source)
	var isPublished bool
	if err == nil {
		isPublished, err = s.publish(temporaryPath, receipt, added, run)
	}
	if !isPublished {
		_ = s.options.FS.Remove(temporaryPath) // otherwise the next Open removes it
	}
	_, isDiskError := errors.AsType[diskError](err)
	switch {
	case isDiskError && vfs.IsDiskFull(err):
		return s.markFull(sizeHintBytes, err)
	case isDiskError:
		s.reportProblem(nil, fmt.Errorf("write segment: %w", err))
	case errors.Is(err, segment.ErrUnknownVersion):
		return fmt.Errorf("%w: %w", storeclient.ErrOtherIdentity, err)
	case errors.Is(err, segment.ErrCorrupt):
		return fmt.Errorf("%w: %w", storeclient.ErrInvalidSegment, err)
	}
	return err
}

// receive leaves a validated and synced segment at path.
func (s *Store) receive(path string, source io.Reader) (receipt *chain.Receipt, added *entry, run []byte, err error) {
	s.directoryMutex.Lock()
	file, err := s.options.FS.Create(path)
	s.directoryMutex.Unlock()
	if err != nil {
		return nil, nil, nil, diskError{err}
	}
	defer file.Close() // Sync has reported any write error
	info, sizeBytes, err := segment.CopyValidated(diskWriter{vfs.NewUncachedWriter(file)}, source)
	if err == nil {
		err = s.checkIdentity(&info)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	reader, err := segment.Open(file, sizeBytes)
	if err == nil {
		run, err = reader.BuildIndexRun()
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return nil, nil, nil, diskError{err}
	}
	return &info.Receipt, &entry{id: index.NewSegmentID(&info.Receipt), sizeBytes: sizeBytes}, run, nil
}

// publish reports false without an error if the store holds the same content already.
func (s *Store) publish(temporaryPath string, receipt *chain.Receipt, added *entry, run []byte) (bool, error) {
	rangeMutex := s.getRangeMutex(receipt.Range)
	for {
		rangeMutex.Lock()
		held := s.findExact(receipt.Range)
		if held == nil {
			break
		}
		rangeMutex.Unlock()
		// The whole file is checked, since the sender drops its intact copy after the acknowledgement.
		heldReceipt, err := s.validate(held, io.Discard)
		switch {
		case errors.Is(err, ErrNotHeld): // it was damaged and is quarantined
		case err != nil:
			return false, diskError{err}
		case !heldReceipt.Equal(receipt):
			return false, &ConflictError{Range: receipt.Range}
		default:
			return false, nil
		}
	}
	defer rangeMutex.Unlock()

	path := s.getPath(added)
	s.directoryMutex.Lock()
	err := s.options.FS.Rename(temporaryPath, path)
	s.directoryMutex.Unlock()
	if err != nil {
		return false, diskError{err}
	}
	if err = s.directorySync.wait(); err == nil {
		err = s.index.Add(added.id, run)
	}
	if err != nil {
		_ = s.options.FS.Rename(path, temporaryPath) // if it remains, it is a complete segment
		return false, diskError{err}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.insertEntry(added)
	s.subscription.add(protocol.SegmentChange{Receipt: receipt})
	return true, nil
}
