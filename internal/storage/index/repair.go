package index

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

const loadConcurrency = 8

func (x *Index) reportDamage(err error) {
	x.options.Logger.Error("rebuilding a damaged index run from its segments", "error", err)
	if x.options.ReportDamage != nil {
		x.options.ReportDamage(err)
	}
}

// discardRun drops a run that cannot be read and reloads its segments in the
// background. It returns cause with the name of the run.
func (x *Index) discardRun(damaged *run, cause error) error {
	err := fmt.Errorf("read %s: %w", damaged, cause)
	x.mutex.Lock()
	isCurrent := x.ctx.Err() == nil && slices.Contains(x.runs, damaged)
	if isCurrent {
		var covered []SegmentID
		for id, owner := range x.segments {
			if owner == damaged {
				x.segments[id] = nil
			} else if owner != nil {
				covered = append(covered, id)
			}
		}
		x.coverage = newCoverage(covered)
		x.retireRun(damaged)
		// A run in memory came from its segment, so an immediate reload could loop.
		x.startReload(damaged.file == nil)
	}
	x.mutex.Unlock()
	if isCurrent {
		x.reportDamage(err)
	}
	return err
}

func (x *Index) listUncoveredSegments() []SegmentID {
	var uncovered []SegmentID
	for id, owner := range x.segments {
		if owner == nil {
			uncovered = append(uncovered, id)
		}
	}
	slices.SortFunc(uncovered, func(a, b SegmentID) int { return compareRanges(a.Range, b.Range) })
	return uncovered
}

// startReload loads uncovered segments in the background until none is left.
func (x *Index) startReload(isDelayed bool) {
	if x.isReloading || len(x.listUncoveredSegments()) == 0 {
		return
	}
	x.isReloading = true
	x.background.Go(func() {
		if isDelayed && !x.waitForRetry() {
			return
		}
		x.loadUncoveredSegments()
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.isReloading = false
		x.startReload(true)
	})
}

// loadUncoveredSegments calls LoadRun once for each segment without a run.
func (x *Index) loadUncoveredSegments() {
	x.mutex.Lock()
	uncovered := x.listUncoveredSegments()
	x.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for _, id := range uncovered {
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
