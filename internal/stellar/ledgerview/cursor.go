// Package ledgerview reads transactions, participants and entry changes from
// the XDR of a ledger without decoding it. It handles every protocol version.
// The index derives its keys with these functions and queries confirm their
// hits with them, so the two cannot disagree.
//
// Returned byte slices alias the input. Malformed XDR gives an error.
package ledgerview

import (
	"encoding/binary"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// cursor is the unread remainder of an XDR value. Nested view accessors measure
// a field once per nesting level; a cursor measures each byte once. Its methods
// panic with *xdr.ViewError, so they run inside xdr.TryVoid.
type cursor []byte

func (c *cursor) readUint32() uint32 {
	if len(*c) < 4 {
		panic(&xdr.ViewError{Kind: xdr.ViewErrShortBuffer, Detail: "expected a 4-byte length or discriminant"})
	}
	value := binary.BigEndian.Uint32(*c)
	*c = (*c)[4:]
	return value
}

// readVersion reads a union discriminant that must not exceed maxVersion.
func (c *cursor) readVersion(typeName string, maxVersion uint32) uint32 {
	version := c.readUint32()
	if version > maxVersion {
		panic(&xdr.ViewError{Kind: xdr.ViewErrUnknownDiscriminant, Detail: fmt.Sprintf("%s version %d", typeName, version)})
	}
	return version
}

// advance moves past value, the exact bytes of the next field, and returns it.
func (c *cursor) advance(value []byte) []byte {
	*c = (*c)[len(value):]
	return value
}

// getConsumed returns the bytes that c has read since it was equal to start.
func (c *cursor) getConsumed(start cursor) []byte { return start[:len(start)-len(*c)] }
