package segmentstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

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
// It verifies the checksums, and believes the hashes that the segment states.
//
// Order: write a temporary file while validating, sync it and its entry in the log of received IDs,
// rename it, sync the directory, add it to the index, report it.
func (s *Store) Put(source io.Reader, sizeHintBytes int64) error {
	return s.putSegment(source, sizeHintBytes, s.publish)
}

// PutUntrusted is Put, except for a segment for whose first ledger needsProof is true. That is stored only
// if it has every hash that it states, and with an index run that the store builds. So is any
// short segment, except that its objects are left to ProveSegments. ctx ends the proof.
func (s *Store) PutUntrusted(ctx context.Context, source io.Reader, sizeHintBytes int64, needsProof func(chain.Sequence) bool) error {
	return s.putSegment(source, sizeHintBytes, func(file *newFile) (bool, error) {
		prove := s.proveUpload
		if ledgers := file.receipt.Range; !needsProof(ledgers.First) {
			if s.table.segmentSize.IsFull(ledgers) {
				return s.publish(file)
			}
			prove = s.proveShortUpload
		}
		if err := s.compareWithHeld(file.receipt); !errors.Is(err, ErrNotHeld) {
			return false, err
		}
		if err := prove(ctx, file); err != nil {
			return false, err
		}
		return s.publish(file)
	})
}

// newFile is a synced segment file that is not a member yet.
type newFile struct {
	path      string
	added     *entry
	receipt   *chain.Receipt
	run       []byte
	checksums segment.PageChecksums
}

func (s *Store) putSegment(source io.Reader, sizeHintBytes int64, publish func(*newFile) (bool, error)) error {
	space, err := s.Disk.ReserveSpace(sizeHintBytes)
	if err != nil {
		return err
	}
	defer space.Release()
	received := &newFile{path: filepath.Join(s.files.directory, s.Disk.NewTemporaryName())}
	err = s.receive(received, source, space)
	var isPublished bool
	if err == nil {
		isPublished, err = publish(received)
	}
	if !isPublished {
		_ = s.options.FS.Remove(received.path) // otherwise the next Open removes it
	}
	return s.Disk.ClassifyPutError(err, space.GetSizeBytes())
}

// receive leaves a validated and synced segment at received.path, and sets the other fields. It writes the pages to observer first.
func (s *Store) receive(received *newFile, source io.Reader, observer io.Writer) (err error) {
	if received.run, source, err = segment.SplitUpload(source); err != nil {
		return err
	}
	file, err := s.files.createFile(received.path)
	if err != nil {
		return localdisk.WriteError{Err: err}
	}
	defer file.Close() // Sync has reported any write error
	output := io.MultiWriter(observer, &received.checksums, localdisk.Writer{File: vfs.NewUncachedWriter(file)})
	info, sizeBytes, err := segment.CopyValidated(output, source)
	if err == nil {
		err = s.files.checkIdentity(&info)
	}
	if err != nil {
		return err
	}
	var objectCount int
	reader, err := segment.Open(file, sizeBytes)
	if err == nil {
		objectCount, err = s.Objects.RequireObjects(reader)
	}
	if err == nil && !index.IsCurrentRun(received.run) {
		received.run, err = s.buildReceivedRun(reader)
	}
	if errors.Is(err, storeclient.ErrMissingObject) || errors.Is(err, segment.ErrCorrupt) {
		return err
	}
	if err == nil {
		err = s.syncReceived(file, info.Receipt.GetSegmentID())
	}
	if err != nil {
		return localdisk.WriteError{Err: err}
	}
	received.receipt = &info.Receipt
	received.added = &entry{id: info.Receipt.GetSegmentID(), sizeBytes: sizeBytes, isUpload: true}
	received.added.isCurrentFormat.Store(hasCurrentFormat(reader))
	s.markObjectsComplete(received.added, objectCount)
	return nil
}

// buildReceivedRun returns the index run of a segment that has arrived without one, as every copy does.
func (s *Store) buildReceivedRun(source *segment.Reader) ([]byte, error) {
	if s.table.segmentSize.IsFull(source.Info().Receipt.Range) { // A short one is on the path from the tip to the watermark.
		_ = s.decodeSlots.Acquire(context.Background(), 1) // fails only if the context ends
		defer s.decodeSlots.Release(1)
	}
	return source.BuildIndexRun()
}

// proveShortUpload is on the path from the tip to the watermark, so it waits for no other check, store or object.
func (s *Store) proveShortUpload(ctx context.Context, file *newFile) error {
	opened, err := s.files.openFile(file.path, file.added)
	if err != nil {
		return err
	}
	defer opened.release()
	result, err := opened.reader.Check(ctx, segment.CheckOptions{BuildsIndex: true})
	if err != nil {
		return err
	}
	if result.UploadPrefix == nil {
		file.run, err = opened.reader.BuildIndexRun()
	} else {
		file.run, _, err = segment.SplitUpload(bytes.NewReader(result.UploadPrefix))
	}
	return err
}

// proveUpload replaces what the sender has stated of file by what the store computes.
func (s *Store) proveUpload(ctx context.Context, file *newFile) error {
	if err := s.checker.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.checker.slots.Release(1)
	if err := s.decodeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.decodeSlots.Release(1)
	opened, err := s.files.openFile(file.path, file.added)
	if err != nil {
		return err
	}
	defer opened.release()
	if err := s.checker.checkContent(ctx, opened.reader); err != nil {
		return err
	}
	if file.run, err = opened.reader.BuildIndexRun(); err != nil {
		return err
	}
	if s.options.Digests == nil {
		return nil
	}
	if _, isDifferent := (receiptProver{s.options.Digests, s.options.Watermark}).compareDigests(file.receipt); !isDifferent {
		return nil
	}
	// Other meta may come from an honest worker, so the leader must see and reject it. But the file may be forged to have
	// the ID of a segment that this store once held, and that mark would make the next start serve it.
	s.marks.Invalidate()
	return s.FlushMarks()
}

// compareWithHeld returns nil if the store holds an intact segment with receipt, and ErrNotHeld if it has none of that range.
func (s *Store) compareWithHeld(receipt *chain.Receipt) error {
	held := s.table.findExact(receipt.Range)
	if held == nil {
		return ErrNotHeld
	}
	// The whole file is checked, since the sender drops its intact copy after the acknowledgement.
	heldReceipt, err := s.validate(held, io.Discard)
	switch {
	case errors.Is(err, ErrNotHeld): // it was damaged and is quarantined
		return err
	case err != nil:
		return localdisk.WriteError{Err: err}
	case !heldReceipt.Equal(receipt):
		return &ConflictError{Range: receipt.Range}
	}
	return nil
}

// publish reports false without an error if the store holds the same content already.
func (s *Store) publish(file *newFile) (bool, error) {
	receipt, added := file.receipt, file.added
	rangeMutex := s.getRangeMutex(receipt.Range)
	for {
		rangeMutex.Lock()
		if !s.Holds(receipt.Range) {
			break
		}
		rangeMutex.Unlock()
		if err := s.compareWithHeld(receipt); !errors.Is(err, ErrNotHeld) {
			return false, err
		}
	}
	defer rangeMutex.Unlock()
	// An equal segment may have been marked or deleted during this upload, which drops their common ID.
	if added.isUpload && !s.WasReceived(added.id) {
		s.received.add(added.id)
	}

	path := s.files.getPath(added)
	err := s.files.renameDurably(file.path, path)
	if err == nil {
		s.index.SetStitched(added.id, added.isStitched.Load())
		err = s.index.Add(added.id, file.run)
	}
	if err != nil {
		_ = s.options.FS.Rename(path, file.path) // if it remains, it is a complete segment
		return false, localdisk.WriteError{Err: err}
	}
	s.table.add(added, func() protocol.SegmentChange {
		s.checksums.unsaved.add(added, file.checksums)
		return s.describeAddition(added, receipt)
	})
	if s.table.segmentSize.IsFull(receipt.Range) {
		s.lastFullAddition.Store(new(time.Now()))
	}
	if !added.isCurrentFormat.Load() {
		s.hasUncheckedFormat.Store(true)
	}
	return true, nil
}
