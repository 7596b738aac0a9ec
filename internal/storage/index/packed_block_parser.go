package index

import (
	"math"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

// parsePackedBlock returns the entries of a block whose first key is key. It reuses the memory of entries.
func parsePackedBlock(entries []Entry, payload []byte, key Key) ([]Entry, error) {
	columns := columnsPool.Get().(*blockColumns)
	defer columnsPool.Put(columns)
	if err := columns.parsePacked(payload, key); err != nil {
		return entries, err
	}
	return columns.listEntries(entries), nil
}

// parsePacked replaces c by the block whose first key is key.
func (c *blockColumns) parsePacked(payload []byte, key Key) error {
	buffer := bitBufferPool.Get().(*bitBuffer)
	defer bitBufferPool.Put(buffer)
	copy(buffer[:], payload)
	lastIndex, bitOffset := buffer.readBits(0, 8)
	prefixShift, bitOffset := buffer.readBits(bitOffset, widthBits)
	prefixOrder, bitOffset := buffer.readBits(bitOffset, widthBits)
	ledgerWidth, bitOffset := buffer.readBits(bitOffset, widthBits)
	baseLedger, bitOffset := buffer.readBits(bitOffset, 32)
	if ledgerWidth > 32 {
		return newCorruptionError("data block has ledger offsets of %d bits, the limit is 32", ledgerWidth)
	}
	c.entryCount, c.keys[0] = int(lastIndex)+1, key
	bitOffset, err := c.readKeys(buffer, bitOffset, &blockLayout{
		kind: key.getKind(), prefixShift: uint(prefixShift), prefixOrder: uint(prefixOrder),
		baseLedger: chain.Sequence(baseLedger), ledgerWidth: uint(ledgerWidth),
	})
	if err != nil {
		return err
	}
	if bitOffset = readFlags(buffer, bitOffset, c.flags[:c.entryCount]); bitOffset > 8*uint(len(payload)) {
		return newCorruptionError("data block of %d bytes has fields of %d bits", len(payload), bitOffset)
	}
	return nil
}

// readKeys reads what writeKeys has written, and returns the offset of its end.
func (c *blockColumns) readKeys(buffer *bitBuffer, bitOffset uint, layout *blockLayout) (uint, error) {
	hasSuffix, ledgerMask := layout.kind.hasSuffix(), uint64(1)<<(layout.ledgerWidth&63)-1
	keyIndex := 0
	for start := 0; start < c.entryCount; keyIndex++ {
		switch {
		case keyIndex == 0:
		case hasSuffix:
			bitOffset = layout.readKeyWithSuffix(buffer, bitOffset, &c.keys[keyIndex], &c.keys[keyIndex-1])
		default:
			value, width := decodeGolomb(buffer.peek(bitOffset), layout.prefixOrder)
			if width > maxFieldBits {
				value, width = buffer.readGolomb(bitOffset, layout.prefixOrder)
			}
			bitOffset += width
			c.keys[keyIndex] = Key{Prefix: c.keys[keyIndex-1].Prefix + (value+1)<<(layout.prefixShift&63)}
		}
		word := buffer.peek(bitOffset)
		c.starts[keyIndex], c.ledgers[uint8(start)] = uint16(start), layout.baseLedger+chain.Sequence(word&ledgerMask)
		if word >>= layout.ledgerWidth & 63; word&1 != 0 { // The code of no further ledger is a one.
			bitOffset += layout.ledgerWidth + 1
			start++
			continue
		}
		gapCount, width := decodeGolomb(word, 0) // A code that exceeds word also exceeds the block.
		if gapCount >= uint64(c.entryCount-start) {
			return 0, newCorruptionError("key at entry %d of %d has %d further ledgers", start, c.entryCount, gapCount)
		}
		end := start + int(gapCount) + 1
		bitOffset = readLedgerGaps(buffer, bitOffset+layout.ledgerWidth+width, c.ledgers[start:end])
		start = end
	}
	c.keyCount, c.starts[keyIndex] = keyIndex, uint16(c.entryCount)
	return bitOffset, nil
}

// readKeyWithSuffix sets key to the one after previous.
func (l *blockLayout) readKeyWithSuffix(buffer *bitBuffer, bitOffset uint, key, previous *Key) (nextOffset uint) {
	prefix, member, word := previous.Prefix, previous.Suffix[0], buffer.peek(bitOffset)
	if bitOffset++; word&1 != 0 {
		value, width := decodeGolomb(word>>1, l.prefixOrder)
		if width >= maxFieldBits {
			value, width = buffer.readGolomb(bitOffset, l.prefixOrder)
		}
		prefix, member, bitOffset = prefix+(value+1)<<(l.prefixShift&63), 0, bitOffset+width
	}
	key.Prefix = prefix
	if l.kind.hasLongSuffix() {
		middle := buffer.peek(bitOffset + 48)
		key.Suffix[0] = buffer.peek(bitOffset)&(1<<48-1) | middle<<48
		key.Suffix[1] = middle>>16&math.MaxUint32 | buffer.peek(bitOffset+96)<<32
		return bitOffset + 128
	}
	lastBit, bitOffset := buffer.readBits(bitOffset, widthBits)
	width := uint(lastBit) + 1
	difference, nextOffset := buffer.readBits(bitOffset, width)
	if width > maxFieldBits {
		difference, nextOffset = buffer.readLongBits(bitOffset, width)
	}
	key.Suffix[0], key.Suffix[1] = member+difference, 0
	return nextOffset
}

// readLedgerGaps sets ledgers after the first.
func readLedgerGaps(buffer *bitBuffer, bitOffset uint, ledgers []chain.Sequence) (nextOffset uint) {
	order, bitOffset := buffer.readBits(bitOffset, ledgerOrderBits)
	ledger := ledgers[0]
	for i := 1; i < len(ledgers); i++ {
		gap, width := decodeGolomb(buffer.peek(bitOffset), uint(order))
		if width > maxFieldBits {
			gap, width = buffer.readGolomb(bitOffset, uint(order))
		}
		ledger += chain.Sequence(gap) + 1
		ledgers[i], bitOffset = ledger, bitOffset+width
	}
	return bitOffset
}

func readFlags(buffer *bitBuffer, bitOffset uint, flags []Flags) (nextOffset uint) {
	var values [math.MaxUint8 + 1]Flags
	lastIndex, width := decodeGolomb(buffer.peek(bitOffset), 0)
	bitOffset += width
	for i := range int(uint8(lastIndex)) + 1 {
		values[i] = Flags(buffer.peek(bitOffset))
		bitOffset += 8
	}
	indexWidth, value := uint(bits.Len8(uint8(lastIndex))), values[0]
	flags[0] = value
	if indexWidth == 0 {
		for length := 1; length < len(flags); length *= 2 {
			copy(flags[length:], flags[:length])
		}
		return bitOffset
	}
	indexMask := uint8(1<<indexWidth - 1)
	for i := 1; i < len(flags); {
		word := buffer.peek(bitOffset)
		for end := min(i+flagBatchLength, len(flags)); i < end; i++ {
			changeMask := -uint(word & 1) // A branch would be unpredictable.
			value ^= (value ^ values[uint8(word>>1)&indexMask]) & Flags(changeMask)
			width := 1 + indexWidth&changeMask
			flags[i], word, bitOffset = value, word>>(width&63), bitOffset+width
		}
	}
	return bitOffset
}
