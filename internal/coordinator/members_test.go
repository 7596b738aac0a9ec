package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func (n *testNode) drainStore(name string) error {
	return n.administer(protocol.AdminRequest{DrainStore: name})
}

func (n *testNode) addStore(name string) {
	n.Helper()
	require.NoError(n.T, n.administer(protocol.AdminRequest{AddStore: name}))
}

// waitForMembers waits until the members are expected, and all are connected.
func (n *testNode) waitForMembers(expected ...string) {
	n.Helper()
	n.waitForStatus("the members are "+strings.Join(expected, ", "), func(status *protocol.Status) bool {
		members := slices.DeleteFunc(slices.Clone(status.Stores), func(store protocol.StoreStatus) bool { return store.Waiting })
		return slices.EqualFunc(members, expected, func(store protocol.StoreStatus, name string) bool {
			return store.Name == name && store.Connected
		})
	})
	time.Sleep(quietDuration) // The inventories arrive, and the voters change.
}

// stopStoresInTurn lets the other members take each vote.
func (n *testNode) stopStoresInTurn(stores ...*fakeStore) {
	n.Helper()
	for _, store := range stores {
		stopStores(store)
		n.waitForProblem(protocol.PartyCluster, "store "+store.hello.Name+" at")
		time.Sleep(lateDuration)
	}
}

func TestDrainedStoreLeavesAfterItsSegmentsAreCopied(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 3), stores[0], stores[1])
		n.waitForWatermark(255)
		require.NoError(t, n.drainStore("store-a"))
		testutil.WaitUntil(t, "the store is drained", func() (isDrained bool) {
			stores[0].update(func() { isDrained = stores[0].isDrained })
			return isDrained
		})
		if count := stores[2].countSegments(); count != 4 {
			t.Fatalf("segments of the replacement: expected 4, actual %d", count)
		}
		if err := n.drainStore("store-b"); err == nil || !strings.Contains(err.Error(), "would leave 1 stores for 2 replicas") {
			t.Fatalf("expected a refusal, actual %v", err)
		}
		n.waitForMembers("store-b", "store-c")

		// The drained store is still in store_names.
		stopStores(stores...)
		n.restartEmpty()
		startStores(stores[1:]...)
		n.requireWatermark(255)
		n.waitForMembers("store-b", "store-c")
	})
}

func TestProcessesOfAnotherNodeAreRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		for expected, change := range map[string]func(*protocol.Hello){
			"protocol version":            func(hello *protocol.Hello) { hello.Version++ },
			"start them with one version": func(hello *protocol.Hello) { hello.Version-- },
			"format version":              func(hello *protocol.Hello) { hello.FormatVersion++ },
			"another chain":               func(hello *protocol.Hello) { hello.Identity.Passphrase = "other" },
			"engine":                      func(hello *protocol.Hello) { hello.Identity.Engine = engine.NameNone },
			"segment size":                func(hello *protocol.Hello) { hello.Identity.SegmentSize *= 2 },
		} {
			store := n.newStore("stranger")
			store.hello.Identity = new(testIdentity)
			change(&store.hello)
			store.start()
			requireRefusal(t, store.done, store.stop, expected)
			if *store.hello.Identity != testIdentity {
				worker := n.startWorker("stranger", store.hello.Identity)
				requireRefusal(t, worker.done, worker.stop, expected)
			}
		}
		if status := n.requireWatermark(0); len(status.Stores) != 1 || len(status.Workers) != 0 {
			t.Fatalf("expected one store and no worker, actual %+v and %+v", status.Stores, status.Workers)
		}
	})
}

func TestCoordinatorRefusesDataThatContradictsItsTrustedHashes(t *testing.T) {
	for name, ledger := range map[string]chain.Sequence{"at the watermark": 127, "below it": 63} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			upload(listReceipts(0, 1), stores[0])
			n.waitForWatermark(127)
			n.options.TrustedHashes = []chain.Anchor{newFalseAnchor(ledger)}
			for _, disk := range []*memfs.FS{n.disk, memfs.New()} {
				_ = n.stop()
				n.disk = disk
				n.start()
				requireRefusal(t, n.done, n.stop, "chain")
			}
			if actual := stores[0].countSegments(); actual != 2 {
				t.Fatalf("segments: expected 2, actual %d", actual)
			}
		})
	}
}

func TestLeaseSurvivesARestartAndMovesWhenItsWorkerEnds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, testSegmentCount-2), stores[0])
		n.waitForWatermark(447)
		first, last := n.startWorker("worker-a", nil), testSegmentSize.Range(testSegmentCount-1)
		first.waitForLease(t, last)
		expected := first.listLeases()
		n.restart()
		n.waitForStatus("the worker has reconnected", func(status *protocol.Status) bool { return len(status.Workers) == 1 })
		second := n.startWorker("worker-b", nil)
		n.waitForStatus("scheduling has resumed", func(status *protocol.Status) bool {
			return status.State == protocol.StateSyncing && len(status.Workers) == 2
		})
		if n.requireWatermark(447); !slices.Equal(expected, first.listLeases()) || len(second.listLeases()) > 0 {
			t.Fatalf("expected only the lease %+v, actual %+v and %+v", expected, first.listLeases(), second.listLeases())
		}
		_ = first.stop()
		second.waitForLease(t, last)
	})
}

func TestFailedCopyIsShownAndTriedAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		stores[1].update(func() { stores[1].copyFailure = "fetch from store-a: connection refused" })
		upload(listReceipts(0, 0), stores[0])
		n.waitForProblem(
			protocol.PartyCluster,
			"store store-b cannot copy segment 1..63, and tries again: fetch from store-a: connection refused",
		)
		stores[1].update(func() { stores[1].copyFailure = "" })
		if status := n.waitForWatermark(63); hasErrorBesidesWorkerAbsence(status) {
			t.Fatalf("expected no error after the copy, actual %+v", status.Errors)
		}
	})
}

func TestStoreJoinsOnlyByCommand(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		added := n.startStore("store-b")
		if status := n.waitForProblem(protocol.PartyCluster, "run 'ledgersync store add store-b'"); !status.Stores[1].Waiting {
			t.Fatalf("expected a waiting store, actual %+v", status.Stores)
		}
		n.addStore("store-b")
		n.waitForMembers("store-a", "store-b")
		upload(listReceipts(0, 0), added)
		n.waitForWatermark(63)

		// The configuration has not changed.
		stopStores(stores[0], added)
		n.restart()
		stores[0].start()
		n.requireUnavailable(lateDuration, "store-b")
		added.start()
		n.requireWatermark(63)
	})
}

func TestAddedStoreThatNeverStartsDelaysNoRepair(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores[0], stores[1])
		n.waitForWatermark(63)
		n.addStore("mistyped")
		n.waitForProblem(protocol.PartyCluster, "store mistyped was added and is not connected")
		require.NoError(t, n.drainStore("store-a"))
		testutil.WaitUntilWithin(t, lateDuration, "the segment is copied", func() bool { return stores[2].countSegments() == 1 })
		require.NoError(t, n.drainStore("mistyped"))
		n.waitForMembers("store-b", "store-c")
	})
}

func TestDrainOfTheLastCopiesNeedsTheOperatorsConsent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores[0], stores[1])
		n.waitForWatermark(127)
		n.stopStoresInTurn(stores[:2]...)
		n.waitForProblem(protocol.PartyCluster, "1 stores are connected")
		n.changeSettings(protocol.SettingsChange{Replicas: 1})
		for _, store := range stores[:2] {
			requireErrorText(t, n.drainStore(store.hello.Name), "last copies of 127 ledgers")
			require.NoError(t, n.administer(protocol.AdminRequest{DrainStore: store.hello.Name, DiscardsLastCopies: true}))
		}
		n.requireWatermark(127)
		reply, err := transport.CallLeader[protocol.Empty, protocol.WatermarkReply](
			t.Context(), n.client, protocol.GetWatermarkProcedure, &protocol.Empty{})
		if require.NoError(t, err); !strings.Contains(reply.NotCurrent, "no connected store has ledgers 1..127") {
			t.Fatalf("expected the missing ledgers in NotCurrent, actual %q", reply.NotCurrent)
		}
	})
}

func TestDrainThatWouldFreezeTheWatermarkIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 4)
		upload(listReceipts(0, 1), stores[1], stores[2])
		n.waitForWatermark(127)
		n.stopStoresInTurn(stores[0])
		require.NoError(t, n.drainStore("store-b"))
		requireErrorText(t, n.drainStore("store-c"), "would stop the watermark")
		upload(listReceipts(2, 2), stores[2], stores[3])
		n.waitForWatermark(191)
	})
}

func TestCancelledDrainRestoresTheStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores[0], stores[1])
		n.waitForWatermark(127)
		stores[2].update(func() { stores[2].ignoresCopies = true })
		require.NoError(t, n.drainStore("store-a"))
		n.waitForStatus("the store is draining", func(status *protocol.Status) bool { return status.Stores[0].Draining })
		require.NoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
		if status := n.requireWatermark(127); len(status.Stores) != 3 || status.Stores[0].Draining {
			t.Fatalf("expected 3 active stores, actual %+v", status.Stores)
		}

		n.stopStoresInTurn(stores[0])
		require.NoError(t, n.drainStore("store-a"))
		stores[0].start()
		n.waitForMembers("store-b", "store-c")
		require.NoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
		n.waitForMembers("store-a", "store-b", "store-c")
		n.waitForStatus("its copies count again", func(status *protocol.Status) bool { return status.Stores[0].Segments == 2 })
	})
}

func TestDuplicateOfAConnectedStoreIsNamedAndTakesNothingOver(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores[0], stores[1])
		n.waitForWatermark(127)
		duplicate := n.newStore("store-a")
		duplicate.host = "other"
		duplicate.start()
		n.waitForProblem(protocol.PartyCluster, "store name store-a is in use")
		time.Sleep(lateDuration)
		if actual := n.requireWatermark(127).Stores[0]; actual.Address != getAddress("store-a") || actual.Segments != 2 {
			t.Fatalf("expected the first store-a with 2 segments, actual %+v", actual)
		}
	})
}
