package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// It exceeds maxResignationDelay.
const longStoreTimeout = 11 * time.Minute

func TestStoreTimeoutContinuesAcrossResignations(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := startTestNode(t, 3, 4)
		worker := n.startWorker("worker", nil)
		receipts := listReceipts(0, testSegmentCount-1)
		upload(receipts[:1], stores[0], stores[1])
		upload(receipts[1:], stores[2], stores[3])
		n.waitForWatermark(receipts[len(receipts)-1].Range.Last)
		n.changeSettings(protocol.SettingsChange{StoreTimeout: longStoreTimeout})
		n.stopStoresInTurn(stores[0], stores[1])
		time.Sleep(longStoreTimeout + lateDuration)
		worker.waitForLease(t, receipts[0].Range)

		epoch := n.findLeaderEpoch()
		time.Sleep(maxResignationDelay)
		require.Equal(t, epoch, n.findLeaderEpoch(), "a leader has resigned during the repair")
	})
}

func (n *testNode) findLeaderEpoch() uint64 {
	return n.waitForStatus("a coordinator leads", func(*protocol.Status) bool { return true }).Epoch
}

func TestLostStoreDelaysNoRepairOfTheNextLeader(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 4)
		upload(listReceipts(0, 0), stores[0], stores[1])
		n.waitForWatermark(63)
		n.changeSettings(protocol.SettingsChange{StoreTimeout: time.Minute})
		n.stopStoresInTurn(stores[3])
		time.Sleep(time.Minute + lateDuration)
		n.changeSettings(protocol.SettingsChange{StoreTimeout: longStoreTimeout})
		n.restart()
		n.waitForWatermark(63)
		require.NoError(t, n.drainStore("store-a"))
		testutil.WaitUntilWithin(t, lateDuration, "the segment is copied", func() bool { return stores[2].countSegments() == 1 })
	})
}

func TestAbsenceIsRecordedUntilTheStoreReturns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 4)
		upload(listReceipts(0, 0), stores[0], stores[1])
		n.waitForWatermark(63)
		getAbsentSince := func() int64 {
			time.Sleep(lateDuration)
			record := stores[1].getRecord()
			return record.FindStore("store-a").AbsentSince
		}
		stopTime := time.Now()
		stopStores(stores[0])
		require.InDelta(t, stopTime.Unix(), getAbsentSince(), 1)
		n.restart()
		require.InDelta(t, stopTime.Unix(), getAbsentSince(), 1)
		stores[0].start()
		require.Zero(t, getAbsentSince())
	})
}
