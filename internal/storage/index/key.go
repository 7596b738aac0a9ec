package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// KeyRulesVersion identifies the keys that Builder derives from a ledger. A run
// that was built under another version is rebuilt.
const KeyRulesVersion = 2

// Key is a search key. Prefix is 3 bits of kind and 61 bits of a SHA-256
// digest, so a hit is a candidate that the caller confirms against the ledger.
// Suffix is zero except for trust lines, whose Prefix depends on the account
// alone, and for holders, whose Prefix depends on the asset alone.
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
	kindHolder
	kindMemo
	kindEvent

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

// NewAccountKey returns the key of the ledgers with a transaction that names the
// account, or changes one of its balances or offers. It hashes the account, since
// a sender can choose a destination's bytes freely.
func NewAccountKey(account [32]byte) Key { return newKey(kindAccount, sha256.Sum256(account[:])) }

// NewEntryKey returns the key of the ledgers that create, modify or remove the
// entry with ledgerKey, the XDR of a LedgerKey.
func NewEntryKey(ledgerKey []byte) Key { return newEntryKey(ledgerKey, computeAccountPrefix) }

func computeAccountPrefix(account [32]byte) uint64 { return NewAccountKey(account).Prefix }

// newEntryKey is NewEntryKey with a getAccountPrefix that may cache computeAccountPrefix.
func newEntryKey(ledgerKey []byte, getAccountPrefix func([32]byte) uint64) Key {
	digest := sha256.Sum256(ledgerKey)
	if !ledgerview.IsBalanceKey(ledgerKey) || xdr.LedgerEntryType(binary.BigEndian.Uint32(ledgerKey)) != xdr.LedgerEntryTypeTrustline {
		return newKey(kindEntry, digest)
	}
	account, _ := ledgerview.GetOwner(ledgerKey)
	return Key{
		Prefix: convertToTrustLinePrefix(getAccountPrefix(account)),
		Suffix: [2]uint64{binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])},
	}
}

func getTrustLinePrefix(account [32]byte) uint64 {
	return convertToTrustLinePrefix(computeAccountPrefix(account))
}

// convertToTrustLinePrefix replaces the kind in the prefix of a NewAccountKey.
func convertToTrustLinePrefix(accountPrefix uint64) uint64 {
	return uint64(kindTrustLine)<<kindShift | accountPrefix&(1<<kindShift-1)
}

func getHolderPrefix(asset ledgerview.Asset) uint64 {
	return newKey(kindHolder, sha256.Sum256([]byte(asset))).Prefix
}

// newHolderKey returns the key of the ledgers that create a trust line. Its
// suffix is the first 128 bits of the key of the line's changes.
func newHolderKey(ledgerKey []byte) Key {
	return Key{Prefix: getHolderPrefix(ledgerview.GetBalanceAsset(ledgerKey)), Suffix: NewEntryKey(ledgerKey).GetHolder()}
}

// newTaggedKey separates the keys that share a kind by a tag.
func newTaggedKey(kind keyKind, tag byte, fields ...[]byte) Key {
	preimage := append(make([]byte, 0, 128), tag)
	for _, field := range fields {
		preimage = append(preimage, field...)
	}
	return newKey(kind, sha256.Sum256(preimage))
}

// NewMemoKey returns the key of the ledgers with a transaction that names
// account and has a memo, in the form of ledgerview.GetMemo.
func NewMemoKey(account [32]byte, memo string) Key {
	return newTaggedKey(kindMemo, 'm', account[:], []byte(memo))
}

// NewMuxedKey returns the key of the ledgers with a transaction or a contract
// event that names account with a muxed ID.
func NewMuxedKey(account [32]byte, muxedID uint64) Key {
	return newTaggedKey(kindMemo, 'i', account[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), muxedID))
}

func (k *Key) hasSuffix() bool { return hasSuffix(k.Prefix) }

func hasSuffix(prefix uint64) bool {
	kind := keyKind(prefix >> kindShift)
	return kind == kindTrustLine || kind == kindHolder
}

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
