package signature

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func convertWords(words []uint64) *big.Int {
	value := new(big.Int)
	for _, word := range slices.Backward(words) {
		value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(word))
	}
	return value
}

func TestAccumulatorMatchesBigIntegers(t *testing.T) {
	word := rapid.OneOf(rapid.Uint64(), rapid.Just[uint64](math.MaxUint64))
	rapid.Check(t, func(t *rapid.T) {
		var actual accumulator
		expected := new(big.Int)
		for _, words := range rapid.SliceOf(rapid.SliceOfN(word, 6, 6)).Draw(t, "products") {
			value := convertWords(words[2:])
			encoded := value.FillBytes(make([]byte, 32))
			slices.Reverse(encoded)
			actual.addProduct((*coefficient)(words), (*[32]byte)(encoded))
			expected.Add(expected, value.Mul(value, convertWords(words[:2])))
		}
		if convertWords(actual[:]).Cmp(expected) != 0 {
			t.Fatalf("expected %x, actual %x", expected, convertWords(actual[:]))
		}
	})
}
