package signature

import (
	"hash/maphash"
	"slices"
)

// fingerprintSeed is secret, so no input can be chosen to have the fingerprint of another.
var fingerprintSeed = maphash.MakeSeed()

// ComputeFingerprint returns a hash of the arguments of Verifier.Verify. It is valid only within the process.
func ComputeFingerprint(key *[32]byte, message []byte, signature *[64]byte) uint64 {
	var input [32 + 64 + 64]byte
	copy(input[:], key[:])
	copy(input[32:], signature[:])
	return maphash.Bytes(fingerprintSeed, input[:96+copy(input[96:], message)])
}

// Verified is a Verifier that accepts the signatures which an earlier batch has passed.
type Verified struct {
	// Fingerprints is ascending.
	Fingerprints []uint64
	// Fallback decides every other signature.
	Fallback Verifier
}

// Verify implements Verifier.
func (v Verified) Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	_, isVerified := slices.BinarySearch(v.Fingerprints, ComputeFingerprint(key, message, signature))
	return isVerified || v.Fallback.Verify(key, message, signature)
}
