package coordinator

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// lateDuration outlasts every grace period of a leader.
const lateDuration = unknownStoreGrace + time.Second

func (n *testNode) wipeCatalog() { n.restart(filepath.Join(n.TempDir(), "empty")) }

func (n *testNode) waitForMembers(store *fakeStore, expected ...string) {
	n.Helper()
	testutil.WaitUntil(n.T, "the members are "+strings.Join(expected, ", "), func() bool {
		record := store.getRecord()
		return len(record.PreviousMembers) == 0 && slices.EqualFunc(record.Members, expected, func(member protocol.Member, name string) bool { return member.Name == name })
	})
}

func stopStores(stores ...*fakeStore) {
	for _, store := range stores {
		_ = store.stop()
	}
}

func startStores(stores ...*fakeStore) {
	for _, store := range stores {
		store.start()
	}
}

func TestDrainedStoresThatReturnFirstDoNotDecideTheWatermark(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 1), stores[0], stores[2])
	n.waitForWatermark(127)
	stopStores(stores[0], stores[1])
	added := []*fakeStore{n.startStore("store-d"), n.startStore("store-e")}
	n.waitForStatus("the new stores wait", func(status *protocol.Status) bool { return len(status.Stores) == 5 })
	requireNoError(t, n.drainStore("store-a"))
	requireNoError(t, n.drainStore("store-b"))
	n.waitForMembers(stores[2], "store-c", "store-d", "store-e")
	upload(listReceipts(2, 4), added...)
	n.waitForWatermark(319)

	stopStores(stores[2], added[0], added[1])
	n.wipeCatalog()
	startStores(stores[0], stores[1])
	n.requireUnavailable(lateDuration, "not [store-c]")
	stores[2].start()
	n.requireUnavailable(0, "not [store-d store-e]")
	startStores(added...)
	if status := n.requireWatermark(319); len(status.Stores) != 3 {
		t.Fatalf("expected 3 stores, actual %+v", status.Stores)
	}
}

func TestGrownNodeIsNotNewBecauseOneStoreIsEmpty(t *testing.T) {
	n, stores := newTestNode(t, 1)
	stores = append(stores, n.startStore("store-b"), n.startStore("store-c"))
	if status := n.waitForProblem(protocol.PartyCluster, "store store-c cannot join"); len(status.Stores) != 1 {
		t.Fatalf("expected 1 store until --stores is raised, actual %+v", status.Stores)
	}
	n.options.Stores = 3
	n.restart("")
	n.waitForMembers(stores[1], "store-a", "store-b", "store-c")
	upload(listReceipts(0, 1), stores[1])
	n.waitForWatermark(127)

	stopStores(stores...)
	stores[0].wipeDisk()
	n.wipeCatalog()
	stores[0].start()
	n.requireUnavailable(lateDuration, "1 of 3 have connected")
	startStores(stores[1:]...)
	n.requireWatermark(127)
}

func TestEmptyMajorityWaitsForTheIntactStoreOrItsDrain(t *testing.T) {
	for _, name := range []string{"returns", "drained"} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores...)
			testutil.WaitUntil(t, "the last store has the watermark", func() bool { return stores[2].getRecord().Watermark.Ledger == 127 })
			stores[0].wipeDisk()
			stores[1].wipeDisk()
			stopStores(stores[2])
			n.wipeCatalog()
			startStores(stores[:2]...)
			n.requireUnavailable(lateDuration, "2 of 3 have connected")
			if name == "returns" {
				stores[2].start()
				n.requireWatermark(127)
				return
			}
			requireErrorText(t, n.drainStore("store-c"), "last copies of every ledger")
			requireNoError(t, n.administer(protocol.AdminRequest{DrainStore: "store-c", DiscardsLastCopies: true}))
			n.requireWatermark(0)
			stopStores(stores[:2]...)
			n.restart("") // These disks could be copies from before a replacement joined.
			startStores(stores[:2]...)
			n.requireUnavailable(0, "2 of 3 have connected")
			requireNoError(t, n.drainStore("store-c"))
			n.requireWatermark(0)
			n.options.Stores = 2
			n.restart("")
			n.requireWatermark(0)
		})
	}
}

func TestOldCatalogAndAnOldStoreWaitForTheNewestStore(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 0), stores...)
	testutil.WaitUntil(t, "every store has the watermark", func() bool {
		return !slices.ContainsFunc(stores, func(store *fakeStore) bool { return store.getRecord().Watermark.Ledger != 63 })
	})
	directory := n.copyCatalog()
	stopStores(stores[0], stores[2])
	oldRecord, oldReceipts := stores[0].record, maps.Clone(stores[0].receipts)
	stores[0].start()
	upload(listReceipts(1, 1), stores[0], stores[1])
	n.waitForWatermark(127)

	stopStores(stores[0], stores[1])
	stores[0].record, stores[0].receipts, stores[0].unpublished = oldRecord, oldReceipts, nil
	n.options.StoreTimeout, n.options.ReplacesSettings = time.Second, true
	n.restart(directory)
	startStores(stores[0], stores[2])
	n.requireUnavailable(lateDuration, "not [store-b]")
	stores[1].start()
	n.requireWatermark(127)
}

func TestDrainThatWouldFreezeTheWatermarkIsRefused(t *testing.T) {
	n, stores := newTestNode(t, 4)
	upload(listReceipts(0, 1), stores[1], stores[2])
	n.waitForWatermark(127)
	stopStores(stores[0])
	n.waitForProblem(protocol.PartyCluster, "store store-a at")
	requireNoError(t, n.drainStore("store-b"))
	if err := n.drainStore("store-c"); err == nil || !strings.Contains(err.Error(), "would leave 1 connected stores") {
		t.Fatalf("expected a refusal, actual %v", err)
	}
	upload(listReceipts(2, 2), stores[2], stores[3])
	n.waitForWatermark(191)
}

func TestCancelledDrainRestoresTheStore(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 1), stores[0], stores[1])
	n.waitForWatermark(127)
	stores[2].update(func() { stores[2].ignoresCopies = true })
	requireNoError(t, n.drainStore("store-a"))
	n.waitForStatus("the store is draining", func(status *protocol.Status) bool { return status.Stores[0].Draining })
	requireNoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
	if status := n.requireWatermark(127); len(status.Stores) != 3 || status.Stores[0].Draining {
		t.Fatalf("expected 3 active stores, actual %+v", status.Stores)
	}

	stopStores(stores[0])
	n.waitForProblem(protocol.PartyCluster, "store store-a at")
	requireNoError(t, n.drainStore("store-a"))
	stores[0].start()
	n.waitForMembers(stores[1], "store-b", "store-c")
	requireNoError(t, n.administer(protocol.AdminRequest{CancelDrain: "store-a"}))
	n.waitForMembers(stores[0], "store-a", "store-b", "store-c")
	n.waitForStatus("its copies count again", func(status *protocol.Status) bool { return status.Stores[0].Segments == 2 })
}

func TestRefusedStoreIsNotANewNodeAfterTheLossOfTheCatalog(t *testing.T) {
	for _, name := range []string{"store-b", "store-a"} { // one store too many, and one whose name is in use
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			upload(listReceipts(0, 0), stores[0])
			n.waitForWatermark(63)
			refused := n.newStore(name)
			refused.address = "other:1"
			refused.start()
			testutil.WaitUntil(t, "the refused store has the record", func() bool { return refused.getRecord().Watermark.Ledger == 63 })
			stopStores(refused)
			upload(listReceipts(1, 1), stores[0])
			n.waitForWatermark(127)

			stopStores(stores[0])
			n.wipeCatalog()
			refused.start()
			n.requireUnavailable(lateDuration, "not [store-a]")
			stores[0].start()
			if status := n.requireWatermark(127); len(status.Stores) != 1 || status.Stores[0].Segments != 2 {
				t.Fatalf("expected only the store with 2 segments, actual %+v", status.Stores)
			}
		})
	}
}

func TestWaitingStoreMayReuseTheNameOfADrainedOne(t *testing.T) {
	n, stores := newTestNode(t, 3)
	stopStores(stores[2])
	n.waitForProblem(protocol.PartyCluster, "store store-c at")
	requireNoError(t, n.drainStore("store-c"))
	replacement := n.startStore("store-d")
	n.waitForMembers(replacement, "store-a", "store-b", "store-d")
	spare := n.startStore("store-c")
	testutil.WaitUntil(t, "the waiting store has the record", func() bool { return spare.getRecord().Epoch > 0 })

	stopStores(replacement)
	n.waitForProblem(protocol.PartyCluster, "store store-d at")
	requireNoError(t, n.drainStore("store-d"))
	n.waitForMembers(spare, "store-a", "store-b", "store-c")
}

func TestDuplicateThatWasAdmittedYieldsToTheStoreWithTheData(t *testing.T) {
	n, stores := newTestNode(t, 1)
	upload(listReceipts(0, 1), stores[0])
	n.waitForWatermark(127)
	duplicate := n.newStore("store-a")
	duplicate.address = "other:1"
	duplicate.start()
	testutil.WaitUntil(t, "the duplicate has the record", func() bool { return duplicate.getRecord().IsDuplicate })
	stopStores(stores[0])
	testutil.WaitUntil(t, "the duplicate is admitted", func() bool { return !duplicate.getRecord().IsDuplicate })
	stores[0].start()
	n.waitForStatus("the segments are back", func(status *protocol.Status) bool { return status.Stores[0].Segments == 2 })
}
