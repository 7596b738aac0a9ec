package store_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
)

func TestNewStoreRetriesItsIdentityWithinOneSession(t *testing.T) {
	runInBubble(t, testNewStoreRetriesItsIdentityWithinOneSession)
}

func testNewStoreRetriesItsIdentityWithinOneSession(t *testing.T) {
	options := newMemoryOptions("store")
	fileSystem := options.FS.(*memfs.FS)
	var attemptCount atomic.Int32
	fileSystem.SetFault(func(_, path string) error {
		if strings.HasSuffix(path, "identity.json.tmp") {
			attemptCount.Add(1)
			return syscall.EIO
		}
		return nil
	})
	s := newCluster(t).launchStore(options)
	var session *sessionView
	var initialCount int32
	s.waitForView("it repeats the write in a session that has reported the failure", func(view *sessionView) bool {
		if session != view && view.lastReport.Disk.HasInitializationFailure {
			session, initialCount = view, attemptCount.Load()
		}
		return session == view && attemptCount.Load() > initialCount
	})
	s.waitForDiskProblem("input/output error")

	fileSystem.SetFault(nil)
	s.waitForView("the inventory is complete", func(view *sessionView) bool {
		return view.isComplete && !view.lastReport.Disk.HasInitializationFailure
	})
	s.uploadRanges(newChain(t, 1), segmentSize.Range(0))
	s.waitForSegments(segmentSize.Range(0))
}
