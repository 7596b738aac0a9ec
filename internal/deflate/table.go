package deflate

import "math/bits"

const (
	maxCodeBits = 15
	tableBits   = 10
)

// A table entry holds the code's length in the lowest byte, then the count of
// extra bits, then flags, and in the upper half a literal or the base of a
// length or distance. An entry without a flag is an invalid symbol.
const (
	extraCountShift = 8
	extraCountMask  = 15
	flagLiteral     = 1 << 12
	flagBase        = 1 << 13
	flagEndOfBlock  = 1 << 14
	valueShift      = 16
)

// The entries of each symbol, without the code's length.
var literalEntries, distanceEntries = func() (literals [288]uint32, distances [32]uint32) {
	for symbol := range uint32(endOfBlock) {
		literals[symbol] = flagLiteral | symbol<<valueShift
	}
	literals[endOfBlock] = flagEndOfBlock
	fillBases := func(entries []uint32, base uint32, groupSize int) {
		for index := range entries {
			extraCount := uint32(max(index/groupSize-1, 0))
			entries[index] = flagBase | extraCount<<extraCountShift | base<<valueShift
			base += 1 << extraCount
		}
	}
	fillBases(literals[endOfBlock+1:literalSymbolCount-1], 3, 4)
	literals[literalSymbolCount-1] = flagBase | maxDecodedMatchBytes<<valueShift
	fillBases(distances[:distanceSymbolCount], 1, 2)
	return literals, distances
}()

// table decodes one Huffman code.
type table struct {
	// short is indexed by the next tableBits bits. It is zero where no code that short matches.
	short  [1 << tableBits]uint32
	counts [maxCodeBits + 1]uint16
	sorted [len(literalEntries)]uint32 // in the order of their codes
}

// build reports whether lengths describe a complete code, a single code of one bit, or no code.
func (t *table) build(lengths []uint8, entries []uint32) bool {
	clear(t.counts[:])
	for _, length := range lengths {
		t.counts[length]++
	}
	var starts [maxCodeBits + 2]uint16
	unusedCount := 1
	for length := 1; length <= maxCodeBits; length++ {
		unusedCount = 2*unusedCount - int(t.counts[length])
		starts[length+1] = starts[length] + t.counts[length]
	}
	if codeCount := starts[maxCodeBits+1]; unusedCount != 0 && (codeCount > 1 || codeCount != t.counts[1]) {
		return false
	}
	for symbol, length := range lengths {
		if length > 0 {
			t.sorted[starts[length]] = entries[symbol] | uint32(length)
			starts[length]++
		}
	}
	// The table doubles with each length, which repeats the shorter codes.
	t.short[0] = 0
	next, sorted := uint16(0), t.sorted[:]
	for length := 1; length <= tableBits; length++ {
		copy(t.short[1<<(length-1):], t.short[:1<<(length-1)])
		for _, entry := range sorted[:t.counts[length]] {
			t.short[bits.Reverse16(next)>>(16-length)] = entry
			next++
		}
		next, sorted = next<<1, sorted[t.counts[length]:]
	}
	return true
}

// findEntry returns the entry of the code that input starts with, or 0 if there is none.
func (t *table) findEntry(input uint64) uint32 {
	if entry := t.short[input%(1<<tableBits)]; entry != 0 {
		return entry
	}
	return t.findLongEntry(input)
}

func (t *table) findLongEntry(input uint64) uint32 {
	rank, start := 0, 0 // rank counts from the first code of the current length
	for _, count := range t.counts[1:] {
		if rank, input = 2*rank+int(input&1), input>>1; rank < int(count) {
			return t.sorted[start+rank]
		}
		rank, start = rank-int(count), start+int(count)
	}
	return 0
}
