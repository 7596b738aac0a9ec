package reader

import (
	"crypto/rand"
	"path/filepath"
	"time"

	"ledgersync/internal/platform/spill"
	"ledgersync/internal/storage/vfs"
)

// spillTimeout bounds an operation on a temporary file. It is well below the time for which a request waits for memory.
const spillTimeout = 2500 * time.Millisecond

// newSpillFS returns fileSystem with spillTimeout. The store's own watchdog may let callers
// wait for a blocked disk, but a request that spills holds query memory meanwhile.
func newSpillFS(fileSystem vfs.FS) vfs.FS {
	watchdog := vfs.NewWatchdog(fileSystem)
	watchdog.SetTimeout(spillTimeout, func() bool { return true })
	return watchdog
}

// CreateTemporaryFile implements spill.Disk.
func (r *Reader) CreateTemporaryFile() (spill.File, error) {
	path := filepath.Join(r.options.Directory, "spill-"+rand.Text()+vfs.TemporarySuffix)
	file, err := r.spillFS.Create(path)
	if err != nil {
		return nil, err
	}
	if err := r.spillFS.Remove(path); err != nil { // No crash leaves the content behind.
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// GetSpareBytes returns the disk space that the store does not reserve, or 0 before it has opened its segments.
func (r *Reader) GetSpareBytes() int64 {
	if local := r.local.Load(); local != nil {
		return local.segments.GetSpareBytes()
	}
	return 0
}
