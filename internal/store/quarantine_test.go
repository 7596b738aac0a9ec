package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func TestQuarantinedFileOutlastsAnUnmarkedSegmentOfAPeer(t *testing.T) {
	runInBubble(t, testQuarantinedFileOutlastsAnUnmarkedSegmentOfAPeer)
}

func testQuarantinedFileOutlastsAnUnmarkedSegmentOfAPeer(t *testing.T) {
	source, ledgers, c := newChain(t, 1), segmentSize.Range(0), newCluster(t)
	c.withholdsMarks.Store(true)
	options := newMemoryOptions("store")
	options.ScrubInterval = 50 * time.Millisecond
	s, peer := c.startStore(options), c.startStore(newMemoryOptions("peer"))
	s.uploadRanges(source, ledgers)
	s.stitch(source, ledgers)
	peer.uploadRanges(newOtherChain(t, 1), ledgers)
	s.sendState(protocol.StoreState{Stores: listStores(s, peer)})
	var openCount atomic.Int32
	options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
		if operation == "open" && strings.Contains(path, "/quarantine/") {
			openCount.Add(1)
		}
		return nil
	})
	flipBit(t, options.FS, s.listFiles("segments")[0], 100)
	s.waitForDiskProblem("is damaged")
	isDeleted := func() bool { return len(s.listFiles("quarantine")) == 0 }
	if s.reportReplicatedUntil(0, "several checks of the file", func() bool { return openCount.Load() > 12 || isDeleted() }); isDeleted() {
		t.Fatal("the only copy of the stitched content is deleted")
	}
	peer.apply(newDeleteCommand(t, newOtherChain(t, 1), ledgers))
	peer.waitForSegments()
	peer.uploadRanges(source, ledgers)
	peer.stitch(source, ledgers)
	s.reportReplicatedUntil(0, "the file is deleted", isDeleted)
}
