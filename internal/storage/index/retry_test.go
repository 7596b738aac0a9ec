package index

import (
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestMergeThatCannotWriteBacksOffAndReportsItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		writeError      error // nil for a disk that shows no free space
		maxAttemptCount int64
		resumeDelay     time.Duration
	}{
		"full disk": {nil, 0, minRetryDelay},
		"quota":     {syscall.EDQUOT, 16, maxRetryDelay},
		"EIO":       {syscall.EIO, 16, maxRetryDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, segments := memfs.New(), listTestSegments(flushRunCount)
			x := openTestIndex(t, fileSystem, nil)
			defer x.Close()
			var attemptCount atomic.Int64
			var stall atomic.Pointer[error]
			x.options.ReportStall = func(err error) { stall.Store(&err) }
			fileSystem.SetFault(func(operation, path string) error {
				if operation == "write" && strings.HasSuffix(path, vfs.TemporarySuffix) {
					attemptCount.Add(1)
					return test.writeError
				}
				return nil
			})
			if test.writeError == nil {
				fileSystem.SetCapacity(100)
			}
			for _, id := range segments {
				require.NoError(t, x.Add(id, buildTestRun(id)))
			}
			time.Sleep(10 * time.Minute)
			stall.Store(nil)
			time.Sleep(2 * minRetryDelay)
			if err := stall.Load(); attemptCount.Load() > test.maxAttemptCount || err == nil || (!errors.Is(*err, test.writeError) && !vfs.IsDiskFull(*err)) {
				t.Errorf("%s: expected at most %d attempts and a present cause, actual %d and %v", name, test.maxAttemptCount, attemptCount.Load(), err)
			}
			checkIndex(t, x, segments)
			fileSystem.SetFault(nil)
			fileSystem.SetCapacity(math.MaxInt64)
			time.Sleep(test.resumeDelay)
			if synctest.Wait(); !x.hasOneRun() {
				t.Errorf("%s: the merge has not resumed after %s", name, test.resumeDelay)
			}
		})
	}
}

func TestLoadOfAnUnreadableSegmentBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loadCount atomic.Int64
		x, err := Open(Options{FS: memfs.New(), Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), LoadRun: func(SegmentID) ([]byte, error) {
			loadCount.Add(1)
			return nil, syscall.EIO
		}}, listTestSegments(1))
		require.NoError(t, err)
		defer x.Close()
		if time.Sleep(10 * time.Minute); loadCount.Load() < 10 || loadCount.Load() > 16 {
			t.Errorf("expected 10 to 16 loads in 10 minutes, actual %d", loadCount.Load())
		}
	})
}

// TestMergesOfATerabyteStayWithinTheirBounds runs the merge policy on sizes alone.
func TestMergesOfATerabyteStayWithinTheirBounds(t *testing.T) {
	newFile := func(sizeBytes int64) *run {
		return &run{runReader: &runReader{salt: 1, sizeBytes: sizeBytes, rulesVersion: KeyRulesVersion}, file: io.NopCloser(nil)}
	}
	for _, flushBytes := range []int64{32 << 20, 100 << 20, 255 << 20} {
		var runs []*run
		for totalBytes := int64(0); totalBytes < 1<<40; totalBytes += flushBytes {
			runs = append(runs, newFile(flushBytes))
			var requiredBytes int64
			for _, inputs := range selectMergeInputs(runs) {
				if requiredBytes += inputs.computeOutputBytes(); inputs.isFull {
					runs = append(slices.DeleteFunc(runs, func(r *run) bool { return slices.Contains(inputs.runs, r) }), newFile(inputs.sizeBytes))
				}
			}
			if requiredBytes > 13<<30 || runs[len(runs)-1].sizeBytes > maxMergeBytes || int64(len(runs)) > 2*mergeFanIn+totalBytes/(maxMergeBytes/2) {
				t.Fatalf("after %d bytes: %d files, the newest of %d bytes, and %d required bytes", totalBytes, len(runs), runs[len(runs)-1].sizeBytes, requiredBytes)
			}
		}
	}
}
