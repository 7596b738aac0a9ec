package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// KeyRulesVersion identifies the keys that Builder derives from a ledger. A run
// that was built under another version is rebuilt.
const KeyRulesVersion = 2

// Key is a search key. Prefix is 3 bits of kind and 61 bits of a SHA-256
// digest, so a hit is a candidate that the caller confirms against the ledger.
// Suffix is zero except for trust lines, where it is 128 bits of the digest of
// the ledger key and Prefix depends on the account alone.
type Key struct {
	Prefix uint64
	Suffix [2]uint64
}

// Entry states that a key occurs in a ledger.
type Entry struct {
	Key    Key
	Ledger chain.Sequence
}

// keyKind keeps the keys of one kind adjacent, which lets the few bucket keys
// and the frequently read account keys share blocks with their like.
type keyKind uint64

const (
	kindTransaction keyKind = iota
	kindBucket
	kindAccount
	kindEntry
	kindTrustLine

	kindShift = 61
)

func newKey(kind keyKind, digest [32]byte) Key {
	return Key{Prefix: uint64(kind)<<kindShift | binary.BigEndian.Uint64(digest[:])>>(64-kindShift)}
}

// NewTransactionKey returns the key of the ledgers that contain a transaction.
// A fee bump is indexed under its outer and its inner hash.
func NewTransactionKey(hash chain.Hash) Key { return newKey(kindTransaction, hash) }

// NewBucketKey returns the key of the checkpoint ledgers at which a bucket is new.
func NewBucketKey(hash chain.Hash) Key { return newKey(kindBucket, hash) }

// NewAccountKey returns the key of the ledgers with a transaction in which the
// account participates. It hashes the account, since a sender can choose a
// destination's bytes freely.
func NewAccountKey(account [32]byte) Key { return newKey(kindAccount, sha256.Sum256(account[:])) }

// NewEntryKey returns the key of the ledgers that create, modify or remove the
// entry with ledgerKey, the XDR of a LedgerKey.
func NewEntryKey(ledgerKey []byte) Key {
	const accountOffset = 8 // after the entry type and the public key type
	digest := sha256.Sum256(ledgerKey)
	if len(ledgerKey) < accountOffset+32 || binary.BigEndian.Uint32(ledgerKey) != uint32(xdr.LedgerEntryTypeTrustline) {
		return newKey(kindEntry, digest)
	}
	return Key{
		Prefix: getTrustLinePrefix([32]byte(ledgerKey[accountOffset:])),
		Suffix: [2]uint64{binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])},
	}
}

func getTrustLinePrefix(account [32]byte) uint64 {
	return newKey(kindTrustLine, sha256.Sum256(account[:])).Prefix
}

func (k *Key) hasSuffix() bool { return keyKind(k.Prefix>>kindShift) == kindTrustLine }

// computeBorrow returns 1 if e precedes other by key and then by ledger, and
// otherwise 0. It has no branch, since a merge cannot predict the result.
func (e *Entry) computeBorrow(other *Entry) uint64 {
	_, borrow := bits.Sub64(uint64(e.Ledger), uint64(other.Ledger), 0)
	_, borrow = bits.Sub64(e.Key.Suffix[1], other.Key.Suffix[1], borrow)
	_, borrow = bits.Sub64(e.Key.Suffix[0], other.Key.Suffix[0], borrow)
	_, borrow = bits.Sub64(e.Key.Prefix, other.Key.Prefix, borrow)
	return borrow
}

func (e *Entry) isLess(other *Entry) bool { return e.computeBorrow(other) != 0 }

func compareEntries(a, b Entry) int { return int(b.computeBorrow(&a)) - int(a.computeBorrow(&b)) }
