package signature

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficient is the 128-bit random multiplier of one signature, as little-endian words.
type coefficient [2]uint64

// accumulator is a 512-bit sum of products, as little-endian words. It holds
// 2^128 products, so a batch needs only one modular reduction for each sum.
type accumulator [8]uint64

// addProduct adds z times the little-endian value.
func (a *accumulator) addProduct(z *coefficient, value *[32]byte) {
	for shift, multiplier := range z {
		var carry uint64
		for index := range 4 {
			high, low := bits.Mul64(multiplier, binary.LittleEndian.Uint64(value[8*index:]))
			low, overflow := bits.Add64(low, carry, 0)
			carry = high + overflow
			a[shift+index], overflow = bits.Add64(a[shift+index], low, 0)
			carry += overflow
		}
		for index := shift + 4; carry != 0; index++ {
			a[index], carry = bits.Add64(a[index], carry, 0)
		}
	}
}

// reduce sets result to the sum modulo the group order.
func (a *accumulator) reduce(result *scalar.Scalar) {
	var encoded [scalar.ScalarWideSize]byte
	for index, word := range a {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	_, _ = result.SetBytesModOrderWide(encoded[:]) // fails only on a wrong length
}
