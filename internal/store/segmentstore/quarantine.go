package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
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

// suspects holds the segments whose reads have failed.
type suspects struct {
	mutex sync.Mutex
	// failingSince holds the members that gave an I/O error and no complete read since.
	failingSince map[*entry]time.Time
	// quarantined holds the files of the quarantine directory by name.
	quarantined map[string]*quarantinedFile
}

type quarantinedFile struct {
	*entry
	since, nextCheck time.Time
}

// isDamage tells wrong or deleted content from a failed read, which may succeed later.
func isDamage(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errForeignFile)
}

// isUnreadable reports whether err is a failed read of the file of held or of one of its objects.
// A caller's function may also fail with the error of another file.
func (s *Store) isUnreadable(held *entry, err error) bool {
	path, isUnreadable := vfs.FindUnreadablePath(err)
	if !isUnreadable {
		return false
	}
	object, isObject := parseObjectName(filepath.Base(path))
	return path == s.getPath(held) || isObject && held.id.Range.Contains(object.id.Checkpoint)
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
	if s.isUnreadable(held, err) {
		s.suspects.mutex.Lock()
		isFirst := len(s.suspects.failingSince) == 0
		if _, isKnown := s.suspects.failingSince[held]; !isKnown {
			s.suspects.failingSince[held] = time.Now()
		}
		s.suspects.mutex.Unlock()
		if isFirst {
			s.reportProblem(nil, fmt.Errorf("reads of the local disk fail, and no file was removed: %w", err))
		}
	}
	return err
}

func (s *Store) getQuarantinePath(name string) string {
	return filepath.Join(s.options.Directory, quarantineDirectoryName, name)
}

func (s *Store) quarantine(held *entry, cause error) error {
	damage := &damageError{fmt.Sprintf("segment %s is damaged on the local disk and is being replaced: %s: %v", held.id.Range, s.getPath(held), cause)}
	isRemoved := s.remove(held, func(path string) error {
		name := held.getName()
		err := s.options.FS.MkdirAll(s.getQuarantinePath(""))
		if err == nil {
			err = s.options.FS.Rename(path, s.getQuarantinePath(name))
		}
		if err == nil {
			s.suspects.mutex.Lock()
			defer s.suspects.mutex.Unlock()
			s.suspects.quarantined[name] = &quarantinedFile{entry: held, since: time.Now()}
		}
		return err
	})
	if !isRemoved {
		return ErrNotHeld
	}
	s.reportProblem(&held.id.Range, damage)
	return damage
}

func (s *Store) loadQuarantine() {
	s.suspects.failingSince, s.suspects.quarantined = map[*entry]time.Time{}, map[string]*quarantinedFile{}
	names, err := s.options.FS.List(s.getQuarantinePath(""))
	for _, name := range names {
		if parsed, isSegment := parseName(name); isSegment {
			s.suspects.quarantined[name] = &quarantinedFile{entry: parsed, since: time.Now()}
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportProblem(nil, fmt.Errorf("quarantined segments are not checked again: %w", err))
	}
}

func (s *Store) isQuarantined(sequence chain.Sequence) bool {
	s.suspects.mutex.Lock()
	defer s.suspects.mutex.Unlock()
	for _, file := range s.suspects.quarantined {
		if file.id.Range.Contains(sequence) {
			return true
		}
	}
	return false
}

// RecheckSuspects rereads the segments whose reads have failed. isReplaced reports
// whether verified copies of a range are durable on enough stores.
func (s *Store) RecheckSuspects(ctx context.Context, isReplaced func(chain.Range) bool) {
	s.suspects.mutex.Lock()
	failing, quarantined := maps.Clone(s.suspects.failingSince), slices.Collect(maps.Values(s.suspects.quarantined))
	s.suspects.mutex.Unlock()
	for held, since := range failing {
		if ctx.Err() != nil {
			return
		}
		_, err := s.validate(held, io.Discard)
		if s.isUnreadable(held, err) && time.Since(since) > unreadableTimeout {
			err = s.quarantine(held, err)
		}
		if err == nil || errors.Is(err, ErrNotHeld) {
			s.suspects.mutex.Lock()
			delete(s.suspects.failingSince, held)
			s.suspects.mutex.Unlock()
		}
	}
	s.announceOmitted()
	for _, file := range quarantined {
		if ctx.Err() != nil || time.Now().Before(file.nextCheck) {
			continue
		}
		file.nextCheck = time.Now().Add(min(time.Since(file.since)/4, unreadableTimeout))
		s.recheckQuarantined(ctx, file.entry, isReplaced)
	}
}

func (s *Store) recheckQuarantined(ctx context.Context, file *entry, isReplaced func(chain.Range) bool) {
	name, ledgers := file.getName(), file.id.Range
	path := s.getQuarantinePath(name)
	err := s.adoptFile(ctx, path, file)
	if err != nil && s.mayExist(path) && !s.holdsIntactCopy(file.id) && !isReplaced(ledgers) {
		return
	}
	rangeMutex := s.getRangeMutex(ledgers)
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	s.suspects.mutex.Lock()
	current := s.suspects.quarantined[name]
	isCurrent := current != nil && current.entry == file // otherwise the replacement has failed too
	if isCurrent {
		delete(s.suspects.quarantined, name)
	}
	s.suspects.mutex.Unlock()
	if isCurrent {
		_ = s.options.FS.Remove(path) // otherwise the next Open lists it again
	}
}

func (s *Store) mayExist(path string) bool {
	file, err := s.options.FS.Open(path)
	if err == nil {
		_ = file.Close() // nothing was written
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// holdsIntactCopy reports whether the segment of id, or a stitched one that covers it, is intact. Any other may have rejected content.
func (s *Store) holdsIntactCopy(id chain.SegmentID) bool {
	held := s.findExact(id.Range)
	if held == nil || held.id != id {
		held = s.findInScope(ScopeStitched, id.Range.First, func(held chain.Range) bool { return held.Covers(id.Range) })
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
	opened, err := s.openFile(path, file)
	if err != nil {
		return err
	}
	defer opened.release()
	checksums, err := s.proveContent(ctx, opened.reader)
	if err != nil {
		return err
	}
	for checkpoint := file.id.Range.First.Checkpoint(); checkpoint <= file.id.Range.Last; checkpoint += chain.CheckpointLedgers {
		if _, err := s.checkClonedMerges(ctx, opened.reader, checkpoint); err != nil {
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
		_, err = s.publish(path, &opened.reader.Info().Receipt, added, run, checksums)
	}
	return err
}
