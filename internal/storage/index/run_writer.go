package index

import (
	"io"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// runWriter encodes ascending entries as a run. It buffers one partition.
type runWriter struct {
	output io.Writer
	salt   uint32
	err    error // the first write error; later writes are skipped

	buffer       []byte // the unwritten bytes, from bufferOffset on
	bufferOffset int64
	blockStart   int          // offset in buffer of the next block
	block        blockColumns // the open data block
	fences       []byte
	prefixes     []uint64 // distinct, of the open partition
	filterLines  []filterWords
	directory    []byte
}

// addEntry adds an entry that is not less than the one before. Equal entries become one with the flags of all.
func (w *runWriter) addEntry(entry *Entry) {
	if w.addToLast(&entry.Key, entry.Ledger, entry.Flags) {
		return
	}
	block := &w.block
	if w.needsNewBlock(&entry.Key) {
		w.startBlock()
	}
	block.selectKey(&entry.Key)
	block.ledgers[block.entryCount], block.flags[block.entryCount] = entry.Ledger, entry.Flags
	block.entryCount++
}

// addGroup is addEntry for the next count entries of scan, which have one key.
func (w *runWriter) addGroup(scan *blockScan, count int) {
	source, start, end := scan.block, scan.entryIndex, scan.entryIndex+count
	key := &source.keys[scan.keyIndex]
	if w.addToLast(key, source.ledgers[start], source.flags[start]) {
		start++
	}
	for ; start < end; start += count {
		if w.needsNewBlock(key) {
			w.startBlock()
		}
		count = min(end-start, maxBlockEntries-w.block.entryCount)
		w.block.selectKey(key)
		w.block.appendEntries(source, start, count)
	}
}

// addToLast reports whether the last entry has key and ledger, and then gives it flags.
func (w *runWriter) addToLast(key *Key, ledger chain.Sequence, flags Flags) bool {
	block := &w.block
	isEqual := block.entryCount > 0 && block.ledgers[block.entryCount-1] == ledger && block.keys[block.keyCount-1].isEqual(key)
	if isEqual {
		block.flags[block.entryCount-1] |= flags
	}
	return isEqual
}

func (w *runWriter) needsNewBlock(key *Key) bool {
	return w.block.entryCount == maxBlockEntries || (w.block.keys[0].Prefix^key.Prefix)>>kindShift != 0
}

// startBlock finishes the open block unless it is empty.
func (w *runWriter) startBlock() {
	if w.block.entryCount == 0 {
		return
	}
	if w.finishBlock(); len(w.fences) == blocksPerPartition*fenceBytes {
		w.finishPartition()
	}
}

// appendBlock appends the end of the open block's payload and its checksum.
func (w *runWriter) appendBlock(payload []byte) {
	w.buffer = append(w.buffer, payload...)
	w.buffer = byteOrder.AppendUint32(w.buffer, computeChecksum(w.buffer[w.blockStart:], w.bufferOffset+int64(w.blockStart), w.salt))
	w.blockStart = len(w.buffer)
}

func (w *runWriter) finishBlock() {
	start := w.blockStart
	var flags Flags
	w.buffer, flags = w.block.appendPacked(w.buffer)
	w.appendBlock(nil)
	first := w.block.getEntry(0, 0)
	w.fences = byteOrder.AppendUint16(appendFixedEntry(w.fences, &first), uint16(len(w.buffer)-start))
	w.fences = append(w.fences, byte(flags), 0)
	w.addPrefixes(w.block.keys[:w.block.keyCount])
	w.block.keyCount, w.block.entryCount = 0, 0
}

// addPrefixes appends those prefixes of keys that differ from the one before.
func (w *runWriter) addPrefixes(keys []Key) {
	count, previous := len(w.prefixes), ^keys[0].Prefix
	if count > 0 {
		previous = w.prefixes[count-1]
	}
	prefixes := slices.Grow(w.prefixes, len(keys))[:count+len(keys)]
	for i := range keys {
		change := keys[i].Prefix ^ previous
		prefixes[count], previous = keys[i].Prefix, keys[i].Prefix
		count += int((change | -change) >> 63)
	}
	w.prefixes = prefixes[:count]
}

func (w *runWriter) finishPartition() {
	lineCount := (len(w.prefixes) + filterKeysPerLine - 1) / filterKeysPerLine
	w.directory = append(w.directory, w.fences[:fixedEntryBytes]...)
	w.directory = byteOrder.AppendUint64(w.directory, uint64(w.bufferOffset)+uint64(len(w.buffer)))
	w.directory = byteOrder.AppendUint32(w.directory, uint32(len(w.fences)/fenceBytes))
	w.directory = byteOrder.AppendUint32(w.directory, uint32(lineCount))
	w.appendBlock(w.fences)

	filterStart := len(w.buffer)
	w.buffer = slices.Grow(w.buffer, lineCount*filterLineBytes)[:filterStart+lineCount*filterLineBytes]
	filter := w.buffer[filterStart:]
	w.filterLines = slices.Grow(w.filterLines[:0], lineCount)[:lineCount]
	clear(w.filterLines)
	for _, prefix := range w.prefixes {
		probe := filterProbe(prefix)
		probe.setBits(&w.filterLines[probe.getLine(lineCount)])
	}
	for i := range w.filterLines {
		line := (*[filterLineBytes]byte)(filter[i*filterLineBytes:])
		for j, word := range &w.filterLines[i] {
			byteOrder.PutUint64(line[8*j:], word)
		}
		const end = filterLineBytes - checksumBytes
		byteOrder.PutUint32(line[end:], computeChecksum(line[:end], w.bufferOffset+int64(filterStart+i*filterLineBytes), w.salt))
	}
	w.fences, w.prefixes = w.fences[:0], w.prefixes[:0]
	w.flush()
}

func (w *runWriter) flush() {
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
	w.bufferOffset += int64(len(w.buffer))
	w.buffer, w.blockStart = w.buffer[:0], 0
}

// finish ends the run. segments are those whose entries it holds; the run
// of a Builder lists none.
func (w *runWriter) finish(segments []SegmentID) error {
	if w.block.entryCount > 0 {
		w.finishBlock()
		w.finishPartition()
	}
	trailer := byteOrder.AppendUint32(byteOrder.AppendUint32(nil, runMagic^w.salt), KeyRulesVersion)
	trailer = byteOrder.AppendUint32(trailer, uint32(len(w.directory)/partitionRowBytes))
	trailer = byteOrder.AppendUint32(trailer, uint32(len(segments)))
	for _, id := range segments {
		w.directory = byteOrder.AppendUint32(w.directory, uint32(id.Range.First))
		w.directory = byteOrder.AppendUint32(w.directory, uint32(id.Range.Last))
		w.directory = byteOrder.AppendUint64(w.directory, id.Digest)
	}
	w.appendBlock(w.directory)
	w.salt = 0
	w.appendBlock(trailer)
	w.flush()
	return w.err
}
