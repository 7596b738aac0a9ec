package effects

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/ledgerview"
)

func TestDifferencesEqualTheSumsOfAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sums differences
	for range 500 {
		sums.reset()
		expected, holderCount := map[holding]int64{}, 1+random.IntN(maxListedHoldings)
		for range random.IntN(8 * maxListedHoldings) {
			target := holding{step: step{operationIndex: random.IntN(2)}, holder: [32]byte{31: byte(random.IntN(holderCount))}}
			target.asset = []ledgerview.Asset{ledgerview.NativeAsset, "other"}[random.IntN(2)]
			amount := random.Int64N(3) - 1
			sums.addAmount(target, amount)
			expected[target] += amount
		}
		maps.DeleteFunc(expected, func(_ holding, amount int64) bool { return amount == 0 })
		nonzero := sums.listNonzero()
		require.Len(t, nonzero, len(expected))
		for _, actual := range nonzero {
			require.Equal(t, expected[actual.holding], actual.amount)
		}
	}
}
