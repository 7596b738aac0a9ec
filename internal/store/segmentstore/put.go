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
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// ConflictError reports a segment whose range the store holds with different
// content. It matches storeclient.ErrConflict.
type ConflictError struct{ Range chain.Range }

func (e *ConflictError) Error() string { return fmt.Sprintf("%v %s", storeclient.ErrConflict, e.Range) }
func (e *ConflictError) Unwrap() error { return storeclient.ErrConflict }

// Put stores the segment that source holds, after an index run or without one, and returns nil once it is durable
// and searchable. It is idempotent. sizeHintBytes is the expected size, or at
// most zero if that is unknown. Errors match those of package storeclient.
//
// Order: write a temporary file while validating, sync it and its entry in the log of received IDs,
// rename it, sync the directory, add it to the index, report it.
func (s *Store) Put(source io.Reader, sizeHintBytes int64) error {
	space, err := s.Disk.ReserveSpace(sizeHintBytes)
	if err != nil {
		return err
	}
	defer space.Release()
	temporaryPath := filepath.Join(s.files.directory, s.Disk.NewTemporaryName())
	var checksums segment.PageChecksums
	receipt, added, run, err := s.receive(temporaryPath, source, io.MultiWriter(space, &checksums))
	var isPublished bool
	if err == nil {
		isPublished, err = s.publish(temporaryPath, receipt, added, run, checksums)
	}
	if !isPublished {
		_ = s.options.FS.Remove(temporaryPath) // otherwise the next Open removes it
	}
	return s.Disk.ClassifyPutError(err, space.GetSizeBytes())
}

// receive leaves a validated and synced segment at path. It writes the pages to observer first.
func (s *Store) receive(path string, source io.Reader, observer io.Writer) (receipt *chain.Receipt, added *entry, run []byte, err error) {
	if run, source, err = segment.SplitUpload(source); err != nil {
		return nil, nil, nil, err
	}
	file, err := s.files.createFile(path)
	if err != nil {
		return nil, nil, nil, localdisk.WriteError{Err: err}
	}
	defer file.Close() // Sync has reported any write error
	info, sizeBytes, err := segment.CopyValidated(io.MultiWriter(observer, localdisk.Writer{File: vfs.NewUncachedWriter(file)}), source)
	if err == nil {
		err = s.files.checkIdentity(&info)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	reader, err := segment.Open(file, sizeBytes)
	if err == nil {
		err = s.Objects.RequireObjects(reader)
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
		return nil, nil, nil, localdisk.WriteError{Err: err}
	}
	added = &entry{id: info.Receipt.GetSegmentID(), sizeBytes: sizeBytes, isUpload: true}
	added.isCurrentFormat.Store(hasCurrentFormat(reader))
	return &info.Receipt, added, run, nil
}

// publish reports false without an error if the store holds the same content already.
func (s *Store) publish(temporaryPath string, receipt *chain.Receipt, added *entry, run []byte, checksums segment.PageChecksums) (bool, error) {
	rangeMutex := s.getRangeMutex(receipt.Range)
	for {
		rangeMutex.Lock()
		held := s.table.findExact(receipt.Range)
		if held == nil {
			break
		}
		rangeMutex.Unlock()
		// The whole file is checked, since the sender drops its intact copy after the acknowledgement.
		heldReceipt, err := s.validate(held, io.Discard)
		switch {
		case errors.Is(err, ErrNotHeld): // it was damaged and is quarantined
		case err != nil:
			return false, localdisk.WriteError{Err: err}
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

	path := s.files.getPath(added)
	err := s.files.renameDurably(temporaryPath, path)
	if err == nil {
		s.index.SetStitched(added.id, added.isStitched.Load())
		err = s.index.Add(added.id, run)
	}
	if err != nil {
		_ = s.options.FS.Rename(path, temporaryPath) // if it remains, it is a complete segment
		return false, localdisk.WriteError{Err: err}
	}
	s.table.add(added, func() protocol.SegmentChange {
		s.checksums.unsaved.add(added, checksums)
		return s.describeAddition(added, receipt)
	})
	if !added.isCurrentFormat.Load() {
		s.hasUncheckedFormat.Store(true)
	}
	return true, nil
}
