package warehouse

import (
	"encoding/binary"
	"math/big"
)

// Decimal is the unscaled value of a DECIMAL with 38 digits, the most that warehouses support, in big-endian two's complement.
type Decimal = [16]byte

var (
	decimalLimit   = new(big.Int).Exp(big.NewInt(10), big.NewInt(38), nil)
	decimalModulus = new(big.Int).Lsh(big.NewInt(1), 128)
)

func convertStroops(stroops int64) (decimal Decimal) {
	binary.BigEndian.PutUint64(decimal[:8], uint64(stroops>>63))
	binary.BigEndian.PutUint64(decimal[8:], uint64(stroops))
	return decimal
}

// convertLargeAmount returns nil if units has more than 38 digits.
func convertLargeAmount(units *big.Int) *Decimal {
	if units.CmpAbs(decimalLimit) >= 0 {
		return nil
	}
	decimal := new(Decimal)
	new(big.Int).Mod(units, decimalModulus).FillBytes(decimal[:])
	return decimal
}
