package coordinator

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func listReceiptHolders(stores []*fakeStore, receiptCount int) []*fakeStore {
	return slices.DeleteFunc(slices.Clone(stores), func(store *fakeStore) bool {
		return len(store.openReplica(true).GetContents().Receipts) < receiptCount
	})
}

func TestReceiptsStayOnAFewStoresAndOutliveTheCoordinator(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 14)
		receipts := listReceipts(0, 2)
		receipts[2].TransactionCount = 5
		upload(receipts, stores[12], stores[13])
		n.waitForWatermark(receipts[2].Range.Last)
		time.Sleep(lateDuration)
		holders := listReceiptHolders(stores, len(receipts))
		if len(holders) != session.ReceiverStoreCount {
			t.Fatalf("stores with the receipts: expected %d, actual %d", session.ReceiverStoreCount, len(holders))
		}

		stopStores(holders[0], holders[1])
		time.Sleep(lateDuration)
		if actual := len(listReceiptHolders(stores, len(receipts))); actual != session.ReceiverStoreCount+2 {
			t.Fatalf("stores with the receipts after two have stopped: expected %d, actual %d", session.ReceiverStoreCount+2, actual)
		}

		// With the segments lost too, only a replica has their receipts.
		for _, store := range stores {
			store.update(func() { clear(store.receipts) })
		}
		n.restartEmpty()
		n.waitForStatus("the receipts are restored", func(status *protocol.Status) bool {
			return status.Progress.Transactions == 5 && len(status.UnavailableRanges) == 1
		})
	})
}

func listDigests(store *fakeStore) (digests []chain.Hash) {
	store.update(func() { digests = store.digests })
	return digests
}

func TestLongBacklogOfDigestsIsSentToAFewStores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const count = 3 * storeset.MaxDirectDigests
		n, stores := newTestNode(t, session.ReceiverStoreCount+3)
		time.Sleep(lateDuration) // Once all are connected, the receivers are the first by name.
		receipts := listReceipts(0, count)
		upload(receipts[:count], stores[0], stores[1])
		n.waitForWatermark(receipts[count-1].Range.Last)
		time.Sleep(lateDuration)
		expected := listDigests(stores[0])
		others := slices.DeleteFunc(slices.Clone(stores), func(store *fakeStore) bool { return len(listDigests(store)) == count })
		if len(others) != 3 || len(expected) != count {
			t.Fatalf("stores without all %d digests: expected 3, actual %d", count, len(others))
		}

		// One store fetches the backlog from a peer, one fetches wrong digests, and one fetches nothing.
		others[0].update(func() { others[0].digests = expected })
		others[1].update(func() { others[1].digests = slices.Repeat([]chain.Hash{{9}}, count) })
		upload(receipts[count:], stores[0], stores[1])
		n.waitForWatermark(receipts[count].Range.Last)
		time.Sleep(lateDuration)
		expected = listDigests(stores[0])
		for index, expectedCount := range []int{count + 1, storeset.MaxDirectDigests, storeset.MaxDirectDigests} {
			if actual := listDigests(others[index]); !slices.Equal(actual, expected[:expectedCount]) {
				t.Errorf("store %d: expected the first %d stitched digests, actual %d digests", index, expectedCount, len(actual))
			}
		}

		stopStores(stores[2], stores[3])
		time.Sleep(lateDuration)
		if actual := len(listDigests(others[1])); actual != count+1 {
			t.Errorf("digests of the store that replaces a receiver: expected %d, actual %d", count+1, actual)
		}
	})
}

func TestStoreThatReachesNoReceiverIsSentALongBacklog(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const count = 3 * storeset.MaxDirectDigests
		n, stores := newTestNode(t, session.ReceiverStoreCount+3)
		time.Sleep(lateDuration) // Once all are connected, the receivers are the first by name.
		others := stores[session.ReceiverStoreCount:]
		getMember := func(store *fakeStore) protocol.Member {
			return protocol.Member{Name: store.hello.Name, Address: getAddress(store.host)}
		}
		for index, reached := range [][]protocol.Member{nil, {getMember(others[0])}, {getMember(stores[0])}} {
			others[index].update(func() { others[index].peers = &protocol.PeerReport{Reached: reached} })
		}
		receipts := listReceipts(0, count-1)
		upload(receipts, stores[0], stores[1])
		n.waitForWatermark(receipts[count-1].Range.Last)
		time.Sleep(lateDuration)
		expected := listDigests(stores[0])
		for index, expectedCount := range []int{count, count, storeset.MaxDirectDigests} {
			if actual := listDigests(others[index]); !slices.Equal(actual, expected[:expectedCount]) {
				t.Errorf("store %d: expected the first %d stitched digests, actual %d digests", index, expectedCount, len(actual))
			}
		}
	})
}

func TestWatermarkWaitsUntilOneStoreHasItsDigests(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2*session.ReceiverStoreCount+1)
		time.Sleep(lateDuration)
		// With equal digests, the receivers are the first by name.
		receivers := stores[:session.ReceiverStoreCount]
		for _, store := range receivers {
			store.update(func() { store.ignoresPrepare = true })
		}
		receipts := listReceipts(0, 3*storeset.MaxDirectDigests)
		upload(receipts, stores[0], stores[1])
		time.Sleep(lateDuration)
		if record := stores[0].getRecord(); record.Stitched.Ledger == 0 || record.Watermark.Ledger != 0 {
			t.Fatalf("expected settled ledgers and the watermark 0, actual %d and %d", record.Stitched.Ledger, record.Watermark.Ledger)
		}
		stopStores(receivers[2])
		n.waitForWatermark(receipts[len(receipts)-1].Range.Last)
	})
}

func TestHistoryIsSettledInFewerCommitsOnManyStores(t *testing.T) {
	l := &leader{server: new(server), record: new(protocol.Record), prefix: newTestPrefix(t, testSegmentSize)}
	const target = 10_000_000
	l.options.ContentDigest.Ledger = target
	l.settlingTime = time.Now()
	for _, test := range []struct {
		storeCount int
		floor      chain.Sequence
		settled    chain.Sequence
		elapsed    time.Duration
		isDue      bool
	}{
		{4, 1023, 0, timers.TickInterval * 2, true},
		{48, 1023, 0, timers.TickInterval * 2, false},
		{500, 1023, 0, maxSettlingDelay, true},
		{48, target - 1, target - 2, 0, true},
		{48, target / 2, 0, 0, true},
	} {
		l.prefix.Floor.Ledger = test.floor
		l.record.Stitched.Ledger = test.settled
		if actual := l.isSettlingDue(l.settlingTime.Add(test.elapsed), test.storeCount); actual != test.isDue {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}
