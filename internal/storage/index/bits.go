package index

import "math/bits"

// bitWriter appends fields to a byte slice, least significant bit first.
type bitWriter struct {
	buffer      []byte
	pending     uint64
	pendingBits uint // less than 64
}

// writeBits writes value, which has at most width bits. width is at most 64.
func (w *bitWriter) writeBits(value uint64, width uint) {
	w.pending |= value << (w.pendingBits & 63)
	if w.pendingBits += width; w.pendingBits >= 64 {
		w.buffer = byteOrder.AppendUint64(w.buffer, w.pending)
		w.pendingBits -= 64
		w.pending = value >> (width - w.pendingBits)
	}
}

// writeGolomb writes the exponential Golomb code of a value below 2^62: with n the bit length
// of (value >> order) + 1 less one, n zeros, a one, and the low n + order bits of value + 2^order.
func (w *bitWriter) writeGolomb(value uint64, order uint) {
	value += 1 << (order & 63)
	width := uint(bits.Len64(value)) - 1
	zeroCount := width - order
	value &^= 1 << (width & 63)
	if zeroCount+width < 64 {
		w.writeBits((value<<1|1)<<(zeroCount&63), zeroCount+1+width)
		return
	}
	w.writeBits(1<<zeroCount, zeroCount+1)
	w.writeBits(value, width)
}

// finish pads the last byte with zeros.
func (w *bitWriter) finish() []byte {
	return byteOrder.AppendUint64(w.buffer, w.pending)[:len(w.buffer)+int(w.pendingBits+7)/8]
}

// peekedBits is the number of bits that an unaligned load of a word always yields.
const peekedBits = 57

// bitReader reads what a bitWriter wrote. It reads zeros beyond the end, which isOverrun then reports.
type bitReader struct {
	data      []byte
	bitOffset uint
}

func (r *bitReader) isOverrun() bool { return r.bitOffset > 8*uint(len(r.data)) }

// peek returns at least peekedBits.
func (r *bitReader) peek() uint64 {
	if offset := r.bitOffset / 8; offset+8 <= uint(len(r.data)) {
		return byteOrder.Uint64(r.data[offset:]) >> (r.bitOffset % 8)
	}
	var padded [8]byte
	copy(padded[:], r.data[min(r.bitOffset/8, uint(len(r.data))):])
	return byteOrder.Uint64(padded[:]) >> (r.bitOffset % 8)
}

// readBits reads a field of at most peekedBits.
func (r *bitReader) readBits(width uint) uint64 {
	value := r.peek() & (1<<(width&63) - 1)
	r.bitOffset += width
	return value
}

// readLongBits reads a field of at most 64 bits.
func (r *bitReader) readLongBits(width uint) uint64 {
	low := r.readBits(width / 2)
	return low | r.readBits(width-width/2)<<(width/2)
}

func (r *bitReader) readGolomb(order uint) uint64 {
	word := r.peek()
	zeroCount := uint(bits.TrailingZeros64(word))
	if width := zeroCount + order; zeroCount+width < peekedBits {
		r.bitOffset += zeroCount + 1 + width
		leadingBit := uint64(1) << (width & 63)
		return (word>>((zeroCount+1)&63)&(leadingBit-1) | leadingBit) - 1<<(order&63)
	}
	for zeroCount = 0; zeroCount < 64 && r.readBits(1) == 0; {
		zeroCount++
	}
	width := min(zeroCount+order, 63)
	return (r.readLongBits(width) | 1<<width) - 1<<order
}
