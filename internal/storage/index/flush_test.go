package index

import (
	"fmt"
	"path/filepath"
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

// addAndSettle adds each segment once the goroutines of x are blocked. It requires a synctest bubble.
func addAndSettle(t *testing.T, x *testIndex, segments []SegmentID) {
	t.Helper()
	for _, id := range segments {
		require.NoError(t, x.Add(id, buildTestRun(id)))
		synctest.Wait()
	}
}

func TestSlowFlushesRunConcurrentlyUpToTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, segments := memfs.New(), listTestSegments((maxFlushCount+2)*flushRunCount)
		x := openTestIndex(t, fileSystem, nil)
		defer x.Close()
		var startedCount atomic.Int64
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "sync" && strings.HasSuffix(path, runFileSuffix+vfs.TemporarySuffix) {
				time.Sleep(time.Duration(10-startedCount.Add(1)) * time.Second) // The first flush ends last.
			}
			return nil
		})
		addAndSettle(t, x, segments)
		require.EqualValues(t, maxFlushCount, startedCount.Load())
		checkIndex(t, x, segments)

		x.waitUntilIdle()
		require.Len(t, x.runs, maxFlushCount+1, "expected one file for each flush, and one for the runs that waited")
		checkIndex(t, x, segments)

		require.NoError(t, x.Close())
		reopened := openTestIndex(t, fileSystem, segments)
		defer reopened.Close()
		require.Zero(t, reopened.loadCount.Load())
		checkIndex(t, reopened, segments)
	})
}

func TestSuccessfulFlushKeepsTheErrorOfAConcurrentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, segments := memfs.New(), listTestSegments(flushRunCount+maxMemoryRunCount+1)
		x := openTestIndex(t, fileSystem, nil)
		defer x.Close()
		firstMayEnd := make(chan struct{})
		fileSystem.SetFault(func(operation, path string) error {
			if operation != "sync" || !strings.HasSuffix(path, runFileSuffix+vfs.TemporarySuffix) {
				return nil
			}
			switch filepath.Base(path)[:16] {
			case fmt.Sprintf("%016x", 0):
				<-firstMayEnd
			case fmt.Sprintf("%016x", 1):
				return syscall.EIO
			}
			return nil
		})
		addAndSettle(t, x, segments[:2*flushRunCount])
		close(firstMayEnd)
		synctest.Wait()

		last := segments[len(segments)-1]
		addAndSettle(t, x, segments[2*flushRunCount:len(segments)-1])
		require.ErrorIs(t, x.Add(last, buildTestRun(last)), syscall.EIO)

		x.waitUntilIdle()
		require.NoError(t, x.flushError)
		require.NoError(t, x.Add(last, buildTestRun(last)))
		checkIndex(t, x, segments)
	})
}
