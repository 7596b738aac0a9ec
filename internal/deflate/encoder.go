// Package deflate writes and reads DEFLATE streams (RFC 1951) faster than the
// general libraries do on XDR data; see journal/deflate.md.
//
// The encoder relies on two properties for its ratio, but not for its
// correctness: XDR fields start at multiples of four bytes, and most bytes that
// no match covers are keys, hashes and signatures, which an adaptive code cannot
// shorten. The decoder reads any stream.
package deflate

import (
	"encoding/binary"
	"math/bits"
)

const (
	// PieceBytes is the largest input of EncodePiece. A match never crosses pieces.
	PieceBytes = 256 << 10
	// MaxOutputBytes bounds the output of one piece, with the space that it overwrites after that.
	MaxOutputBytes = PieceBytes*maxLiteralBits/8 + 256

	wordBytes     = 4
	hashBits      = 12
	maxDistance   = 32 << 10
	maxMatchBytes = 256 // the largest multiple of wordBytes that the format allows
)

// Encoder writes one stream, as a single block with a constant code. The output
// depends only on the pieces. The zero value is at the start of a stream.
type Encoder struct {
	isStarted bool
	pending   bitBuffer
	// positions maps the hash of two words to their last offset in the piece.
	positions [1 << hashBits]uint32
}

// bitBuffer holds the bits that are not yet part of a whole output byte, lowest first.
type bitBuffer struct {
	value uint64
	count uint
}

// add requires that at most 63 bits result.
func (b bitBuffer) add(c code) bitBuffer {
	return bitBuffer{b.value | uint64(c>>8)<<(b.count&63), b.count + uint(uint8(c))}
}

// flush stores the whole bytes at offset, overwriting eight, and returns the next offset.
func (b bitBuffer) flush(output *[MaxOutputBytes]byte, offset uint) (bitBuffer, uint) {
	binary.LittleEndian.PutUint64(output[offset:offset+8], b.value)
	return bitBuffer{b.value >> (b.count & 56), b.count & 7}, offset + b.count>>3
}

// EncodePiece compresses up to PieceBytes and returns the filled part of output.
func (e *Encoder) EncodePiece(output *[MaxOutputBytes]byte, piece []byte) []byte {
	buffer, size := e.pending, uint(0)
	if !e.isStarted {
		e.isStarted, buffer, size = true, headerTail, uint(copy(output[:], headerBytes))
	}
	clear(e.positions[:])
	offset, distance := 0, 0
	for offset+8 <= len(piece) {
		words := binary.LittleEndian.Uint64(piece[offset : offset+8])
		position := &e.positions[words*0x9e3779b97f4a7c15>>(64-hashBits)]
		candidate := int(*position)
		*position = uint32(offset)
		if binary.LittleEndian.Uint64(piece[candidate:candidate+8]) != words || uint(offset-candidate-1) >= maxDistance {
			buffer = buffer.add(literalCodes[byte(words)]).add(literalCodes[byte(words>>8)]).
				add(literalCodes[byte(words>>16)]).add(literalCodes[byte(words>>24)])
			buffer, size = buffer.flush(output, size)
			offset += wordBytes
			continue
		}
		length := measureMatch(piece, candidate, offset)
		// Records of one size repeat a distance, which may reach further than the last occurrence.
		if distance != 0 && distance != offset-candidate && binary.LittleEndian.Uint64(piece[offset-distance:]) == words {
			if repeatedLength := measureMatch(piece, offset-distance, offset); repeatedLength > length {
				candidate, length = offset-distance, repeatedLength
			}
		}
		distance = offset - candidate
		buffer, size = buffer.add(lengthCodes[length]).add(distanceCodes[distance/wordBytes]).flush(output, size)
		for offset += length; offset%wordBytes != 0; offset++ {
			buffer = buffer.add(literalCodes[piece[offset]])
		}
		buffer, size = buffer.flush(output, size)
	}
	for _, literal := range piece[offset:] {
		buffer, size = buffer.add(literalCodes[literal]).flush(output, size)
	}
	e.pending = buffer
	return output[:size]
}

// measureMatch returns the length of a match whose first eight bytes are equal. The word in which it ends lies within piece.
func measureMatch(piece []byte, candidate, offset int) int {
	length, limit := 8, min(len(piece)-offset, maxMatchBytes)
	for ; length+8 <= limit; length += 8 {
		difference := binary.LittleEndian.Uint64(piece[offset+length:offset+length+8]) ^ binary.LittleEndian.Uint64(piece[candidate+length:candidate+length+8])
		if difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	return length
}

// AppendEnd appends the end of the stream, and prepares e for the next.
func (e *Encoder) AppendEnd(output []byte) []byte {
	if !e.isStarted {
		return append(output, 0x03, 0x00) // an empty block with the format's fixed code
	}
	buffer := e.pending.add(literalCodes[endOfBlock])
	e.isStarted = false
	return binary.LittleEndian.AppendUint64(output, buffer.value)[:uint(len(output))+(buffer.count+7)/8]
}
