package reader

import (
	"crypto/rand"
	"path/filepath"

	"ledgersync/internal/platform/spill"
	"ledgersync/internal/storage/vfs"
)

// CreateTemporaryFile implements spill.Disk.
func (r *Reader) CreateTemporaryFile() (spill.File, error) {
	path := filepath.Join(r.options.Directory, "spill-"+rand.Text()+vfs.TemporarySuffix)
	file, err := r.options.FS.Create(path)
	if err != nil {
		return nil, err
	}
	if err := r.options.FS.Remove(path); err != nil { // No crash leaves the content behind.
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
