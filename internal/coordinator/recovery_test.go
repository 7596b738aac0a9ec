package coordinator

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// requireRecovery requires that the node has no status until stores have received every segment up to the target.
func (n *testNode) requireRecovery(stores ...*fakeStore) {
	n.Helper()
	n.requireUnavailable(lateDuration, protocol.WithheldCause)
	upload(listReceipts(0, testSegmentCount-2), stores...)
	n.requireUnavailable(lateDuration, protocol.WithheldCause)
	upload(listReceipts(testSegmentCount-1, testSegmentCount-1), stores...)
	n.requireWatermark(testSegmentSize.Range(testSegmentCount - 1).Last)
}

// restoreAllDisks restarts the node from copies of its disks that were made before advance.
func (n *testNode) restoreAllDisks(stores []*fakeStore, advance func()) {
	coordinatorDisk := copyDisk(n.T, n.disk)
	var storeDisks []storeDisk
	for _, store := range stores {
		storeDisks = append(storeDisks, store.copyDisk())
	}
	advance()
	stopStores(stores...)
	for index, store := range stores {
		store.storeDisk = storeDisks[index]
		store.isCopy = true
	}
	n.restartOn(coordinatorDisk)
	startStores(stores...)
}

func TestUnfinishedSyncOnRestoredDisksReportsNoWatermarkBelowItsTarget(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		n.restoreAllDisks(stores, func() {
			upload(listReceipts(1, 1), stores...)
			n.waitForWatermark(127)
		})
		n.requireUnavailable(lateDuration, protocol.WithheldCause)
		// The directories are originals from now on, and the record must keep the doubt.
		stopStores(stores...)
		n.restart()
		startStores(stores...)
		n.requireRecovery(stores...)
	})
}

func TestUnfinishedSyncReportsAtOnceAfterAReboot(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 1), stores...)
		n.waitForWatermark(127)
		time.Sleep(quietDuration)
		stores[0].wipeDisk()
		require.NoError(t, n.stop())
		n.restartOn(n.disk.Reboot(nil))
		startStores(stores...)
		n.requireWatermark(127)
	})
}

func TestLowerTrustedHashEndsTheRecoveryOfASync(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 1), stores...)
		n.waitForWatermark(127)
		n.restoreAllDisks(stores, func() {})
		n.requireUnavailable(lateDuration, protocol.WithheldCause)
		n.options.TrustedHashes = n.options.TrustedHashes[:2]
		n.restart()
		n.requireWatermark(127)
	})
}

func TestFollowingNodeOnRestoredDisksWaitsForATipThatItReadsAfterwards(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		endpoint := new(fakeEndpoint)
		healthy := newHealthHandler(http.StatusOK, `{"result":{"status":"healthy"}}`)
		endpoint.serveHealth.Store(healthy)
		advanceTo := func(index int) chain.Sequence {
			last := testSegmentSize.Range(index).Last
			endpoint.latest.Store(uint32(last))
			upload(listReceipts(0, index), stores...)
			return last
		}
		n.waitForWatermark(advanceTo(testSegmentCount - 1))
		n.changeSettings(protocol.SettingsChange{NetworkURLs: []string{n.startServer(endpoint.ServeHTTP)}})
		testutil.WaitUntil(t, "the node has followed the network", func() bool { return stores[0].getRecord().HasFollowedNetwork })
		n.restoreAllDisks(stores, func() {
			n.waitForWatermark(advanceTo(testSegmentCount))
			endpoint.latest.Store(uint32(testSegmentSize.Range(testSegmentCount - 1).Last))
			endpoint.serveHealth.Store(newHealthHandler(http.StatusOK, `{"error":{"code":-32603,"message":"latency is too high"}}`))
		})
		n.requireUnavailable(lateDuration, "not current")
		endpoint.latest.Store(uint32(testSegmentSize.Range(testSegmentCount).Last))
		endpoint.serveHealth.Store(healthy)
		n.requireUnavailable(lateDuration, protocol.WithheldCause)
		n.requireWatermark(advanceTo(testSegmentCount))
	})
}

// startEndpoint returns a healthy endpoint at the end of the segment at index, and its URL. It fails every request while isDown is true.
func (n *testNode) startEndpoint(index int, isDown *atomic.Bool) (*fakeEndpoint, string) {
	endpoint := new(fakeEndpoint)
	endpoint.serveHealth.Store(newHealthHandler(http.StatusOK, `{"result":{"status":"healthy"}}`))
	endpoint.latest.Store(uint32(testSegmentSize.Range(index).Last))
	return endpoint, n.startServer(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		endpoint.ServeHTTP(writer, request)
	})
}

func TestRecoveryWaitsForEveryEndpointOfTheSettingsAndTheConfiguration(t *testing.T) {
	oldWatermark, newWatermark := testSegmentSize.Range(testSegmentCount-1).Last, testSegmentSize.Range(testSegmentCount).Last
	for name, test := range map[string]struct{ hasLagging, hasCurrent, isAbandoned bool }{
		"restored settings have both endpoints":        {hasLagging: true, hasCurrent: true},
		"restored settings have a replaced endpoint":   {hasLagging: true},
		"restored settings have no endpoint":           {},
		"command abandons an endpoint of the settings": {hasLagging: true, hasCurrent: true, isAbandoned: true},
		"command abandons a configured endpoint":       {hasLagging: true, isAbandoned: true},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 2)
			upload(listReceipts(0, testSegmentCount-1), stores...)
			n.waitForWatermark(oldWatermark)
			var isDown atomic.Bool
			_, laggingURL := n.startEndpoint(testSegmentCount-1, new(atomic.Bool))
			current, currentURL := n.startEndpoint(testSegmentCount-1, &isDown)
			var restoredURLs []string
			if test.hasLagging {
				restoredURLs = append(restoredURLs, laggingURL)
			}
			if test.hasCurrent {
				restoredURLs = append(restoredURLs, currentURL)
			}
			n.changeSettings(protocol.SettingsChange{NetworkURLs: restoredURLs})
			time.Sleep(lateDuration)
			n.restoreAllDisks(stores, func() {
				n.changeSettings(protocol.SettingsChange{NetworkURLs: []string{currentURL}})
				current.latest.Store(uint32(newWatermark))
				upload(listReceipts(testSegmentCount, testSegmentCount), stores...)
				n.waitForWatermark(newWatermark)
				isDown.Store(true)
				if !test.hasCurrent {
					n.options.NetworkURLs = []string{currentURL}
				}
			})
			n.requireUnavailable(time.Minute, "it needs the tip of network "+currentURL)
			require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: time.Hour}}))
			n.requireUnavailable(lateDuration, "settings set network=URL")
			if test.isAbandoned {
				require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{NetworkURLs: []string{laggingURL}}}))
				n.requireWatermark(oldWatermark)
				return
			}
			isDown.Store(false)
			if !test.hasCurrent {
				n.requireUnavailable(lateDuration, "not in the node's settings")
				require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{NetworkURLs: []string{currentURL}}}))
			}
			n.requireUnavailable(lateDuration, protocol.WithheldCause)
			upload(listReceipts(testSegmentCount, testSegmentCount), stores...)
			n.requireWatermark(newWatermark)
		})
	}
}

func TestAdminStatusOmitsAWithheldWatermark(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		n.restoreAllDisks(stores, func() {})
		n.requireUnavailable(lateDuration, protocol.WithheldCause)
		reply, err := transport.CallLeader[protocol.Empty, protocol.AdminStatus](
			t.Context(), n.client, protocol.GetAdminStatusProcedure, &protocol.Empty{})
		require.NoError(t, err)
		require.True(t, reply.IsWatermarkWithheld)
		require.Zero(t, reply.Status.Watermark)
		require.Nil(t, reply.Status.SyncedLedger)
		require.Len(t, reply.Status.Stores, 2)
		require.Equal(t, chain.Anchor{Ledger: 63, Hash: newBoundary(63).HeaderHash}, reply.Anchor)
	})
}

func TestWatermarkOfAMemberAboveEverySourceOfTrustIsReachedWithAHigherHash(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		hashes := n.options.TrustedHashes
		n.options.TrustedHashes = hashes[:1]
		n.restartEmpty()
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		var added *fakeStore
		n.restoreAllDisks(stores, func() {
			n.options.TrustedHashes = hashes[:2]
			n.restart()
			added = n.startStore("store-c")
			require.NoError(t, n.administer(protocol.AdminRequest{AddStore: "store-c"}))
			upload(listReceipts(0, 1), stores[0], stores[1], added)
			added.waitForWatermark(127)
			stopStores(added)
			n.options.TrustedHashes = hashes[:1]
		})
		n.waitForWatermark(63) // No running member and no source of trust knows of a higher one.
		added.start()
		time.Sleep(lateDuration)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{RemoveNetwork: true}}))
		n.requireUnavailable(lateDuration, "the watermark 127, which no source of trust reaches; configure a trusted hash")
		n.options.TrustedHashes = hashes[:2]
		n.restart()
		upload(listReceipts(1, 1), stores...)
		n.requireWatermark(127)
	})
}

// startNodeWithCoordinatorQuorum returns a node at the watermark 63 whose coordinators have two of the three votes.
func startNodeWithCoordinatorQuorum(t *testing.T) (*testNode, *fakeStore) {
	n, stores := startTestNode(t, 3, 1)
	n.startWorker("worker", nil) // Otherwise each leader resigns.
	upload(listReceipts(0, 0), stores...)
	n.waitForWatermark(63)
	time.Sleep(lateDuration)
	return n, stores[0]
}

func (n *testNode) wipeCoordinators() {
	for _, c := range n.coordinators {
		require.NoError(n.T, c.stop())
		c.disk = memfs.New()
	}
	for _, c := range n.coordinators {
		c.start()
	}
}

func TestWatermarkOfCoordinatorsWaitsForTheRecordOfAStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, store := startNodeWithCoordinatorQuorum(t)
		store.update(func() { store.acceptsState = func(*consensus.State) bool { return false } })
		upload(listReceipts(1, 1), store)
		time.Sleep(lateDuration)
		n.requireWatermark(63)
		store.update(func() { store.acceptsState = nil })
		n.waitForWatermark(127)
	})
}

func TestWatermarkThatOnlyCoordinatorsHaveSavedSurvivesTheirDisks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, store := startNodeWithCoordinatorQuorum(t)
		store.update(func() {
			store.acceptsState = func(state *consensus.State) bool { return state.Record.Watermark.Ledger < 127 }
		})
		upload(listReceipts(1, 1), store)
		n.waitForWatermark(127)
		stopStores(store)
		n.wipeCoordinators()
		store.acceptsState = nil
		store.ignoresPrepare = true
		store.start()
		n.requireUnavailable(lateDuration, protocol.WithheldCause)
		stopStores(store)
		store.ignoresPrepare = false
		store.start()
		n.requireWatermark(127)
	})
}

func TestCommandFailsUntilAStoreHasSavedIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, store := startNodeWithCoordinatorQuorum(t)
		store.update(func() { store.isRecordStuck = true })
		request := protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{TransientTimeout: 17 * time.Minute}}
		requireErrorText(t, n.administer(request), "no store has saved")
		store.update(func() { store.isRecordStuck = false })
		require.NoError(t, n.administer(request))
		require.Equal(t, 17*time.Minute, store.getRecord().Settings.TransientTimeout)
	})
}

func TestStoreJoinsOnlyOnceAnotherStoreKnowsOfIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, store := startNodeWithCoordinatorQuorum(t)
		store.update(func() { store.isRecordStuck = true })
		added := n.startStore("store-b")
		requireErrorText(t, n.administer(protocol.AdminRequest{AddStore: "store-b"}), "no store has saved")
		upload(listReceipts(0, 1), added)
		time.Sleep(lateDuration)
		n.requireWatermark(63)
		store.update(func() { store.isRecordStuck = false })
		added.waitForWatermark(127)
	})
}

func TestNewNodeWaitsForTheCoordinatorThatMayHaveTheOnlyRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, store := startNodeWithCoordinatorQuorum(t)
		late := n.coordinators[2]
		require.NoError(t, late.stop())
		store.wipeDisk()
		n.coordinators = n.coordinators[:2]
		n.wipeCoordinators()
		store.start()
		n.requireUnavailable(lateDuration, late.name)
		late.start()
		store.waitForWatermark(63)
	})
}

func TestEmptyDisksAtOtherAddressesTakeAMajorityOnlyWithConsent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		time.Sleep(lateDuration)
		stopStores(stores...)
		for _, store := range stores[1:] {
			store.wipeDisk()
			store.host += "-new"
		}
		startStores(stores...)
		n.requireUnavailable(lateDuration, "--unsafe")
		_, err := n.removeLost("store-b", false)
		requireErrorText(t, err, "--unsafe store-")
		for _, store := range stores[1:] {
			n.requireUnavailable(lateDuration, "--unsafe")
			reply, err := n.removeLost(store.hello.Name, true)
			require.NoError(t, err)
			require.True(t, reply.HasSuccessor)
		}
		n.requireRecovery(stores...)
		n.waitForMembers("store-a", "store-b", "store-c")
	})
}

func TestRemovalBesideRestoredDisksWaitsForAStoreThatWasAddedSince(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		var added *fakeStore
		n.restoreAllDisks(stores[:1], func() {
			added = n.startStore("store-c")
			require.NoError(t, n.administer(protocol.AdminRequest{AddStore: "store-c"}))
			stopStores(stores[1])
			upload(listReceipts(0, 1), stores[0], added)
			added.waitForWatermark(127)
			stopStores(added)
		})
		n.requireUnavailable(lateDuration, "store-b")
		_, err := n.removeLost("store-b", false)
		require.NoError(t, err)
		n.requireUnavailable(lateDuration, "--unsafe")
		added.start()
		stores[1].start()
		stores[0].waitForWatermark(127)
	})
}
