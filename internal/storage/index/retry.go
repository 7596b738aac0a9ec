package index

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
)

const (
	minRetryDelay = maxRetryDelay / 60
	maxRetryDelay = vfs.RecoveryTimeout
)

// retryState is the exponential backoff of work that keeps failing.
type retryState struct{ failureCount int }

func (r *retryState) increaseDelay() time.Duration {
	r.failureCount++
	return wait.ComputeBackoff(minRetryDelay, maxRetryDelay, r.failureCount)
}

// spaceError reports a file that was not started, because the free space is below its size.
type spaceError struct{ requiredBytes int64 }

func (e spaceError) Error() string {
	return fmt.Sprintf("%v: it resumes once %s is free", syscall.ENOSPC, humanize.IBytes(uint64(e.requiredBytes)))
}

func (spaceError) Unwrap() error { return syscall.ENOSPC }

// checkSpace returns a spaceError unless sizeBytes are free. If the free space is unknown, the write decides.
func (x *Index) checkSpace(sizeBytes int64) error {
	if freeBytes, err := x.options.FS.GetFreeBytes(x.options.Directory); err == nil && freeBytes < uint64(sizeBytes) {
		return spaceError{sizeBytes}
	}
	return nil
}

// computeOutputBytes estimates the files of a merge from above. Its run is no larger than
// the inputs, apart from the rows of the segments and the rounding of blocks.
func (m mergeInputs) computeOutputBytes() int64 { return m.sizeBytes + computeParityBytes(m.sizeBytes) }

// GetRequiredBytes returns the free space that the next merge of every tier needs. It is
// about the size of a small index, and at most 13 GiB for an index of any size.
func (x *Index) GetRequiredBytes() int64 { return x.requiredBytes.Load() }

// waitForMergeRetry reports the failure of a merge until the next attempt is due: once outputBytes are
// free, and if the attempt has cost more than a look at the free space, after a backoff.
func (x *Index) waitForMergeRetry(tier int, outputBytes int64, cause error) {
	// The path of the output differs in each attempt, so a stall keeps one message only without it.
	err := fmt.Errorf("merge index files in %s: %w", x.options.Directory, cause)
	if errno, isErrno := errors.AsType[syscall.Errno](cause); isErrno && !errors.As(cause, new(spaceError)) {
		err = fmt.Errorf("merge index files in %s: %w", x.options.Directory, errno)
	}
	x.options.Logger.Error("merge index runs", "error", cause)
	deadline := time.Now()
	x.mutex.Lock()
	if retry := x.mergeRetries[tier]; !errors.As(cause, new(spaceError)) {
		deadline = deadline.Add(retry.increaseDelay())
		x.mergeRetries[tier] = retry
	}
	if tier == memoryTier {
		x.flushError = err
		x.changed.Broadcast()
	}
	x.mutex.Unlock()
	for isWaiting := true; isWaiting; {
		if x.options.ReportStall != nil {
			x.options.ReportStall(err)
		}
		isWaiting = wait.Sleep(x.ctx, minRetryDelay) && (time.Now().Before(deadline) || x.checkSpace(outputBytes) != nil)
	}
}
