package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestUnreachableOrFailingStoreGivesUpTheSurplusCopies(t *testing.T) {
	for name, setFault := range map[string]func(healthy, faulty *fakeStore){
		"unreachable":    func(healthy, _ *fakeStore) { healthy.update(func() { healthy.peers = new(protocol.PeerReport) }) },
		"failing writes": func(_, faulty *fakeStore) { faulty.update(func() { faulty.hasWriteFailure = true }) },
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 2)
			setFault(stores[1], stores[0])
			upload(listReceipts(0, 3), stores...)
			n.waitForWatermark(255)
			require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 1}}))
			testutil.WaitUntil(t, "4 copies remain", func() bool { return stores[0].countSegments()+stores[1].countSegments() == 4 })
			if actual := stores[1].countSegments(); actual != 4 {
				t.Fatalf("segments of the healthy store: expected 4, actual %d", actual)
			}
		})
	}
}

func TestOneOfTwoStoresIsReplacedAlthoughItCannotWriteItsRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[:2]...)
		n.waitForWatermark(63)
		require.NoError(t, n.drainStore("store-c"))
		n.waitForStatus("store-c has left", func(status *protocol.Status) bool { return len(status.Stores) == 2 })
		stores[1].update(func() { stores[1].isRecordStuck = true })
		added := n.startStore("store-d")
		n.addStore("store-d")
		n.waitForMembers("store-a", "store-b", "store-d")
		require.NoError(t, n.drainStore("store-b"))
		upload(listReceipts(1, 1), stores[0], added)
		n.waitForStatus("store-b has left", func(status *protocol.Status) bool { return status.Watermark == 127 && len(status.Stores) == 2 })
		if actual := added.countSegments(); actual != 2 {
			t.Fatalf("segments of store-d: expected 2, actual %d", actual)
		}
	})
}
