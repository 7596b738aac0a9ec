package signature

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// term is one summand of the batch equation.
type term struct {
	scalar scalar.Scalar
	point  curve.EdwardsPoint
}

// mergedTerm is a summand whose point occurs in several signatures: a key or the base point.
type mergedTerm struct {
	term
	sum accumulator
}

// equation verifies a batch. With secret random coefficients z, it checks that
//
//	Σ z·R + Σ (Σ z·k)·A − (Σ z·S)·B
//
// has small order, where the second sum has one term for each distinct key A.
// It reuses its buffers and is not safe for concurrent use.
type equation struct {
	random      *rand.ChaCha8 // cryptographically strong
	commitments []term        // z·R
	merged      []mergedTerm  // the base point, then the keys
	keyIndexes  map[[32]byte]int
	scalars     []*scalar.Scalar
	points      []*curve.EdwardsPoint
}

func newEquation() *equation {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return &equation{random: rand.NewChaCha8(seed), keyIndexes: map[[32]byte]int{}}
}

func (e *equation) verify(checks []check, keys *keyCache) bool {
	clear(e.keyIndexes)
	e.commitments = slices.Grow(e.commitments[:0], len(checks))[:len(checks)]
	e.merged, e.scalars, e.points = append(e.merged[:0], mergedTerm{}), e.scalars[:0], e.points[:0]
	e.merged[0].point.Neg(curve.ED25519_BASEPOINT_POINT)
	for index := range checks {
		if !e.addSignature(&checks[index], &e.commitments[index], keys) {
			return false
		}
		e.addTerm(&e.commitments[index])
	}
	for index := range e.merged {
		merged := &e.merged[index]
		merged.sum.reduce(&merged.scalar)
		e.addTerm(&merged.term)
	}
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(e.scalars, e.points).IsSmallOrder()
}

func (e *equation) addTerm(t *term) {
	e.scalars, e.points = append(e.scalars, &t.scalar), append(e.points, &t.point)
}

// addSignature sets commitment to z·R and adds to the merged terms. It reports
// false if the encoding of c breaks the exact rule.
func (e *equation) addSignature(c *check, commitment *term, keys *keyCache) bool {
	if !scalar.ScMinimalVartime(c.s[:]) || !decompressPoint(&commitment.point, c.getR()) {
		return false
	}
	keyIndex, isKnown := e.keyIndexes[*c.getKey()]
	if !isKnown {
		keyIndex, e.merged = len(e.merged), append(e.merged, mergedTerm{})
		e.keyIndexes[*c.getKey()] = keyIndex
		if !keys.decompress(&e.merged[keyIndex].point, c.getKey()) {
			return false
		}
	}

	z := coefficient{e.random.Uint64(), e.random.Uint64()}
	var encoded [scalar.ScalarSize]byte
	binary.LittleEndian.PutUint64(encoded[:], z[0])
	binary.LittleEndian.PutUint64(encoded[8:], z[1])
	// The scalar conversions fail only on a wrong length.
	_, _ = commitment.scalar.SetBits(encoded[:])
	digest := sha512.Sum512(c.input[:64+int(c.messageBytes)])
	var k scalar.Scalar
	_, _ = k.SetBytesModOrderWide(digest[:])
	_ = k.ToBytes(encoded[:])
	e.merged[keyIndex].sum.addProduct(&z, &encoded)
	e.merged[0].sum.addProduct(&z, &c.s)
	return true
}

// smallOrderEncodings are the canonical encodings of the eight points of small order.
var smallOrderEncodings = func() (encodings [len(curve.EIGHT_TORSION)]curve.CompressedEdwardsY) {
	for index, point := range curve.EIGHT_TORSION {
		encodings[index].SetEdwardsPoint(point)
	}
	return encodings
}()

// decompressPoint reports whether encoding is the canonical encoding of a point that does not have small order.
func decompressPoint(point *curve.EdwardsPoint, encoding *[32]byte) bool {
	compressed := (*curve.CompressedEdwardsY)(encoding)
	if !compressed.IsCanonicalVartime() || slices.Contains(smallOrderEncodings[:], *compressed) {
		return false
	}
	_, err := point.SetCompressedY(compressed)
	return err == nil
}
