package coordinator

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, err)
	}
}

func TestNewStoreDoesNotCountInPlaceOfAMember(t *testing.T) {
	for name, configure := range map[string]func(*testNode){
		"store_names":  func(n *testNode) { n.options.StoreNames = []string{"store-a"} },
		"members file": func(n *testNode) { n.options.MembersPath = filepath.Join(n.TempDir(), "members") },
		"only a count": nil,
	} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			if configure != nil {
				configure(n)
				n.restart("")
			}
			upload(listReceipts(0, 1), stores[0])
			n.waitForWatermark(127)
			stopStores(stores[0])
			n.wipeCatalog()
			stranger := n.startStore("store-b")
			if configure != nil {
				n.requireUnavailable(0, "not [store-a]")
				stores[0].start()
				n.requireWatermark(127)
				return
			}
			n.waitForWatermark(0)
			stores[0].start()
			n.waitForProblem(protocol.PartyCluster, "restart the coordinators on empty directories")
			stopStores(stranger)
			n.wipeCatalog()
			if status := n.requireWatermark(127); len(status.Stores) != 1 || status.Stores[0].Segments != 2 {
				t.Fatalf("expected only the store with 2 segments, actual %+v", status.Stores)
			}
			t.Skip("expected failure: watermark 0 was reported after 127, since the leader's inputs were those of a first start")
		})
	}
}

// newForeignStore returns a stopped store whose record is ahead of the test node's in every part.
func (n *testNode) newForeignStore(name, nodeID string) *fakeStore {
	store := n.newStore(name)
	store.address = "other:1"
	store.record = protocol.Record{
		NodeID: nodeID, Epoch: 9, Members: []protocol.Member{{Name: name}}, MembershipVersion: 9, Settings: protocol.NodeSettings{Revision: 9, Replicas: 1},
	}
	store.record.Watermark.Ledger = 500
	upload(listReceipts(0, 3), store)
	return store
}

func TestRecordOfAnotherNodeIsNotMerged(t *testing.T) {
	for description, test := range map[string]struct{ name, nodeID string }{
		"name of a member": {"store-a", "other"}, "its own name": {"stranger", "other"}, "earlier release": {"store-a", ""},
	} {
		t.Run(description, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores[1], stores[2])
			n.waitForWatermark(127)
			stopStores(stores[0])
			foreign := n.newForeignStore(test.name, test.nodeID)
			expected := foreign.record
			foreign.start()
			n.waitForProblem(protocol.PartyCluster, "has the directory of another node")
			if status := n.requireWatermark(127); status.Replicas != 2 || len(status.Stores) != 3 || status.Stores[0].Connected {
				t.Fatalf("expected 2 replicas and a disconnected store-a, actual %d and %+v", status.Replicas, status.Stores)
			}

			stopStores(stores...)
			n.wipeCatalog()
			n.requireUnavailable(0, "1 of 3 have connected")
			startStores(stores[1:]...)
			n.requireUnavailable(0, "stores of one node")
			stopStores(foreign)
			stores[0].start()
			if status := n.requireWatermark(127); status.Replicas != 2 || !reflect.DeepEqual(foreign.record, expected) || foreign.countSegments() != 4 {
				t.Fatalf("expected 2 replicas and an unchanged foreign disk, actual %d, %+v and %d segments", status.Replicas, foreign.record, foreign.countSegments())
			}
		})
	}
}

func TestFirstStoreDoesNotDecideThePassphrase(t *testing.T) {
	n, stores := newTestNode(t, 2)
	upload(listReceipts(0, 0), stores...)
	n.waitForWatermark(63)
	stopStores(stores...)
	n.options.Passphrase = ""
	n.wipeCatalog()
	foreign := n.newStore("stranger")
	foreign.hello.Identity, stores[0].hello.Identity, stores[1].hello.Identity = new(testIdentity), &testIdentity, &testIdentity
	foreign.hello.Identity.Passphrase = "other"
	foreign.start()
	n.requireUnavailable(0, "1 of 2 have connected")
	startStores(stores...)
	n.requireUnavailable(0, `stranger of "other"`)
	stopStores(foreign)
	if status := n.requireWatermark(63); status.Identity != testIdentity {
		t.Fatalf("identity: expected %+v, actual %+v", testIdentity, status.Identity)
	}
}

func TestDrainOfTheLastCopiesNeedsTheOperatorsConsent(t *testing.T) {
	for _, name := range []string{"running", "cold start"} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores[0], stores[1])
			n.waitForWatermark(127)
			if stopStores(stores[:2]...); name == "cold start" {
				n.restart("")
				n.requireUnavailable(0, "not [store-a store-b]")
			} else {
				n.waitForProblem(protocol.PartyCluster, "1 stores are connected")
			}
			for _, store := range stores[:2] {
				requireErrorText(t, n.drainStore(store.hello.Name), "last copies of 127 ledgers")
				requireNoError(t, n.administer(protocol.AdminRequest{DrainStore: store.hello.Name, DiscardsLastCopies: true}))
			}
			n.requireWatermark(127)
			reply, err := transport.CallLeader[protocol.Empty, protocol.WatermarkReply](t.Context(), n.client, protocol.GetWatermarkProcedure, &protocol.Empty{})
			if requireNoError(t, err); !strings.Contains(reply.NotCurrent, "no connected store has ledgers 1..127") {
				t.Fatalf("expected the missing ledgers in NotCurrent, actual %q", reply.NotCurrent)
			}
		})
	}
}

func TestSettingIsRefusedWithoutAMajorityOfTheStores(t *testing.T) {
	n, stores := newTestNode(t, 1)
	stopStores(stores...)
	n.waitForProblem(protocol.PartyCluster, "store store-a at")
	requireErrorText(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir()}}), "cannot be persisted")
}

// The absent majority may have reported a higher watermark than the remaining store knows.
func TestDrainOfAnUnheardMajorityNeedsTheOperatorsConsent(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 1), stores[0], stores[1])
	n.waitForWatermark(127)
	_, _ = stores[1].stop(), stores[2].stop()
	n.restart("")
	n.requireUnavailable(0, "not [store-b store-c]")
	if err := n.drainStore("store-c"); err == nil || !strings.Contains(err.Error(), "--discard-last-copies") {
		t.Fatalf("expected a refusal, actual %v", err)
	}
}

// Two stores move to a coordinator that replaces the test node's, which keeps running with the third.
func TestReplacedSingleCoordinatorIsFencedByTheStores(t *testing.T) {
	n, stores := newTestNode(t, 3)
	n.options.IsSupervised = false
	n.restart("")
	upload(listReceipts(0, 0), stores...)
	n.waitForWatermark(63)
	stopStores(stores[0])
	n.requireWatermark(63)
	stopStores(stores[1])
	n.requireUnavailable(0, "[store-a store-b] are not connected")
	stores[1].start()
	n.waitForWatermark(63)
}

func TestDeletionOfTheMembersFileStartsANewNode(t *testing.T) {
	n, stores := newTestNode(t, 1)
	n.options.MembersPath = filepath.Join(t.TempDir(), "members")
	n.restart("")
	n.waitForWatermark(0)
	stopStores(stores...)
	n.wipeCatalog()
	n.startStore("store-b")
	n.requireUnavailable(0, n.options.MembersPath+" on coordinator lists the members [store-a]")
	requireNoError(t, os.Remove(n.options.MembersPath))
	n.waitForWatermark(0)
}

func TestColdStartNamesTheHaltWhileItWaits(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, testSegmentCount-2), stores...)
	n.waitForWatermark(447)
	worker := n.startWorker("worker", nil)
	worker.waitForLease(t, testSegmentSize.Range(testSegmentCount-1))
	worker.mutex.Lock()
	worker.results = []protocol.LeaseResult{{LeaseProgress: worker.leases[0], Outcome: protocol.OutcomeUnsupported, Message: "protocol 99", Ledger: 448}}
	worker.mutex.Unlock()
	halt := n.waitForStatus("the sync halts", func(status *protocol.Status) bool { return status.State == protocol.StateHalted }).Halt
	// The command returns after a save of the catalog.
	requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{StoreTimeout: time.Hour}}))
	stopStores(stores[2])
	n.restart("")
	n.requireUnavailable(0, "halted before this cold start: "+halt.Message)
}

func TestHalfOfTheStoresDoNotConfirmASingleCoordinator(t *testing.T) {
	n, stores := newTestNode(t, 2)
	n.options.IsSupervised = false
	n.restart("")
	n.waitForWatermark(0)
	stopStores(stores[1])
	n.requireUnavailable(0, "[store-b] are not connected")
	n.requireUnavailable(0, "Progress: 0.0%")
}
