package segmentstore

import (
	"fmt"
	"sync"
	"sync/atomic"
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
	// reservationStepBytes is what a file of unknown size reserves at a time.
	reservationStepBytes = 1 << 20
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
	// unwrittenBytes is the sum of the reservations, less what they have written.
	unwrittenBytes atomic.Int64
	// writeFailure is the last failed write other than for lack of space, or nil once a probe has succeeded.
	writeFailure atomic.Pointer[error]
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
	// The leader sends no uploads to a store with little space, so a failed one cannot be the only sign.
	if err == nil && freeBytes < reservedBytes && !s.isFull() {
		_ = s.markFull(0, fmt.Errorf("%s free", humanize.IBytes(freeBytes))) // It is returned below.
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	if err == nil && freeBytes >= s.computeRequiredBytes(s.space.refusedBytes) && time.Since(s.space.fullSince) >= minFullDuration {
		s.space.fullError = nil
	}
	return Space{FreeBytes: freeBytes, FullError: s.space.fullError, FullSince: s.space.fullSince}
}

func (s *Store) isFull() bool {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.fullError != nil
}

// computeRequiredBytes returns the free space from which a file of sizeBytes may be written.
func (s *Store) computeRequiredBytes(sizeBytes int64) uint64 {
	return uint64(max(sizeBytes, 0) + reservedBytes + s.space.unwrittenBytes.Load() + s.index.GetRequiredBytes())
}

// GetSpareBytes returns the free space that is not reserved, or 0 if it is unknown.
func (s *Store) GetSpareBytes() int64 {
	freeBytes, _ := s.options.FS.GetFreeBytes(s.options.Directory)
	return int64(freeBytes - min(freeBytes, s.computeRequiredBytes(0)))
}

// reservation is the space of one file that is being written. Without it, files that each fit would together fill the
// disk, fail, free their space and be admitted again. Its methods belong to one goroutine.
type reservation struct {
	store                                  *Store
	sizeBytes, admittedBytes, writtenBytes int64
	// waitForWrite, if not nil, ends a write in the background. Until then its bytes count both as reserved and as used.
	waitForWrite func() error
}

// reserveSpace admits a file of sizeBytes, which is at most 0 if it is unknown. Unless it fails, the caller must call release.
func (s *Store) reserveSpace(sizeBytes int64) (*reservation, error) {
	if space := s.GetSpace(); space.FullError != nil {
		return nil, space.FullError
	}
	r := &reservation{store: s}
	return r, r.grow(max(sizeBytes, 0))
}

func (r *reservation) grow(addedBytes int64) error {
	s := r.store
	s.space.unwrittenBytes.Add(addedBytes)
	// If the free space is unknown, the write decides.
	freeBytes, err := s.options.FS.GetFreeBytes(s.options.Directory)
	if freeBytes < s.computeRequiredBytes(0) && r.waitForWrite != nil {
		_ = r.waitForWrite() // Its error is sticky.
		freeBytes, err = s.options.FS.GetFreeBytes(s.options.Directory)
	}
	if err == nil && freeBytes < s.computeRequiredBytes(0) {
		s.space.unwrittenBytes.Add(-addedBytes)
		return s.markFull(r.sizeBytes+addedBytes, fmt.Errorf("%s free", humanize.IBytes(freeBytes)))
	}
	r.sizeBytes += addedBytes
	return nil
}

// Write counts data as written, and grows the reservation if data exceeds it.
func (r *reservation) Write(data []byte) (int, error) {
	byteCount, err := admissionWriter{r}.Write(data)
	r.markWritten(byteCount)
	return byteCount, err
}

// admitBytes grows the reservation if byteCount more bytes exceed it.
func (r *reservation) admitBytes(byteCount int) error {
	r.admittedBytes += int64(byteCount)
	if missingBytes := r.admittedBytes - r.sizeBytes; missingBytes > 0 {
		return r.grow(max(missingBytes, min(r.sizeBytes, reservationStepBytes)))
	}
	return nil
}

// admissionWriter is the reservation of a file whose writer buffers, and therefore calls markWritten itself.
type admissionWriter struct{ space *reservation }

func (w admissionWriter) Write(data []byte) (int, error) {
	if err := w.space.admitBytes(len(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (r *reservation) markWritten(byteCount int) {
	r.writtenBytes += int64(byteCount)
	r.store.space.unwrittenBytes.Add(-int64(byteCount))
}

func (r *reservation) release() { r.store.space.unwrittenBytes.Add(r.writtenBytes - r.sizeBytes) }

func (s *Store) markFull(sizeBytes int64, cause error) error {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	if s.space.fullError != nil { // Concurrent writes fail together, and the largest must fit before any is repeated.
		sizeBytes = max(sizeBytes, s.space.refusedBytes)
	}
	s.space.refusedBytes, s.space.fullSince = sizeBytes, time.Now()
	s.space.fullError = fmt.Errorf("%w: no space left in %s (%w); the next segment and the index need %s, and uploads resume once that is free",
		storeclient.ErrDiskFull, s.options.Directory, cause, humanize.IBytes(s.computeRequiredBytes(sizeBytes)))
	return s.space.fullError
}
