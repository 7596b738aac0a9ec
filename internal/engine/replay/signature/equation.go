package signature

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientBytes is the size of the random coefficient of each signature.
const coefficientBytes = 16

// term is one summand of the batch equation.
type term struct {
	scalar scalar.Scalar
	point  curve.EdwardsPoint
}

// equation verifies a batch. With secret random coefficients z, it checks that
//
//	Σ z·R + Σ (Σ z·k)·A − (Σ z·S)·B
//
// has small order, where the second sum has one term for each distinct key A.
// It reuses its buffers and is not safe for concurrent use.
type equation struct {
	random   *rand.ChaCha8 // cryptographically strong
	keyTerms map[[32]byte]*term
	terms    []term
	scalars  []*scalar.Scalar
	points   []*curve.EdwardsPoint
}

func newEquation() *equation {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return &equation{random: rand.NewChaCha8(seed), keyTerms: map[[32]byte]*term{}}
}

func (e *equation) addTerm() *term {
	e.terms = e.terms[:len(e.terms)+1]
	t := &e.terms[len(e.terms)-1]
	t.scalar.Zero()
	e.scalars, e.points = append(e.scalars, &t.scalar), append(e.points, &t.point)
	return t
}

func (e *equation) verify(checks []check, keys *keyCache) bool {
	clear(e.keyTerms)
	e.terms, e.scalars, e.points = slices.Grow(e.terms[:0], 2*len(checks)+1), e.scalars[:0], e.points[:0]
	base := e.addTerm()
	base.point.Neg(curve.ED25519_BASEPOINT_POINT)
	for index := range checks {
		if !e.addSignature(&checks[index], base, keys) {
			return false
		}
	}
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(e.scalars, e.points).IsSmallOrder()
}

// addSignature reports false if the encoding of c breaks the exact rule.
func (e *equation) addSignature(c *check, base *term, keys *keyCache) bool {
	commitment := e.addTerm()
	if !scalar.ScMinimalVartime(c.s[:]) || !decompressPoint(&commitment.point, c.getR()) {
		return false
	}
	key := e.keyTerms[*c.getKey()]
	if key == nil {
		if key = e.addTerm(); !keys.decompress(&key.point, c.getKey()) {
			return false
		}
		e.keyTerms[*c.getKey()] = key
	}

	// These conversions fail only on a wrong length.
	var coefficient [scalar.ScalarSize]byte
	_, _ = e.random.Read(coefficient[:coefficientBytes])
	z, _ := commitment.scalar.SetBits(coefficient[:])
	digest := sha512.Sum512(c.input[:64+int(c.messageBytes)])
	var k, s scalar.Scalar
	_, _ = k.SetBytesModOrderWide(digest[:])
	_, _ = s.SetBits(c.s[:])
	key.scalar.Add(&key.scalar, k.Mul(&k, z))
	base.scalar.Add(&base.scalar, s.Mul(&s, z))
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
