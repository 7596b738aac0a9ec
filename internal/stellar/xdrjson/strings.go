package xdrjson

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"slices"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

const keyBytes = 32

var (
	convertAccount          = compileKey(strkey.VersionByteAccountID)
	convertContract         = compileKey(strkey.VersionByteContract)
	convertPool             = compileKey(strkey.VersionByteLiquidityPool)
	convertMuxedAccount     = compileMuxedKey(strkey.VersionByteMuxedAccount)
	convertPublicKey        = compileCases(map[xdr.PublicKeyType]converter{xdr.PublicKeyTypePublicKeyTypeEd25519: convertAccount})
	convertAssetCode4       = compileAssetCode(4, 0)
	convertAssetCode12      = compileAssetCode(12, 5)
	convertClaimableBalance = compileCases(map[xdr.ClaimableBalanceIdType]converter{
		xdr.ClaimableBalanceIdTypeClaimableBalanceIdTypeV0: func(c *conversion) {
			c.writeKey(strkey.VersionByteClaimableBalance, append([]byte{0}, c.ReadPadded(keyBytes)...))
		},
	})
)

// stringForms holds the types whose JSON is a string in Stellar's notation, by their XDR names.
var stringForms = map[string]converter{
	"PublicKey":          convertPublicKey,
	"ContractID":         convertContract,
	"PoolID":             convertPool,
	"ClaimableBalanceID": convertClaimableBalance,
	"MuxedAccount": compileCases(map[xdr.CryptoKeyType]converter{
		xdr.CryptoKeyTypeKeyTypeEd25519: convertAccount, xdr.CryptoKeyTypeKeyTypeMuxedEd25519: convertMuxedAccount,
	}),
	"SignerKey": compileCases(map[xdr.SignerKeyType]converter{
		xdr.SignerKeyTypeSignerKeyTypeEd25519:              convertAccount,
		xdr.SignerKeyTypeSignerKeyTypePreAuthTx:            compileKey(strkey.VersionByteHashTx),
		xdr.SignerKeyTypeSignerKeyTypeHashX:                compileKey(strkey.VersionByteHashX),
		xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload: convertSignedPayload,
	}),
	"SCAddress": compileCases(map[xdr.ScAddressType]converter{
		xdr.ScAddressTypeScAddressTypeAccount:          convertPublicKey,
		xdr.ScAddressTypeScAddressTypeContract:         convertContract,
		xdr.ScAddressTypeScAddressTypeMuxedAccount:     convertMuxedAccount,
		xdr.ScAddressTypeScAddressTypeClaimableBalance: convertClaimableBalance,
		xdr.ScAddressTypeScAddressTypeLiquidityPool:    convertPool,
		xdr.ScAddressTypeScAddressTypeMuxedContract:    compileMuxedKey(strkey.VersionByteMuxedContract),
	}),
	"AssetCode4":  convertAssetCode4,
	"AssetCode12": convertAssetCode12,
	"AssetCode": compileCases(map[xdr.AssetType]converter{
		xdr.AssetTypeAssetTypeCreditAlphanum4: convertAssetCode4, xdr.AssetTypeAssetTypeCreditAlphanum12: convertAssetCode12,
	}),
	"UInt128Parts": compileBigInteger(16, false),
	"Int128Parts":  compileBigInteger(16, true),
	"UInt256Parts": compileBigInteger(32, false),
	"Int256Parts":  compileBigInteger(32, true),
}

// compileCases converts a union without naming its case.
func compileCases[Tag ~int32](cases map[Tag]converter) converter {
	return func(c *conversion) {
		if tag := Tag(c.ReadUint32()); cases[tag] == nil {
			xdrcursor.Reject("%T has no case %d", tag, tag)
		} else {
			cases[tag](c)
		}
	}
}

func (c *conversion) writeKey(version strkey.VersionByte, payload []byte) {
	text, err := strkey.Encode(version, payload)
	if err != nil {
		xdrcursor.Reject("%v", err)
	}
	c.output = append(append(append(c.output, '"'), text...), '"')
}

func compileKey(version strkey.VersionByte) converter {
	return func(c *conversion) { c.writeKey(version, c.ReadPadded(keyBytes)) }
}

// compileMuxedKey converts an ID and a key, which the text has in the opposite order.
func compileMuxedKey(version strkey.VersionByte) converter {
	return func(c *conversion) {
		id := c.ReadPadded(8)
		c.writeKey(version, slices.Concat(c.ReadPadded(keyBytes), id))
	}
}

func convertSignedPayload(c *conversion) {
	key, payload := c.ReadPadded(keyBytes), c.ReadPadded(c.readLength())
	c.writeKey(strkey.VersionByteSignedPayload,
		slices.Concat(key, binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload, make([]byte, -len(payload)&3)))
}

// compileAssetCode drops the trailing zero bytes after the first minBytes.
func compileAssetCode(sizeBytes, minBytes int) converter {
	return quote(func(c *conversion) {
		code := c.ReadPadded(sizeBytes)
		c.writeEscaped(code[:max(len(bytes.TrimRight(code, "\x00")), minBytes)])
	})
}

func compileBigInteger(sizeBytes int, isSigned bool) converter {
	modulus := new(big.Int).Lsh(big.NewInt(1), uint(8*sizeBytes))
	return quote(func(c *conversion) {
		encoded := c.ReadPadded(sizeBytes)
		value := new(big.Int).SetBytes(encoded)
		if isSigned && encoded[0] >= 0x80 {
			value.Sub(value, modulus)
		}
		c.output = value.Append(c.output, 10)
	})
}

// namedEscapes holds the escapes of SEP-51 other than \xNN, escaped once more for JSON.
var namedEscapes = [256]string{0: `\\0`, '\t': `\\t`, '\n': `\\n`, '\r': `\\r`, '\\': `\\\\`, '"': `\"`}

// writeEscaped writes arbitrary bytes as printable ASCII, within a JSON string.
func (c *conversion) writeEscaped(text []byte) {
	for index, character := range text {
		switch {
		case namedEscapes[character] != "":
			c.writeText(namedEscapes[character])
		case character < ' ' || character > '~':
			c.output = hex.AppendEncode(append(c.output, `\\x`...), text[index:index+1])
		default:
			c.output = append(c.output, character)
		}
	}
}
