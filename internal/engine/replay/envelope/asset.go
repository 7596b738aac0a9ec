package envelope

import (
	"bytes"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"
)

const (
	assetTypeBytes = 4
	accountIDBytes = 4 + 32

	// MaxAssetBytes is the size of the longest xdr(Asset).
	MaxAssetBytes = assetTypeBytes + 12 + accountIDBytes
	// MaxPathAssets is the limit on the intermediate assets of a path payment.
	MaxPathAssets = 5
)

// Asset is an xdr(Asset), which equals the xdr(TrustLineAsset). Bytewise order is
// stellar-core's order of assets. Only ChangeTrust has a pool, as an xdr(ChangeTrustAsset).
type Asset []byte

// SliceAsset returns the asset at the start of data, which is valid XDR.
func SliceAsset(data []byte) Asset {
	switch Asset(data).getType() {
	case xdr.AssetTypeAssetTypeNative:
		return data[:assetTypeBytes]
	case xdr.AssetTypeAssetTypeCreditAlphanum4:
		return data[:assetTypeBytes+4+accountIDBytes]
	}
	return data[:MaxAssetBytes]
}

func (a Asset) getType() xdr.AssetType { return xdr.AssetType(binary.BigEndian.Uint32(a)) }

// IsNative reports whether a is the native asset.
func (a Asset) IsNative() bool { return len(a) == assetTypeBytes }

// IsPool reports whether a stands for the shares of a liquidity pool.
func (a Asset) IsPool() bool { return a.getType() == xdr.AssetTypeAssetTypePoolShare }

// Equal reports whether a and other are the same asset.
func (a Asset) Equal(other Asset) bool { return bytes.Equal(a, other) }

// Issuer returns the issuer of a credit asset.
func (a Asset) Issuer() *AccountID { return (*AccountID)(a[len(a)-len(AccountID{}):]) }

// IsIssuedBy reports whether a is a credit asset of account.
func (a Asset) IsIssuedBy(account *AccountID) bool {
	return !a.IsNative() && !a.IsPool() && *a.Issuer() == *account
}

// IsValid reports whether a, which is not a pool, is native or has an
// alphanumeric code of the length that its type requires.
func (a Asset) IsValid() bool {
	if a.IsNative() {
		return true
	}
	field := a[assetTypeBytes : len(a)-accountIDBytes]
	code := bytes.TrimRight(field, "\x00")
	for _, c := range code {
		isLetter := c|0x20 >= 'a' && c|0x20 <= 'z'
		if !isLetter && (c < '0' || c > '9') {
			return false
		}
	}
	return len(code) > 4 || len(field) == 4 && len(code) > 0
}

// PoolParameters returns the parameters of a pool in ChangeTrust.
func (a Asset) PoolParameters() PoolParameters { return PoolParameters(a[assetTypeBytes:]) }

// PoolParameters starts with a valid xdr(LiquidityPoolParameters).
type PoolParameters []byte

// Assets returns assetA and assetB.
func (p PoolParameters) Assets() [2]Asset {
	first := SliceAsset(p[4:])
	return [2]Asset{first, SliceAsset(p[4+len(first):])}
}

// SizeBytes returns the encoded size.
func (p PoolParameters) SizeBytes() int {
	assets := p.Assets()
	return 4 + len(assets[0]) + len(assets[1]) + 4
}

// Fee returns the fee in basis points.
func (p PoolParameters) Fee() int32 { return int32(binary.BigEndian.Uint32(p[p.SizeBytes()-4:])) }

// Path is the intermediate assets of a path payment, concatenated.
type Path []byte

// AppendAssets appends the assets of p to assets.
func (p Path) AppendAssets(assets []Asset) []Asset {
	for len(p) > 0 {
		asset := SliceAsset(p)
		assets, p = append(assets, asset), p[len(asset):]
	}
	return assets
}

func (r *reader) readAsset() Asset {
	start := r.Cursor
	if kind := r.ReadUint32(); kind != uint32(xdr.AssetTypeAssetTypeNative) {
		r.skipAssetCode(kind)
		r.readAccountID()
	}
	return r.GetConsumed(start)
}

func (r *reader) skipAssetCode(kind uint32) {
	switch xdr.AssetType(kind) {
	case xdr.AssetTypeAssetTypeCreditAlphanum4:
		r.ReadBytes(4)
	case xdr.AssetTypeAssetTypeCreditAlphanum12:
		r.ReadBytes(12)
	default:
		r.reject("asset type", kind)
	}
}

// readAssetCode reads an AssetCode and returns the asset that issuer issues under it.
func (r *reader) readAssetCode(issuer *AccountID) Asset {
	start := r.Cursor
	r.skipAssetCode(r.ReadUint32())
	asset := append(make(Asset, 0, MaxAssetBytes), r.GetConsumed(start)...)
	return append(append(asset, 0, 0, 0, 0), issuer[:]...)
}

func (r *reader) readChangeTrustAsset() Asset {
	start := r.Cursor
	if len(start) < assetTypeBytes || !Asset(start).IsPool() {
		return r.readAsset()
	}
	r.ReadUint32()
	r.expectUint32(uint32(xdr.LiquidityPoolTypeLiquidityPoolConstantProduct), "liquidity pool type")
	r.readAsset()
	r.readAsset()
	r.ReadUint32() // fee
	return r.GetConsumed(start)
}

func (r *reader) readPath() Path {
	count := r.readLength(MaxPathAssets)
	start := r.Cursor
	for range count {
		r.readAsset()
	}
	return r.GetConsumed(start)
}
