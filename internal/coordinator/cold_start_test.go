package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// removeLost is member remove --lost on the first coordinator.
func (n *testNode) removeLost(name string, isUnsafe bool) (*protocol.RemoveLostReply, error) {
	process := n.network.StartProcess("operator")
	defer process.Kill()
	client := transport.NewCallClient(n.credentials.WithDialer(process.Dial))
	request := &protocol.RemoveLostRequest{Name: name, IsUnsafe: isUnsafe}
	return transport.Call[protocol.RemoveLostRequest, protocol.RemoveLostReply](
		n.Context(), client, getAddress(n.name), protocol.RemoveLostProcedure, request)
}

func TestOtherStoreDoesNotCountInPlaceOfAMember(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 1), stores[0])
		n.waitForWatermark(127)
		stopStores(stores[0])
		n.restartEmpty()
		n.startStore("store-b")
		n.requireUnavailable(lateDuration, "store-a")
		stores[0].start()
		n.requireWatermark(127)
	})
}

func TestStoreOfAnotherNodeChangesNothing(t *testing.T) {
	for description, test := range map[string]struct{ name, nodeID string }{
		"name of a member": {"store-a", "other"}, "its own name": {"stranger", "other"}, "reused node_id": {"store-a", "node"},
	} {
		runSubtestInBubble(t, description, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores[1], stores[2])
			n.waitForWatermark(127)
			n.stopStoresInTurn(stores[0])
			foreign := n.newStore(test.name)
			foreign.host, foreign.nodeID, foreign.state = "other", test.nodeID, stores[0].state
			foreign.state.Position.Generation += 9
			foreign.state.Record.InstanceID = "other"
			foreign.state.Record.Watermark.Ledger = 500
			upload(listReceipts(0, 3), foreign)
			foreign.start()
			testutil.WaitUntil(t, "the foreign store exits", func() bool { return isClosed(foreign.done) })
			if status := n.requireWatermark(127); len(status.Stores) != 3 || status.Stores[0].Connected {
				t.Fatalf("expected a disconnected store-a, actual %+v", status.Stores)
			}
			if record := foreign.getRecord(); record.InstanceID != "other" || record.Watermark.Ledger != 500 || foreign.countSegments() != 4 {
				t.Fatalf("expected an unchanged foreign disk, actual %+v and %d segments", record, foreign.countSegments())
			}
		})
	}
}

func TestCoordinatorRefusesTheDirectoryOfAnotherNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		require.NoError(t, n.stop())
		writeCount := n.disk.GetWriteCount()
		n.options.NodeID = "other"
		n.start()
		requireRefusal(t, n.done, n.stop, "its node_id is")
		if actual := n.disk.GetWriteCount() - writeCount; actual > 1 { // MkdirAll of the existing directory counts.
			t.Fatalf("writes: expected none, actual %d", actual)
		}
	})
}

func TestStoreThatIsNoMemberDoesNotDecideThePassphrase(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		for _, store := range stores {
			store.wipeDisk()
			store.hello.Identity = &testIdentity
		}
		n.options.Passphrase = ""
		n.restartEmpty()
		foreign := n.newStore("stranger")
		foreign.hello.Identity = new(testIdentity)
		foreign.hello.Identity.Passphrase = "other"
		foreign.start()
		n.requireUnavailable(0, "store-a")
		startStores(stores...)
		if status := n.requireWatermark(0); status.Identity != testIdentity {
			t.Fatalf("identity: expected %+v, actual %+v", testIdentity, status.Identity)
		}
	})
}

func TestCoordinatorWithoutAQuorumNamesTheAbsentStoresAndTheHalt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, testSegmentCount-2), stores...)
		n.waitForWatermark(447)
		worker := n.startWorker("worker", nil)
		worker.waitForLease(t, testSegmentSize.Range(testSegmentCount-1))
		worker.mutex.Lock()
		worker.results = []protocol.LeaseResult{
			{LeaseProgress: worker.leases[0], Outcome: protocol.OutcomeUnsupported, Message: "protocol 99", Ledger: 448},
		}
		worker.mutex.Unlock()
		halt := n.waitForStatus("the sync halts", func(status *protocol.Status) bool { return status.State == protocol.StateHalted }).Halt
		time.Sleep(quietDuration)
		stopStores(stores[1:]...)
		for range 2 { // as the leader, and after a restart
			for _, text := range []string{"store-b", "store-c", "halted before: " + halt.Message} {
				n.requireUnavailable(0, text)
			}
			n.restart()
		}
	})
}

// Only store-b holds the watermark 127 after the fault.
func TestColdStartWaitsForTheNewestStore(t *testing.T) {
	for name, isEmpty := range map[string]bool{"empty disks": true, "old disks": false} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 0), stores...)
			n.waitForWatermark(63)
			coordinatorDisk, storeDisk := copyDisk(t, n.disk), stores[0].copyDisk()
			if isEmpty {
				coordinatorDisk, storeDisk = memfs.New(), newStoreDisk(t)
			}
			n.stopStoresInTurn(stores[2])
			upload(listReceipts(1, 1), stores[0], stores[1])
			n.waitForWatermark(127)
			stores[1].waitForWatermark(127)

			stopStores(stores[0], stores[1])
			stores[0].storeDisk = storeDisk
			n.options.StoreTimeout = time.Second
			n.options.MinSettingsRevision = 100
			n.restartOn(coordinatorDisk)
			startStores(stores[0], stores[2])
			n.requireUnavailable(lateDuration, "store-b")
			stores[1].start()
			stores[2].waitForWatermark(127)
			if isEmpty { // The two empty members were a quorum, which may have committed more.
				n.requireRecovery(stores...)
			} else {
				n.requireWatermark(127)
			}
		})
	}
}

func TestOldCoordinatorLearnsTheStoresThatWereAddedSince(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		oldDisk := copyDisk(t, n.disk)
		stores = append(stores, n.startStore("store-b"), n.startStore("store-c"))
		n.addStore("store-b")
		n.addStore("store-c")
		n.waitForMembers("store-a", "store-b", "store-c")
		n.stopStoresInTurn(stores[0])
		upload(listReceipts(0, 1), stores[1])
		n.waitForWatermark(127)
		stopStores(stores[1:]...)
		n.restartOn(oldDisk)
		stores[0].start()
		n.requireUnavailable(lateDuration, "store-b")
		startStores(stores[1:]...)
		n.requireWatermark(127)
	})
}

func TestDrainedStoresThatReturnFirstDoNotDecideTheWatermark(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores[0], stores[2])
		n.waitForWatermark(127)
		n.stopStoresInTurn(stores[0], stores[1])
		added := []*fakeStore{n.startStore("store-d"), n.startStore("store-e")}
		n.addStore("store-d")
		n.addStore("store-e")
		require.NoError(t, n.drainStore("store-a"))
		require.NoError(t, n.drainStore("store-b"))
		n.waitForMembers("store-c", "store-d", "store-e")
		upload(listReceipts(2, 4), added...)
		n.waitForWatermark(319)

		stopStores(stores[2], added[0], added[1])
		n.restartEmpty()
		startStores(stores[0], stores[1])
		n.requireUnavailable(lateDuration, "store-c")
		stores[2].start()
		n.requireUnavailable(0, "store-d")
		startStores(added...)
		n.requireWatermark(319)
		n.waitForMembers("store-c", "store-d", "store-e")
	})
}

func TestColdStartContinuesOnceTheDeadStoreIsDeclaredLost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload([]*chain.Receipt{newReceipt(1, 10)}, stores[0], stores[2])
		n.waitForWatermark(10)
		if reply, err := n.removeLost("store-c", false); err != nil || !reply.HasQuorum || !reply.IsStore {
			t.Fatalf("in a running node: expected a reply with a quorum and a store, actual %+v and %v", reply, err)
		}
		stopStores(stores...)
		n.restart()
		startStores(stores[:2]...)
		upload(append([]*chain.Receipt{newReceipt(11, 63)}, listReceipts(1, testSegmentCount-1)...), stores[0], stores[1])
		worker := n.startWorker("worker", nil)
		if n.requireUnavailable(lateDuration, "member remove --lost"); len(worker.listLeases()) > 0 {
			t.Fatalf("expected no lease during the cold start, actual %+v", worker.listLeases())
		}
		_, err := n.removeLost("store-c", false)
		require.NoError(t, err)
		n.waitForWatermark(511)
		n.waitForMembers("store-a", "store-b")
	})
}

// The absent majority may have reported a higher watermark than the remaining store knows.
func TestLossOfAMajorityNeedsTheOperatorsConsent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores...)
		n.waitForWatermark(127)
		time.Sleep(lateDuration)
		stopStores(stores...)
		n.restart()
		stores[0].start()
		n.requireUnavailable(lateDuration, "store-b")
		_, _ = n.removeLost("store-b", false) // One of three may be accepted.
		_, err := n.removeLost("store-c", false)
		requireErrorText(t, err, "--unsafe")
		n.requireUnavailable(lateDuration, "store-c")
		for _, name := range []string{"store-b", "store-c"} {
			_, err = n.removeLost(name, true)
			require.NoError(t, err)
		}
		n.changeSettings(protocol.SettingsChange{Replicas: 1})
		record := stores[0].getRecord() // The new generation has written it, since it has that command.
		require.Equal(t, 1, record.Settings.Replicas)
		require.EqualValues(t, 127, record.Watermark.Ledger)
		n.requireRecovery(stores[0])
	})
}

func TestRefusedStoreIsNotANewNodeAfterTheLossOfTheCoordinator(t *testing.T) {
	for _, name := range []string{"store-d", "store-a"} { // one that was never added, and one whose name is in use
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			refused := n.newStore(name)
			refused.host = "other"
			refused.start()
			upload(listReceipts(0, 1), stores...)
			n.waitForWatermark(127)
			stopStores(append(stores, refused)...)
			n.restartEmpty()
			refused.start()
			n.requireUnavailable(lateDuration, "store-b")
			stopStores(refused)
			startStores(stores...)
			n.requireWatermark(127)
		})
	}
}

func TestEmptyMajorityFormsANodeOnlyOnceTheIntactStoreIsDeclaredLost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores...)
		stores[2].waitForWatermark(127)
		stopStores(stores[2])
		n.replaceWithNewNode(stores[:2]...)
		n.requireUnavailable(lateDuration, "store-c")
		if _, err := n.removeLost("store-c", false); err == nil || !strings.Contains(err.Error(), "--unsafe") {
			t.Fatalf("expected a refusal that names --unsafe, actual %v", err)
		}
		_, err := n.removeLost("store-c", true)
		require.NoError(t, err)
		n.requireWatermark(0)
		n.waitForMembers("store-a", "store-b")
	})
}
