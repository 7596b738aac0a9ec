package state

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"unsafe"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/bucketlist"
)

func TestCacheStaysWithinBudget(t *testing.T) {
	const budgetEntries, accountCount, accountsPerLedger = 600, 5000, 100
	if size := unsafe.Sizeof(entry{}); size > entryBytes {
		t.Fatalf("an entry has %d bytes, expected at most %d", size, entryBytes)
	}
	list := bucketlist.New(nil)
	defer list.Close()
	s := New(list, budgetEntries*entryBytes)
	for index := range uint64(2 * accountCount) {
		var id envelope.AccountID
		binary.BigEndian.PutUint64(id[:], index%accountCount)
		switch account := s.LoadAccount(&id); {
		case index < accountCount:
			account.Create(int64(index), 0)
			for signer := range byte(index % 4) {
				account.SetSigner(append(make([]byte, 35), signer), 1)
			}
		case !account.Exists() || account.Balance() != int64(index-accountCount) || account.SignerCount() != int(index%4):
			t.Fatalf("account %d was not read back", index-accountCount)
		}
		if (index+1)%accountsPerLedger == 0 {
			s.Commit()
			if err := s.FinishLedger(func(changes []bucketlist.Change) error { return list.AddBatch(list.Ledger()+1, 19, changes) }); err != nil {
				t.Fatal(err)
			}
			allocated := len(s.cache.chunks) * entriesPerChunk
			if s.cache.getSizeBytes() > s.budgetBytes || allocated > budgetEntries+accountsPerLedger+entriesPerChunk {
				t.Fatalf("cache has %d bytes and %d allocated entries, budget %d bytes", s.cache.getSizeBytes(), allocated, s.budgetBytes)
			}
		}
	}
}

func newTestState(t *testing.T) (s *State, closeLedger func()) {
	list := bucketlist.New(nil)
	t.Cleanup(list.Close)
	s = New(list, 50*entryBytes)
	return s, func() {
		s.Commit()
		if err := s.FinishLedger(func(changes []bucketlist.Change) error { return list.AddBatch(list.Ledger()+1, 19, changes) }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEntryCreatedAndRemovedInOneStepHasNoChange(t *testing.T) {
	s, _ := newTestState(t)
	account := s.LoadAccount(new(envelope.AccountID))
	account.Create(1, 0)
	account.Remove()
	if meta, count := s.EndStep(2, []byte{}); count != 0 || len(meta) != 0 {
		t.Errorf("expected no change, actual %d in %x", count, meta)
	}
}

func TestNestedSavepoints(t *testing.T) {
	s, closeLedger := newTestState(t)
	first, second := s.LoadAccount(&envelope.AccountID{1}), s.LoadAccount(&envelope.AccountID{2})
	first.Create(1, 0)
	second.Create(1, 0)
	closeLedger()
	first.SetBalance(2)
	s.CreateSavepoint()
	first.SetBalance(3)
	s.IDPool = 3
	inner := s.CreateSavepoint()
	first.Remove()
	second.SetBalance(4)
	s.IDPool = 4
	s.RollBack(inner)
	if _, count := s.EndStep(2, []byte{}); count != 2 || first.Balance() != 3 || second.Balance() != 1 || s.IDPool != 3 {
		t.Errorf("expected 2 changes, balances 3 and 1 and idPool 3, actual %d, %d, %d and %d", count, first.Balance(), second.Balance(), s.IDPool)
	}
}

func TestOrderBookFollowsChangesAndRollbacks(t *testing.T) {
	s, closeLedger := newTestState(t)
	random, seller := rand.New(rand.NewPCG(1, 1)), &envelope.AccountID{1}
	native, credit := envelope.Asset{3: 0}, envelope.Asset{3: 1, 43: 1}
	prices := map[int64]int32{}
	for step := range 6000 {
		// The market first grows to several blocks, and then shrinks from its best offer.
		savepoint, previous := s.CreateSavepoint(), maps.Clone(prices)
		id := 1 + random.Int64N(1024)
		if step >= 3000 {
			if best, isFound := s.FindBestOffer(credit, native); isFound && step%3 != 0 {
				id = best.ID()
			}
		}
		if offer := s.LoadOffer(seller, id); offer.Exists() && (step >= 3000 || step%4 == 0) {
			offer.Remove()
			delete(prices, id)
		} else {
			prices[id] = 1 + random.Int32N(200)
			offer.Create(OfferTerms{Selling: credit, Buying: native, Amount: 1, Price: envelope.Price{Numerator: prices[id], Denominator: 7}}, NoExtension)
		}
		if step == 1000 || step == 2000 {
			s.book = nil // it is loaded again, from the buckets and the open ledger
		}
		if step >= 1000 {
			s.FindBestOffer(credit, native)
		}
		if step%5 == 1 {
			s.RollBack(savepoint)
			prices = previous
		}
		if step%7 == 0 {
			closeLedger()
		}
		var expected, actual int64
		for id, price := range prices {
			if expected == 0 || price < prices[expected] || price == prices[expected] && id < expected {
				expected = id
			}
		}
		if best, isFound := s.FindBestOffer(credit, native); isFound {
			actual = best.ID()
		}
		if expected != actual || step%100 == 0 && len(s.ListOffers(seller)) != len(prices) {
			t.Fatalf("step %d: expected best offer %d of %d, actual %d of %d", step, expected, len(prices), actual, len(s.ListOffers(seller)))
		}
	}
}
