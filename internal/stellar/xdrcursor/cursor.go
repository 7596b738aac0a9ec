// Package xdrcursor reads XDR in one pass, without decoding it. The SDK's nested
// view accessors measure a field once for each level of nesting; a Cursor measures each byte once.
//
// Like the Must accessors of those views, every function here panics with an
// *xdr.ViewError on malformed input, so it runs inside Try.
package xdrcursor

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// Cursor is the unread remainder of an XDR value. What it returns aliases that value.
type Cursor []byte

// kindCursor marks an error of this package, which has neither a kind nor an offset of the SDK.
const kindCursor xdr.ViewErrorKind = -1

// Try calls read, and returns the error that a Cursor or a view panics with.
func Try(read func()) error {
	err := xdr.TryVoid(read)
	if failure, isFailure := errors.AsType[*xdr.ViewError](err); isFailure && failure.Kind == kindCursor {
		return errors.New(failure.Detail)
	}
	return err
}

// errTruncated is allocated once, which lets the compiler inline the reads.
var errTruncated = &xdr.ViewError{Kind: kindCursor, Detail: "the value is truncated"}

// Reject ends the reading because of an invalid value.
func Reject(format string, arguments ...any) {
	panic(&xdr.ViewError{Kind: kindCursor, Detail: fmt.Sprintf(format, arguments...)})
}

// PadLength returns the encoded size of length opaque bytes.
func PadLength(length int) int { return (length + 3) &^ 3 }

// ReadBytes reads exactly count bytes.
func (c *Cursor) ReadBytes(count int) []byte {
	if count > len(*c) {
		panic(errTruncated)
	}
	value := (*c)[:count:count]
	*c = (*c)[count:]
	return value
}

// ReadUint32 reads an integer, a length or a discriminant.
func (c *Cursor) ReadUint32() uint32 { return binary.BigEndian.Uint32(c.ReadBytes(4)) }

// ReadUint64 reads an unsigned hyper integer.
func (c *Cursor) ReadUint64() uint64 { return binary.BigEndian.Uint64(c.ReadBytes(8)) }

// ReadAtMost reads a length or a discriminant, called name, that must not exceed limit.
func (c *Cursor) ReadAtMost(limit uint32, name string) uint32 {
	value := c.ReadUint32()
	if value > limit {
		Reject("%s is %d, expected at most %d", name, value, limit)
	}
	return value
}

// ReadBool reads a boolean, or whether an optional value is present.
func (c *Cursor) ReadBool() bool { return c.ReadAtMost(1, "boolean") == 1 }

// ReadPadded reads length opaque bytes and their padding, and returns them without it.
func (c *Cursor) ReadPadded(length int) []byte {
	padded := c.ReadBytes(PadLength(length))
	for _, padding := range padded[length:] {
		if padding != 0 {
			Reject("padding byte is %d, expected 0", padding)
		}
	}
	return padded[:length]
}

// ReadOpaque reads a string or an opaque value of at most limit bytes. The result is not nil.
func (c *Cursor) ReadOpaque(limit uint32) []byte {
	return c.ReadPadded(int(c.ReadAtMost(limit, "length")))
}

// ReadValue returns the encoding of the next value, whose view type is View.
func ReadValue[View interface {
	~[]byte
	MustRaw() []byte
}](c *Cursor) []byte {
	return c.ReadBytes(len(View(*c).MustRaw()))
}

// GetConsumed returns the bytes that c has read since it was equal to start.
func (c *Cursor) GetConsumed(start Cursor) []byte {
	count := len(start) - len(*c)
	return start[:count:count]
}
