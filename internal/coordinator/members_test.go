package coordinator

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func (n *testNode) drainStore(name string) error {
	return n.administer(protocol.AdminRequest{DrainStore: name})
}

func TestDrainedStoreLeavesAfterItsSegmentsAreCopied(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 3), stores[0], stores[1])
	n.waitForWatermark(255)
	requireNoError(t, n.drainStore("store-a"))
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
	testutil.WaitUntil(t, "the catalog has the new membership", func() bool { return len(stores[1].getRecord().Members) == 2 })
	n.waitForMembers(stores[2], "store-b", "store-c")
	n.restart("")
	if status := n.requireWatermark(255); len(status.Stores) != 2 {
		t.Fatalf("expected 2 stores after the restart, actual %+v", status.Stores)
	}
	stopStores(stores[1]) // After a restart, its disk could be a copy from before a replacement joined.
	n.restart("")
	stores[1].start()
	n.requireUnavailable(0, "drain it again or lower --stores")
	n.options.Stores = 2
	n.restart("")
	if status := n.requireWatermark(255); len(status.Stores) != 2 {
		t.Fatalf("expected 2 stores after the restart, actual %+v", status.Stores)
	}
}

func TestProcessesOfAnotherNodeAreRefused(t *testing.T) {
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
		store.hello.Identity, store.record.Watermark.Ledger = new(testIdentity), 500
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
}

func TestCoordinatorRefusesDataThatContradictsItsTrustedHashes(t *testing.T) {
	for name, expected := range map[string]string{"catalog": "does not match the configuration", "stores": "the stores hold another chain"} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			upload(listReceipts(0, 0), stores[0])
			n.waitForWatermark(63)
			n.options.TrustedHashes = []chain.Anchor{{Ledger: 63, Hash: chain.Hash{9}}}
			if name == "stores" {
				n.options.Catalog.Directory = filepath.Join(t.TempDir(), "empty")
			}
			n.restart("")
			requireRefusal(t, n.done, n.stop, expected)
		})
	}
}

func TestLeaseSurvivesARestartAndMovesWhenItsWorkerEnds(t *testing.T) {
	n, stores := newTestNode(t, 1)
	upload(listReceipts(0, testSegmentCount-2), stores[0])
	n.waitForWatermark(447)
	first, last := n.startWorker("worker-a", nil), testSegmentSize.Range(testSegmentCount-1)
	first.waitForLease(t, last)
	expected := first.listLeases()
	n.restart("")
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
}

func TestFailedCopyIsShownAndTriedAgain(t *testing.T) {
	n, stores := newTestNode(t, 2)
	stores[1].update(func() { stores[1].copyFailure = "fetch from store-a: connection refused" })
	upload(listReceipts(0, 0), stores[0])
	n.waitForProblem(protocol.PartyCluster, "store store-b cannot copy segment 1..63, and tries again: fetch from store-a: connection refused")
	stores[1].update(func() { stores[1].copyFailure = "" })
	if status := n.waitForWatermark(63); hasErrorBesidesWorkerAbsence(status) {
		t.Fatalf("expected no error after the copy, actual %+v", status.Errors)
	}
}
