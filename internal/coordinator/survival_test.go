package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/protocol"
)

func setDiskUsage(stores []*fakeStore, storedBytes, freeBytes uint64) {
	for _, store := range stores {
		store.update(func() { store.storedBytes, store.freeBytes = storedBytes, freeBytes })
	}
	time.Sleep(time.Second)
}

func TestDrainThatDoesNotFitIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		for _, store := range stores {
			store.update(func() { store.segmentBytes = 45 << 20 })
		}
		upload(listReceipts(0, 0), stores[1], stores[2])
		n.waitForWatermark(63)
		// The reserve for new ledgers is 5 MiB.
		setDiskUsage(stores, 70<<20, 30<<20)
		requireErrorText(t, n.drainStore("store-c"), "the other stores lack 20 MiB")
		setDiskUsage(stores, 40<<20, 60<<20)
		require.NoError(t, n.drainStore("store-c"))
	})
}

func TestRepairWaitsForSpaceWhileTheWatermarkAdvances(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		setDiskUsage(stores, 97<<20, 3<<20)
		upload(listReceipts(0, 0), stores[0], stores[2])
		n.waitForWatermark(63)
		n.changeSettings(protocol.SettingsChange{StoreTimeout: lateDuration})
		n.stopStoresInTurn(stores[2])
		n.waitForProblem(protocol.PartyCluster, "of copies wait for disk space, since the stores [store-a store-b]")
		require.Zero(t, stores[1].countSegments())
		upload(listReceipts(1, 1), stores[0])
		n.waitForWatermark(127)
		setDiskUsage(stores, 97<<20, 30<<20)
		n.waitForStatus("the repair ends", func(status *protocol.Status) bool { return status.Progress.SegmentsUnderReplicated == 0 })
	})
}

func TestStatusHasARestartRiskUntilTheVotersAreComplete(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		hasNoRisk := func(status *protocol.Status) bool { return status.Watermark == 63 && len(status.RestartRisks) == 0 }
		n.waitForStatus("a store may be stopped", hasNoRisk)
		n.stopStoresInTurn(stores[1])
		time.Sleep(lateDuration)
		require.Contains(t, n.requireWatermark(63).RestartRisks, "without store store-a, only 1 of the 3 voters would still work")
		stores[1].start()
		n.waitForStatus("a store may be stopped again", hasNoRisk)
	})
}

func TestRaiseOfReplicasIsRefusedIfADrainCommitsFirst(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[2])
		n.waitForWatermark(63)
		time.Sleep(lateDuration)
		setRecordsStuck(true, stores...)
		drainResult := make(chan error)
		go func() { drainResult <- n.drainStore("store-c") }()
		time.Sleep(protocol.HeartbeatInterval)
		time.AfterFunc(protocol.HeartbeatInterval, func() { setRecordsStuck(false, stores...) })
		err := n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 3}})
		require.NoError(t, <-drainResult)
		requireErrorText(t, err, "replicas=3")
	})
}

func TestNextLeaderKnowsTheZonesOfAbsentAndUnwritableStores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 4)
		stopStores(stores...)
		for index, store := range stores {
			store.hello.Zone = string(rune('a' + index))
		}
		startStores(stores...)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		time.Sleep(summaryInterval + time.Second)
		n.stopStoresInTurn(stores[3])
		n.restart()
		requireRisk := func(isExpected bool) {
			time.Sleep(lateDuration)
			zones := n.requireWatermark(63).Zones
			require.Len(t, zones, len(stores), "the zone of the absent store is known")
			require.Equal(t, isExpected, slices.Contains(zones[0].Risks, "the other zones have 1 writable stores for 2 replicas"))
		}
		requireRisk(false)
		for _, fault := range []*bool{&stores[2].isDiskFull, &stores[2].hasWriteFailure} {
			stores[2].update(func() { *fault = true })
			requireRisk(true)
			stores[2].update(func() { *fault = false })
		}
	})
}
