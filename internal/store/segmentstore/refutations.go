package segmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
)

// refutedFileName is an empty file that exists while Refutations has a pending removal.
const refutedFileName = "refuted"

// Refutations counts the removals of stitched segments with false content that no new content generation has followed.
// Any store may have cached that content. After a restart they count as one. It is safe for concurrent use.
type Refutations struct {
	// Added is notified of each removal.
	Added wait.Signal

	fileSystem   vfs.FS
	path         string
	problems     problemReporter
	pendingCount atomic.Int64
	fileMutex    wait.Mutex
}

func openRefutations(options Options) (*Refutations, error) {
	names, err := vfs.ListIfExists(options.FS, options.Directory)
	r := &Refutations{
		Added: wait.NewSignal(), fileSystem: options.FS, path: filepath.Join(options.Directory, refutedFileName), problems: options.ReportProblem,
	}
	if slices.Contains(names, refutedFileName) {
		r.pendingCount.Store(1)
	}
	return r, err
}

// CountPending returns the number of removals that Acknowledge has not covered.
func (r *Refutations) CountPending() int64 { return r.pendingCount.Load() }

// Acknowledge covers count removals, a result of CountPending after which the content generation has changed.
func (r *Refutations) Acknowledge(count int64) {
	r.pendingCount.Add(-count)
	r.updateFile()
}

// add must follow the removal from the table, and precede that of the segment's file. The report does not wait for the disk.
func (r *Refutations) add() {
	r.pendingCount.Add(1)
	r.Added.Notify()
	r.updateFile()
}

func (r *Refutations) updateFile() {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	var err error
	if r.CountPending() > 0 {
		err = vfs.WriteFile(r.fileSystem, r.path, nil)
	} else if err = r.fileSystem.Remove(r.path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err != nil {
		r.problems.report(nil, fmt.Errorf("update the mark of a refuted segment: %w", err))
	}
}
