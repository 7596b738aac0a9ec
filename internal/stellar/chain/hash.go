// Package chain defines the values that every other package exchanges: hashes,
// ledger ranges, ledgers, segment receipts and the content digest. It does no
// I/O and imports no other package of this module.
package chain

import (
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest. Its text form is lower-case hex.
type Hash [32]byte

// ParseHash parses 64 hex digits in either case.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	if len(text) != 2*len(hash) {
		return Hash{}, fmt.Errorf("hash %.80q has %d characters, expected 64 hex digits", text, len(text))
	}
	if _, err := hex.Decode(hash[:], []byte(text)); err != nil {
		return Hash{}, fmt.Errorf("hash %q is not hexadecimal", text)
	}
	return hash, nil
}

// IsZero reports whether every byte of h is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}
