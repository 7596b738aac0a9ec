package localdisk

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// ReservedBytes stays free for the digest log and other small files, beside the space of the next index merges.
	ReservedBytes = 8 << 20
	// minFullDuration paces the attempts under a quota, which the free space does not show.
	minFullDuration = 2 * protocol.HeartbeatInterval
)

// Space is the condition of the disk.
type Space struct {
	FreeBytes uint64
	// FullError, while not nil, is the error of every ReserveSpace. It matches storeclient.ErrDiskFull or vfs.ErrBlocked.
	FullError error
	FullSince time.Time
}

// GetSpace returns the condition of the disk. A full disk accepts segments
// again once the segment that did not fit would.
func (d *Disk) GetSpace() Space {
	freeBytes, err := d.options.FS.GetFreeBytes(d.options.Directory)
	if watchdog, isWatched := d.options.FS.(*vfs.Watchdog); isWatched {
		if since, blockage := watchdog.GetBlockage(); blockage != nil {
			return Space{FreeBytes: freeBytes, FullSince: since,
				FullError: fmt.Errorf("the disk of %s does not respond, and uploads resume once it does: %w", d.options.Directory, blockage)}
		}
	}
	if err == nil {
		d.updateFullness(freeBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Space{FreeBytes: freeBytes, FullError: d.fullError, FullSince: d.fullSince}
}

func (d *Disk) updateFullness(freeBytes uint64) {
	// The leader sends no uploads to a store with little space, so a failed one cannot be the only sign.
	if freeBytes < ReservedBytes && !d.isFull() {
		_ = d.markFull(0, fmt.Errorf("%s free", humanize.IBytes(freeBytes))) // GetSpace returns it.
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.fullSince) < minFullDuration {
		return
	}
	if freeBytes >= d.ComputeRequiredBytes(d.refusedBytes) {
		d.fullError = nil
	}
}

func (d *Disk) isFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.fullError != nil
}

// ComputeRequiredBytes returns the free space from which a file of sizeBytes may be written.
func (d *Disk) ComputeRequiredBytes(sizeBytes int64) uint64 {
	return uint64(max(sizeBytes, 0) + ReservedBytes + d.unwrittenBytes.Load() + d.options.GetIndexBytes())
}

// GetSpareBytes returns the free space that is not reserved, or 0 if it is unknown.
func (d *Disk) GetSpareBytes() int64 {
	freeBytes, _ := d.options.FS.GetFreeBytes(d.options.Directory)
	return int64(freeBytes - min(freeBytes, d.ComputeRequiredBytes(0)))
}

func (d *Disk) markFull(sizeBytes int64, cause error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fullError != nil { // Concurrent writes fail together, and the largest must fit before any is repeated.
		sizeBytes = max(sizeBytes, d.refusedBytes)
	}
	d.refusedBytes, d.fullSince = sizeBytes, time.Now()
	d.fullError = fmt.Errorf("%w: no space left in %s (%w); the next segment and the index need %s, and uploads resume once that is free",
		storeclient.ErrDiskFull, d.options.Directory, cause, humanize.IBytes(d.ComputeRequiredBytes(sizeBytes)))
	return d.fullError
}
