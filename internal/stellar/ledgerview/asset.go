package ledgerview

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// Asset is the XDR of a TrustLineAsset: lumens, an issued asset, or the shares
// of a liquidity pool. The first two are encoded as an xdr.Asset is.
type Asset string

// NativeAsset is lumens.
const NativeAsset Asset = "\x00\x00\x00\x00"

// NewAsset converts a decoded asset.
func NewAsset(asset xdr.Asset) Asset {
	switch asset.Type {
	case xdr.AssetTypeAssetTypeCreditAlphanum4:
		return newIssuedAsset(asset.AlphaNum4.AssetCode[:], asset.AlphaNum4.Issuer.Ed25519[:])
	case xdr.AssetTypeAssetTypeCreditAlphanum12:
		return newIssuedAsset(asset.AlphaNum12.AssetCode[:], asset.AlphaNum12.Issuer.Ed25519[:])
	default:
		return NativeAsset
	}
}

// NewIssuedAsset returns the asset with a code and an issuer.
func NewIssuedAsset(code xdr.AssetCode, issuer [32]byte) Asset {
	if code.AssetCode4 != nil {
		return newIssuedAsset(code.AssetCode4[:], issuer[:])
	}
	return newIssuedAsset(code.AssetCode12[:], issuer[:])
}

// newIssuedAsset takes a code that is padded to 4 or 12 bytes.
func newIssuedAsset(code, issuer []byte) Asset {
	assetType := "\x00\x00\x00\x01"
	if len(code) > 4 {
		assetType = "\x00\x00\x00\x02"
	}
	return Asset(assetType + string(code) + "\x00\x00\x00\x00" + string(issuer))
}

// NewPoolShareAsset returns the shares of a liquidity pool.
func NewPoolShareAsset(poolID [32]byte) Asset { return Asset("\x00\x00\x00\x03" + string(poolID[:])) }

const assetCodeCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"

// ParseAsset reads XLM, native, CODE:ISSUER, or a pool's ID as L... or in hex.
func ParseAsset(text string) (Asset, error) {
	if strings.EqualFold(text, "XLM") || text == "native" {
		return NativeAsset, nil
	}
	separator := strings.LastIndexByte(text, ':')
	if separator < 0 { // A failed attempt records a stack trace, which each event of an asset contract would pay for.
		if poolID, err := chain.ParseHash(text); err == nil {
			return NewPoolShareAsset(poolID), nil
		}
		if poolID, err := strkey.Decode(strkey.VersionByteLiquidityPool, text); err == nil && len(poolID) == 32 {
			return NewPoolShareAsset([32]byte(poolID)), nil
		}
	}
	issuer, err := strkey.Decode(strkey.VersionByteAccountID, text[separator+1:])
	if err != nil || len(issuer) != 32 || separator < 1 || separator > 12 {
		return "", fmt.Errorf("asset is %.100q, expected XLM, CODE:ISSUER with a code of 1 to 12 characters and an issuer that starts with G, or a liquidity pool ID", text)
	}
	if invalid := strings.TrimLeft(text[:separator], assetCodeCharacters); invalid != "" {
		return "", fmt.Errorf("asset code %+q has the character %+.1q, expected only ASCII letters and digits", text[:separator], invalid)
	}
	code := make([]byte, 12)
	if copy(code, text[:separator]) <= 4 {
		code = code[:4]
	}
	return newIssuedAsset(code, issuer), nil
}

// GetType returns the kind of asset.
func (a Asset) GetType() xdr.AssetType { return xdr.AssetType(a[3]) }

// IsIssued reports whether a has a code and an issuer.
func (a Asset) IsIssued() bool {
	return a != NativeAsset && a.GetType() != xdr.AssetTypeAssetTypePoolShare
}

// GetCode returns the code of an issued asset, without its padding.
func (a Asset) GetCode() string { return strings.TrimRight(string(a[4:len(a)-36]), "\x00") }

// GetKey returns the key of an issued asset's issuer, or the ID of a pool.
func (a Asset) GetKey() (key [32]byte) {
	copy(key[:], a[len(a)-32:])
	return key
}

// ListCaseVariants returns the other assets of an issued asset's issuer whose codes differ only in case: at most 4,095.
func (a Asset) ListCaseVariants() []Asset {
	const codeOffset, caseBit = 4, 'a' ^ 'A'
	variants := []Asset{a}
	for index := codeOffset; index < codeOffset+len(a.GetCode()); index++ {
		if lower := a[index] | caseBit; lower < 'a' || lower > 'z' {
			continue
		}
		for _, variant := range variants {
			variants = append(variants, variant[:index]+Asset([]byte{variant[index] ^ caseBit})+variant[index+1:])
		}
	}
	return variants[1:]
}

// IsIssuedBy reports whether account is the issuer of a.
func (a Asset) IsIssuedBy(account [32]byte) bool { return a.IsIssued() && a.GetKey() == account }

// String returns XLM, CODE:ISSUER, or the L... address of a pool.
func (a Asset) String() string {
	if a == NativeAsset {
		return "XLM"
	}
	key := a.GetKey()
	if a.IsIssued() {
		return a.GetCode() + ":" + strkey.MustEncode(strkey.VersionByteAccountID, key[:])
	}
	return strkey.MustEncode(strkey.VersionByteLiquidityPool, key[:])
}

// FormatCanonical returns the SEP-11 name, which differs from String for lumens.
func (a Asset) FormatCanonical() string {
	if a == NativeAsset {
		return "native"
	}
	return a.String()
}

// ComputeContractID returns the ID of the asset's Stellar Asset Contract.
func (a Asset) ComputeContractID(networkID chain.Hash) chain.Hash {
	preimage := binary.BigEndian.AppendUint32(make([]byte, 0, 96), uint32(xdr.EnvelopeTypeEnvelopeTypeContractId))
	preimage = binary.BigEndian.AppendUint32(append(preimage, networkID[:]...), uint32(xdr.ContractIdPreimageTypeContractIdPreimageFromAsset))
	return sha256.Sum256(append(preimage, a...))
}
