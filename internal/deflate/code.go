package deflate

import "math/bits"

const (
	maxLiteralBits = 9
	endOfBlock     = 256

	literalSymbolCount  = 286
	distanceSymbolCount = 30
	// repeatSymbol repeats the previous code length 3 to 6 times. The next two symbols repeat zero.
	repeatSymbol = 16
)

// headerOrder is the order in which a block header gives the lengths of its own code.
var headerOrder = [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// code is bits in output order above the lowest byte, which is their count.
type code uint32

func (c code) appendExtraBits(value, count int) code {
	return c + code(value)<<(8+uint8(c)) + code(count)
}

// lengthRun gives consecutive symbols one code length.
type lengthRun struct{ symbolCount, bitCount int }

// The code lengths are part of the output format. Each code is complete, as
// decoders require. Match lengths below 8, and distances below 4, do not occur.
var (
	literalRuns = []lengthRun{
		{1, 5}, {163, 8}, {92, 9}, // bytes
		{1, 8},                  // end of block
		{5, 0}, {15, 7}, {8, 8}, // match lengths 3 to 7, 8 to 66, 67 to 257
		{1, 0},
	}
	distanceRuns = []lengthRun{{3, 0}, {8, 6}, {1, 5}, {2, 4}, {1, 3}, {4, 4}, {11, 5}}
)

var (
	literalCodes  [literalSymbolCount]code
	lengthCodes   [maxMatchBytes + 1]code
	distanceCodes [maxDistance/wordBytes + 1]code // by distance in words
	// The block header is headerBytes and then headerTail.
	headerBytes []byte
	headerTail  bitBuffer
)

func init() {
	literalLengths, distanceLengths := expandRuns(literalRuns), expandRuns(distanceRuns)
	copy(literalCodes[:], assignCodes(literalLengths))
	for length := 3; length < len(lengthCodes); length++ {
		extraCount := max(bits.Len(uint(length-3))-3, 0)
		lengthCodes[length] = literalCodes[endOfBlock+1+4*extraCount+(length-3)>>extraCount].appendExtraBits((length-3)&(1<<extraCount-1), extraCount)
	}
	symbols := assignCodes(distanceLengths)
	for wordCount := 1; wordCount < len(distanceCodes); wordCount++ {
		value := wordCount*wordBytes - 1
		extraCount := bits.Len(uint(value)) - 2
		distanceCodes[wordCount] = symbols[2*extraCount+value>>extraCount].appendExtraBits(value&(1<<extraCount-1), extraCount)
	}
	encodeHeader(append(literalLengths, distanceLengths...))
}

func expandRuns(runs []lengthRun) (lengths []int) {
	for _, run := range runs {
		for range run.symbolCount {
			lengths = append(lengths, run.bitCount)
		}
	}
	return lengths
}

// assignCodes returns the canonical Huffman code of RFC 1951, section 3.2.2.
func assignCodes(lengths []int) []code {
	codes := make([]code, len(lengths))
	var next uint16
	for bitCount := 1; bitCount < 16; bitCount++ {
		for symbol, length := range lengths {
			if length == bitCount {
				codes[symbol] = code(bits.Reverse16(next)>>(16-bitCount))<<8 | code(bitCount)
				next++
			}
		}
		next <<= 1
	}
	return codes
}

// encodeHeader sets the header of a final block with a dynamic code, as in RFC 1951, section 3.2.7.
func encodeHeader(lengths []int) {
	addCode := func(c code) {
		for headerTail = headerTail.add(c); headerTail.count >= 8; headerTail = (bitBuffer{headerTail.value >> 8, headerTail.count - 8}) {
			headerBytes = append(headerBytes, byte(headerTail.value))
		}
	}
	addBits := func(value, count int) { addCode(code(0).appendExtraBits(value, count)) }
	headerLengths := []int{0: 4, 3: 4, 4: 4, 5: 4, 6: 4, 7: 4, 8: 4, 9: 4, repeatSymbol: 1, 18: 0}
	usedOrder := headerOrder[:14]
	addBits(0b101, 3)
	addBits(literalSymbolCount-257, 5)
	addBits(distanceSymbolCount-1, 5)
	addBits(len(usedOrder)-4, 4)
	for _, symbol := range usedOrder {
		addBits(headerLengths[symbol], 3)
	}
	headerCodes := assignCodes(headerLengths)
	for index := 0; index < len(lengths); {
		repeatCount := 0
		for index > 0 && repeatCount < 6 && index+repeatCount < len(lengths) && lengths[index+repeatCount] == lengths[index-1] {
			repeatCount++
		}
		if repeatCount >= 3 {
			addCode(headerCodes[repeatSymbol].appendExtraBits(repeatCount-3, 2))
			index += repeatCount
		} else {
			addCode(headerCodes[lengths[index]])
			index++
		}
	}
}
