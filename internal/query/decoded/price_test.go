package decoded

import (
	"math/big"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"pgregory.net/rapid"
)

func TestPriceIsRoundedAsByBigRat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		denominators := rapid.OneOf(rapid.Int32().Filter(func(value int32) bool { return value != 0 }), rapid.Just[int32](20_000_000))
		numerator, denominator := rapid.Int32().Draw(t, "numerator"), denominators.Draw(t, "denominator")
		expected := big.NewRat(int64(numerator), int64(denominator)).FloatString(7)
		if actual := formatPrice(xdr.Price{N: xdr.Int32(numerator), D: xdr.Int32(denominator)}); actual != expected {
			t.Fatalf("expected %s, actual %s", expected, actual)
		}
	})
}
