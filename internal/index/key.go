package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/chain"
)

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

// isLess orders entries by key, then by ledger.
func (e *Entry) isLess(other *Entry) bool {
	switch {
	case e.Key.Prefix != other.Key.Prefix:
		return e.Key.Prefix < other.Key.Prefix
	case e.Key.Suffix[0] != other.Key.Suffix[0]:
		return e.Key.Suffix[0] < other.Key.Suffix[0]
	case e.Key.Suffix[1] != other.Key.Suffix[1]:
		return e.Key.Suffix[1] < other.Key.Suffix[1]
	default:
		return e.Ledger < other.Ledger
	}
}

func compareEntries(a, b Entry) int {
	if a.Key == b.Key {
		return cmp.Compare(a.Ledger, b.Ledger)
	}
	if a.isLess(&b) {
		return -1
	}
	return 1
}
