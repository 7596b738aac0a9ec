package apply

import (
	"cmp"
	"math"
	"math/bits"
)

// uint128 holds the product of two amounts.
type uint128 struct{ high, low uint64 }

func multiply[A, B int32 | int64](a A, b B) uint128 {
	require(a >= 0 && b >= 0, "factors are not negative")
	high, low := bits.Mul64(uint64(a), uint64(b))
	return uint128{high, low}
}

func (u uint128) compare(other uint128) int {
	if u.high != other.high {
		return cmp.Compare(u.high, other.high)
	}
	return cmp.Compare(u.low, other.low)
}

// isGreater has no branch, which would often be mispredicted.
func (u uint128) isGreater(other uint128) bool {
	_, borrow := bits.Sub64(other.low, u.low, 0)
	_, borrow = bits.Sub64(other.high, u.high, borrow)
	return borrow != 0
}

func (u uint128) subtract(other uint128) uint128 {
	low, borrow := bits.Sub64(u.low, other.low, 0)
	return uint128{u.high - other.high - borrow, low}
}

type rounding bool

const (
	roundDown rounding = false
	roundUp   rounding = true
)

// divide returns the quotient, or math.MaxInt64 and false if it is larger than that.
func divide[Divisor int32 | int64](dividend uint128, divisor Divisor, mode rounding) (quotient int64, fits bool) {
	require(divisor > 0, "the divisor is positive")
	if dividend.high >= uint64(divisor) {
		return math.MaxInt64, false
	}
	result, remainder := bits.Div64(dividend.high, dividend.low, uint64(divisor))
	if mode == roundUp && remainder != 0 && result <= math.MaxInt64 {
		result++
	}
	return int64(min(result, math.MaxInt64)), result <= math.MaxInt64
}

// divideSaturating limits the quotient to math.MaxInt64.
func divideSaturating[Divisor int32 | int64](dividend uint128, divisor Divisor, mode rounding) int64 {
	quotient, _ := divide(dividend, divisor, mode)
	return quotient
}

// mustDivide raises an internal error if the quotient overflows.
func mustDivide[Divisor int32 | int64](dividend uint128, divisor Divisor, mode rounding) int64 {
	quotient, fits := divide(dividend, divisor, mode)
	require(fits, "the quotient fits 63 bits")
	return quotient
}

// canAdd reports whether value plus delta is between 0 and limit. A delta of 0 always passes.
func canAdd(value, delta, limit int64) bool {
	require(value >= 0 && limit >= 0, "the amount and its limit are not negative")
	return delta == 0 || delta >= -value && delta <= limit-value
}
