package bucketlist

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// compareContractData orders the fields of two parsed keys of contract data as stellar-core's XDR
// library does: field by field, lexicographically, and absent before present. It decodes nothing.
func compareContractData(a, b []byte) int {
	c := valueComparer{a, b}
	if order := c.compareAddress(); order != 0 {
		return order
	}
	if order := c.compareValue(); order != 0 {
		return order
	}
	return bytes.Compare(a, b) // by durability
}

// valueComparer holds the rest of two encodings whose sizes have been checked. Each method compares
// their next fields. After a result of 0 it has passed them; after any other, no call may follow.
type valueComparer struct{ a, b []byte }

// compareFixed compares unsigned fields, whose encoded order is their order.
func (c *valueComparer) compareFixed(sizeBytes int) int {
	order := bytes.Compare(c.a[:sizeBytes], c.b[:sizeBytes])
	c.a, c.b = c.a[sizeBytes:], c.b[sizeBytes:]
	return order
}

func (c *valueComparer) compareSigned(sizeBytes int) int {
	if order := cmp.Compare(int8(c.a[0]), int8(c.b[0])); order != 0 {
		return order
	}
	return c.compareFixed(sizeBytes)
}

// readWords reads a discriminant, a flag or a length from each.
func (c *valueComparer) readWords() (a, b uint32) {
	a, b = binary.BigEndian.Uint32(c.a), binary.BigEndian.Uint32(c.b)
	c.a, c.b = c.a[4:], c.b[4:]
	return a, b
}

func (c *valueComparer) compareOpaque() int {
	a, b := c.readWords()
	order := bytes.Compare(c.a[:a], c.b[:b])
	c.a, c.b = c.a[(a+3)&^3:], c.b[(b+3)&^3:]
	return order
}

// compareOptionalList compares an SCVec or an SCMap, whose elements are valueCount values.
func (c *valueComparer) compareOptionalList(valueCount int) int {
	if hasA, hasB := c.readWords(); hasA == 0 || hasB == 0 {
		return cmp.Compare(hasA, hasB)
	}
	a, b := c.readWords()
	for range int(min(a, b)) * valueCount {
		if order := c.compareValue(); order != 0 {
			return order
		}
	}
	return cmp.Compare(a, b)
}

// compareEncoded compares unions of unsigned fields with a fixed size. a is the encoding of the first.
func (c *valueComparer) compareEncoded(a []byte) int {
	if len(a) > len(c.b) {
		return bytes.Compare(a, c.b)
	}
	return c.compareFixed(len(a))
}

func (c *valueComparer) compareAddress() int {
	switch xdr.ScAddressType(binary.BigEndian.Uint32(c.a)) { // The SDK measures the rare types.
	case xdr.ScAddressTypeScAddressTypeContract:
		return c.compareEncoded(c.a[:4+hashSizeBytes])
	case xdr.ScAddressTypeScAddressTypeAccount:
		return c.compareEncoded(c.a[:4+accountIDSizeBytes])
	}
	return c.compareEncoded(xdr.ScAddressView(c.a).MustRaw())
}

func (c *valueComparer) compareExecutable() int {
	if xdr.ContractExecutableType(binary.BigEndian.Uint32(c.a)) != xdr.ContractExecutableTypeContractExecutableExternalRef {
		return c.compareEncoded(xdr.ContractExecutableView(c.a).MustRaw())
	}
	order := c.compareFixed(4)
	if order == 0 {
		order = c.compareAddress()
	}
	if order == 0 {
		order = c.compareOpaque()
	}
	return order
}

// compareValue compares an SCVal.
func (c *valueComparer) compareValue() int {
	start := *c
	a, b := c.readWords()
	if a != b {
		return cmp.Compare(a, b)
	}
	switch xdr.ScValType(a) {
	case xdr.ScValTypeScvAddress:
		return c.compareAddress()
	case xdr.ScValTypeScvU32:
		return c.compareFixed(4)
	case xdr.ScValTypeScvI32:
		return c.compareSigned(4)
	case xdr.ScValTypeScvI64, xdr.ScValTypeScvLedgerKeyNonce:
		return c.compareSigned(8)
	case xdr.ScValTypeScvI128:
		return c.compareSigned(16)
	case xdr.ScValTypeScvI256:
		return c.compareSigned(32)
	case xdr.ScValTypeScvBytes, xdr.ScValTypeScvString, xdr.ScValTypeScvSymbol, xdr.ScValTypeScvExecutableTag:
		return c.compareOpaque()
	case xdr.ScValTypeScvVec:
		return c.compareOptionalList(1)
	case xdr.ScValTypeScvMap:
		return c.compareOptionalList(2)
	case xdr.ScValTypeScvContractInstance:
		if order := c.compareExecutable(); order != 0 {
			return order
		}
		return c.compareOptionalList(2)
	default:
		*c = start
		return c.compareEncoded(xdr.ScValView(c.a).MustRaw())
	}
}
