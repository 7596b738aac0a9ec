package coordinator

import (
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestUploadDuringAStoreRemovalIsNotStitched(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount             int
		lastLedger               chain.Sequence
		hasFailover, isCancelled bool
	}{
		"one replica":     {replicaCount: 1, lastLedger: 127},
		"two replicas":    {replicaCount: 2, lastLedger: 127},
		"short segment":   {replicaCount: 1, lastLedger: 70},
		"failover":        {replicaCount: 1, lastLedger: 127, hasFailover: true},
		"cancelled drain": {replicaCount: 1, lastLedger: 127, isCancelled: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			if !test.lastLedger.IsCheckpoint() {
				n.options.TrustedHashes = append(n.options.TrustedHashes, chain.Anchor{Ledger: test.lastLedger, Hash: newBoundary(test.lastLedger).HeaderHash})
				n.restart("")
			}
			upload(listReceipts(0, 0), stores[1:]...)
			n.waitForWatermark(63)
			n.waitForStatus("every store is connected", func(status *protocol.Status) bool {
				return len(status.Stores) == 3 && !slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return !store.Connected })
			})
			n.waitForMembers(stores[2], "store-a", "store-b", "store-c")
			requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: test.replicaCount}}))
			for _, store := range stores {
				store.update(func() { store.ignoresCopies = true })
			}

			// store-a and store-b commit the drain, but the removal also needs store-c.
			stores[2].update(func() { stores[2].isRecordStuck = true })
			requireNoError(t, n.drainStore("store-a"))
			testutil.WaitUntil(t, "the removal starts", func() bool {
				record := stores[1].getRecord()
				return len(record.Members) == 2 && len(record.Draining) == 1
			})
			receipts := []*chain.Receipt{newReceipt(64, test.lastLedger)}
			upload(receipts, stores[:test.replicaCount]...)
			if test.hasFailover {
				epoch := stores[0].getRecord().Epoch
				n.restart("")
				testutil.WaitUntil(t, "store-a follows the new leader", func() bool { return stores[0].getRecord().Epoch > epoch })
			} else {
				n.waitForStatus("the leader knows the upload", func(status *protocol.Status) bool { return status.Stores[0].Segments == 1 })
			}
			if test.isCancelled {
				requireNoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
			}
			stores[2].update(func() { stores[2].isRecordStuck = false })
			if !test.isCancelled {
				n.waitForMembers(stores[1], "store-b", "store-c")
				n.requireWatermark(63)
				upload(receipts, stores[1:]...)
			}
			n.waitForWatermark(test.lastLedger)
		})
	}
}

func TestPendingRemovalKeepsAStoreThatHasTheLastCopies(t *testing.T) {
	n, stores := newTestNode(t, 3)
	requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 1}}))
	upload(listReceipts(0, 0), stores[0])
	n.waitForWatermark(63)

	// store-b receives the copy, and store-c delays the commit of the removal.
	stores[2].update(func() { stores[2].isRecordStuck, stores[2].copyFailure = true, "write failed" })
	requireNoError(t, n.drainStore("store-a"))
	testutil.WaitUntil(t, "the removal starts", func() bool { return len(stores[1].getRecord().Members) == 2 })
	stores[1].wipeDisk()
	stores[1].ignoresCopies = true
	stores[1].start()
	n.waitForProblem(protocol.PartyLocalDisk, "store store-b has returned without")
	stores[2].update(func() { stores[2].isRecordStuck = false })
	testutil.WaitUntil(t, "the change of the members ends", func() bool {
		record := stores[1].getRecord()
		return len(record.Members) == 2 && len(record.PreviousMembers) == 0
	})
	if status := n.requireWatermark(63); len(status.Stores) != 3 {
		t.Fatalf("expected the draining store-a, actual %+v", status.Stores)
	}

	stopStores(stores[1])
	stores[1].ignoresCopies = false
	stores[1].start()
	n.waitForStatus("store-a has left", func(status *protocol.Status) bool { return len(status.Stores) == 2 })
	if count := stores[1].countSegments(); count != 1 {
		t.Fatalf("segments of store-b: expected 1, actual %d", count)
	}
}

func TestDrainedStoreWithoutARecordStaysDrainedUnderALaterLeader(t *testing.T) {
	n, stores := newTestNode(t, 3)
	n.waitForMembers(stores[2], "store-a", "store-b", "store-c")
	drained := stores[2]
	drained.wipeDisk()
	drained.isRecordStuck = true
	drained.start()
	testutil.WaitUntil(t, "the leader admits store-c", func() (wasAdmitted bool) {
		drained.update(func() { wasAdmitted = drained.wasAdmitted })
		return wasAdmitted
	})
	testutil.WaitUntil(t, "the drain is accepted", func() bool { return n.drainStore("store-c") == nil })
	testutil.WaitUntil(t, "store-c is drained", func() bool { return slices.Contains(stores[0].getRecord().Drained, "store-c") })

	epoch := stores[0].getRecord().Epoch
	n.restart("")
	testutil.WaitUntil(t, "the next leader has answered store-c", func() (isAnswered bool) {
		drained.update(func() { isAnswered = drained.unpublished != nil && drained.unpublished.Epoch > epoch })
		return isAnswered
	})
	drained.update(func() {
		if record := drained.unpublished; !slices.Contains(record.Drained, "store-c") {
			t.Errorf("drained stores: expected [store-c], actual %v with the members %v", record.Drained, record.Members)
		}
	})

	drained.wipeDisk()
	drained.isRecordStuck = false
	drained.start()
	n.waitForMembers(stores[0], "store-a", "store-b", "store-c")
}
