package index

import (
	"io"
	"slices"
)

// runWriter encodes ascending entries as a run. It buffers one partition.
type runWriter struct {
	output io.Writer
	salt   uint32
	err    error // the first write error; later writes are skipped

	buffer       []byte // the unwritten bytes, from bufferOffset on
	bufferOffset int64
	blockStart   int     // offset in buffer of the next block
	entries      []Entry // of the open data block
	fences       []byte
	prefixes     []uint64 // distinct, of the open partition
	filterLines  []filterWords
	directory    []byte
}

// addEntry adds an entry that is not less than the one before. Equal entries become one with the flags of all.
func (w *runWriter) addEntry(entry *Entry) {
	if count := len(w.entries); count > 0 {
		last := &w.entries[count-1]
		if last.Ledger == entry.Ledger && last.Key.isEqual(&entry.Key) {
			last.Flags |= entry.Flags
			return
		}
		if count == maxBlockEntries || (last.Key.Prefix^entry.Key.Prefix)>>kindShift != 0 {
			w.finishBlock()
			if len(w.fences) == blocksPerPartition*fenceBytes {
				w.finishPartition()
			}
		}
	}
	if len(w.prefixes) == 0 || entry.Key.Prefix != w.prefixes[len(w.prefixes)-1] {
		w.prefixes = append(w.prefixes, entry.Key.Prefix)
	}
	w.entries = append(w.entries, *entry)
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
	w.buffer, flags = appendPackedBlock(w.buffer, w.entries)
	w.appendBlock(nil)
	w.fences = byteOrder.AppendUint16(appendFixedEntry(w.fences, &w.entries[0]), uint16(len(w.buffer)-start))
	w.fences = append(w.fences, byte(flags), 0)
	w.entries = w.entries[:0]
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
	if len(w.entries) > 0 {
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
