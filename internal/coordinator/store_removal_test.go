package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// startPendingRemoval drains store-a, and keeps the voters from committing its removal.
func (n *testNode) startPendingRemoval(stores []*fakeStore) {
	stopStores(stores[0]) // It returns with one unstitched segment, whose copy delays the drain.
	stores[0].addReceipts(listReceipts(5, 5)...)
	stores[0].start()
	n.waitForMembers("store-a", "store-b", "store-c")
	require.NoError(n.T, n.drainStore("store-a"))
	setRecordsStuck(true, stores...)
	upload(listReceipts(5, 5), stores[1:]...)
	time.Sleep(quietDuration)
}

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
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			n.options.TrustedHashes = slices.Insert(n.options.TrustedHashes, 1, newTrueAnchor(70))
			n.restart()
			upload(listReceipts(0, 0), stores[1:]...)
			n.waitForWatermark(63)
			n.changeSettings(protocol.SettingsChange{Replicas: test.replicaCount})
			for _, store := range stores {
				store.update(func() { store.ignoresCopies = true })
			}
			n.startPendingRemoval(stores)
			receipts := []*chain.Receipt{newReceipt(64, test.lastLedger)}
			upload(receipts, stores[:test.replicaCount]...)
			time.Sleep(quietDuration)
			if test.hasFailover {
				n.restart()
			}
			if test.isCancelled {
				time.AfterFunc(quietDuration, func() { setRecordsStuck(false, stores...) })
				require.NoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
				n.waitForWatermark(test.lastLedger)
				n.waitForMembers("store-a", "store-b", "store-c")
				return
			}
			setRecordsStuck(false, stores...)
			if test.hasFailover {
				// The removal was not committed, or it was. In neither case may a ledger be reported whose only copy has left.
				time.Sleep(lateDuration)
				if status := n.waitForWatermark(63); status.SyncedLedger == nil {
					t.Fatalf("expected a copy of every ledger up to the watermark, actual %+v", status)
				}
				upload(receipts, stores[1:]...)
				n.waitForMembers("store-b", "store-c")
				n.waitForWatermark(test.lastLedger)
				return
			}
			n.waitForMembers("store-b", "store-c")
			n.requireWatermark(63)
			upload(receipts, stores[1:]...)
			n.waitForWatermark(test.lastLedger)
		})
	}
}

func TestPendingRemovalKeepsAStoreThatHasTheLastCopies(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		n.changeSettings(protocol.SettingsChange{Replicas: 1})
		for _, store := range stores {
			store.update(func() { store.ignoresCopies = true })
		}
		upload(listReceipts(0, 0), stores[0])
		n.waitForWatermark(63)
		require.NoError(t, n.drainStore("store-a"))
		setRecordsStuck(true, stores...)
		upload(listReceipts(0, 0), stores[1])
		time.Sleep(quietDuration) // The removal is proposed.
		stopStores(stores[1])
		clear(stores[1].receipts)
		stores[1].start()
		time.Sleep(quietDuration)
		setRecordsStuck(false, stores...)
		time.Sleep(lateDuration)
		if status := n.requireWatermark(63); len(status.Stores) != 3 || !status.Stores[0].Draining || status.SyncedLedger == nil {
			t.Fatalf("expected the draining store-a and a copy of every ledger, actual %+v", status)
		}
		upload(listReceipts(0, 0), stores[1])
		n.waitForMembers("store-b", "store-c")
	})
}

// The new leader finds a committed removal, and cannot know that the other copy was lost before that commit ended.
func TestRemovedStoreWithTheLastCopiesIsNamedAndRestoresThem(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		n.changeSettings(protocol.SettingsChange{Replicas: 1})
		for _, store := range stores {
			store.update(func() { store.ignoresCopies = true })
		}
		upload(listReceipts(0, 0), stores[0])
		n.waitForWatermark(63)
		require.NoError(t, n.drainStore("store-a"))
		upload(listReceipts(0, 0), stores[1])
		n.waitForMembers("store-b", "store-c")
		stopStores(stores[0], stores[1])
		clear(stores[1].receipts)
		stores[0].isDrained = false
		n.restart()
		startStores(stores[0], stores[1])
		if status := n.waitForProblem(protocol.PartyCluster, "store store-a was drained, but may hold"); status.SyncedLedger != nil {
			t.Fatalf("synced_ledger: expected null, actual %d", *status.SyncedLedger)
		}
		time.Sleep(lateDuration)
		stores[0].update(func() {
			if stores[0].isDrained {
				t.Error("store-a holds the last copy, and was told that it may be stopped")
			}
		})
		n.addStore("store-a")
		n.waitForStatus("every ledger has a copy", func(status *protocol.Status) bool { return status.SyncedLedger != nil })
	})
}

func TestDrainKeepsAStoreWhoseCopiesWereLostAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		n.changeSettings(protocol.SettingsChange{Replicas: 1})
		upload(listReceipts(0, 1), stores[0])
		n.waitForWatermark(127)
		for _, store := range stores {
			store.update(func() { store.ignoresCopies = true })
		}
		require.NoError(t, n.drainStore("store-a"))
		upload(listReceipts(0, 0), stores[1])
		time.Sleep(quietDuration)
		stores[1].wipeDisk()
		stores[1].start()
		n.waitForProblem(protocol.PartyLocalDisk, "store store-b has returned without")
		upload(listReceipts(1, 1), stores[1])
		if status := n.requireWatermark(127); len(status.Stores) != 3 || status.SyncedLedger == nil {
			t.Fatalf("expected the draining store-a and a copy of every ledger, actual %+v", status)
		}
		upload(listReceipts(0, 0), stores[1])
		n.waitForMembers("store-b", "store-c")
	})
}

func TestDrainedNameIsReusedOnlyByCommand(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		drained := stores[2]
		drained.wipeDisk()
		drained.isRecordStuck = true
		drained.start()
		n.waitForMembers("store-a", "store-b", "store-c")
		require.NoError(t, n.drainStore("store-c"))
		n.waitForMembers("store-a", "store-b")

		n.restart()
		drained.wipeDisk()
		drained.isRecordStuck, drained.isDrained = false, false
		drained.start()
		testutil.WaitUntil(t, "the next leader has answered store-c", func() (isDrained bool) {
			drained.update(func() { isDrained = drained.isDrained })
			return isDrained
		})
		n.waitForMembers("store-a", "store-b")
		n.addStore("store-c")
		n.waitForMembers("store-a", "store-b", "store-c")
	})
}

// The drained store and the coordinator commit the removal. The change of the voters also needs the other store, whose record is stuck.
func TestStatusListsADrainedStoreWhileItVotes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 1}}))
		upload(listReceipts(0, 1), stores[0])
		n.waitForWatermark(127)
		time.Sleep(lateDuration)
		stores[0].update(func() { stores[0].isRecordStuck = true })
		require.NoError(t, n.drainStore("store-b"))
		testutil.WaitUntil(t, "the removal is proposed", func() bool { return !new(stores[1].getRecord()).IsMember("store-b") })
		time.Sleep(2 * protocol.HeartbeatInterval)
		status := n.waitForStatus("a status", func(*protocol.Status) bool { return true })
		if len(status.Stores) != 2 {
			t.Fatalf("expected store-b among the stores, actual %+v", status.Stores)
		}
		stores[0].update(func() { stores[0].isRecordStuck = false })
		status = n.waitForStatus("store-b is not listed", func(status *protocol.Status) bool { return len(status.Stores) == 1 })
		if slices.Contains(status.Voters, "store store-b") {
			t.Fatalf("expected no vote of store-b, actual %v", status.Voters)
		}
	})
}
