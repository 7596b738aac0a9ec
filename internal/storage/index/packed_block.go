package index

import (
	"math"
	"math/bits"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// A packed block holds up to maxBlockEntries entries of one kind as bit fields. Its fence has the first key.
// docs/format.md specifies the fields.

const (
	widthBits       = 6 // of a field that holds a bit count
	ledgerOrderBits = 5
)

// blockLayout is the header of a packed block.
type blockLayout struct {
	kind keyKind
	// The differences of prefixes are shifted right by prefixShift, and coded with prefixOrder.
	prefixShift, prefixOrder uint
	// The first ledger of each key is an offset of ledgerWidth bits from baseLedger.
	baseLedger  chain.Sequence
	ledgerWidth uint
}

func selectLayout(entries []Entry) blockLayout {
	first, last := &entries[0], &entries[len(entries)-1]
	layout, maxLedger := blockLayout{kind: first.Key.getKind(), baseLedger: first.Ledger}, first.Ledger
	var changedBits, changeCount uint64
	for i := 1; i < len(entries); i++ {
		if entry, previous := &entries[i], &entries[i-1]; !entry.Key.isEqual(&previous.Key) {
			layout.baseLedger, maxLedger = min(layout.baseLedger, entry.Ledger), max(maxLedger, entry.Ledger)
			changedBits |= entry.Key.Prefix ^ previous.Key.Prefix
			changeCount += min(entry.Key.Prefix^previous.Key.Prefix, 1)
		}
	}
	layout.ledgerWidth = uint(bits.Len32(uint32(maxLedger - layout.baseLedger)))
	if changeCount > 0 {
		layout.prefixShift = uint(bits.TrailingZeros64(changedBits))
		layout.prefixOrder = uint(bits.Len64((last.Key.Prefix - first.Key.Prefix) >> layout.prefixShift / changeCount / 2))
	}
	return layout
}

// appendPackedBlock appends the payload of a block, and returns the union of the flags of entries.
func appendPackedBlock(buffer []byte, entries []Entry) ([]byte, Flags) {
	writer, layout := bitWriter{buffer: buffer}, selectLayout(entries)
	writer.writeBits(uint64(len(entries)-1), 8)
	writer.writeBits(uint64(layout.prefixShift), widthBits)
	writer.writeBits(uint64(layout.prefixOrder), widthBits)
	writer.writeBits(uint64(layout.ledgerWidth), widthBits)
	writer.writeBits(uint64(layout.baseLedger), 32)
	for start, end := 0, 1; start < len(entries); start, end = end, end+1 {
		for end < len(entries) && entries[end].Key.isEqual(&entries[start].Key) {
			end++
		}
		if start > 0 {
			layout.writeKey(&writer, &entries[start].Key, &entries[start-1].Key)
		}
		writer.writeBits(uint64(entries[start].Ledger-layout.baseLedger), layout.ledgerWidth)
		if writer.writeGolomb(uint64(end-start-1), 0); end-start > 1 {
			writeLedgerGaps(&writer, entries[start:end])
		}
	}
	flags := writeFlags(&writer, entries)
	return writer.finish(), flags
}

func (l *blockLayout) writeKey(writer *bitWriter, key, previous *Key) {
	difference := (key.Prefix - previous.Prefix) >> l.prefixShift
	if l.kind.hasSuffix() {
		writer.writeBits(min(difference, 1), 1)
	}
	if difference > 0 {
		writer.writeGolomb(difference-1, l.prefixOrder)
	}
	switch {
	case l.kind.hasLongSuffix():
		writer.writeBits(key.Suffix[0], 64)
		writer.writeBits(key.Suffix[1], 64)
	case l.kind.hasSuffix():
		member := key.Suffix[0]
		if difference == 0 {
			member -= previous.Suffix[0]
		}
		width := uint(bits.Len64(member | 1))
		writer.writeBits(uint64(width-1), widthBits)
		writer.writeBits(member, width)
	}
}

// readKey replaces key by the next one.
func (l *blockLayout) readKey(reader *bitReader, key *Key) {
	if !l.kind.hasSuffix() || reader.readBits(1) == 1 {
		key.Prefix += (reader.readGolomb(l.prefixOrder) + 1) << (l.prefixShift & 63)
		key.Suffix[0] = 0
	}
	switch {
	case l.kind.hasLongSuffix():
		key.Suffix[0] = reader.readLongBits(64)
		key.Suffix[1] = reader.readLongBits(64)
	case l.kind.hasSuffix():
		key.Suffix[0] += reader.readLongBits(uint(reader.readBits(widthBits)) + 1)
	}
}

// writeLedgerGaps writes the ledgers of one key after the first. The order of their code is
// the mean bit length of the gaps, which unlike their mean is not dominated by a pause.
func writeLedgerGaps(writer *bitWriter, entries []Entry) {
	var lengthSum int
	for i := 1; i < len(entries); i++ {
		lengthSum += bits.Len32(uint32(entries[i].Ledger - entries[i-1].Ledger - 1))
	}
	order := min(uint(lengthSum/(len(entries)-1)), 1<<ledgerOrderBits-1)
	writer.writeBits(uint64(order), ledgerOrderBits)
	for i := 1; i < len(entries); i++ {
		writer.writeGolomb(uint64(entries[i].Ledger-entries[i-1].Ledger-1), order)
	}
}

// writeFlags writes the distinct values of the flags, and for each later entry whether its value has changed, and to which.
func writeFlags(writer *bitWriter, entries []Entry) (union Flags) {
	var values [math.MaxUint8 + 1]Flags
	var numbers [math.MaxUint8 + 1]uint16 // by value: 1 + its index in values
	valueCount := 0
	for i := range entries {
		if flags := entries[i].Flags; numbers[flags] == 0 {
			values[valueCount] = flags
			valueCount++
			numbers[flags] = uint16(valueCount)
		}
	}
	writer.writeGolomb(uint64(valueCount-1), 0)
	for _, flags := range values[:valueCount] {
		writer.writeBits(uint64(flags), 8)
		union |= flags
	}
	width := uint(bits.Len(uint(valueCount - 1)))
	for i := 1; i < len(entries) && width > 0; i++ {
		if entries[i].Flags == entries[i-1].Flags {
			writer.writeBits(0, 1)
		} else {
			writer.writeBits(uint64(numbers[entries[i].Flags]-1)<<1|1, 1+width)
		}
	}
	return union
}

func readFlags(reader *bitReader, entries []Entry) {
	var values [math.MaxUint8 + 1]Flags
	lastIndex := uint8(reader.readGolomb(0))
	for i := range int(lastIndex) + 1 {
		values[i] = Flags(reader.readBits(8))
	}
	width, flags := uint(bits.Len8(lastIndex)), values[0]
	for i := range entries {
		if i > 0 && width > 0 && reader.readBits(1) == 1 {
			flags = values[uint8(reader.readBits(width))]
		}
		entries[i].Flags = flags
	}
}

// parsePackedBlock returns the entries of a block whose first key is key. It reuses the memory of entries.
func parsePackedBlock(entries []Entry, payload []byte, key Key) ([]Entry, error) {
	reader, layout := bitReader{data: payload}, blockLayout{kind: key.getKind()}
	entryCount := int(reader.readBits(8)) + 1
	layout.prefixShift = uint(reader.readBits(widthBits))
	layout.prefixOrder = uint(reader.readBits(widthBits))
	layout.ledgerWidth = uint(reader.readBits(widthBits))
	layout.baseLedger = chain.Sequence(reader.readBits(32))
	entries = slices.Grow(entries[:0], entryCount)[:entryCount]
	for start := 0; start < entryCount; {
		if start > 0 {
			layout.readKey(&reader, &key)
		}
		ledger := layout.baseLedger + chain.Sequence(reader.readBits(layout.ledgerWidth))
		gapCount, order := reader.readGolomb(0), uint(0)
		if gapCount >= uint64(entryCount-start) {
			return entries, newCorruptionError("key at entry %d of %d has %d further ledgers", start, entryCount, gapCount)
		} else if gapCount > 0 {
			order = uint(reader.readBits(ledgerOrderBits))
		}
		for end := start + int(gapCount); ; ledger += chain.Sequence(reader.readGolomb(order)) + 1 {
			// A copy of the whole key would wait for the stores of its fields.
			entry := &entries[start]
			entry.Key.Prefix, entry.Key.Suffix[0], entry.Key.Suffix[1] = key.Prefix, key.Suffix[0], key.Suffix[1]
			entry.Ledger = ledger
			if start++; start > end {
				break
			}
		}
	}
	if readFlags(&reader, entries); reader.isOverrun() {
		return entries, newCorruptionError("data block of %d bytes has fields of %d bits", len(payload), reader.bitOffset)
	}
	return entries, nil
}
