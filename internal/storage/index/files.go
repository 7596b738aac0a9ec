package index

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const runFileSuffix = ".run"

// run is a run of an Index, in memory or in a file.
type run struct {
	*runReader
	file     io.Closer // nil in memory
	path     string
	segments []SegmentID
	span     chain.Range // contains every segment

	parityMutex wait.Mutex // held to write the parity file

	referenceCount atomic.Int64
	ownedLedgers
	// isMerging is true while the run is an input of a merge; guarded by Index.mutex.
	isMerging bool
	// failingSince is when reads began to fail without showing damage, or zero; guarded by Index.mutex.
	failingSince time.Time
	// hasFailed is true if parity cannot restore a part, or the failure has outlasted unreadableTimeout; guarded by Index.mutex.
	hasFailed bool
}

// needsRebuild reports whether the run stays only until its segments have new runs.
func (r *run) needsRebuild() bool { return r.isOutdated() || r.hasFailed }

func newRun(reader *runReader, segments []SegmentID) *run {
	created := &run{runReader: reader, segments: segments, span: chain.Range{First: math.MaxUint32}}
	for _, id := range segments {
		created.span = chain.Range{First: min(created.span.First, id.Range.First), Last: max(created.span.Last, id.Range.Last)}
	}
	created.referenceCount.Store(1)
	return created
}

func (r *run) release() {
	if r.referenceCount.Add(-1) == 0 && r.file != nil {
		_ = r.file.Close() // opened for reading
	}
}

func (r *run) String() string {
	if r.file == nil {
		return fmt.Sprintf("index run of segment %s", r.span)
	}
	return "index file " + r.path
}

// openFiles assigns each segment to the newest file that lists it, and deletes
// the other files. A merge's output is newer than its inputs, so this completes
// a merge that was interrupted before it deleted them.
// It returns the runs that have no parity file.
func (x *Index) openFiles() (unprotected []*run, _ error) {
	creationError := x.options.FS.MkdirAll(x.options.Directory)
	names, err := x.options.FS.List(x.options.Directory)
	if err = cmp.Or(creationError, err); err != nil {
		if _, isUnreadable := vfs.FindUnreadablePath(err); !isUnreadable {
			return nil, err
		}
		x.reportDamage(fmt.Errorf("the index is being rebuilt: %w", err))
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		path := filepath.Join(x.options.Directory, name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, runFileSuffix), 16, 64)
		if err != nil {
			runName, isParity := strings.CutSuffix(name, paritySuffix)
			if strings.HasSuffix(name, vfs.TemporarySuffix) || (isParity && !slices.Contains(names, runName)) {
				x.removeFile(path)
			}
			continue
		}
		x.nextFileNumber = max(x.nextFileNumber, number+1)
		opened, err := x.openFile(path, x.reportDamage)
		if isDamage(err) {
			x.reportDamage(fmt.Errorf("index file %s is being rebuilt: %w", path, err))
			x.removeRunFiles(path)
			continue
		}
		if err != nil { // A later Open deletes the file if newer ones cover its segments.
			x.options.Logger.Warn("rebuilding the runs of an unreadable index file", "path", path, "error", err)
			continue
		}
		hasSegment := false
		for _, id := range opened.segments {
			owner, isMember := x.segments[id]
			if owner == nil && (isMember || (x.options.adoptsSegment != nil && x.options.adoptsSegment(id))) {
				x.segments[id] = opened
				hasSegment = true
			}
		}
		if !hasSegment {
			opened.release()
			x.removeRunFiles(path)
			continue
		}
		x.runs = append(x.runs, opened)
		if !slices.Contains(names, name+paritySuffix) {
			unprotected = append(unprotected, opened)
		}
	}
	x.resetCoverage()
	return unprotected, nil
}

func (x *Index) openFile(path string, reportRepair func(error)) (*run, error) {
	file, err := x.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, segments, err := openProtectedRun(file, sizeBytes, &parityFile{fs: x.options.FS, runPath: path, reportRepair: reportRepair})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := newRun(reader, segments)
	opened.file, opened.path = file, path
	return opened, nil
}

// createFile durably publishes the run that write produces. Only then may the
// caller delete the files that it replaces.
func (x *Index) createFile(number uint64, write func(io.Writer) error) (created *run, err error) {
	path := filepath.Join(x.options.Directory, fmt.Sprintf("%016x%s", number, runFileSuffix))
	if err = x.options.FS.MkdirAll(x.options.Directory); err == nil {
		err = x.publishParity(path, func(parity io.Writer) error {
			return vfs.Publish(x.options.FS, path, func(file io.Writer) error { return write(io.MultiWriter(file, parity)) })
		})
	}
	if err == nil {
		created, err = x.openFile(path, x.reportDamage)
	}
	if err != nil {
		x.removeRunFiles(path)
	}
	return created, err
}

func (x *Index) publishParity(runPath string, writeRun func(io.Writer) error) error {
	return vfs.Publish(x.options.FS, runPath+paritySuffix, func(file io.Writer) error { return writeParity(file, writeRun) })
}

// createParity writes the parity file of an existing run. It only logs a failure: the run is usable without it, and Scrub tries again.
func (x *Index) createParity(protected *run) {
	protected.parityMutex.Lock()
	defer protected.parityMutex.Unlock()
	if !x.isCurrent(protected) {
		return
	}
	err := x.checkSpace(computeParityBytes(protected.sizeBytes))
	if err == nil {
		err = x.publishParity(protected.path, func(output io.Writer) error { return protected.copyContent(x.ctx, output) })
	}
	switch {
	case x.ctx.Err() != nil:
	case !x.isCurrent(protected): // A merge has replaced it.
		x.removeFile(protected.path + paritySuffix)
	case err != nil:
		x.options.Logger.Warn("write index parity file", "path", protected.path, "error", err)
	}
}

func (x *Index) isCurrent(current *run) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Contains(x.runs, current)
}

func (x *Index) removeRunFiles(path string) {
	x.removeFile(path)
	x.removeFile(path + paritySuffix)
}

// removeFile only logs a failure: the next Open deletes a file that covers nothing.
func (x *Index) removeFile(path string) {
	if err := x.options.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		x.options.Logger.Warn("remove index file", "path", path, "error", err)
	}
}
