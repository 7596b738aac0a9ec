package generator

import (
	"math"
	"math/rand/v2"
	"slices"
)

// zipfTable draws ranks with probability proportional to (rank+1)^-skew from a
// population of any size. Ranks are grouped into intervals of equal weight that
// are at most 1/16 of their first rank wide. The weights are integers, so that a
// draw does not depend on the platform's floating-point rounding.
type zipfTable struct {
	firstRanks        []uint64
	weights           []uint64 // of each rank in the group
	cumulativeWeights []uint64 // of all ranks before the group
}

func newZipfTable(skew float64) *zipfTable {
	table := &zipfTable{}
	for rank, total := uint64(0), uint64(0); rank < math.MaxInt32; {
		width := max(1, rank/16)
		// Rounding to float32 hides the last-bit differences of math.Pow between platforms.
		weight := max(1, uint64(float32(math.Pow(float64(rank+width/2+1), -skew))*(1<<32)))
		table.firstRanks = append(table.firstRanks, rank)
		table.weights = append(table.weights, weight)
		table.cumulativeWeights = append(table.cumulativeWeights, total)
		rank += width
		total += width * weight
	}
	return table
}

// drawRank returns a rank below populationSize, which must be positive.
func (z *zipfTable) drawRank(random *rand.Rand, populationSize int) uint32 {
	group := findGroup(z.firstRanks, uint64(populationSize))
	point := random.Uint64N(z.cumulativeWeights[group] + (uint64(populationSize)-z.firstRanks[group])*z.weights[group])
	group = findGroup(z.cumulativeWeights[:group+1], point)
	return uint32(z.firstRanks[group] + (point-z.cumulativeWeights[group])/z.weights[group])
}

// findGroup returns the index of the last element of starts that is at most value.
func findGroup(starts []uint64, value uint64) int {
	index, found := slices.BinarySearch(starts, value)
	if found {
		return index
	}
	return index - 1
}
