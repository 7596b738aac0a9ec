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
	networkID       chain.Hash
	entries, sorted []Entry
	counts          []int
	writer          runWriter
	ledgerKeys
}

var builderPool = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns an empty Builder for the ledgers of one network.
func NewBuilder(networkID chain.Hash) *Builder {
	b := builderPool.Get().(*Builder)
	b.networkID, b.ledgerKeys = networkID, ledgerKeys{envelopes: b.envelopes, usedKeySlots: b.usedKeySlots, assets: map[string]*assetState{}}
	return b
}

// AddBucket adds a bucket that is new at checkpoint.
func (b *Builder) AddBucket(hash chain.Hash, checkpoint chain.Sequence) {
	b.entries = append(b.entries, Entry{Key: NewBucketKey(hash), Ledger: checkpoint})
}

// Finish writes the run to output. The Builder must not be used afterwards.
func (b *Builder) Finish(output io.Writer) error {
	b.sortEntries()
	b.writer = runWriter{output: output, buffer: b.writer.buffer[:0], prefixes: b.writer.prefixes[:0]}
	for i := range b.sorted {
		b.writer.addEntry(&b.sorted[i])
	}
	err := b.writer.finish(nil)
	b.entries, b.writer.output = b.entries[:0], nil
	builderPool.Put(b)
	return err
}

// sortEntries fills b.sorted. Prefixes are uniform within a kind, so a stable
// counting sort on their high bits leaves only short or already sorted slices.
func (b *Builder) sortEntries() {
	radixBits := min(bits.Len(uint(len(b.entries))), 18)
	shift := 64 - radixBits
	b.sorted = slices.Grow(b.sorted[:0], len(b.entries))[:len(b.entries)]
	b.counts = slices.Grow(b.counts[:0], 1<<radixBits)[:1<<radixBits]
	clear(b.counts)
	for i := range b.entries {
		b.counts[b.entries[i].Key.Prefix>>shift]++
	}
	start := 0
	for digit, count := range b.counts {
		b.counts[digit] = start
		start += count
	}
	for i := range b.entries {
		next := &b.counts[b.entries[i].Key.Prefix>>shift]
		b.sorted[*next] = b.entries[i]
		*next++
	}
	start = 0
	for _, end := range b.counts {
		if end-start > 1 {
			slices.SortFunc(b.sorted[start:end], compareEntries)
		}
		start = end
	}
}
