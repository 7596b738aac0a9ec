package generator

import (
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

// Contract values, keys and entries are built as XDR, because the SDK's structures cost more than the signatures.

// encodeWords returns XDR lengths, discriminants and uint32 values.
func encodeWords[Word ~int | ~int32 | ~uint32](words ...Word) []byte {
	encoded := make([]byte, 0, 4*len(words))
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(word))
	}
	return encoded
}

func encodeInt64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

// encodeOpaque returns a string or a variable-length opaque.
func encodeOpaque[Content ~string | ~[]byte](content Content) []byte {
	encoded := make([]byte, 4+xdrcursor.PadLength(len(content)))
	binary.BigEndian.PutUint32(encoded, uint32(len(content)))
	copy(encoded[4:], content)
	return encoded
}

// encodeArray returns a variable-length array.
func encodeArray[Element ~[]byte](elements ...Element) []byte {
	sizeBytes := 4
	for _, element := range elements {
		sizeBytes += len(element)
	}
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, sizeBytes), uint32(len(elements)))
	for _, element := range elements {
		encoded = append(encoded, element...)
	}
	return encoded
}

// encodeUnion returns a discriminant followed by the fields of its arm.
func encodeUnion[Discriminant ~int | ~int32](discriminant Discriminant, fields ...[]byte) []byte {
	encoded := encodeArray(fields...)
	binary.BigEndian.PutUint32(encoded, uint32(discriminant))
	return encoded
}

var (
	emptyExtension = encodeWords(0)
	emptyArray     = encodeWords(0)
	absent         = encodeWords(0)
	present        = encodeWords(1)
)

// value is an xdr(SCVal).
type value = []byte

var (
	voidValue   = encodeUnion(xdr.ScValTypeScvVoid)
	instanceKey = encodeUnion(xdr.ScValTypeScvLedgerKeyContractInstance)
)

func newBool(isSet bool) value {
	if isSet {
		return encodeUnion(xdr.ScValTypeScvBool, present)
	}
	return encodeUnion(xdr.ScValTypeScvBool, absent)
}

func newUint32(number uint32) value { return encodeWords(uint32(xdr.ScValTypeScvU32), number) }
func newUint64(number uint64) value {
	return encodeUnion(xdr.ScValTypeScvU64, encodeInt64(int64(number)))
}
func newBytes(content []byte) value { return encodeUnion(xdr.ScValTypeScvBytes, encodeOpaque(content)) }
func newString(text string) value   { return encodeUnion(xdr.ScValTypeScvString, encodeOpaque(text)) }
func newSymbol(name string) value   { return encodeUnion(xdr.ScValTypeScvSymbol, encodeOpaque(name)) }
func newVector(items ...value) value {
	return encodeUnion(xdr.ScValTypeScvVec, present, encodeArray(items...))
}
func newMap(entries ...[]byte) value {
	return encodeUnion(xdr.ScValTypeScvMap, present, encodeArray(entries...))
}

// newAmount returns an i128 that is not negative.
func newAmount(amount int64) value {
	return encodeUnion(xdr.ScValTypeScvI128, encodeInt64(0), encodeInt64(amount))
}

// newField returns the xdr(SCMapEntry) of a field of a structure. The fields of a map must be in the order of their names.
func newField(name string, content value) []byte { return append(newSymbol(name), content...) }

// newVariant returns the xdr(SCMapEntry) whose key is a variant of an enumeration. Such keys follow those of newField.
func newVariant(name string, content value) []byte {
	return append(newVector(newSymbol(name)), content...)
}

// address is an xdr(SCAddress) of an account or a contract.
type address []byte

func (k *keyring) getAddress(account uint32) address {
	return encodeUnion(xdr.ScAddressTypeScAddressTypeAccount, k.encodeAccountID(account))
}

// encodeAccountID returns an xdr(AccountID), which is also the xdr(MuxedAccount) without an ID.
func (k *keyring) encodeAccountID(account uint32) []byte {
	return encodeUnion(xdr.PublicKeyTypePublicKeyTypeEd25519, k.getKey(account, masterKey).public[:])
}

func (a address) toValue() value { return encodeUnion(xdr.ScValTypeScvAddress, a) }

// encodeDataKey returns the xdr(LedgerKey) of data of the contract a.
func (a address) encodeDataKey(key value, durability xdr.ContractDataDurability) []byte {
	return encodeUnion(xdr.LedgerEntryTypeContractData, a, key, encodeWords(durability))
}

func (a address) encodeInstanceKey() []byte {
	return a.encodeDataKey(instanceKey, xdr.ContractDataDurabilityPersistent)
}

// encodeContractEntry returns the xdr(LedgerEntry) of contract data or code with an xdr(LedgerKey), and with content as its last field.
func encodeContractEntry(key, content []byte) []byte {
	lastModifiedLedger := encodeWords(0)
	return slices.Concat(lastModifiedLedger, key[:4], emptyExtension, key[4:], content, emptyExtension)
}

// newInstance returns a contract instance with an xdr(ContractExecutable) and the xdr(SCMapEntry) values of its storage.
func newInstance(executable []byte, storage ...[]byte) value {
	if len(storage) == 0 {
		return encodeUnion(xdr.ScValTypeScvContractInstance, executable, absent)
	}
	return encodeUnion(xdr.ScValTypeScvContractInstance, executable, present, encodeArray(storage...))
}
