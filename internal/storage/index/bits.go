package index

import (
	"math"
	"math/bits"
	"sync"
)

// maxFieldBits is the width of a field that one unaligned load or store of a word always holds.
const maxFieldBits = 56

// bitBuffer holds the fields of one block, least significant bit first. A word fits
// at every offset that a block can have, so no access needs a branch.
type bitBuffer [math.MaxUint16 + 8]byte

var bitBufferPool = sync.Pool{New: func() any { return new(bitBuffer) }}

// bitWriter is a position in a bitBuffer. Its methods return the next position, so that it stays in registers.
type bitWriter struct {
	buffer    *bitBuffer
	pending   uint64 // the bits of the byte at bitOffset
	bitOffset uint
}

// writeBits writes value, which has at most width bits. width is at most maxFieldBits.
func (w bitWriter) writeBits(value uint64, width uint) bitWriter {
	word := w.pending | value<<(w.bitOffset%8)
	byteOrder.PutUint64(w.buffer[uint16(w.bitOffset/8):], word)
	return bitWriter{w.buffer, word >> ((w.bitOffset%8 + width) & 56), w.bitOffset + width}
}

// writeLongBits is writeBits for a width of at most 64.
func (w bitWriter) writeLongBits(value uint64, width uint) bitWriter {
	lowWidth := width / 2 & 63
	return w.writeBits(value&(1<<lowWidth-1), lowWidth).writeBits(value>>lowWidth, width-lowWidth)
}

// encodeGolomb returns the exponential Golomb code of a value below 2^62: with n the bit length of (value >> order) + 1
// less one, n zeros, a one, and the low n + order bits of value + 2^order. A width above maxFieldBits needs writeGolomb.
func encodeGolomb(value uint64, order uint) (code uint64, width uint) {
	value += 1 << (order & 63)
	valueWidth := uint(bits.Len64(value|1)) - 1
	zeroCount := (valueWidth - order) & 63
	return ((value^1<<(valueWidth&63))<<1 | 1) << zeroCount, zeroCount + 1 + valueWidth
}

// writeGolomb writes the code of encodeGolomb, whatever its width.
func (w bitWriter) writeGolomb(value uint64, order uint) bitWriter {
	value += 1 << (order & 63)
	valueWidth := uint(bits.Len64(value|1)) - 1
	zeroCount := (valueWidth - order) & 63
	return w.writeLongBits(1<<zeroCount, zeroCount+1).writeLongBits(value&^(1<<valueWidth), valueWidth)
}

// getBytes returns what was written. The last byte is padded with zeros.
func (w bitWriter) getBytes() []byte { return w.buffer[:(w.bitOffset+7)/8] }

// peek returns at least maxFieldBits from bitOffset on. The bits beyond the block are arbitrary, so the caller must detect an overrun.
func (b *bitBuffer) peek(bitOffset uint) uint64 {
	return byteOrder.Uint64(b[uint16(bitOffset/8):]) >> (bitOffset % 8)
}

// readBits returns a field of at most maxFieldBits, and the offset of the next.
func (b *bitBuffer) readBits(bitOffset, width uint) (value uint64, nextOffset uint) {
	return b.peek(bitOffset) & (1<<(width&63) - 1), bitOffset + width
}

// readLongBits is readBits for a width of at most 64.
func (b *bitBuffer) readLongBits(bitOffset, width uint) (value uint64, nextOffset uint) {
	low, bitOffset := b.readBits(bitOffset, width/2)
	high, bitOffset := b.readBits(bitOffset, width-width/2)
	return low | high<<(width/2&63), bitOffset
}

// decodeGolomb returns the value of the code that starts word. A width above maxFieldBits needs readGolomb.
func decodeGolomb(word uint64, order uint) (value uint64, width uint) {
	zeroCount := uint(bits.TrailingZeros64(word | 1<<63))
	leadingBit := uint64(1) << ((zeroCount + order) & 63)
	return (word>>((zeroCount+1)&63)&(leadingBit-1) | leadingBit) - 1<<(order&63), 2*zeroCount + 1 + order
}

// readGolomb is decodeGolomb for a code of any width.
func (b *bitBuffer) readGolomb(bitOffset, order uint) (value uint64, width uint) {
	word, _ := b.readLongBits(bitOffset, 64)
	zeroCount := uint(bits.TrailingZeros64(word))
	valueWidth := min(zeroCount+order, 63)
	value, _ = b.readLongBits(bitOffset+zeroCount+1, valueWidth)
	return (value | 1<<valueWidth) - 1<<order, zeroCount + 1 + valueWidth
}
