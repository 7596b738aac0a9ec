package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// A copy that fails a check leaves the inventory, so that it is replaced, but its
// file moves to the quarantine directory. It is deleted from there only when a verified
// replacement is durable, and it returns to the inventory if it passes a later check.
const (
	quarantineDirectoryName = "quarantine"
	// unreadableTimeout is how long the reads of a segment fail before it is replaced.
	unreadableTimeout = vfs.RecoveryTimeout
)

// isDamage tells wrong or deleted content from a failed read, which may succeed later.
func isDamage(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errForeignFile)
}

// damageError reports a segment that a read found damaged. It matches ErrNotHeld.
type damageError struct{ message string }

func (e *damageError) Error() string { return e.message }
func (e *damageError) Unwrap() error { return ErrNotHeld }

// handleReadError returns err, the result of a read of held, unless it shows damage. Then
// it quarantines held and returns a damageError, or ErrNotHeld if held was removed before or is foreign.
func (s *Store) handleReadError(held *entry, err error) error {
	if errors.Is(err, errForeignFile) {
		s.removeForeignEntry(held)
		return ErrNotHeld
	}
	if isDamage(err) {
		return s.quarantine(held, err)
	}
	if s.files.isUnreadable(held, err) {
		isFirst := s.suspects.addFailing(held)
		if isFirst {
			s.problems.report(nil, fmt.Errorf("reads of the local disk fail, and no file was removed: %w", err))
		}
	}
	return err
}

func (s *Store) quarantine(held *entry, cause error) error {
	damage := &damageError{
		fmt.Sprintf("segment %s is damaged on the local disk and is being replaced: %s: %v", held.id.Range, s.files.getPath(held), cause),
	}
	isRemoved := s.remove(held, func(path string) error {
		err := s.files.moveFile(path, s.files.getQuarantinePath(held.getName()))
		if err == nil {
			s.suspects.addQuarantined(held)
		}
		return err
	})
	if !isRemoved {
		return ErrNotHeld
	}
	s.problems.report(&held.id.Range, damage)
	return damage
}

func (s *Store) loadQuarantine() {
	names, err := vfs.ListIfExists(s.options.FS, s.files.getQuarantinePath(""))
	for _, file := range parseNames(names) {
		s.suspects.addQuarantined(file)
	}
	if err != nil {
		s.problems.report(nil, fmt.Errorf("quarantined segments are not checked again: %w", err))
	}
}

// RecheckSuspects rereads the segments whose reads have failed. isReplaced reports
// whether verified copies of a range are durable on enough stores.
func (s *Store) RecheckSuspects(ctx context.Context, isReplaced func(chain.Range) bool) {
	failing, quarantined := s.suspects.listSuspects()
	for held, since := range failing {
		if ctx.Err() != nil {
			return
		}
		_, err := s.validate(held, io.Discard)
		if s.files.isUnreadable(held, err) && time.Since(since) > unreadableTimeout {
			err = s.quarantine(held, err)
		}
		if err == nil || errors.Is(err, ErrNotHeld) {
			s.suspects.removeFailing(held)
		}
	}
	s.announceOmitted()
	for _, file := range quarantined {
		if ctx.Err() != nil {
			return
		}
		if time.Now().Before(file.nextCheck) {
			continue
		}
		file.nextCheck = time.Now().Add(min(time.Since(file.since)/4, unreadableTimeout))
		s.recheckQuarantined(ctx, file.entry, isReplaced)
	}
}

func (s *Store) recheckQuarantined(ctx context.Context, file *entry, isReplaced func(chain.Range) bool) {
	path := s.files.getQuarantinePath(file.getName())
	if err := s.adoptFile(ctx, path, file); err != nil {
		mayBeLastCopy := s.files.mayExist(path) && !s.holdsIntactCopy(file.id) && !isReplaced(file.id.Range)
		if mayBeLastCopy {
			return
		}
	}
	rangeMutex := s.getRangeMutex(file.id.Range) // so that no replacement is quarantined under this name meanwhile
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	isCurrent := s.suspects.removeQuarantined(file)
	if isCurrent {
		_ = s.options.FS.Remove(path) // otherwise the next Open lists it again
	}
}

// holdsIntactCopy reports whether the segment of id, or a stitched one that covers it, is intact. Any other may have rejected content.
func (s *Store) holdsIntactCopy(id chain.SegmentID) bool {
	held := s.table.findByID(id)
	if held == nil {
		held = s.table.find(ScopeStitched, id.Range.First, func(held chain.Range) bool { return held.Covers(id.Range) })
	}
	if held == nil {
		return false
	}
	_, err := s.validate(held, io.Discard)
	return err == nil
}

// adoptFile adds the segment file at path, which is not a member, if it passes every check.
// It also returns nil if the store holds an intact copy already.
func (s *Store) adoptFile(ctx context.Context, path string, file *entry) error {
	opened, err := s.files.openFile(path, file)
	if err != nil {
		return err
	}
	defer opened.release()
	checksums, err := s.checker.proveContent(ctx, opened.reader)
	if err != nil {
		return err
	}
	for checkpoint := file.id.Range.First.Checkpoint(); checkpoint <= file.id.Range.Last; checkpoint += chain.CheckpointLedgers {
		if _, err := s.checker.checkMerges(ctx, opened.reader, checkpoint); err != nil {
			return err
		}
	}
	if err := opened.file.Sync(); err != nil { // An operator may just have copied it.
		return err
	}
	run, err := opened.reader.BuildIndexRun()
	if err == nil {
		added := &entry{id: file.id, sizeBytes: file.sizeBytes}
		added.isStitched.Store(file.isStitched.Load())
		_, err = s.publish(&newFile{path: path, added: added, receipt: &opened.reader.Info().Receipt, run: run, checksums: checksums})
	}
	return err
}
