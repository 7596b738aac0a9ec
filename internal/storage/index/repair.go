package index

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"ledgersync/internal/storage/vfs"
)

// unreadableTimeout is how long the reads of a file fail before a replacement is built.
const unreadableTimeout = vfs.RecoveryTimeout

// isDamage tells wrong or deleted content from a failed read, which may succeed later.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

func (x *Index) reportDamage(err error) {
	if x.options.ReportDamage != nil {
		x.options.ReportDamage(err)
	} else {
		x.options.Logger.Error("index file is damaged", "error", err)
	}
}

// handleReadError handles a failed read of a run that parity has not restored, and returns cause
// with the name of the run. The segments of a damaged run, or of one whose errors persist, are
// reloaded in the background. Meanwhile the run answers from its intact blocks, unless it no longer opens.
func (x *Index) handleReadError(failed *run, cause error) error {
	err := fmt.Errorf("read %s: %w", failed, cause)
	isLost := isDamage(cause) && !x.canReopen(failed)
	x.mutex.Lock()
	var isRebuilding bool
	switch {
	case x.ctx.Err() != nil || !slices.Contains(x.runs, failed):
	case isLost:
		for id, owner := range x.segments {
			if owner == failed {
				x.segments[id] = nil
			}
		}
		x.resetCoverage()
		x.retireRun(failed)
		x.hasLostRun.Store(true)
		isRebuilding = true
	case failed.hasFailed:
	case isDamage(cause), !failed.failingSince.IsZero() && time.Since(failed.failingSince) > unreadableTimeout:
		failed.hasFailed, isRebuilding = true, true
	case failed.failingSince.IsZero():
		failed.failingSince = time.Now()
	}
	if isRebuilding {
		// A run in memory came from its segment, so an immediate reload could loop.
		x.reloadRetry = retryState{}
		x.startReload(failed.file == nil)
	}
	x.mutex.Unlock()
	if isRebuilding {
		x.reportDamage(fmt.Errorf("%s is being rebuilt: %w", failed, cause))
	}
	return err
}

// canReopen reports whether the path of a run still has a file with an intact directory.
func (x *Index) canReopen(current *run) bool {
	if current.file == nil {
		return false
	}
	reopened, err := x.openFile(current.path, x.reportDamage)
	if err == nil {
		reopened.release()
	}
	return !isDamage(err)
}

// Scrub rereads every run and parity file from its path and verifies all checksums. It repairs
// each damaged or deleted one or starts its rebuild, and returns their errors. It writes
// what it has read to sink, which sets the pace and fails only when ctx has ended.
func (x *Index) Scrub(ctx context.Context, sink io.Writer) error {
	x.mutex.Lock()
	runs := slices.Clone(x.runs)
	x.mutex.Unlock()
	var failures []error
	for _, current := range runs {
		failures = append(failures, x.scrubRun(ctx, current, sink))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return errors.Join(failures...)
}

// scrubRun holds a file only while it reads it, so that a slow scrub does not keep the space of merged inputs.
func (x *Index) scrubRun(ctx context.Context, current *run, sink io.Writer) error {
	var firstRepair, err error
	reopened := current
	if current.file != nil {
		if reopened, err = x.openFile(current.path, func(cause error) {
			if firstRepair == nil {
				firstRepair = cause
				x.reportDamage(cause)
			}
		}); err == nil {
			defer reopened.release()
			if reopened.salt != current.salt {
				err = newCorruptionError("another index file has replaced it")
			}
		}
	}
	if err == nil {
		err = verifyRun(ctx, reopened, sink)
	}
	if ctx.Err() != nil || !x.isCurrent(current) { // A merge deletes its inputs.
		return firstRepair
	}
	if err != nil {
		return x.handleReadError(current, err)
	}
	x.mutex.Lock()
	current.failingSince = time.Time{}
	x.mutex.Unlock()
	if current.file == nil {
		return nil
	}
	if err = reopened.verifyParity(ctx, sink); err != nil {
		x.createParity(current)
	}
	if !errors.Is(err, ErrCorrupt) { // A full disk or a crash may have left the file without parity.
		return firstRepair
	}
	err = fmt.Errorf("parity file of %s is written again: %w", current, err)
	x.reportDamage(err)
	return errors.Join(firstRepair, err)
}

func verifyRun(ctx context.Context, current *run, sink io.Writer) error {
	var scan *cursor
	if current.rulesVersion >= firstPackedVersion {
		scan = newColumnCursor(current.runReader)
	} else {
		scan = newCursor(current.runReader, true)
	}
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
