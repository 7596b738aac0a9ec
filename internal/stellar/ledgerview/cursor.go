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

// walkTransactionSet reads a TransactionSet or GeneralizedTransactionSet, and
// returns the number of envelopes outside its parallel phases.
func (c *cursor) walkTransactionSet(isGeneralized bool, visit func(envelope []byte)) (sequentialCount int) {
	walkEnvelopes := func() int {
		count := c.readUint32()
		for range count {
			visit(c.advance(xdr.TransactionEnvelopeView(*c).MustRaw()))
		}
		return int(count)
	}
	if isGeneralized {
		c.readVersion("GeneralizedTransactionSet", 1)
	}
	c.advance(xdr.HashView(*c).MustRaw())
	if !isGeneralized {
		return walkEnvelopes()
	}
	for range c.readUint32() {
		if c.readVersion("TransactionPhase", 1) == 0 {
			for range c.readUint32() { // components
				c.readVersion("TxSetComponent", 0)
				c.advance(xdr.ParallelTxsComponentBaseFeeOptView(*c).MustRaw())
				sequentialCount += walkEnvelopes()
			}
			continue
		}
		c.advance(xdr.ParallelTxsComponentBaseFeeOptView(*c).MustRaw())
		for range c.readUint32() { // stages
			for range c.readUint32() { // clusters
				walkEnvelopes()
			}
		}
	}
	return sequentialCount
}
