package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/chain"
)

// sortItem caches the leading bytes of a sort key, which nearly always decide a comparison.
type sortItem struct {
	batch  int
	prefix uint64
	tx     *envelope.Transaction
}

// Sorter orders transactions. It reuses its buffer and is not safe for concurrent use.
type Sorter struct{ items []sortItem }

// SortForApply puts transactions in apply order: batch k holds the k-th
// transaction of every source account, sorted by full hash XOR setHash.
func (s *Sorter) SortForApply(transactions []*envelope.Transaction, setHash *chain.Hash) {
	s.items = s.items[:0]
	for _, tx := range transactions {
		s.items = append(s.items, sortItem{prefix: binary.BigEndian.Uint64(tx.Source[:]), tx: tx})
	}
	slices.SortFunc(s.items, func(a, b sortItem) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(a.tx.Source[:], b.tx.Source[:]), cmp.Compare(a.tx.Sequence, b.tx.Sequence),
			bytes.Compare(a.tx.FullHash[:], b.tx.FullHash[:]))
	})
	for index := 1; index < len(s.items); index++ {
		if previous, item := &s.items[index-1], &s.items[index]; previous.prefix == item.prefix && *previous.tx.Source == *item.tx.Source {
			item.batch = previous.batch + 1
		}
	}
	s.sortByMaskedHash(setHash)
	for index, item := range s.items {
		transactions[index] = item.tx
	}
	clear(s.items)
}

// sortByMaskedHash sorts s.items by batch, then by full hash XOR mask.
func (s *Sorter) sortByMaskedHash(mask *chain.Hash) {
	for index := range s.items {
		item := &s.items[index]
		item.prefix = binary.BigEndian.Uint64(item.tx.FullHash[:]) ^ binary.BigEndian.Uint64(mask[:])
	}
	slices.SortFunc(s.items, func(a, b sortItem) int {
		if a.batch != b.batch {
			return a.batch - b.batch
		}
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		for index, maskByte := range mask {
			if order := cmp.Compare(a.tx.FullHash[index]^maskByte, b.tx.FullHash[index]^maskByte); order != 0 {
				return order
			}
		}
		return 0
	})
}
