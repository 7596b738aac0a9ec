package store_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
)

func TestStoreStartsWithUnreadableDigests(t *testing.T) {
	runInBubble(t, testStoreStartsWithUnreadableDigests)
}

func testStoreStartsWithUnreadableDigests(t *testing.T) {
	c := newCluster(t)
	first := c.startStores(1)[0]
	first.uploadRanges(newChain(t, 1), segmentSize.Range(0))
	first.stop()
	first.options.FS.(*memfs.FS).SetFault(func(_, path string) error {
		if filepath.Base(path) == "digests" {
			return syscall.EIO
		}
		return nil
	})
	restarted := c.startStore(first.options)
	restarted.waitForSegments(segmentSize.Range(0))
	restarted.waitForDiskProblem("read checkpoint digests")
}
