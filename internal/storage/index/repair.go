package index

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxForegroundLoads bounds the runs that Open waits for. It exceeds those that a restart loses from memory.
	maxForegroundLoads = 256
	// unreadableTimeout is how long the reads of a file fail before a replacement is built.
	unreadableTimeout = time.Minute
)

// isDamage tells wrong or deleted content from a failed read, which may succeed later.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

func (x *Index) reportDamage(err error) {
	x.options.Logger.Error("rebuilding a damaged index run from its segments", "error", err)
	if x.options.ReportDamage != nil {
		x.options.ReportDamage(err)
	}
}

// discardRun handles a failed read of a run, and returns cause with the name of the
// run. A damaged run is dropped, and its segments are reloaded in the background.
// After any other error the run stays; if the error persists, until it is replaced.
func (x *Index) discardRun(failed *run, cause error) error {
	err := fmt.Errorf("read %s: %w", failed, cause)
	x.mutex.Lock()
	var isRebuilding bool
	switch {
	case x.ctx.Err() != nil || !slices.Contains(x.runs, failed):
	case isDamage(cause):
		for id, owner := range x.segments {
			if owner == failed {
				x.segments[id] = nil
			}
		}
		x.resetCoverage()
		x.retireRun(failed)
		isRebuilding = true
	case failed.failingSince.IsZero():
		failed.failingSince = time.Now()
	case !failed.isUnreadable && time.Since(failed.failingSince) > unreadableTimeout:
		failed.isUnreadable, isRebuilding = true, true
	}
	if isRebuilding {
		// A run in memory came from its segment, so an immediate reload could loop.
		x.startReload(failed.file == nil)
	}
	x.mutex.Unlock()
	if isRebuilding {
		x.reportDamage(err)
	}
	return err
}

// needsRun reports whether a segment of owner, which may be nil, awaits LoadRun.
func needsRun(owner *run) bool { return owner == nil || owner.needsRebuild() }

// listSegments returns the segments whose run matches, in ascending order.
func (x *Index) listSegments(matches func(owner *run) bool) (segments []SegmentID) {
	for id, owner := range x.segments {
		if matches(owner) {
			segments = append(segments, id)
		}
	}
	slices.SortFunc(segments, compareSegments)
	return segments
}

// CountPendingSegments returns the number of segments whose run is not built yet.
func (x *Index) CountPendingSegments() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := len(x.segments)
	for _, current := range x.runs {
		if !current.needsRebuild() {
			count -= current.liveCount
		}
	}
	return count
}

// startReload loads runs in the background until no segment needs one.
func (x *Index) startReload(isDelayed bool) {
	if x.isReloading || len(x.listSegments(needsRun)) == 0 {
		return
	}
	x.isReloading = true
	x.background.Go(func() {
		if isDelayed && !x.waitForRetry() {
			return
		}
		x.loadRuns()
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.isReloading = false
		x.startReload(true)
	})
}

// loadRuns calls LoadRun once for each segment that needs a run. It leaves half of the cores to queries.
func (x *Index) loadRuns() {
	x.mutex.Lock()
	pending := x.listSegments(needsRun)
	x.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	for _, id := range pending {
		if x.ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			runBytes, err := x.options.LoadRun(id)
			if err != nil {
				return fmt.Errorf("load index run of segment %s: %w", id.Range, err)
			}
			return x.addRun(id, runBytes, true)
		})
	}
	if err := group.Wait(); err != nil && x.ctx.Err() == nil {
		x.options.Logger.Warn("segments remain outside the index", "error", err)
	}
}

// Scrub rereads every run from its path and verifies all checksums. It starts
// the rebuild of each damaged or deleted one, and returns their errors. It writes
// what it has read to sink, which sets the pace and fails only when ctx has ended.
func (x *Index) Scrub(ctx context.Context, sink io.Writer) error {
	snapshot := x.Acquire()
	defer snapshot.Release()
	var failures []error
	for _, current := range snapshot.runs {
		err := x.verifyRun(ctx, current, sink)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		x.mutex.Lock()
		isCurrent := slices.Contains(x.runs, current) // a merge deletes its inputs
		if err == nil {
			current.failingSince = time.Time{}
		}
		x.mutex.Unlock()
		if err != nil && isCurrent {
			failures = append(failures, x.discardRun(current, err))
		}
	}
	return errors.Join(failures...)
}

func (x *Index) verifyRun(ctx context.Context, current *run, sink io.Writer) error {
	if current.file != nil {
		reopened, err := x.openFile(current.path)
		if err != nil {
			return err
		}
		defer reopened.release()
		current = reopened
	}
	scan := newCursor(current.runReader, true)
	defer scan.release()
	isValid := scan.seekFirst()
	for windowOffset := int64(-1); isValid && ctx.Err() == nil; {
		if windowOffset != scan.windowOffset {
			windowOffset = scan.windowOffset
			_, _ = sink.Write(scan.window)
		}
		isValid = scan.moveToNextBlock()
	}
	if scan.err != nil || ctx.Err() != nil {
		return scan.err
	}
	return current.verifyFilters(sink)
}
