package coordinator

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// newReplicatedNode returns a node at watermark 63 with three coordinators, which are named by their addresses, and storeCount stores.
func newReplicatedNode(t *testing.T, storeCount int) (n *testNode, stores []*fakeStore, addresses []string) {
	n, stores = newTestNode(t, storeCount)
	stopStores(stores...)
	requireNoError(t, n.stop())
	n.options.IsSupervised = false
	var listeners []*net.TCPListener
	var peers []catalog.Peer
	for range 3 {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		address := listener.Addr().String()
		listeners, addresses = append(listeners, listener), append(addresses, address)
		// No other test binds this host, and the listener keeps the port from being chosen again.
		peers = append(peers, catalog.Peer{Name: address, Address: strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)})
	}
	for index, peer := range peers {
		options := n.options
		options.Name, options.MembersPath = peer.Name, filepath.Join(t.TempDir(), "members")
		options.Catalog = catalog.Options{Name: peer.Name, Directory: t.TempDir(), ListenAddress: peer.Address, Peers: peers, Credentials: options.Credentials}
		n.replicas = append(n.replicas, &testNode{T: t, options: options, listener: listeners[index]})
		n.replicas[index].start()
	}
	n.setAddresses(addresses)
	upload(listReceipts(0, 0), stores...)
	startStores(stores...)
	n.waitForWatermark(63)
	return n, stores, addresses
}

// setAddresses selects the coordinators that the test and the stores reach. No store may run.
func (n *testNode) setAddresses(addresses []string) {
	n.client.Close()
	n.addresses, n.client = addresses, transport.NewLeaderClient(n.options.Credentials, addresses)
}

func TestLeaderThatTheStoresCannotReachHandsOver(t *testing.T) {
	n, stores, addresses := newReplicatedNode(t, 3)
	leader := n.waitForWatermark(63).Leader
	stopStores(stores...)
	n.setAddresses(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == leader }))
	upload(listReceipts(1, 1), stores...)
	startStores(stores...)
	n.waitForWatermark(127)
}

func TestLeaderThatNoWorkerReachesHandsOver(t *testing.T) {
	n, _, addresses := newReplicatedNode(t, 3)
	leader := n.waitForWatermark(63).Leader
	client := transport.NewLeaderClient(n.options.Credentials, slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == leader }))
	client.ClientName = transport.WorkerClientName
	t.Cleanup(client.Close)
	(&testNode{T: t, client: client}).startWorker("worker", nil)
	n.waitForStatus("the leader has the worker", func(status *protocol.Status) bool { return len(status.Workers) == 1 })
}

// The stores persist what the leader of a re-formed catalog would send, and their sessions with the first leader stay open.
func TestLeaderWithACatalogQuorumIsFencedByTheStores(t *testing.T) {
	for _, epochIncrement := range []uint64{0, 100} {
		t.Run(fmt.Sprint("epoch + ", epochIncrement), func(t *testing.T) {
			n, stores, _ := newReplicatedNode(t, 3)
			for _, store := range stores[:2] {
				store.update(func() { store.isRecordStuck = true })
			}
			epoch := n.waitForWatermark(63).Epoch
			for _, store := range stores[:2] {
				store.update(func() { store.record.Epoch, store.record.LeaderID = epoch+epochIncrement, "other" })
			}
			// Only a later election, with a higher epoch, may end the refusal.
			if status, err := n.getStatus(testTimeout); err == nil && status.Epoch <= epoch+epochIncrement || err != nil && !strings.Contains(err.Error(), "waiting for") {
				t.Fatalf("expected a refusal, actual status %+v and error %v", status, err)
			}
			stopStores(stores...)
			stores[0].isRecordStuck, stores[0].unpublished = false, nil
			startStores(stores...)
			n.waitForStatus("a leader has a higher epoch", func(status *protocol.Status) bool { return status.Epoch > epoch+epochIncrement })
		})
	}
}

func TestEveryCoordinatorWritesItsMembersFile(t *testing.T) {
	n, _, _ := newReplicatedNode(t, 3)
	waitForNames := func(expected ...string) {
		for _, replica := range n.replicas {
			file := membersFile{path: replica.options.MembersPath}
			testutil.WaitUntil(t, fmt.Sprint(file.path, " has ", expected), func() bool { return slices.Equal(file.readNames(), expected) })
		}
	}
	waitForNames("store-a", "store-b", "store-c")
	requireNoError(t, n.drainStore("store-c"))
	waitForNames("store-a", "store-b")
}

func TestColdStartUsesTheMembersFileOfEveryCoordinator(t *testing.T) {
	n, stores, addresses := newReplicatedNode(t, 1)
	n.waitForVoters()
	stopStores(stores...)
	for _, replica := range n.replicas {
		requireNoError(t, replica.stop())
	}
	for _, replica := range n.replicas {
		if replica.options.Name != slices.Max(addresses) { // The lowest name creates the catalog and leads.
			requireNoError(t, os.WriteFile(replica.options.MembersPath, []byte(`["store-b"]`), 0o600))
		}
		replica.wipeCatalog()
	}
	n.startStore("store-b")
	n.requireUnavailable(0, "1 of 2 have connected, not [store-a]")
	startStores(stores...)
	n.requireWatermark(63)
}

func TestCoordinatorAtANewAddressWaitsForReform(t *testing.T) {
	n, stores, _ := newReplicatedNode(t, 2)
	stopStores(stores...)
	n.setAddresses([]string{n.listener.Addr().String()})
	n.options.Catalog.Peers = []catalog.Peer{{Name: n.options.Catalog.Name, Address: n.addresses[0]}}
	n.wipeCatalog()
	startStores(stores...)
	n.requireUnavailable(2*reportableWait, "waiting for --reform")
	n.options.Catalog.Reform = true
	n.restart("")
	n.waitForWatermark(63)
}

// waitForVoters waits until every coordinator has seen a recovered leader and votes.
func (n *testNode) waitForVoters() {
	for _, replica := range n.replicas {
		testutil.WaitUntil(n.T, "the coordinator has seen the leader and votes", func() bool {
			file := membersFile{path: replica.options.MembersPath}
			hasMembers := len(file.readNames()) > 0
			learnerMarks, _ := filepath.Glob(filepath.Join(replica.options.Catalog.Directory, "*", "learner"))
			return hasMembers && len(learnerMarks) == 0
		})
	}
}

// The restarted coordinator may have been rolled back to before a drain of the two running stores.
func TestVoteOfARestartedCoordinatorWaitsForAnAbsentStore(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			n, stores, addresses := newReplicatedNode(t, 3)
			n.waitForVoters()
			testutil.WaitUntil(t, "two stores have a record", func() bool { return stores[0].getRecord().Epoch > 0 && stores[1].getRecord().Epoch > 0 })
			index := slices.Index(addresses, n.waitForWatermark(63).Leader)
			requireNoError(t, n.replicas[(index+2)%3].stop())
			stopStores(stores[2])
			if !restartsLeader {
				index = (index + 1) % 3
			}
			requireNoError(t, n.replicas[index].stop())
			_, err := n.getStatus(3 * time.Second) // The remaining coordinator has no quorum, and ends its term meanwhile.
			requireErrorText(t, err, "")
			n.replicas[index].start()
			upload(listReceipts(1, 1), stores[:2]...)
			n.requireUnavailable(2*reportableWait, "not [store-c]")
			requireNoError(t, n.drainStore("store-c"))
			n.waitForWatermark(127)
		})
	}
}

// The stopped coordinator may have re-formed the catalog with the stopped store, and have drained the other.
func TestHalfOfTheStoresConfirmOnlyWhileNoCoordinatorHasLeft(t *testing.T) {
	n, stores, addresses := newReplicatedNode(t, 2)
	n.waitForVoters() // Beside a learner, the follower's stop would end the quorum and cause a cold start.
	var status *protocol.Status
	// A coordinator may join, or be elected, just before the store stops.
	testutil.WaitUntil(t, "one store and three coordinators confirm the leader", func() bool {
		n.requireWatermark(63)
		stopStores(stores[1])
		var err error
		if status, err = n.getStatus(testTimeout); err != nil {
			stores[1].start()
		}
		return err == nil
	})
	follower := n.replicas[(slices.Index(addresses, status.Leader)+1)%3]
	requireNoError(t, follower.stop())
	_, err := n.getStatus(2 * reportableWait)
	requireErrorText(t, err, "")
	follower.wipeCatalog()
	n.requireUnavailable(2*reportableWait, "[store-b] are not connected")
	stores[1].start()
	n.waitForWatermark(63)
}
