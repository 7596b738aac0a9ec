// Package signature verifies Ed25519 signatures: one at a time by libsodium's
// rule, which is stellar-core's, or in batches.
package signature

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// Verifier decides whether a signature counts as valid. It does not retain its arguments.
type Verifier interface {
	// Verify takes a message of at most 64 bytes.
	Verify(key *[32]byte, message []byte, signature *[64]byte) bool
}

// exactOptions require a canonical S, canonical encodings of the key and R,
// neither of small order, and the cofactorless equation.
var exactOptions = &ed25519.Options{Verify: &ed25519.VerifyOptions{CofactorlessVerify: true}}

// Exact accepts exactly the signatures that libsodium accepts.
type Exact struct{}

// Verify implements Verifier.
func (Exact) Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], exactOptions)
}

// Trusted accepts every signature. It is for a caller that made the signatures itself.
type Trusted struct{}

// Verify implements Verifier.
func (Trusted) Verify(*[32]byte, []byte, *[64]byte) bool { return true }
