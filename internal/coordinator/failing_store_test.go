package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestUnstitchedSegmentOfAnAbsentStoreIsReplayed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: time.Hour}}))
		for _, store := range stores {
			store.update(func() { store.ignoresCopies = true })
		}
		upload(listReceipts(0, 0), stores[0])
		upload(listReceipts(1, testSegmentCount-1), stores[1:]...)
		n.waitForStatus("the leader knows every segment", func(status *protocol.Status) bool {
			return !slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Segments == 0 })
		})
		stopStores(stores[0])
		n.startWorker("worker", nil).waitForLease(t, testSegmentSize.Range(0))
		upload(listReceipts(0, 0), stores[1:]...)
		n.waitForWatermark(testSegmentSize.Range(testSegmentCount - 1).Last)
	})
}

func TestStoreWithoutAnInventoryIsLostAfterTheTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[1])
		n.waitForWatermark(63)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: 3 * time.Second}}))
		stores[0].update(func() { stores[0].isInventoryStuck = true })
		n.restart()
		testutil.WaitUntil(t, "the segment is copied", func() bool { return stores[2].countSegments() == 1 })
	})
}

func TestChangesThatWouldStopTheWatermarkAreRefused(t *testing.T) {
	for name, setFault := range map[string]func(*fakeStore){
		"full disk":      func(store *fakeStore) { store.isDiskFull = true },
		"failing writes": func(store *fakeStore) { store.hasWriteFailure = true },
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			stores[2].update(func() { setFault(stores[2]) })
			upload(listReceipts(0, 0), stores[1:]...) // The report with the segment also has the fault.
			n.waitForStatus("the leader has the report", func(status *protocol.Status) bool { return status.Stores[2].Segments == 1 })
			for _, request := range []protocol.AdminRequest{{DrainStore: "store-a"}, {ChangeSettings: &protocol.SettingsChange{Replicas: 3}}} {
				if err := n.administer(request); err == nil || !strings.Contains(err.Error(), "[store-c]") {
					t.Fatalf("request %+v: expected a refusal that names store-c, actual %v", request, err)
				}
			}
			stores[1].update(func() { setFault(stores[1]) })
			n.waitForProblem(protocol.PartyCluster, "the watermark cannot advance: 1 stores are writable")
			require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 1}}))
			require.NoError(t, n.drainStore("store-c"))
		})
	}
}

func TestLastCopyOnAStoreWithoutAnInventoryIsReplayedAfterTheTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[1])
		upload(listReceipts(1, testSegmentCount-1), stores[1], stores[2])
		n.waitForWatermark(testSegmentSize.Range(testSegmentCount - 1).Last)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: 3 * time.Second}}))
		stopStores(stores...)
		stores[0].isInventoryStuck = true
		delete(stores[1].receipts, testSegmentSize.Range(0))
		delete(stores[2].receipts, testSegmentSize.Range(0))
		n.restart()
		startStores(stores...)
		n.startWorker("worker", nil).waitForLease(t, testSegmentSize.Range(0))
	})
}

func TestLeaderDoesNotAwaitTheInventoryOfAnUninitializedStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[1])
		n.waitForWatermark(63)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: time.Hour}}))
		stopStores(stores...)
		stores[0].isInventoryStuck, stores[0].hasInitializationFailure = true, true
		delete(stores[1].receipts, testSegmentSize.Range(0))
		delete(stores[2].receipts, testSegmentSize.Range(0))
		n.restart()
		startStores(stores...)
		n.waitForStatus("the leader has started", func(status *protocol.Status) bool {
			return status.State != protocol.StateStarting && status.Watermark == 63
		})
	})
}

func TestAddedStoreThatCannotWriteIsNamedAndStopsNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		added := n.newStore("store-b")
		added.isRecordStuck = true
		added.start()
		n.addStore("store-b")
		n.waitForProblem(protocol.PartyLocalDisk, "store-b cannot write")
		upload(listReceipts(0, 0), stores[0])
		n.waitForWatermark(63)
		added.update(func() { added.isRecordStuck = false })
		added.waitForWatermark(63)
	})
}
