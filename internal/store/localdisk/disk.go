// Package localdisk tracks whether a store's disk accepts another file: its free
// space, the reservations of the files that are being written, and its failed writes.
package localdisk

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/storage/vfs"
)

// Options configures a Disk.
type Options struct {
	FS        vfs.FS
	Directory string // the store's directory
	// GetIndexBytes returns the space that the next index merges need.
	GetIndexBytes func() int64
	// ReportFailure receives each failed write. It must not block.
	ReportFailure func(error)
}

// Disk is the condition of one store's disk. It is safe for concurrent use.
type Disk struct {
	options        Options
	temporaryCount atomic.Uint64
	// unwrittenBytes is the sum of the reservations, less what they have written.
	unwrittenBytes atomic.Int64
	// writeFailure is the last failed write other than for lack of space, or nil once a probe has succeeded.
	writeFailure atomic.Pointer[error]

	mutex        sync.Mutex
	fullError    error
	fullSince    time.Time
	refusedBytes int64 // the size of the file that did not fit
}

// New returns a Disk without reservations or failures.
func New(options Options) *Disk { return &Disk{options: options} }

// NewTemporaryName returns a file name that no other call returns.
func (d *Disk) NewTemporaryName() string {
	return fmt.Sprint(d.temporaryCount.Add(1), vfs.TemporarySuffix)
}
