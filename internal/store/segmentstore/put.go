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

// IsWriteFailure reports whether err, from a call that stores a file, is a failed write to the local disk.
func IsWriteFailure(err error) bool {
	_, isDiskError := errors.AsType[diskError](err)
	return isDiskError
}

type diskWriter struct{ file io.Writer }

func (w diskWriter) Write(data []byte) (int, error) {
	byteCount, err := w.file.Write(data)
	if err != nil {
		return byteCount, diskError{err}
	}
	return byteCount, nil
}

// Put stores the segment that source holds, after an index run or without one, and returns nil once it is durable
// and searchable. It is idempotent. sizeHintBytes is the expected size, or at
// most zero if that is unknown. Errors match those of package storeclient.
//
// Order: write a temporary file while validating, sync it and its entry in the log of received IDs,
// rename it, sync the directory, add it to the index, report it.
func (s *Store) Put(source io.Reader, sizeHintBytes int64) error {
	space, err := s.reserveSpace(sizeHintBytes)
	if err != nil {
		return err
	}
	defer space.release()
	temporaryPath := filepath.Join(s.segmentDirectory, s.getTemporaryName())
	var checksums segment.PageChecksums
	receipt, added, run, err := s.receive(temporaryPath, source, io.MultiWriter(space, &checksums))
	var isPublished bool
	if err == nil {
		isPublished, err = s.publish(temporaryPath, receipt, added, run, checksums)
	}
	if !isPublished {
		_ = s.options.FS.Remove(temporaryPath) // otherwise the next Open removes it
	}
	return s.classifyPutError(err, space.sizeBytes)
}

func (s *Store) getTemporaryName() string {
	return fmt.Sprint(s.temporaryCount.Add(1), vfs.TemporarySuffix)
}

// classifyPutError maps err to the errors of package storeclient, and reports a fault of the disk.
func (s *Store) classifyPutError(err error, sizeHintBytes int64) error {
	switch isDiskError := IsWriteFailure(err); {
	case isDiskError && vfs.IsDiskFull(err):
		return s.markFull(sizeHintBytes, err)
	case isDiskError:
		s.recordWriteFailure(err)
	case errors.Is(err, segment.ErrUnknownVersion):
		return fmt.Errorf("%w: %w", storeclient.ErrOtherIdentity, err)
	case errors.Is(err, segment.ErrCorrupt):
		return fmt.Errorf("%w: %w", storeclient.ErrInvalidSegment, err)
	}
	return err
}

// receive leaves a validated and synced segment at path. It writes the pages to observer first.
func (s *Store) receive(path string, source io.Reader, observer io.Writer) (receipt *chain.Receipt, added *entry, run []byte, err error) {
	if run, source, err = segment.SplitUpload(source); err != nil {
		return nil, nil, nil, err
	}
	s.directoryMutex.Lock()
	file, err := s.options.FS.Create(path)
	s.directoryMutex.Unlock()
	if err != nil {
		return nil, nil, nil, diskError{err}
	}
	defer file.Close() // Sync has reported any write error
	info, sizeBytes, err := segment.CopyValidated(io.MultiWriter(observer, diskWriter{vfs.NewUncachedWriter(file)}), source)
	if err == nil {
		err = s.checkIdentity(&info)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	reader, err := segment.Open(file, sizeBytes)
	if err == nil {
		err = s.requireObjects(reader)
	}
	if err == nil && !index.IsCurrentRun(run) {
		run, err = reader.BuildIndexRun()
	}
	if errors.Is(err, storeclient.ErrMissingObject) || errors.Is(err, segment.ErrCorrupt) {
		return nil, nil, nil, err
	}
	if err == nil {
		err = s.syncReceived(file, info.Receipt.GetSegmentID())
	}
	if err != nil {
		return nil, nil, nil, diskError{err}
	}
	added = &entry{id: info.Receipt.GetSegmentID(), sizeBytes: sizeBytes, isUpload: true}
	added.isCurrentFormat.Store(info.FormatVersion == segment.FormatVersion && !reader.HasUnredactedSource())
	return &info.Receipt, added, run, nil
}

// renameDurably moves a synced file into the segment directory.
func (s *Store) renameDurably(oldPath, newPath string) error {
	s.directoryMutex.Lock()
	err := s.options.FS.Rename(oldPath, newPath)
	s.directoryMutex.Unlock()
	if err != nil {
		return err
	}
	return s.directorySync.wait()
}

// publish reports false without an error if the store holds the same content already.
func (s *Store) publish(temporaryPath string, receipt *chain.Receipt, added *entry, run []byte, checksums segment.PageChecksums) (bool, error) {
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
	// An equal segment may have been marked or deleted during this upload, which drops their common ID.
	if added.isUpload && !s.WasReceived(added.id) {
		s.received.add(added.id)
	}

	path := s.getPath(added)
	err := s.renameDurably(temporaryPath, path)
	if err == nil {
		s.index.SetStitched(added.id, added.isStitched.Load())
		err = s.index.Add(added.id, run)
	}
	if err != nil {
		_ = s.options.FS.Rename(path, temporaryPath) // if it remains, it is a complete segment
		return false, diskError{err}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsaved.add(added, checksums)
	s.insertEntry(added)
	if !added.isCurrentFormat.Load() {
		s.mayHaveOldFormat.Store(true)
	}
	s.subscription.add(s.describeAddition(added, receipt))
	return true, nil
}
