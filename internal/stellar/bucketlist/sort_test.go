package bucketlist

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortElementsSortsAnyDistribution(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, minDistributedCount - 1, minDistributedCount, 5000} {
		for _, mask := range []uint64{^uint64(0), 1<<62 - 1, 0xf<<60 | 0xff, 0} {
			actual := make([]uint64, count)
			for index := range actual {
				actual[index] = random.Uint64() & mask
			}
			expected := slices.Sorted(slices.Values(actual))
			if sortElements(actual); !slices.Equal(expected, actual) {
				t.Errorf("%d elements with mask %x are not the sorted input", count, mask)
			}
		}
	}
}
