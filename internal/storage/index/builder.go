package index

import (
	"io"
	"math/bits"
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
)

// Builder collects the entries of one segment and writes them as a run. The run
// depends only on the set of entries. A Builder is not safe for concurrent use.
type Builder struct {
	networkID chain.Hash
	entries   []Entry
	order     []uint32 // indexes in entries, by the high bits of their prefixes
	window    []Entry  // consecutive entries of order
	counts    []uint32
	writer    runWriter
	ledgerKeys
}

var builderPool = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns an empty Builder for the ledgers of one network.
func NewBuilder(networkID chain.Hash) *Builder {
	b := builderPool.Get().(*Builder)
	b.networkID = networkID
	b.resetKeys()
	return b
}

// AddBucket adds a bucket that is new at checkpoint.
func (b *Builder) AddBucket(hash chain.Hash, checkpoint chain.Sequence) {
	b.entries = append(b.entries, newEntry(NewBucketKey(hash), checkpoint))
}

// Finish writes the run to output. The Builder must not be used afterwards.
func (b *Builder) Finish(output io.Writer) error {
	b.writer = runWriter{
		output: output, buffer: b.writer.buffer[:0], prefixes: b.writer.prefixes[:0], filterLines: b.writer.filterLines,
	}
	b.orderEntries()
	// minWindowLength entries fit the CPU's cache, and their loads overlap.
	const minWindowLength = 512
	start, firstDigit := uint32(0), 0
	for digit, end := range b.counts {
		if end-start >= minWindowLength || digit == len(b.counts)-1 {
			b.writeWindow(start, b.counts[firstDigit:digit+1])
			start, firstDigit = end, digit+1
		}
	}
	err := b.writer.finish(nil)
	b.entries, b.writer.output = b.entries[:0], nil
	builderPool.Put(b)
	return err
}

// orderEntries fills b.order, and sets b.counts to the end of each digit in it. Prefixes are uniform within
// a kind, so a stable counting sort on their high bits leaves only short or already sorted slices.
func (b *Builder) orderEntries() {
	radixBits := min(bits.Len(uint(len(b.entries))), 18)
	shift := 64 - radixBits
	b.order = slices.Grow(b.order[:0], len(b.entries))[:len(b.entries)]
	b.counts = slices.Grow(b.counts[:0], 1<<radixBits)[:1<<radixBits]
	clear(b.counts)
	for i := range b.entries {
		b.counts[b.entries[i].Key.Prefix>>shift]++
	}
	start := uint32(0)
	for digit, count := range b.counts {
		b.counts[digit] = start
		start += count
	}
	for i := range b.entries {
		next := &b.counts[b.entries[i].Key.Prefix>>shift]
		b.order[*next] = uint32(i)
		*next++
	}
}

// writeWindow sorts and writes the entries of consecutive digits, which begin at offset in b.order.
func (b *Builder) writeWindow(offset uint32, digitEnds []uint32) {
	b.window = b.window[:0]
	for _, entryIndex := range b.order[offset:digitEnds[len(digitEnds)-1]] {
		b.window = append(b.window, b.entries[entryIndex])
	}
	start := offset
	for _, end := range digitEnds {
		if end-start > 1 {
			sortEntries(b.window[start-offset : end-offset])
		}
		start = end
	}
	markRepeatedMembers(b.window)
	for i := range b.window {
		b.writer.addEntry(&b.window[i])
	}
}

// sortEntries is an insertion sort, since entries are mostly few or in order. It gives up after a few moves for each entry.
func sortEntries(entries []Entry) {
	remainingMoves := 8 * len(entries)
	for next := 1; next < len(entries); next++ {
		for index := next; index > 0 && entries[index].isLess(&entries[index-1]); index-- {
			entries[index], entries[index-1] = entries[index-1], entries[index]
			remainingMoves--
		}
		if remainingMoves < 0 {
			slices.SortFunc(entries, compareEntries)
			return
		}
	}
}
