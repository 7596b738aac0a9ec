package bucketlist

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

func TestScanYieldsTheNewestLiveEntriesOfAPrefix(t *testing.T) {
	list, random := New(nil), rand.New(rand.NewPCG(1, 1))
	defer list.Close()
	// Sellers 0 and 1 differ only beyond the bits that a tag holds.
	getOwnerPrefix := func(seller byte) []byte { return []byte{3: byte(xdr.LedgerEntryTypeOffer), 8: seller / 2, 39: seller} }
	live := map[string][]byte{}
	for ledger := range uint32(300) {
		changes := []Change{}
		for seller := range byte(6) {
			key := binary.BigEndian.AppendUint64(getOwnerPrefix(seller), random.Uint64N(60))
			change := Change{Kind: Init, Data: slices.Concat(binary.BigEndian.AppendUint32(nil, ledger), key, make([]byte, 36))}
			if _, exists := live[string(key)]; exists {
				change.Kind = Live
			}
			if live[string(key)] = change.Data; change.Kind == Live && random.IntN(3) == 0 {
				change = Change{Kind: Dead, Data: key}
				delete(live, string(key))
			}
			changes = append(changes, change)
		}
		if err := list.AddBatch(list.Ledger()+1, 19, changes); err != nil {
			t.Fatal(err)
		}
		for _, prefix := range [][]byte{getOwnerPrefix(1)[:4], getOwnerPrefix(1), getOwnerPrefix(9), {3: byte(xdr.LedgerEntryTypeData)}} {
			var expected, actual [][]byte
			for key, entry := range live {
				if bytes.HasPrefix([]byte(key), prefix) {
					expected = append(expected, entry)
				}
			}
			slices.SortFunc(expected, func(a, b []byte) int { return bytes.Compare(a[4:], b[4:]) })
			err := list.Scan(prefix, func(entry []byte) { actual = append(actual, bytes.Clone(entry)) })
			if err != nil || !slices.EqualFunc(expected, actual, bytes.Equal) {
				t.Fatalf("ledger %d, prefix %x: expected %d entries, actual %d others and error %v", ledger+1, prefix, len(expected), len(actual), err)
			}
		}
	}
}
