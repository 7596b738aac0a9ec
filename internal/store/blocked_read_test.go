package store_test

import (
	"strings"
	"sync"
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
)

func TestBlockedReadIsReportedWhileItLasts(t *testing.T) {
	runInBubble(t, testBlockedReadIsReportedWhileItLasts)
}

func testBlockedReadIsReportedWhileItLasts(t *testing.T) {
	source, ledgers, c := newChain(t, 1), segmentSize.Range(0), newCluster(t)
	s := c.startStore(newMemoryOptions("store"))
	content := source.WriteSegment(t, ledgers)
	testutil.WaitUntilWithin(t, testTimeout, "the upload succeeds", func() bool { return s.upload(content) == nil })
	released := make(chan struct{})
	releaseReads := sync.OnceFunc(func() { close(released) })
	s.options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
		if operation == "read" && strings.HasSuffix(path, ".segment") {
			<-released
		}
		return nil
	})
	var reads sync.WaitGroup
	defer reads.Wait()
	defer releaseReads()
	reads.Go(func() { s.reader.CheckSegments(t.Context(), ledgers) })
	s.waitForDiskProblem("the disk of /store does not respond to a read")
	s.waitForView("HasBlockedRead is true", func(view *sessionView) bool { return view.lastReport.Disk.HasBlockedRead })
	releaseReads()
	s.waitForView("the problem has ended", func(view *sessionView) bool {
		return !view.lastReport.Disk.HasBlockedRead && len(view.lastReport.Problems) == 0
	})
}
