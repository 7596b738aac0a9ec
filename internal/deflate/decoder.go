package deflate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ErrCorrupt reports input that is not a valid stream.
var ErrCorrupt = errors.New("corrupt compressed data")

const (
	inputBytes = 64 << 10
	// lookaheadBytes exceeds the largest block header.
	lookaheadBytes       = 1 << 10
	windowBytes          = maxDistance + 96<<10
	maxDecodedMatchBytes = 258
	// windowMarginBytes holds what one iteration of decodeSymbols writes.
	windowMarginBytes = maxDecodedMatchBytes + 32
)

type blockKind int

const (
	blockNone blockKind = iota
	blockStored
	blockCoded
)

// decoder decodes any DEFLATE stream. It reads ahead of the stream's end.
type decoder struct {
	source    io.Reader
	sourceErr error // once it is set, input is zero from inputSize on
	inputSize uint
	position  uint // in bits; beyond inputSize only if the stream is truncated

	block       blockKind
	isFinal     bool
	storedBytes uint // that remain of a stored block
	windowSize  uint

	literals, distances table
	input               [inputBytes + 2*lookaheadBytes]byte
	window              [windowBytes + windowMarginBytes]byte
}

func (d *decoder) setSource(source io.Reader) {
	d.source, d.sourceErr, d.inputSize, d.position = source, nil, 0, 0
}

func (d *decoder) startStream() { d.block, d.isFinal, d.windowSize = blockNone, false, 0 }

func (d *decoder) isStreamComplete() bool { return d.isFinal && d.block == blockNone }

// fillInput makes lookaheadBytes available, unless the source ends before them.
func (d *decoder) fillInput() {
	if d.sourceErr != nil || d.position/8+lookaheadBytes <= d.inputSize {
		return
	}
	d.inputSize, d.position = uint(copy(d.input[:], d.input[d.position/8:d.inputSize])), d.position%8
	for d.inputSize < lookaheadBytes && d.sourceErr == nil {
		var count int
		count, d.sourceErr = d.source.Read(d.input[d.inputSize:inputBytes])
		d.inputSize += uint(count)
	}
	if d.sourceErr != nil {
		clear(d.input[d.inputSize:][:2*lookaheadBytes])
	}
}

// checkOverrun returns an error if bits beyond the end of the source were consumed.
func (d *decoder) checkOverrun() error {
	switch {
	case d.position <= 8*d.inputSize:
		return nil
	case d.sourceErr == io.EOF: //nolint:errorlint // a wrapped io.EOF is a failure of the source
		return io.ErrUnexpectedEOF
	default:
		return d.sourceErr
	}
}

// peekBits returns at least 57 bits.
func (d *decoder) peekBits(position uint) uint64 {
	return binary.LittleEndian.Uint64(d.input[position/8:position/8+8]) >> (position % 8)
}

func (d *decoder) readBits(count uint) uint {
	value := uint(d.peekBits(d.position) & (1<<count - 1))
	d.position += count
	return value
}

func (d *decoder) alignToByte() { d.position = (d.position + 7) &^ 7 }

// decodeNext returns the next part of the content, which may be empty and is valid until the next call.
func (d *decoder) decodeNext() ([]byte, error) {
	if d.windowSize >= windowBytes {
		d.windowSize = uint(copy(d.window[:], d.window[d.windowSize-maxDistance:d.windowSize]))
	}
	d.fillInput()
	start := d.windowSize
	var defect string
	switch d.block {
	case blockNone:
		defect = d.readBlockHeader()
	case blockStored:
		d.copyStored()
	case blockCoded:
		defect = d.decodeSymbols()
	}
	if err := d.checkOverrun(); err != nil {
		return nil, err
	}
	if defect != "" {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, defect)
	}
	return d.window[start:d.windowSize], nil
}

// fixedLengths is the fixed code of RFC 1951, section 3.2.6: literals, then distances.
var fixedLengths = slices.Concat(slices.Repeat([]uint8{8}, 144), slices.Repeat([]uint8{9}, 112),
	slices.Repeat([]uint8{7}, 24), slices.Repeat([]uint8{8}, 8), slices.Repeat([]uint8{5}, len(distanceEntries)))

func (d *decoder) readBlockHeader() (defect string) {
	d.isFinal, d.block = d.readBits(1) == 1, blockCoded
	switch d.readBits(2) {
	case 0:
		d.alignToByte()
		if d.block, d.storedBytes = blockStored, d.readBits(16); d.readBits(16) != d.storedBytes^0xffff {
			return "the length of a stored block differs from its complement"
		}
		return ""
	case 1:
		return d.buildTables(fixedLengths, len(literalEntries))
	case 2:
		return d.readCodeLengths()
	default:
		return "block type 3"
	}
}

func (d *decoder) readCodeLengths() (defect string) {
	literalCount, distanceCount, headerCount := d.readBits(5)+257, d.readBits(5)+1, d.readBits(4)+4
	var headerLengths [len(headerOrder)]uint8
	for _, symbol := range headerOrder[:headerCount] {
		headerLengths[symbol] = uint8(d.readBits(3))
	}
	if literalCount > literalSymbolCount || distanceCount > distanceSymbolCount || !d.literals.build(headerLengths[:], literalEntries[:]) {
		return "invalid block header"
	}
	lengths := make([]uint8, 0, literalSymbolCount+distanceSymbolCount)
	for uint(len(lengths)) < literalCount+distanceCount {
		entry := d.literals.findEntry(d.peekBits(d.position))
		d.position += uint(uint8(entry))
		length, repeatCount := uint8(entry>>valueShift), uint(1)
		switch {
		case entry == 0 || length == repeatSymbol && len(lengths) == 0:
			return "invalid code length"
		case length == repeatSymbol:
			length, repeatCount = lengths[len(lengths)-1], 3+d.readBits(2)
		case length == repeatSymbol+1:
			length, repeatCount = 0, 3+d.readBits(3)
		case length == repeatSymbol+2:
			length, repeatCount = 0, 11+d.readBits(7)
		}
		if uint(len(lengths))+repeatCount > literalCount+distanceCount {
			return "too many code lengths"
		}
		for range repeatCount {
			lengths = append(lengths, length)
		}
	}
	return d.buildTables(lengths, int(literalCount))
}

func (d *decoder) buildTables(lengths []uint8, literalCount int) (defect string) {
	if !d.literals.build(lengths[:literalCount], literalEntries[:]) || !d.distances.build(lengths[literalCount:], distanceEntries[:]) {
		return "incomplete or oversubscribed code"
	}
	return ""
}

func (d *decoder) copyStored() {
	// At the end of the source, one byte of padding is copied and reported as an overrun.
	available := d.input[d.position/8:][:min(d.storedBytes, max(d.inputSize-d.position/8, 1))]
	count := uint(copy(d.window[d.windowSize:windowBytes], available))
	d.position, d.windowSize = d.position+8*count, d.windowSize+count
	if d.storedBytes -= count; d.storedBytes == 0 {
		d.block = blockNone
	}
}

// decodeSymbols decodes up to the end of the block, of the input or of the window.
func (d *decoder) decodeSymbols() (defect string) {
	position, size, maxPosition := d.position, d.windowSize, 8*d.inputSize
	if d.sourceErr == nil {
		maxPosition -= 128 // what one iteration consumes
	}
	for position <= maxPosition && size < windowBytes {
		input := d.peekBits(position)
		entry := d.literals.short[input%(1<<tableBits)]
		if entry&flagLiteral != 0 {
			// Five short codes fit in input.
			for end := size + 5; ; {
				d.window[size] = byte(entry >> valueShift)
				size, position, input = size+1, position+uint(uint8(entry)), input>>(entry&63)
				if entry = d.literals.short[input%(1<<tableBits)]; entry&flagLiteral == 0 || size == end {
					break
				}
			}
			continue
		}
		if entry == 0 {
			entry = d.literals.findLongEntry(input)
		}
		if entry&flagBase == 0 {
			position += uint(uint8(entry))
			if entry&flagLiteral != 0 {
				d.window[size], size = byte(entry>>valueShift), size+1
				continue
			}
			if d.block = blockNone; entry&flagEndOfBlock == 0 {
				defect = "invalid literal or length"
			}
			break
		}
		length, lengthBits := decodeValue(entry, input)
		input >>= lengthBits & 63
		entry = d.distances.findEntry(input)
		distance, distanceBits := decodeValue(entry, input)
		if position += lengthBits + distanceBits; distance-1 >= size {
			defect = "invalid distance"
			break
		}
		end := size + length
		if distance >= 16 {
			for ; size < end; size += 16 {
				*(*[16]byte)(d.window[size : size+16]) = [16]byte(d.window[size-distance : size-distance+16])
			}
		} else {
			for start := size - distance; size < end; {
				size += uint(copy(d.window[size:end], d.window[start:size]))
			}
		}
		size = end
	}
	d.position, d.windowSize = position, size
	return defect
}

// decodeValue returns the length or distance that input starts with, or 0 for an invalid symbol, and its size in bits.
func decodeValue(entry uint32, input uint64) (value, bitCount uint) {
	extraCount := uint(entry >> extraCountShift & extraCountMask)
	return uint(entry>>valueShift) + uint(input>>(entry&63))&(1<<extraCount-1), uint(uint8(entry)) + extraCount
}
