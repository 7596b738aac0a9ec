package coordinator

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestWatermarkWaitsForAMajorityOfRecords(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		n.disk.SetFault(func(string, string) error { return syscall.EIO })
		setRecordsStuck(true, stores[1:]...)
		upload(listReceipts(0, 1), stores[0], stores[1])
		for range 10 {
			if status, err := n.getStatus(time.Second); err == nil && status.Watermark > 0 {
				t.Fatalf("watermark: expected 0, actual %d", status.Watermark)
			}
			time.Sleep(quietDuration)
		}
		setRecordsStuck(false, stores[2])
		if status := n.waitForWatermark(127); status.StateHash != newBoundary(127).StateHash {
			t.Fatalf("state hash: expected %s, actual %s", newBoundary(127).StateHash, status.StateHash)
		}
	})
}

func TestWatermarkWaitsUntilMostStoresCanServeIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		for _, store := range stores[1:] {
			store.update(func() { store.ignoresPrepare = true })
		}
		receipts := listReceipts(0, 1)
		upload(receipts[:1], stores[0], stores[1])
		stores[0].waitForStitched(receipts[0])
		n.requireWatermark(0)
		stores[1].update(func() { stores[1].ignoresPrepare = false })
		upload(receipts[1:], stores[0], stores[1])
		n.waitForWatermark(127)
		stores[1].update(func() {
			if !stores[1].marks[receipts[1].GetSegmentID()] || len(stores[1].digests) != 2 {
				t.Errorf("expected the marks and 2 digests, actual %v and %d", stores[1].marks, len(stores[1].digests))
			}
		})
	})
}

func TestWatermarkWaitsForEveryReplicaAndPassesNoGap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[1])
		upload(listReceipts(2, 2), stores[0], stores[1])
		n.waitForWatermark(63)
		n.requireWatermark(63)
		upload(listReceipts(1, 1), stores[0])
		n.waitForWatermark(191)
		if count := stores[0].countSegments() + stores[1].countSegments() + stores[2].countSegments(); count != 6 {
			t.Fatalf("copies when the watermark passed: expected 6, actual %d", count)
		}
	})
}

func TestEmptyOrOldCoordinatorIsRebuiltFromTheStores(t *testing.T) {
	for _, name := range []string{"empty", "old"} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores[0], stores[1])
			n.waitForWatermark(127)
			disk := memfs.New()
			if name == "old" {
				disk = copyDisk(t, n.disk)
			}
			upload(listReceipts(2, 4), stores[1], stores[2])
			before := n.waitForWatermark(319)
			n.restartOn(disk)
			if after := n.requireWatermark(319); after.Epoch <= before.Epoch || after.ContentDigest != before.ContentDigest {
				t.Fatalf(
					"expected an epoch above %d and digest %s, actual %d and %s",
					before.Epoch,
					before.ContentDigest,
					after.Epoch,
					after.ContentDigest,
				)
			}
			upload(listReceipts(5, testSegmentCount-1), stores[0], stores[2])
			n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
		})
	}
}

func TestWipedOnlyStoreIsRepairedBelowAnUnchangedWatermark(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, testSegmentCount-1), stores[0])
		before, worker := n.waitForWatermark(511), n.startWorker("worker", nil)
		stores[0].wipeDisk()
		stores[0].start()
		n.waitForProblem(protocol.PartyLocalDisk, "store store-a has returned without 8 of its segments")
		all := chain.Range{First: 1, Last: 511}
		if status := n.requireWatermark(
			511,
		); status.State != protocol.StateRepairing ||
			!slices.Equal(status.UnavailableRanges, []chain.Range{all}) {
			t.Fatalf("expected repairing %s, actual %s %v", all, status.State, status.UnavailableRanges)
		}
		if actual := n.waitForWatermark(511).SyncedLedger; actual != nil {
			t.Fatalf("synced ledger during the repair: expected none, actual %d", *actual)
		}
		worker.waitForLease(t, all)
		upload(listReceipts(0, testSegmentCount-1), stores[0])
		after := n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
		if after.SyncedLedger == nil || *after.SyncedLedger != 511 {
			t.Fatalf("synced ledger after the repair: expected 511, actual %v", after.SyncedLedger)
		}
		if after.ContentDigest != before.ContentDigest {
			t.Fatalf("content digest: expected %s, actual %s", before.ContentDigest, after.ContentDigest)
		}
	})
}

func TestSegmentDeletedWhileEverythingIsStoppedIsBlamedOnTheDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 2), stores[0])
		n.waitForWatermark(191)
		_ = stores[0].stop()
		delete(stores[0].receipts, testSegmentSize.Range(1))
		n.restart()
		stores[0].start()
		n.waitForProblem(protocol.PartyLocalDisk, "starting with ledgers 64..127")
		upload(listReceipts(3, 3), stores[0])
		n.requireWatermark(191)
	})
}

func TestConflictingContentIsNeverStitched(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		other := listReceipts(1, 1)
		other[0].CheckpointDigests[0][31] = 1
		upload(listReceipts(1, 1), stores[0])
		upload(other, stores[1])
		n.waitForProblem(protocol.PartyReplay, "both are deleted")
		testutil.WaitUntil(t, "both copies are deleted", func() bool { return stores[0].countSegments()+stores[1].countSegments() == 0 })
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		upload(listReceipts(1, 1), stores...)
		before := n.waitForWatermark(127)

		upload(other, stores[1])
		if after := n.waitForProblem(protocol.PartyReplay, "the stitched one is kept"); after.ContentDigest != before.ContentDigest {
			t.Fatalf("content digest: expected %s, actual %s", before.ContentDigest, after.ContentDigest)
		}
	})
}

func TestSegmentFromAnotherStateIsDeleted(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		receipts := listReceipts(0, 1)
		receipts[1].Start.StateHash[31] = 1
		upload(receipts, stores[0])
		n.waitForProblem(protocol.PartyReplay, "starts from state hash")
		testutil.WaitUntil(t, "the segment is deleted", func() bool { return stores[0].countSegments() == 1 })
		n.waitForWatermark(63)
	})
}
