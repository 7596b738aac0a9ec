package ledgerview

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

const (
	entryDataOffset = 4 // in a LedgerEntry, after lastModifiedLedgerSeq
	ownerOffset     = 8 // in a LedgerKey, after the entry type and the public key type
	ownerEnd        = ownerOffset + 32
)

// GetOwner returns the account that the LedgerKey of an account, trust line,
// offer or data entry starts with.
func GetOwner(key []byte) (account [32]byte, hasOwner bool) {
	if len(key) < ownerEnd || binary.BigEndian.Uint32(key) > uint32(xdr.LedgerEntryTypeData) {
		return account, false
	}
	return [32]byte(key[ownerOffset:]), true
}

// IsBalanceKey reports whether a LedgerKey is that of an account or a trust line.
func IsBalanceKey(key []byte) bool {
	return len(key) >= ownerEnd && binary.BigEndian.Uint32(key) <= uint32(xdr.LedgerEntryTypeTrustline)
}

// EncodeBalanceKey returns the LedgerKey of the entry that holds account's balance of asset.
func EncodeBalanceKey(account [32]byte, asset Asset) []byte {
	key := append(make([]byte, ownerOffset, ownerEnd+len(asset)), account[:]...)
	if asset == NativeAsset {
		return key
	}
	binary.BigEndian.PutUint32(key, uint32(xdr.LedgerEntryTypeTrustline))
	return append(key, asset...)
}

// GetBalanceAsset returns the asset of a key for which IsBalanceKey holds.
func GetBalanceAsset(key []byte) Asset {
	if len(key) == ownerEnd {
		return NativeAsset
	}
	return Asset(key[ownerEnd:])
}

// GetBalance returns the balance in the LedgerEntry of a key for which
// IsBalanceKey holds, or 0 if entry is nil. The balance follows the key's fields.
func GetBalance(key, entry []byte) int64 {
	if entry == nil {
		return 0
	}
	return int64(binary.BigEndian.Uint64(entry[entryDataOffset+len(key):]))
}

// HasPreviousState reports whether Before is known: nil then means that the entry did not exist.
func (c *Change) HasPreviousState() bool { return c.Before != nil || c.IsCreation }

// ChangesBalance reports whether c changes the balance of an account or trust
// line. It is true where meta omits the previous state.
func (c *Change) ChangesBalance() bool {
	return IsBalanceKey(c.Key) && (!c.HasPreviousState() || GetBalance(c.Key, c.Before) != GetBalance(c.Key, c.After))
}

// VisitAssets calls visit with the XDR of each asset that the changed trust
// line, offer, claimable balance or pool holds. It uses Must accessors.
func (c *Change) VisitAssets(visit func(asset []byte)) {
	entry := xdr.LedgerEntryView(c.After)
	if entry == nil {
		entry = c.Before
	}
	switch entryType := c.GetEntryType(); {
	case entryType == xdr.LedgerEntryTypeTrustline:
		visit(c.Key[ownerEnd:])
	case entry == nil:
	case entryType == xdr.LedgerEntryTypeOffer:
		terms := xdrcursor.Cursor(entry)
		terms.ReadBytes(entryDataOffset + len(c.Key))
		visit(terms.ReadAsset())
		visit(terms.ReadAsset())
	case entryType == xdr.LedgerEntryTypeClaimableBalance:
		visit(entry.MustData().MustClaimableBalance().MustAsset().MustRaw())
	case entryType == xdr.LedgerEntryTypeLiquidityPool:
		parameters := entry.MustData().MustLiquidityPool().MustBody().MustConstantProduct().MustParams()
		visit(parameters.MustAssetA().MustRaw())
		visit(parameters.MustAssetB().MustRaw())
	}
}

// GetSponsor returns the key of the sponsor of a LedgerEntry, or nil. It uses Must accessors.
func GetSponsor(entry []byte) []byte {
	if extension := xdr.LedgerEntryView(entry).MustExt(); extension.MustV() == 1 {
		if sponsor, isPresent := extension.MustV1().MustSponsoringId().MustUnwrap(); isPresent {
			return sponsor.MustEd25519().MustRaw()
		}
	}
	return nil
}
