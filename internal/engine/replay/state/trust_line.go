package state

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// Offsets from the end of a trust line's key fields.
const (
	lineBalanceOffset   = 0
	lineLimitOffset     = 8
	lineFlagsOffset     = 16
	lineExtensionOffset = 20
	newLineBodyBytes    = lineExtensionOffset + 4 + 4
)

// lineAssetKeyOffset locates the asset in the LedgerKey of a trust line.
const lineAssetKeyOffset = 4 + 36

// TrustLine accesses a trust line entry.
type TrustLine struct{ Entry }

// LoadTrustLine returns the accessor of a trust line, which may not exist.
func (s *State) LoadTrustLine(account *envelope.AccountID, asset envelope.Asset) TrustLine {
	return TrustLine{s.Load(s.getTrustLineKey(account, asset))}
}

func (s *State) getTrustLineKey(account *envelope.AccountID, asset envelope.Asset) []byte {
	return append(s.startKey(xdr.LedgerEntryTypeTrustline, account), asset...)
}

// LoadPoolShareLine returns the accessor of a trust line for the shares of a pool, which may not exist.
func (s *State) LoadPoolShareLine(account *envelope.AccountID, poolID *PoolID) TrustLine {
	key := append(s.startKey(xdr.LedgerEntryTypeTrustline, account), 0, 0, 0, byte(xdr.AssetTypeAssetTypePoolShare))
	return TrustLine{s.Load(append(key, poolID[:]...))}
}

// ListPoolShareLines returns the trust lines of account for pool shares, in key order.
func (s *State) ListPoolShareLines(account *envelope.AccountID) (lines []TrustLine) {
	for _, key := range s.listKeys(s.startKey(xdr.LedgerEntryTypeTrustline, account)) {
		if envelope.Asset(key[lineAssetKeyOffset:]).IsPool() {
			if line := (TrustLine{s.Load(key)}); line.Exists() {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// IsPoolShare reports whether the line holds the shares of a pool.
func (t TrustLine) IsPoolShare() bool {
	return envelope.Asset(t.entry.key[lineAssetKeyOffset:]).IsPool()
}

// PoolID returns the pool of a line for pool shares.
func (t TrustLine) PoolID() *PoolID { return (*PoolID)(t.entry.key[lineAssetKeyOffset+4:]) }

// Create creates the trust line with a zero balance.
func (t TrustLine) Create(limit int64, flags xdr.TrustLineFlags) {
	t.resetValue(newLineBodyBytes)
	t.SetLimit(limit)
	t.SetFlags(flags)
}

// Balance returns the balance.
func (t TrustLine) Balance() int64 { return t.getInt64(t.getBodyOffset() + lineBalanceOffset) }

// SetBalance sets the balance.
func (t TrustLine) SetBalance(balance int64) {
	t.setInt64(t.getBodyOffset()+lineBalanceOffset, balance)
}

// Limit returns the limit.
func (t TrustLine) Limit() int64 { return t.getInt64(t.getBodyOffset() + lineLimitOffset) }

// SetLimit sets the limit.
func (t TrustLine) SetLimit(limit int64) { t.setInt64(t.getBodyOffset()+lineLimitOffset, limit) }

// Flags returns the trust line flags.
func (t TrustLine) Flags() xdr.TrustLineFlags {
	return xdr.TrustLineFlags(t.getUint32(t.getBodyOffset() + lineFlagsOffset))
}

// SetFlags replaces the trust line flags.
func (t TrustLine) SetFlags(flags xdr.TrustLineFlags) {
	t.setUint32(t.getBodyOffset()+lineFlagsOffset, uint32(flags))
}

// Liabilities returns the liabilities in the asset.
func (t TrustLine) Liabilities() Liabilities {
	return t.getLiabilities(t.getBodyOffset() + lineExtensionOffset)
}

// SetLiabilities sets the liabilities, and creates extension V1 if it is missing.
func (t TrustLine) SetLiabilities(liabilities Liabilities) {
	t.setLiabilities(t.getBodyOffset()+lineExtensionOffset, liabilities)
}

// PoolUseCount returns liquidityPoolUseCount.
func (t TrustLine) PoolUseCount() int32 {
	offset := t.getBodyOffset() + lineExtensionOffset
	if t.getUint32(offset) == 0 || t.getUint32(offset+extensionV1Bytes) == 0 {
		return 0
	}
	return int32(t.getUint32(offset + extensionV1Bytes + 4))
}

// SetPoolUseCount sets liquidityPoolUseCount, and creates the missing extensions.
func (t TrustLine) SetPoolUseCount(count int32) {
	offset := t.getBodyOffset() + lineExtensionOffset
	t.ensureExtension(offset, 1, extensionV1Bytes)
	t.ensureExtension(offset+extensionV1Bytes, 2, 4+4)
	t.setUint32(offset+extensionV1Bytes+4, uint32(count))
}
