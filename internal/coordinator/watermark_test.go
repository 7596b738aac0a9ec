package coordinator

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestWatermarkWaitsForAMajorityOfRecords(t *testing.T) {
	n, stores := newTestNode(t, 3)
	for _, s := range stores[1:] {
		s.update(func() { s.isRecordStuck = true })
	}
	upload(listReceipts(0, 1), stores[0], stores[1])
	testutil.WaitUntil(t, "one store has the record", func() bool { return stores[0].getRecord().Watermark.Ledger == 127 })
	n.requireWatermark(0)
	stores[2].update(func() { stores[2].isRecordStuck = false })
	if status := n.waitForWatermark(127); status.StateHash != newBoundary(127).StateHash {
		t.Fatalf("state hash: expected %s, actual %s", newBoundary(127).StateHash, status.StateHash)
	}
}

func TestWatermarkWaitsForEveryReplicaAndPassesNoGap(t *testing.T) {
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
}

func TestEmptyOrOldCatalogIsRebuiltFromTheStores(t *testing.T) {
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores[0], stores[1])
			n.waitForWatermark(127)
			directory := filepath.Join(t.TempDir(), "empty")
			if name == "old" {
				directory = n.copyCatalog()
			}
			upload(listReceipts(2, 4), stores[1], stores[2])
			before := n.waitForWatermark(319)
			n.restart(directory)
			if after := n.requireWatermark(319); after.Epoch <= before.Epoch || after.ContentDigest != before.ContentDigest {
				t.Fatalf("expected an epoch above %d and digest %s, actual %d and %s", before.Epoch, before.ContentDigest, after.Epoch, after.ContentDigest)
			}
			upload(listReceipts(5, testSegmentCount-1), stores[0], stores[2])
			n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
		})
	}
}

// The watermark is on two of three stores. One of them is wiped and the other is late.
func TestOldCatalogAndAWipedStoreWaitForTheLateStore(t *testing.T) {
	n, stores := newTestNode(t, 3)
	testutil.WaitUntil(t, "every store has a record", func() bool { return stores[2].getRecord().Epoch > 0 })
	directory := n.copyCatalog()
	_ = stores[2].stop()
	upload(listReceipts(0, 1), stores[0], stores[1])
	n.waitForWatermark(127)
	_ = stores[1].stop()
	stores[0].wipeDisk()
	n.restart(directory)
	stores[0].start()
	stores[2].start()
	n.requireUnavailable(unknownStoreGrace+2*time.Second, "not [store-b]")
	stores[1].start()
	n.requireWatermark(127)
}

func TestOldCatalogLearnsTheStoresThatJoinedInItsEpoch(t *testing.T) {
	n, stores := newTestNode(t, 1)
	n.options.Stores = 3
	n.restart("")
	directory := n.copyCatalog()
	stores = append(stores, n.startStore("store-b"), n.startStore("store-c"))
	testutil.WaitUntil(t, "the first store knows the others", func() bool {
		return len(stores[0].getRecord().Members) == 3 && stores[0].getRecord().PreviousMembers == nil
	})
	_ = stores[0].stop()
	upload(listReceipts(0, 1), stores[1])
	n.waitForWatermark(127)
	_, _ = stores[1].stop(), stores[2].stop()
	n.options.Stores = 1
	n.restart(directory)
	stores[0].start()
	n.requireUnavailable(2*time.Second, "not [store-b store-c]")
	stores[1].start()
	stores[2].start()
	n.requireWatermark(127)
}

func TestLateStoreWithAHigherEpochStartsANewLeadership(t *testing.T) {
	n, stores := newTestNode(t, 1)
	late := n.newStore("store-b")
	late.record.NodeID, late.record.Epoch = stores[0].getRecord().NodeID, 7
	late.start()
	n.waitForStatus("the epoch is above the late store's", func(status *protocol.Status) bool { return status.Epoch > 7 })
}

func TestColdStartWithAStoreDownContinuesAfterShortSegmentsAndADrain(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload([]*chain.Receipt{newReceipt(1, 10)}, stores[0], stores[2])
	n.waitForWatermark(10)
	_ = stores[2].stop()
	n.options.StoreTimeout, n.options.ReplacesSettings = 2*testTimeout, true
	n.restart("")
	n.requireUnavailable(0, "not [store-c]")
	upload(append([]*chain.Receipt{newReceipt(11, 63)}, listReceipts(1, testSegmentCount-1)...), stores[0], stores[1])
	worker := n.startWorker("worker", nil)
	if n.requireUnavailable(lateDuration, "not [store-c]"); len(worker.listLeases()) > 0 {
		t.Fatalf("expected no lease during the cold start, actual %+v", worker.listLeases())
	}
	requireNoError(t, n.drainStore("store-c"))
	n.waitForWatermark(511)
}

func TestWipedOnlyStoreIsRepairedBelowAnUnchangedWatermark(t *testing.T) {
	n, stores := newTestNode(t, 1)
	upload(listReceipts(0, testSegmentCount-1), stores[0])
	before, worker := n.waitForWatermark(511), n.startWorker("worker", nil)
	stores[0].wipeDisk()
	stores[0].start()
	n.waitForProblem(protocol.PartyLocalDisk, "store store-a has returned without 8 of its segments")
	all := chain.Range{First: 1, Last: 511}
	if status := n.requireWatermark(511); status.State != protocol.StateRepairing || !slices.Equal(status.UnavailableRanges, []chain.Range{all}) {
		t.Fatalf("expected repairing %s, actual %s %v", all, status.State, status.UnavailableRanges)
	}
	worker.waitForLease(t, all)
	upload(listReceipts(0, testSegmentCount-1), stores[0])
	after := n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	if after.ContentDigest != before.ContentDigest {
		t.Fatalf("content digest: expected %s, actual %s", before.ContentDigest, after.ContentDigest)
	}
}

func TestSegmentDeletedWhileEverythingIsStoppedIsBlamedOnTheDisk(t *testing.T) {
	n, stores := newTestNode(t, 1)
	upload(listReceipts(0, 2), stores[0])
	n.waitForWatermark(191)
	_ = stores[0].stop()
	delete(stores[0].receipts, testSegmentSize.Range(1))
	n.restart("")
	stores[0].start()
	n.waitForProblem(protocol.PartyLocalDisk, "starting with ledgers 64..127")
	upload(listReceipts(3, 3), stores[0])
	n.requireWatermark(191)
}

func TestConflictingContentIsNeverStitched(t *testing.T) {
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
}

func TestSegmentFromAnotherStateIsDeleted(t *testing.T) {
	n, stores := newTestNode(t, 1)
	receipts := listReceipts(0, 1)
	receipts[1].Start.StateHash[31] = 1
	upload(receipts, stores[0])
	n.waitForProblem(protocol.PartyReplay, "starts from state hash")
	testutil.WaitUntil(t, "the segment is deleted", func() bool { return stores[0].countSegments() == 1 })
	n.waitForWatermark(63)
}
