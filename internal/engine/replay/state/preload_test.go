package state

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/bucketlist"
)

// countingReader counts the calls of Get.
type countingReader struct {
	Reader
	getCount int
}

func (r *countingReader) Get(buffer, key []byte) ([]byte, bool, error) {
	r.getCount++
	return r.Reader.Get(buffer, key)
}

func newAccountID(index int) *envelope.AccountID {
	id := new(envelope.AccountID)
	binary.BigEndian.PutUint64(id[:], uint64(index))
	return id
}

func finishLedger(t *testing.T, s *State, list *bucketlist.List) {
	t.Helper()
	s.Commit()
	if err := s.FinishLedger(func(changes []bucketlist.Change) error { return list.AddBatch(list.Ledger()+1, 19, changes) }); err != nil {
		t.Fatal(err)
	}
}

// preloadAccounts returns the accounts with the given indexes as of the last ledger of list.
func preloadAccounts(s *State, list *bucketlist.List, indexes ...int) *Preload {
	snapshot := list.Clone()
	defer snapshot.Close()
	s.recent = nil // so that each key is read
	preloader := s.NewPreloader(snapshot)
	reads := ReadSet{Sink: preloader}
	for _, index := range indexes {
		reads.AddAccount(newAccountID(index))
	}
	return preloader.ReadEntries()
}

func TestPreloadReplacesTheReadsOfItsOwnStateOnly(t *testing.T) {
	list := bucketlist.New(nil)
	defer list.Close()
	writer := New(list, 1<<20)
	writer.LoadAccount(newAccountID(1)).Create(7, 0)
	finishLedger(t, writer, list)
	ownReader, otherReader := &countingReader{Reader: list}, &countingReader{Reader: list}
	own, other := New(ownReader, 1<<20), New(otherReader, 1<<20)
	preload := preloadAccounts(own, list, 1, 2)
	for _, s := range []*State{own, other} {
		s.InsertPreload(preload)
		if s.LoadAccount(newAccountID(1)).Balance() != 7 || s.LoadAccount(newAccountID(2)).Exists() {
			t.Error("expected account 1 with balance 7, and no account 2")
		}
	}
	if ownReader.getCount != 0 || otherReader.getCount != 2 {
		t.Errorf("reads: expected 0 and 2, actual %d and %d", ownReader.getCount, otherReader.getCount)
	}
}

func TestPreloadNeverRestoresAnOldValue(t *testing.T) {
	const accountCount, maxAgeLedgers = 40, 6
	for _, cachedCount := range []int64{0, 10, 30, accountCount} {
		list := bucketlist.New(nil)
		defer list.Close()
		s, random := New(list, cachedCount*entryBytes), rand.New(rand.NewPCG(1, uint64(cachedCount)))
		var balances [accountCount]int64 // 0 for an absent account
		var preloads []*Preload
		for ledger := range int64(500) {
			preloads = append(preloads, preloadAccounts(s, list, random.Perm(accountCount)[:10]...))
			s.InsertPreload(preloads[max(0, len(preloads)-1-random.IntN(maxAgeLedgers))])
			for _, index := range random.Perm(accountCount)[:4] {
				account := s.LoadAccount(newAccountID(index))
				if account.Exists() != (balances[index] != 0) || account.Exists() && account.Balance() != balances[index] {
					t.Fatalf("cache of %d entries, ledger %d: account %d does not have balance %d", cachedCount, ledger, index, balances[index])
				}
				if balances[index] = (ledger + 1) * random.Int64N(3); balances[index] == 0 {
					account.Remove()
				} else {
					account.Create(balances[index], 0)
				}
			}
			finishLedger(t, s, list)
		}
	}
}
