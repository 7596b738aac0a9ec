package segmentstore

import (
	"errors"
	"fmt"
	"io/fs"

	"ledgersync/internal/stellar/chain"
)

// Delete removes the segment of id, if the store holds it. Reads in
// progress finish from the open file. The removal is not synced: a segment that
// reappears after a power loss is in the next inventory. A file of unknown origin may be another chain's, so it is set aside.
func (s *Store) Delete(id chain.SegmentID) {
	held := s.table.findByID(id)
	if held == nil {
		return
	}
	if s.hasUnknownOrigin(held) {
		s.SetAside(id)
		return
	}
	s.received.remove(held.id)
	s.remove(held, func(path string) error {
		err := s.options.FS.Remove(path)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s was already missing from the local disk", path)
		}
		return err
	})
}

// FoundDirectoryName is the directory, within the store's, of the segments that are not known
// to belong to the node. They are kept until the node has all replicas of their ledgers.
const FoundDirectoryName = "found"

// SetAside is Delete for a segment that has no replacement yet. Its file moves to FoundDirectoryName, and its objects stay.
func (s *Store) SetAside(id chain.SegmentID) {
	if held := s.table.findByID(id); held != nil {
		wasStitched := s.table.setStitched(held.id, false, s.index.SetStitched)
		if wasStitched {
			s.marks.Invalidate()
		}
		s.remove(held, func(path string) error { return s.files.moveFile(path, s.files.getFoundPath(held.getName())) })
		s.hasNewFound.Store(true)
	}
}

// TakeHasNewFound reports whether FoundDirectoryName may have gained a file since the last call.
func (s *Store) TakeHasNewFound() bool { return s.hasNewFound.Swap(false) }

// RemoveForeign is Delete for a segment of another node or chain. Its file moves to foreignDirectoryName.
func (s *Store) RemoveForeign(id chain.SegmentID) {
	if held := s.table.findByID(id); held != nil {
		s.removeForeignEntry(held)
	}
}

func (s *Store) removeForeignEntry(held *entry) {
	s.remove(held, func(path string) error {
		if held.isStitched.Load() {
			s.marks.Invalidate()
		}
		return s.Foreign.MoveFile(path)
	})
}

// remove calls dispose with the path of held, and reports whether held was still a member.
func (s *Store) remove(held *entry, dispose func(path string) error) bool {
	rangeMutex := s.getRangeMutex(held.id.Range)
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	if !s.table.isMember(held) {
		return false
	}
	s.index.Remove(held.id)
	s.table.remove(held)
	s.handles.remove(held)
	if held.isFalse.Load() && held.isStitched.Load() {
		s.Refutations.add()
	}
	if err := dispose(s.files.getPath(held)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.problems.report(&held.id.Range, fmt.Errorf("remove segment: %w", err))
	}
	return true
}
