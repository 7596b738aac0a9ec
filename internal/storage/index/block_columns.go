package index

import (
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
)

// shortCopyLength is the number of entries that appendEntries copies without a branch on their count.
const shortCopyLength = 8

// blockColumns is the entries of one block, grouped by key. A key has about two entries, and a frequent one hundreds,
// so a merge compares and encodes each key once, and copies its ledgers.
type blockColumns struct {
	keyCount, entryCount int
	// keys has a spare element, which a writer overwrites without a branch.
	keys [maxBlockEntries + 1]Key
	// starts has the index of the first entry of each key, and then entryCount.
	starts  [maxBlockEntries + 1]uint16
	ledgers [maxBlockEntries + shortCopyLength]chain.Sequence
	flags   [maxBlockEntries + shortCopyLength]Flags
}

var columnsPool = sync.Pool{New: func() any { return new(blockColumns) }}

func (c *blockColumns) getEntry(keyIndex, entryIndex int) Entry {
	return Entry{Key: c.keys[keyIndex], Ledger: c.ledgers[entryIndex], Flags: c.flags[entryIndex]}
}

// selectKey makes key the last one, unless it is that already. The block must not be full.
func (c *blockColumns) selectKey(key *Key) {
	count, last := c.keyCount, &c.keys[max(c.keyCount-1, 0)]
	difference := (last.Prefix ^ key.Prefix) | (last.Suffix[0] ^ key.Suffix[0]) | (last.Suffix[1] ^ key.Suffix[1])
	if count == 0 {
		difference = 1
	}
	c.keys[count], c.starts[count] = *key, uint16(c.entryCount)
	c.keyCount = count + int((difference|-difference)>>63)
}

// appendEntries gives the last key count entries of source from start. They must fit.
func (c *blockColumns) appendEntries(source *blockColumns, start, count int) {
	if count <= shortCopyLength {
		ledgers := [shortCopyLength]chain.Sequence(source.ledgers[start:]) // A direct assignment would call memmove.
		*(*[shortCopyLength]chain.Sequence)(c.ledgers[c.entryCount:]) = ledgers
		*(*[shortCopyLength]Flags)(c.flags[c.entryCount:]) = [shortCopyLength]Flags(source.flags[start:])
	} else {
		copy(c.ledgers[c.entryCount:], source.ledgers[start:start+count])
		copy(c.flags[c.entryCount:], source.flags[start:start+count])
	}
	c.entryCount += count
}

// retainLedgers drops the entries whose ledgers are not in owned.
func (c *blockColumns) retainLedgers(owned *CoveragePart) {
	span := chain.Range{First: c.ledgers[0], Last: c.ledgers[0]}
	for _, ledger := range c.ledgers[:c.entryCount] {
		span.First, span.Last = min(span.First, ledger), max(span.Last, ledger)
	}
	if slices.ContainsFunc(owned.Ranges, func(ledgers chain.Range) bool { return ledgers.Covers(span) }) {
		return
	}
	keyCount, entryCount := 0, 0
	for keyIndex := range c.keyCount {
		firstRetained := entryCount
		for i := c.starts[keyIndex]; i < c.starts[keyIndex+1]; i++ {
			if owned.contains(c.ledgers[i]) {
				c.ledgers[entryCount], c.flags[entryCount] = c.ledgers[i], c.flags[i]
				entryCount++
			}
		}
		if entryCount > firstRetained {
			c.keys[keyCount], c.starts[keyCount] = c.keys[keyIndex], uint16(firstRetained)
			keyCount++
		}
	}
	c.keyCount, c.entryCount, c.starts[keyCount] = keyCount, entryCount, uint16(entryCount)
}

// listEntries returns the entries in the memory of buffer.
func (c *blockColumns) listEntries(buffer []Entry) []Entry {
	entries := slices.Grow(buffer[:0], c.entryCount)[:c.entryCount]
	keyIndex := 0
	for i := range entries {
		entry := &entries[i]
		entry.Key, entry.Ledger, entry.Flags = c.keys[keyIndex], c.ledgers[i], c.flags[i]
		keyIndex += int(uint(int(c.starts[keyIndex+1])-i-2) >> 63) // 1 after the last entry of a key
	}
	return entries
}
