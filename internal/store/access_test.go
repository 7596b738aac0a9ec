package store_test

import (
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func TestCopyToADiskWithBlockedReadsFails(t *testing.T) {
	runInBubble(t, testCopyToADiskWithBlockedReadsFails)
}

func testCopyToADiskWithBlockedReadsFails(t *testing.T) {
	stores, isResumed := newCluster(t).startStores(2), make(chan struct{})
	defer close(isResumed)
	stores[0].uploadRanges(newChain(t, 1), segmentSize.Range(0))
	stores[1].options.FS.(*memfs.FS).SetFault(func(operation, _ string) error {
		if operation == "read" {
			<-isResumed
		}
		return nil
	})
	request := protocol.CopyRequest{Range: segmentSize.Range(0), Sources: []protocol.Member{stores[0].Member}}
	stores[1].requestCopies(request)
	stores[1].waitForView("the copy has failed", func(view *sessionView) bool {
		return len(view.copied) > 0 && view.copied[0].Failure != "" && view.lastReport.Disk.HasBlockedWrite
	})
}

func TestStoreReportsThePeersThatItCannotReach(t *testing.T) {
	runInBubble(t, testStoreReportsThePeersThatItCannotReach)
}

func testStoreReportsThePeersThatItCannotReach(t *testing.T) {
	stores := newCluster(t).startStores(2)
	stores[0].reader.SetStores(append(listStores(stores...), protocol.StoreInfo{Member: protocol.Member{Name: "moved", Address: stores[1].Address}, Connected: true}))
	stores[0].waitForView("it names the peer", func(view *sessionView) bool {
		report, _ := stores[0].reader.DescribePeers()
		return slices.Equal(report.Reached, []protocol.Member{stores[1].Member}) &&
			slices.ContainsFunc(view.lastReport.Problems, func(problem protocol.Problem) bool {
				return strings.Contains(problem.Message, "cannot reach store moved")
			})
	})
}
