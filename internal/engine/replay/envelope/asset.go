package envelope

import (
	"bytes"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
)

const (
	assetTypeBytes = 4
	issuerBytes    = 4 + 32
)

// Asset is an xdr(Asset), which for these types equals xdr(TrustLineAsset).
type Asset []byte

// IsNative reports whether a is the native asset.
func (a Asset) IsNative() bool { return len(a) == assetTypeBytes }

// Issuer returns the issuer of a credit asset.
func (a Asset) Issuer() *AccountID { return (*AccountID)(a[len(a)-len(AccountID{}):]) }

// IsValid reports whether a is native or has an alphanumeric code of the length that its type requires.
func (a Asset) IsValid() bool {
	if a.IsNative() {
		return true
	}
	field := a[assetTypeBytes : len(a)-issuerBytes]
	code := bytes.TrimRight(field, "\x00")
	for _, c := range code {
		isLetter := c|0x20 >= 'a' && c|0x20 <= 'z'
		if !isLetter && (c < '0' || c > '9') {
			return false
		}
	}
	return len(code) > 4 || len(field) == 4 && len(code) > 0
}

func (r *reader) readAsset(isChangeTrustAsset bool) Asset {
	start := r.offset
	switch kind := xdr.AssetType(r.readUint32()); {
	case kind == xdr.AssetTypeAssetTypeNative:
	case kind == xdr.AssetTypeAssetTypeCreditAlphanum4:
		r.readBytes(4)
		r.readAccountID()
	case kind == xdr.AssetTypeAssetTypeCreditAlphanum12:
		r.readBytes(12)
		r.readAccountID()
	case kind == xdr.AssetTypeAssetTypePoolShare && isChangeTrustAsset:
		r.fail(&engine.UnsupportedError{Feature: "liquidity pool shares"})
	default:
		r.reject("asset type", uint32(kind))
	}
	return r.data[start:r.offset]
}
