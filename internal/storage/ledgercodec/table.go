package ledgercodec

import (
	"math/bits"
	"slices"
)

const (
	hashMultiplier = 0x9e3779b97f4a7c15
	maxProbeCount  = 8
	cellNumberBits = 22
	cellNumberMask = 1<<cellNumberBits - 1
)

// hashTable maps hashes to positive numbers. It may lose an element or return that of another hash, which only costs compression.
// Its cells are small, because the encoder's time goes into cache misses.
type hashTable struct {
	cells []tableCell
	shift uint
}

// tableCell is the high bits of a tag and a number, which is 0 in an empty cell.
type tableCell uint32

func (c *tableCell) get() int32 { return int32(*c & cellNumberMask) }

// set stores the low bits of number.
func (c *tableCell) set(number int32) { *c = *c&^cellNumberMask | tableCell(number)&cellNumberMask }

// reset empties t and gives it at least cellCount cells.
func (t *hashTable) reset(cellCount int) {
	bitCount := bits.Len(uint(cellCount))
	t.cells, t.shift = slices.Grow(t.cells[:0], 1<<bitCount+maxProbeCount)[:1<<bitCount+maxProbeCount], uint(64-bitCount)
	clear(t.cells)
}

func (t *hashTable) getFirstCell(hash uint64) *tableCell {
	return &t.cells[hash*hashMultiplier>>(t.shift&63)]
}

// peek returns the number that find is likely to give. It reads two cells without a branch.
func (t *hashTable) peek(hash uint64) int32 {
	hash *= hashMultiplier
	cells, tag := (*[2]tableCell)(t.cells[hash>>(t.shift&63):]), tableCell(hash>>12)&^cellNumberMask
	number := min(cells[0]^tag, cells[1]^tag)
	return int32(number) & -int32(convertToBit(number <= cellNumberMask))
}

// find returns the cell of hash. Its number is 0 for a new hash.
func (t *hashTable) find(hash uint64) *tableCell {
	hash *= hashMultiplier
	cells, tag := (*[maxProbeCount]tableCell)(t.cells[hash>>(t.shift&63):]), tableCell(hash>>12)&^cellNumberMask
	for index := range cells {
		if cell := &cells[index]; *cell == 0 {
			*cell = tag
			return cell
		} else if *cell^tag <= cellNumberMask {
			return cell
		}
	}
	cells[0] = tag
	return &cells[0]
}

func mixHash(hash, value uint64) uint64 { return bits.RotateLeft64((hash^value)*hashMultiplier, 29) }
