package bucketlist

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

const (
	hashSizeBytes      = 32
	accountIDSizeBytes = 4 + hashSizeBytes
)

// key is a parsed LedgerKey. fields aliases the XDR of the key fields, which
// are contiguous in both a LedgerKey and a LedgerEntry.
type key struct {
	entryType xdr.LedgerEntryType
	fields    []byte
}

// AppendKey appends the LedgerKey XDR of entry, a LedgerEntry, to destination.
func AppendKey(destination, entry []byte) ([]byte, error) {
	parsed, err := parseEntryKey(entry)
	if err != nil {
		return destination, err
	}
	return append(binary.BigEndian.AppendUint32(destination, uint32(parsed.entryType)), parsed.fields...), nil
}

// CompareKeys orders two LedgerKeys as buckets do: by entry type, then by the
// values of the key fields. If either is malformed they are compared bytewise.
func CompareKeys(a, b []byte) int {
	if len(a) >= 4 && isOrderedBytewise(xdr.LedgerEntryType(binary.BigEndian.Uint32(a))) {
		return bytes.Compare(a, b)
	}
	first, firstErr := parseKey(a)
	second, secondErr := parseKey(b)
	if firstErr != nil || secondErr != nil {
		return bytes.Compare(a, b)
	}
	return first.compare(second)
}

// isOrderedBytewise reports whether the encoded keys of entryType have the order of their values.
func isOrderedBytewise(entryType xdr.LedgerEntryType) bool {
	return entryType != xdr.LedgerEntryTypeData && entryType != xdr.LedgerEntryTypeContractData
}

func parseKey(data []byte) (key, error) {
	if len(data) < 4 {
		return key{}, fmt.Errorf("ledger key has only %d bytes", len(data))
	}
	parsed, err := parseKeyFields(xdr.LedgerEntryType(binary.BigEndian.Uint32(data)), data[4:])
	if err == nil && 4+len(parsed.fields) != len(data) {
		return key{}, fmt.Errorf("ledger key has %d bytes, expected %d", len(data), 4+len(parsed.fields))
	}
	return parsed, err
}

func parseEntryKey(entry []byte) (key, error) {
	if len(entry) < 12 {
		return key{}, fmt.Errorf("ledger entry has only %d bytes", len(entry))
	}
	entryType, body := xdr.LedgerEntryType(binary.BigEndian.Uint32(entry[4:])), entry[8:]
	switch entryType {
	case xdr.LedgerEntryTypeContractData:
		body = body[4:] // ExtensionPoint
	case xdr.LedgerEntryTypeContractCode:
		extension, err := xdr.ContractCodeEntryExtView(body).Raw()
		if err != nil {
			return key{}, fmt.Errorf("parse contract code extension: %w", err)
		}
		body = body[len(extension):]
	}
	return parseKeyFields(entryType, body)
}

// parseKeyFields returns the key whose fields are a prefix of body.
func parseKeyFields(entryType xdr.LedgerEntryType, body []byte) (key, error) {
	var size int
	var variable []byte
	var err error
	switch entryType {
	case xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeClaimableBalance:
		size = accountIDSizeBytes
	case xdr.LedgerEntryTypeTrustline:
		size, err = xdrcursor.MeasureTrustLineAsset(body[min(accountIDSizeBytes, len(body)):])
		size += accountIDSizeBytes
	case xdr.LedgerEntryTypeOffer:
		size = accountIDSizeBytes + 8
	case xdr.LedgerEntryTypeData:
		size = accountIDSizeBytes
		variable, err = xdr.String64View(body[min(size, len(body)):]).Raw()
	case xdr.LedgerEntryTypeLiquidityPool, xdr.LedgerEntryTypeContractCode, xdr.LedgerEntryTypeTtl:
		size = hashSizeBytes
	case xdr.LedgerEntryTypeContractData:
		size, err = xdrcursor.MeasureContractDataKey(body)
	case xdr.LedgerEntryTypeConfigSetting:
		size = 4
	default:
		return key{}, fmt.Errorf("ledger entry type %d is unknown", entryType)
	}
	if err != nil {
		return key{}, fmt.Errorf("parse key of ledger entry type %d: %w", entryType, err)
	}
	if size += len(variable); size > len(body) {
		return key{}, fmt.Errorf("key of ledger entry type %d has %d bytes, expected %d", entryType, len(body), size)
	}
	return key{entryType, body[:size]}, nil
}

func (k key) compare(other key) int {
	if k.entryType != other.entryType {
		return cmp.Compare(k.entryType, other.entryType)
	}
	order := bytes.Compare(k.fields, other.fields)
	// The encoded order differs from the value order for variable-length and signed fields.
	switch {
	case order == 0 || isOrderedBytewise(k.entryType):
	case k.entryType == xdr.LedgerEntryTypeContractData:
		return compareContractData(k.fields, other.fields)
	case bytes.Equal(k.fields[:accountIDSizeBytes], other.fields[:accountIDSizeBytes]):
		return bytes.Compare(k.getDataName(), other.getDataName())
	}
	return order
}

func (k key) getDataName() []byte {
	name := k.fields[accountIDSizeBytes:]
	return name[4 : 4+binary.BigEndian.Uint32(name)]
}

// tag is a fixed-size summary of a key. From the most significant bit it holds
// the entry type (4 bits), the first significant bits of the key fields (44),
// and a hash of the key fields (15) with a parity bit. The first two parts form the prefix: keys
// with different prefixes are ordered as their prefixes are.
type tag uint64

const (
	tagHashBits  = 16
	tagFieldBits = 44
)

// computeParity returns 0 for a tag, and 1 for the selector of a prefix.
func computeParity(word uint64) uint64 { return uint64(bits.OnesCount64(word) & 1) }

func (t tag) getPrefix() uint64 { return uint64(t) >> tagHashBits }

func (k key) computeTag() tag {
	value := k.computePrefix()<<tagHashBits | xxhash.Sum64(k.fields)>>(64-tagHashBits)
	return tag(value ^ computeParity(value))
}

func (k key) computePrefix() uint64 {
	var leading uint64
	switch k.entryType {
	case xdr.LedgerEntryTypeConfigSetting:
		leading = uint64(binary.BigEndian.Uint32(k.fields)) << 32
	case xdr.LedgerEntryTypeLiquidityPool, xdr.LedgerEntryTypeContractCode, xdr.LedgerEntryTypeTtl:
		leading = binary.BigEndian.Uint64(k.fields)
	case xdr.LedgerEntryTypeContractData:
		leading = binary.BigEndian.Uint64(k.fields[3:]) // from the low byte of the address type
	default:
		leading = binary.BigEndian.Uint64(k.fields[4:]) // after a union discriminant that is always 0
	}
	return uint64(k.entryType)<<tagFieldBits | leading>>(64-tagFieldBits)
}
