// Package signaturetest builds Ed25519 signatures on which verification rules disagree.
package signaturetest

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Case is a public key and a way to sign under it.
type Case struct {
	Name string
	Key  [32]byte
	Sign func(message []byte) [64]byte
	// IsValid is libsodium's verdict, which follows from the construction.
	IsValid bool
	// PassesBatch is set if the encodings are acceptable and the cofactored equation holds.
	PassesBatch bool
}

// ListCases returns a valid signature and each kind of crafted one.
func ListCases() []Case {
	secret, zero := hashToScalar([]byte("secret")), scalar.New()
	identity, order8, order2 := curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[1], curve.EIGHT_TORSION[4]
	valid := signer{secret: secret, key: encodePoint(secret, identity), keyTorsion: identity, nonceTorsion: identity}
	// y = p + 1 is a second encoding of the identity.
	nonCanonicalIdentity := [32]byte(slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))

	newCase := func(name string, isValid, passesBatch bool, modify func(*signer)) Case {
		s := valid
		modify(&s)
		return Case{Name: name, Key: s.key, Sign: s.sign, IsValid: isValid, PassesBatch: passesBatch}
	}
	return []Case{
		newCase("valid", true, true, func(*signer) {}),
		newCase("wrong secret", false, false, func(s *signer) { s.secret = scalar.One() }),
		newCase("non-canonical S", false, false, func(s *signer) { s.addsOrderToS = true }),
		newCase("identity key", false, false, func(s *signer) { s.secret, s.key = zero, encodePoint(zero, identity) }),
		newCase("small-order key", false, false, func(s *signer) { s.secret, s.key, s.keyTorsion = zero, encodePoint(zero, order8), order8 }),
		newCase("non-canonical key", false, false, func(s *signer) { s.secret, s.key = zero, nonCanonicalIdentity }),
		newCase("key not on the curve", false, false, func(s *signer) { s.key = [32]byte{2} }),
		newCase("small-order R", false, false, func(s *signer) { s.fixedR = new(encodePoint(zero, identity)) }),
		newCase("non-canonical R", false, false, func(s *signer) { s.fixedR = &nonCanonicalIdentity }),
		newCase("mixed-order R of order 2", false, true, func(s *signer) { s.nonceTorsion, s.leavesTorsion = order2, true }),
		newCase("mixed-order R of order 8", false, true, func(s *signer) { s.nonceTorsion, s.leavesTorsion = order8, true }),
		newCase("mixed-order key, torsion remains", false, true, func(s *signer) {
			s.key, s.keyTorsion, s.leavesTorsion = encodePoint(secret, order8), order8, true
		}),
		newCase("mixed-order key and R, torsion cancels", true, true, func(s *signer) {
			s.key, s.keyTorsion, s.nonceTorsion = encodePoint(secret, order8), order8, order2
		}),
	}
}

// signer signs under the key secret·B + keyTorsion with R = nonce·B + nonceTorsion.
type signer struct {
	secret                   *scalar.Scalar
	key                      [32]byte
	keyTorsion, nonceTorsion *curve.EdwardsPoint
	fixedR                   *[32]byte // an encoding of the identity, for a zero nonce
	// leavesTorsion selects a nonce for which only the cofactored equation holds.
	leavesTorsion bool
	addsOrderToS  bool
}

func (s signer) sign(message []byte) (signature [64]byte) {
	for attempt := byte(0); ; attempt++ {
		nonce := hashToScalar(message, []byte{attempt})
		encodedR := encodePoint(nonce, s.nonceTorsion)
		if s.fixedR != nil {
			nonce, encodedR = scalar.New(), *s.fixedR
		}
		k := hashToScalar(encodedR[:], s.key[:], message)
		torsion := curve.NewEdwardsPoint().Mul(s.keyTorsion, k)
		if torsion.Add(torsion, s.nonceTorsion).IsIdentity() == s.leavesTorsion {
			continue
		}
		copy(signature[:], encodedR[:])
		_ = k.Add(k.Mul(k, s.secret), nonce).ToBytes(signature[32:])
		if s.addsOrderToS {
			addGroupOrder(signature[32:])
		}
		return signature
	}
}

func addGroupOrder(littleEndian []byte) {
	order, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	carry := 0
	for index := range littleEndian {
		carry += int(littleEndian[index]) + int(order[index])
		littleEndian[index], carry = byte(carry), carry>>8
	}
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	result, _ := scalar.NewFromBytesModOrderWide(digest[:])
	return result
}

func encodePoint(multiplier *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiplier)
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion))
}
