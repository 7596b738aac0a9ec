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

// TrustLine accesses a trust line entry.
type TrustLine struct{ handle }

// LoadTrustLine returns the accessor of a trust line, which may not exist.
func (s *State) LoadTrustLine(account *envelope.AccountID, asset envelope.Asset) TrustLine {
	return TrustLine{s.load(append(s.startKey(xdr.LedgerEntryTypeTrustline, account), asset...))}
}

// Create creates the trust line with a zero balance.
func (t TrustLine) Create(limit int64, flags xdr.TrustLineFlags) {
	t.resetValue(newLineBodyBytes)
	t.SetLimit(limit)
	t.setUint32(t.getBodyOffset()+lineFlagsOffset, uint32(flags))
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

// IsAuthorized reports whether the account may send and receive the asset.
func (t TrustLine) IsAuthorized() bool {
	return xdr.TrustLineFlags(t.getUint32(t.getBodyOffset() + lineFlagsOffset)).IsAuthorized()
}

// Liabilities returns the liabilities in the asset.
func (t TrustLine) Liabilities() Liabilities {
	return t.getLiabilities(t.getBodyOffset() + lineExtensionOffset)
}

// inspectExtensions returns the end of the TrustLineEntry, unless it holds or backs pool shares.
func (t TrustLine) inspectExtensions() (end int, isPoolUsed bool) {
	end = accountKeyEnd + 4 + 36 + lineExtensionOffset
	switch xdr.AssetType(t.getUint32(accountKeyEnd)) {
	case xdr.AssetTypeAssetTypeCreditAlphanum4:
		end += 4
	case xdr.AssetTypeAssetTypeCreditAlphanum12:
		end += 12
	default:
		return 0, true
	}
	if t.getUint32(end) == 0 {
		return end + 4, false
	}
	if end += extensionV1Bytes; t.getUint32(end) == 0 {
		return end + 4, false
	}
	return end + 4 + 4 + 4, t.getUint32(end+4) != 0 // liquidityPoolUseCount
}
