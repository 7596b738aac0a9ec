package index

import (
	"math"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

// A packed block holds up to maxBlockEntries entries of one kind as bit fields. Its fence has the first key.
// docs/format.md specifies the fields. This file writes them, and packed_block_parser.go reads them.

const (
	widthBits       = 6 // of a field that holds a bit count
	ledgerOrderBits = 5
	// flagBatchLength entries have at most maxFieldBits for their flags.
	flagBatchLength = maxFieldBits / (1 + 8)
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

func (c *blockColumns) selectLayout() blockLayout {
	keys := c.keys[:c.keyCount]
	minLedger, maxLedger := c.ledgers[0], c.ledgers[0]
	var changedBits, changeCount uint64
	for i := 1; i < len(keys); i++ {
		ledger, change := c.ledgers[uint8(c.starts[i])], keys[i].Prefix^keys[i-1].Prefix
		minLedger, maxLedger = min(minLedger, ledger), max(maxLedger, ledger)
		changedBits |= change
		changeCount += (change | -change) >> 63
	}
	layout := blockLayout{kind: keys[0].getKind(), baseLedger: minLedger, ledgerWidth: uint(bits.Len32(uint32(maxLedger - minLedger)))}
	if changeCount > 0 {
		layout.prefixShift = uint(bits.TrailingZeros64(changedBits))
		layout.prefixOrder = uint(bits.Len64((keys[len(keys)-1].Prefix - keys[0].Prefix) >> layout.prefixShift / changeCount / 2))
	}
	return layout
}

// appendPacked appends the payload of a block that has entries, and returns the union of their flags.
func (c *blockColumns) appendPacked(payload []byte) ([]byte, Flags) {
	buffer := bitBufferPool.Get().(*bitBuffer)
	defer bitBufferPool.Put(buffer)
	layout := c.selectLayout()
	writer := bitWriter{buffer: buffer}.writeBits(uint64(c.entryCount-1), 8).
		writeBits(uint64(layout.prefixShift), widthBits).
		writeBits(uint64(layout.prefixOrder), widthBits).
		writeBits(uint64(layout.ledgerWidth), widthBits).
		writeBits(uint64(layout.baseLedger), 32)
	c.starts[c.keyCount] = uint16(c.entryCount)
	writer, union := writeFlags(c.writeKeys(writer, &layout), c.flags[:c.entryCount])
	return append(payload, writer.getBytes()...), union
}

// writeKeys writes each key but the first, and the ledgers of each.
func (c *blockColumns) writeKeys(writer bitWriter, layout *blockLayout) bitWriter {
	hasSuffix := layout.kind.hasSuffix()
	for i := range c.keys[:c.keyCount] {
		switch {
		case i == 0:
		case hasSuffix:
			writer = layout.writeKeyWithSuffix(writer, &c.keys[i], &c.keys[i-1])
		default:
			value := (c.keys[i].Prefix-c.keys[i-1].Prefix)>>(layout.prefixShift&63) - 1
			if code, width := encodeGolomb(value, layout.prefixOrder); width <= maxFieldBits {
				writer = writer.writeBits(code, width)
			} else {
				writer = writer.writeGolomb(value, layout.prefixOrder)
			}
		}
		start, end := c.starts[i], c.starts[i+1]
		offset := uint64(c.ledgers[uint8(start)] - layout.baseLedger)
		if end-start == 1 { // The code of no further ledger is a one.
			writer = writer.writeBits(offset|1<<(layout.ledgerWidth&63), layout.ledgerWidth+1)
			continue
		}
		code, width := encodeGolomb(uint64(end-start-1), 0)
		writer = writeLedgerGaps(writer.writeBits(offset|code<<(layout.ledgerWidth&63), layout.ledgerWidth+width), c.ledgers[start:end])
	}
	return writer
}

func (l *blockLayout) writeKeyWithSuffix(writer bitWriter, key, previous *Key) bitWriter {
	difference, member := (key.Prefix-previous.Prefix)>>(l.prefixShift&63), key.Suffix[0]
	if difference == 0 {
		writer, member = writer.writeBits(0, 1), member-previous.Suffix[0]
	} else if code, width := encodeGolomb(difference-1, l.prefixOrder); width < maxFieldBits {
		writer = writer.writeBits(code<<1|1, width+1)
	} else {
		writer = writer.writeBits(1, 1).writeGolomb(difference-1, l.prefixOrder)
	}
	if l.kind.hasLongSuffix() {
		return writer.writeBits(key.Suffix[0]&(1<<48-1), 48).
			writeBits(key.Suffix[0]>>48|key.Suffix[1]&math.MaxUint32<<16, 48).
			writeBits(key.Suffix[1]>>32, 32)
	}
	width := uint(bits.Len64(member | 1))
	if width <= maxFieldBits-widthBits {
		return writer.writeBits(member<<widthBits|uint64(width-1), widthBits+width)
	}
	return writer.writeBits(uint64(width-1), widthBits).writeLongBits(member, width)
}

// writeLedgerGaps writes the ledgers of one key after the first. The order of their code is
// the mean bit length of the gaps, which unlike their mean is not dominated by a pause.
func writeLedgerGaps(writer bitWriter, ledgers []chain.Sequence) bitWriter {
	var lengthSum uint32
	for i := 1; i < len(ledgers); i++ {
		lengthSum += uint32(bits.Len32(uint32(ledgers[i] - ledgers[i-1] - 1)))
	}
	order := uint(min(lengthSum/uint32(len(ledgers)-1), 1<<ledgerOrderBits-1))
	writer = writer.writeBits(uint64(order), ledgerOrderBits)
	for i := 1; i < len(ledgers); i++ {
		gap := uint64(ledgers[i] - ledgers[i-1] - 1)
		if code, width := encodeGolomb(gap, order); width <= maxFieldBits {
			writer = writer.writeBits(code, width)
		} else {
			writer = writer.writeGolomb(gap, order)
		}
	}
	return writer
}

// writeFlags writes the distinct values of flags, and for each later entry whether its value has changed, and to which.
func writeFlags(writer bitWriter, flags []Flags) (_ bitWriter, union Flags) {
	var values [math.MaxUint8 + 1]Flags
	var codes [math.MaxUint8 + 1]uint16 // by value: a one, and then its index in values
	valueCount := 0
	for _, value := range flags {
		if codes[value] == 0 {
			values[valueCount], codes[value] = value, uint16(valueCount<<1|1)
			valueCount++
		}
	}
	writer = writer.writeBits(encodeGolomb(uint64(valueCount-1), 0))
	for _, value := range values[:valueCount] {
		writer = writer.writeBits(uint64(value), 8)
		union |= value
	}
	indexWidth := uint(bits.Len(uint(valueCount - 1)))
	if indexWidth == 0 {
		return writer, union
	}
	for i := 1; i < len(flags); i++ {
		changeMask := uint64(-int64(flags[i]^flags[i-1]) >> 63) // A branch would be unpredictable.
		writer = writer.writeBits(uint64(codes[flags[i]])&changeMask, 1+indexWidth&uint(changeMask))
	}
	return writer, union
}
