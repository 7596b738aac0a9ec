package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

// The coordinator has no record, so only the stores tell it which of them belong to the node.
func TestStoreOfAnotherNodeDoesNotEndAColdStart(t *testing.T) {
	for description, test := range map[string]struct{ name, nodeID string }{
		"name of a member": {"store-a", "other"}, "its own name": {"stranger", "other"}, "reused node_id": {"store-a", "node"},
	} {
		runSubtestInBubble(t, description, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores...)
			n.waitForWatermark(127)
			stopStores(stores...)
			foreign := n.newStore(test.name)
			foreign.host, foreign.nodeID, foreign.state = "other", test.nodeID, stores[0].state
			foreign.state.Position.Generation += 9
			foreign.state.Record.InstanceID = "other"
			foreign.state.Record.Watermark.Ledger = 500
			foreign.state.Record.Settings = protocol.NodeSettings{Revision: 9, Replicas: 1}
			upload(listReceipts(0, 3), foreign)
			n.restartEmpty()
			foreign.start()
			n.requireUnavailable(lateDuration, "store-b")
			startStores(stores[1:]...)
			n.requireUnavailable(lateDuration, "store-a")
			stopStores(foreign)
			stores[0].start()
			if status := n.requireWatermark(127); status.Replicas != 2 {
				t.Fatalf("replicas: expected 2, actual %d", status.Replicas)
			}
			if record := foreign.getRecord(); record.InstanceID != "other" || record.Watermark.Ledger != 500 || foreign.countSegments() != 4 {
				t.Fatalf("expected an unchanged foreign disk, actual %+v and %d segments", record, foreign.countSegments())
			}
		})
	}
}

func TestStoreWithTheDataTakesItsNameBackFromAnEmptyDuplicate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores[0], stores[1])
		n.waitForWatermark(127)
		duplicate := n.newStore("store-a")
		duplicate.host, duplicate.ignoresCopies = "other", true
		duplicate.start()
		n.waitForProblem(protocol.PartyCluster, "store name store-a is in use")
		stopStores(stores[0])
		n.waitForStatus("the duplicate is the member", func(status *protocol.Status) bool {
			return status.Stores[0].Connected && status.Stores[0].Address == getAddress("other")
		})
		stores[0].start()
		time.Sleep(lateDuration)
		n.waitForProblem(protocol.PartyCluster, "store name store-a is in use")
		if n.requireWatermark(127); stores[0].countSegments() != 2 {
			t.Fatalf("segments of the first store-a: expected 2, actual %d", stores[0].countSegments())
		}
		stopStores(duplicate)
		n.waitForStatus("the first store-a is the member", func(status *protocol.Status) bool {
			return status.Stores[0].Connected && status.Stores[0].Address == getAddress("store-a")
		})
		if status := n.requireWatermark(127); status.SyncedLedger == nil {
			t.Fatalf("expected a copy of every ledger, actual %+v", status)
		}
	})
}

func TestColdStartNamesAStoreThatCannotWriteItsRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		stopStores(stores...)
		setRecordsStuck(true, stores[1])
		n.restart()
		startStores(stores...)
		n.waitForProblem(protocol.PartyLocalDisk, "store-b cannot write")
		n.requireWatermark(63)
	})
}
