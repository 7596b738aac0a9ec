package state

import (
	"encoding/binary"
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
