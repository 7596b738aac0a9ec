package segment

import (
	"iter"
	"sync"

	"ledgersync/internal/stellar/chain"
)

// blockArena holds decompressed blocks for a reader that knows when it has finished
// with them. New memory for each block costs as much as decompressing it.
type blockArena struct {
	buffers   [][]byte
	usedCount int
	// transactions is the buffer of parseRecord.
	transactions []byte
}

var arenaPool = sync.Pool{New: func() any { return new(blockArena) }}

func (a *blockArena) release() {
	a.usedCount = 0
	arenaPool.Put(a)
}

// loadBlock returns a decompressed block. With discardsEarlier, it invalidates those that it has returned before.
func (a *blockArena) loadBlock(r *Reader, part extent, discardsEarlier bool) (block []byte, err error) {
	if discardsEarlier {
		a.usedCount = 0
	}
	if a.usedCount == len(a.buffers) {
		a.buffers = append(a.buffers, nil)
	}
	if block, err = r.readBlockInto(a.buffers[a.usedCount], part); err == nil {
		a.buffers[a.usedCount] = block
		a.usedCount++
	}
	return block, err
}

// readLedgers is Reader.ReadLedgers. The ledgers are valid until release or, if isTransient, until the next one.
func (a *blockArena) readLedgers(r *Reader, ledgers chain.Range, isTransient bool) iter.Seq2[chain.Ledger, error] {
	loadBlock := func(part extent) ([]byte, error) { return a.loadBlock(r, part, isTransient) }
	return func(yield func(chain.Ledger, error) bool) {
		r.PrefetchLedgers(ledgers, maxBlockBytes)
		rows, err := r.readLedgerRows(ledgers)
		if err == nil {
			err = visitRows(ledgers.First, rows, loadBlock, nil, func(ledger chain.Ledger, _ Summary) bool { return yield(ledger, nil) })
		}
		if err != nil {
			yield(chain.Ledger{}, err)
		}
	}
}
