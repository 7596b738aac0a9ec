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
const KeyRulesVersion = 4

// Key is a search key. Prefix is 3 bits of kind and 61 bits of a SHA-256
// digest, so a hit is a candidate that the caller confirms against the ledger.
// Trust lines, whose Prefix depends on the account alone, and holders, whose
// Prefix depends on the asset alone, have a Suffix of 128 bits. In a List, Suffix[0]
// is the member. For an account, Suffix[1] selects the entries with one of these Flags.
type Key struct {
	Prefix uint64
	Suffix [2]uint64
}

// Entry states that a key occurs in a ledger.
type Entry struct {
	Key    Key
	Ledger chain.Sequence
	Flags  Flags // do not affect the order
}

// Flags qualify the entry of an account or of a List.
type Flags uint8

// newEntry returns the entry that a search for key finds.
func newEntry(key Key, ledger chain.Sequence) Entry {
	return Entry{Key: key.getStored(KeyRulesVersion), Ledger: ledger, Flags: key.getFlags()}
}

// keyKind keeps the keys of one kind adjacent, which lets the few bucket keys
// and the frequently read account keys share blocks with their like.
type keyKind uint64

const (
	kindTransaction keyKind = iota
	kindBucket              // and the keys of a List, which have a suffix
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
func NewAccountKey(account [32]byte) Key { return newFlaggedKey(account, flagHistory) }

func newFlaggedKey(account [32]byte, flags Flags) Key {
	return Key{Prefix: computeAccountPrefix(account), Suffix: [2]uint64{1: uint64(flags)}}
}

// NewEntryKey returns the key of the ledgers that create, modify or remove the
// entry with ledgerKey, the XDR of a LedgerKey.
func NewEntryKey(ledgerKey []byte) Key { return newEntryKey(ledgerKey, computeAccountPrefix) }

func computeAccountPrefix(account [32]byte) uint64 {
	return newKey(kindAccount, sha256.Sum256(account[:])).Prefix
}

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

// IsTrustLine reports whether k is the NewEntryKey of a trust line, which no other entry shares.
func (k Key) IsTrustLine() bool { return k.getKind() == kindTrustLine }

func (k Key) getKind() keyKind { return keyKind(k.Prefix >> kindShift) }

// hasLongSuffix reports whether the keys of the kind have 128 bits of suffix.
func (k keyKind) hasLongSuffix() bool { return k == kindTrustLine || k == kindHolder }

// hasSuffix reports whether the stored keys of the kind may have a suffix.
func (k keyKind) hasSuffix() bool {
	return (1<<kindBucket|1<<kindTrustLine|1<<kindHolder)>>(k&7)&1 != 0
}

// getFlags returns the flags that a search for k selects, or 0 for all entries.
func (k Key) getFlags() Flags {
	if k.getKind() == kindAccount {
		return Flags(k.Suffix[1])
	}
	return 0
}

// droppedPrefixBits is not stored for the kinds whose searches yield every candidate. The remaining
// 45 bits of digest give a false candidate in one of 3,000 searches among 11 billion transactions.
const droppedPrefixBits = 1<<16 - 1

// getStored returns k as a run of rulesVersion has it.
func (k Key) getStored(rulesVersion uint32) Key {
	switch k.getKind() {
	case kindTransaction, kindAccount, kindMemo, kindEvent:
		if rulesVersion >= firstPackedVersion {
			return Key{Prefix: k.Prefix &^ droppedPrefixBits}
		}
		return Key{Prefix: k.Prefix}
	default:
		return k
	}
}

func (k *Key) isEqual(other *Key) bool {
	return (k.Prefix^other.Prefix)|(k.Suffix[0]^other.Suffix[0])|(k.Suffix[1]^other.Suffix[1]) == 0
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
