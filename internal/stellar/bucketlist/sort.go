package bucketlist

import (
	"math/bits"
	"slices"
)

// minDistributedCount is the length from which counting is faster than comparing.
const minDistributedCount = 64

// sortElements sorts integers that start with the bits of a tag's prefix. Those are mostly uniform
// within an entry type, so one counting pass leaves short slices, and few mispredicted comparisons.
func sortElements(elements []uint64) {
	if len(elements) < minDistributedCount {
		slices.Sort(elements)
		return
	}
	shift := 64 - bits.Len(uint(len(elements))) - 2
	digitCount := int(slices.Max(elements)>>shift) + 1
	scratch := buffers.get(8*len(elements) + 4*digitCount)
	defer buffers.put(scratch)
	source, ends := castSlice[uint64](scratch[:8*len(elements)]), castSlice[uint32](scratch[8*len(elements):])
	copy(source, elements)
	clear(ends)
	for _, element := range source {
		ends[element>>shift]++
	}
	var start uint32
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for _, element := range source {
		end := &ends[element>>shift]
		elements[*end] = element
		*end++
	}
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(elements[start:end])
		}
		start = end
	}
}
