package index

import (
	"sort"
	"sync"
)

// scanReadBytes is the read size of a cursor that scans a whole run.
const scanReadBytes = 64 << 10

// cursor is a position in a run. After an error it is invalid and err is set.
type cursor struct {
	reader *runReader
	err    error
	// isScan makes the cursor read ahead of the current block.
	isScan bool

	partition    int // whose fences are loaded, or -1
	fences       []byte
	blockOffsets []int64 // of each block of the partition, and of their end
	block        int     // whose entries are loaded, or -1
	entries      []Entry
	entryIndex   int
	// columns, if not nil, receives each block instead of entries. Such a cursor moves only by blocks.
	columns *blockColumns

	window       []byte // the most recently read data blocks
	windowOffset int64
}

var cursorPool = sync.Pool{New: func() any { return new(cursor) }}

func newCursor(reader *runReader, isScan bool) *cursor {
	c := cursorPool.Get().(*cursor)
	*c = cursor{
		reader: reader, isScan: isScan, partition: -1, block: -1,
		fences: c.fences, blockOffsets: c.blockOffsets, entries: c.entries[:0], window: c.window[:0],
	}
	return c
}

// newColumnCursor returns a cursor that scans the packed blocks of reader.
func newColumnCursor(reader *runReader) *cursor {
	c := newCursor(reader, true)
	c.columns = columnsPool.Get().(*blockColumns)
	if reader.rulesVersion < firstPackedVersion {
		c.err = newCorruptionError("key rules have version %d, expected at least %d", reader.rulesVersion, firstPackedVersion)
	}
	return c
}

func (c *cursor) release() {
	if c.columns != nil {
		columnsPool.Put(c.columns)
	}
	c.reader, c.columns = nil, nil
	cursorPool.Put(c)
}

// getEntry returns the current entry. It is valid until the cursor moves.
func (c *cursor) getEntry() *Entry { return &c.entries[c.entryIndex] }

func (c *cursor) loadPartition(index int) bool {
	if c.err != nil || index < 0 || index >= len(c.reader.partitions) {
		return false
	}
	if index == c.partition {
		return true
	}
	current := &c.reader.partitions[index]
	if _, c.err = c.reader.readBlock(&c.fences, current.fenceOffset, current.getFenceBytes()); c.err != nil {
		return false
	}
	offset := current.dataOffset
	c.blockOffsets = append(c.blockOffsets[:0], offset)
	for i := range int(current.blockCount) {
		sizeBytes := byteOrder.Uint16(c.fences[i*fenceBytes+fixedEntryBytes:])
		offset += int64(sizeBytes)
		if sizeBytes <= checksumBytes || offset > current.fenceOffset {
			c.err = newCorruptionError("block %d of partition %d has size %d", i, index, sizeBytes)
			return false
		}
		c.blockOffsets = append(c.blockOffsets, offset)
	}
	c.partition, c.block = index, -1
	return true
}

func (c *cursor) getBlockCount() int { return len(c.blockOffsets) - 1 }

func (c *cursor) loadBlock(index int) bool {
	if index == c.block {
		return true
	}
	start, end := c.blockOffsets[index], c.blockOffsets[index+1]
	if start < c.windowOffset || end > c.windowOffset+int64(len(c.window)) {
		readEnd := end
		if c.isScan {
			readEnd = min(start+scanReadBytes, c.blockOffsets[c.getBlockCount()])
		}
		if _, c.err = c.reader.readBytes(&c.window, start, int(readEnd-start)); c.err != nil {
			return false
		}
		c.windowOffset = start
	}
	var payload []byte
	if payload, c.err = c.reader.verifyOrRestore(c.window[start-c.windowOffset:end-c.windowOffset], start); c.err != nil {
		return false
	}
	first := parseFixedEntry(c.fences[index*fenceBytes:])
	var parsedFirst Entry
	if parsedFirst, c.err = c.parseBlock(payload, first.Key); c.err == nil && compareEntries(parsedFirst, first) != 0 {
		c.err = newCorruptionError("block %d of partition %d does not start with its fence", index, c.partition)
	}
	c.block = index
	return c.err == nil
}

// parseBlock returns the first entry of the block.
func (c *cursor) parseBlock(payload []byte, firstKey Key) (first Entry, err error) {
	switch {
	case c.columns != nil:
		err = c.columns.parsePacked(payload, firstKey)
		return c.columns.getEntry(0, 0), err
	case c.reader.rulesVersion >= firstPackedVersion:
		c.entries, err = parsePackedBlock(c.entries, payload, firstKey)
	default:
		c.entries, err = appendLegacyEntries(c.entries[:0], payload)
	}
	if err != nil {
		return first, err
	}
	return c.entries[0], nil
}

// seekFirst moves to the first entry of the run.
func (c *cursor) seekFirst() bool {
	c.entryIndex = 0
	return c.loadPartition(0) && c.loadBlock(0)
}

// seekBlock loads the last block that starts at or below target.
func (c *cursor) seekBlock(target *Entry) bool {
	if !c.loadPartition(c.reader.findPartition(target)) {
		return false
	}
	block := sort.Search(c.getBlockCount(), func(i int) bool {
		first := parseFixedEntry(c.fences[i*fenceBytes:])
		return target.isLess(&first)
	})
	return c.loadBlock(max(block-1, 0))
}

// seekAtOrBelow moves to the last entry that is at most target.
func (c *cursor) seekAtOrBelow(target *Entry) bool {
	if !c.seekBlock(target) {
		return false
	}
	c.entryIndex = sort.Search(len(c.entries), func(i int) bool { return target.isLess(&c.entries[i]) }) - 1
	if c.entryIndex < 0 {
		c.err = newCorruptionError("block %d of partition %d starts above its fence", c.block, c.partition)
	}
	return c.err == nil
}

// seekAtOrAbove moves to the first entry that is at least target.
func (c *cursor) seekAtOrAbove(target *Entry) bool {
	if !c.seekAtOrBelow(target) {
		return c.seekFirst()
	}
	return !c.getEntry().isLess(target) || c.moveNext()
}

func (c *cursor) moveNext() bool {
	if c.entryIndex++; c.entryIndex < len(c.entries) {
		return true
	}
	return c.moveToNextBlock()
}

func (c *cursor) moveToNextBlock() bool {
	c.entryIndex = 0
	if c.block+1 < c.getBlockCount() {
		return c.loadBlock(c.block + 1)
	}
	return c.loadPartition(c.partition+1) && c.loadBlock(0)
}

func (c *cursor) movePrevious() bool {
	if c.entryIndex--; c.entryIndex >= 0 {
		return true
	}
	var isLoaded bool
	if c.block > 0 {
		isLoaded = c.loadBlock(c.block - 1)
	} else {
		isLoaded = c.loadPartition(c.partition-1) && c.loadBlock(c.getBlockCount()-1)
	}
	c.entryIndex = len(c.entries) - 1
	return isLoaded
}

// skipUnflagged moves in order, unless the current entry has one of flags, to the next that has.
// It reads no block without such an entry, and returns false if there is none up to end.
func (c *cursor) skipUnflagged(flags Flags, order Order, end *Entry) bool {
	step := 1 - 2*int(order)
	isBeyondEnd := func(entry *Entry) bool { return compareEntries(*entry, *end) == step }
	for {
		for ; c.entryIndex >= 0 && c.entryIndex < len(c.entries); c.entryIndex += step {
			if c.getEntry().Flags&flags != 0 {
				return true
			}
		}
		for block := c.block; ; {
			if first := parseFixedEntry(c.fences[block*fenceBytes:]); isBeyondEnd(&first) {
				return false
			}
			if block += step; block < 0 || block >= c.getBlockCount() {
				if !c.loadPartition(c.partition + step) {
					return false
				}
				block = int(order) * (c.getBlockCount() - 1)
			}
			if Flags(c.fences[block*fenceBytes+fenceFlagsOffset])&flags != 0 {
				if !c.loadBlock(block) {
					return false
				}
				c.entryIndex = int(order) * (len(c.entries) - 1)
				break
			}
		}
	}
}
