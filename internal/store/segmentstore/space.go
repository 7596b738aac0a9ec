package segmentstore

import (
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/storeclient"
)

const (
	// reservedBytes stays free for the digest log and other small files, beside the space of the next index merges.
	reservedBytes = 8 << 20
	// minFullDuration paces the attempts under a quota, which the free space does not show.
	minFullDuration = 500 * time.Millisecond
)

// Space is the condition of the disk.
type Space struct {
	FreeBytes uint64
	// FullError, while not nil, is the error of every Put. It matches storeclient.ErrDiskFull or vfs.ErrBlocked.
	FullError error
	FullSince time.Time
}

type spaceState struct {
	mutex        sync.Mutex
	fullError    error
	fullSince    time.Time
	refusedBytes int64 // the size of the segment that did not fit
}

// GetSpace returns the condition of the disk. A full disk accepts segments
// again once the segment that did not fit would.
func (s *Store) GetSpace() Space {
	freeBytes, err := s.options.FS.GetFreeBytes(s.options.Directory)
	if watchdog, isWatched := s.options.FS.(*vfs.Watchdog); isWatched {
		if since, blockage := watchdog.GetBlockage(); blockage != nil {
			return Space{FreeBytes: freeBytes, FullSince: since,
				FullError: fmt.Errorf("the disk of %s does not respond, and uploads resume once it does: %w", s.options.Directory, blockage)}
		}
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	if err == nil && freeBytes >= s.computeRequiredBytes(s.space.refusedBytes) && time.Since(s.space.fullSince) >= minFullDuration {
		s.space.fullError = nil
	}
	return Space{FreeBytes: freeBytes, FullError: s.space.fullError, FullSince: s.space.fullSince}
}

// computeRequiredBytes returns the free space from which a file of sizeBytes may be written.
func (s *Store) computeRequiredBytes(sizeBytes int64) uint64 {
	return uint64(max(sizeBytes, 0) + reservedBytes + s.index.GetRequiredBytes())
}

// GetSpareBytes returns the free space that is not reserved, or 0 if it is unknown.
func (s *Store) GetSpareBytes() int64 {
	freeBytes, _ := s.options.FS.GetFreeBytes(s.options.Directory)
	return int64(freeBytes - min(freeBytes, s.computeRequiredBytes(0)))
}

func (s *Store) checkSpace(sizeBytes int64) error {
	if space := s.GetSpace(); space.FullError != nil {
		return space.FullError
	}
	// If the free space is unknown, the write decides.
	if freeBytes, err := s.options.FS.GetFreeBytes(s.options.Directory); err == nil && freeBytes < s.computeRequiredBytes(sizeBytes) {
		return s.markFull(sizeBytes, fmt.Errorf("%s free", humanize.IBytes(freeBytes)))
	}
	return nil
}

func (s *Store) markFull(sizeBytes int64, cause error) error {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.refusedBytes, s.space.fullSince = sizeBytes, time.Now()
	s.space.fullError = fmt.Errorf("%w: no space left in %s (%w); the next segment and the index need %s, and uploads resume once that is free",
		storeclient.ErrDiskFull, s.options.Directory, cause, humanize.IBytes(s.computeRequiredBytes(sizeBytes)))
	return s.space.fullError
}
