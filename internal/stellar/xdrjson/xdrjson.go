// Package xdrjson converts Stellar's XDR to its JSON form of SEP-51, which
// stellar-rpc gives for xdrFormat json. The schema comes from the SDK's gxdr
// package, and is compiled on first use into functions that convert without decoding.
package xdrjson

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/stellar/go-stellar-sdk/gxdr"
	goxdr "github.com/xdrpp/goxdr/xdr"
)

// maxDepth bounds the nesting of structs and unions. It is above the network's own limit.
const maxDepth = 4000

// Type is an XDR type. It is safe for concurrent use.
type Type struct{ getConverter func() converter }

// The types that Stellar RPC returns.
var (
	ContractEvent            = newType(new(gxdr.ContractEvent))
	LedgerCloseMeta          = newType(new(gxdr.LedgerCloseMeta))
	LedgerEntryData          = newType(new(gxdr.XdrAnon_LedgerEntry_Data))
	LedgerEntryExtension     = newType(new(gxdr.XdrAnon_LedgerEntry_Ext))
	LedgerHeaderHistoryEntry = newType(new(gxdr.LedgerHeaderHistoryEntry))
	LedgerKey                = newType(new(gxdr.LedgerKey))
	ScVal                    = newType(new(gxdr.SCVal))
	TransactionEnvelope      = newType(new(gxdr.TransactionEnvelope))
	TransactionEvent         = newType(new(gxdr.TransactionEvent))
	TransactionMeta          = newType(new(gxdr.TransactionMeta))
	TransactionResult        = newType(new(gxdr.TransactionResult))
)

func newType(prototype goxdr.XdrType) Type {
	return Type{sync.OnceValue(func() converter { return compiler{}.compileType(prototype) })}
}

// AppendJSON appends the JSON of encoded, which is exactly one value of type t.
func (t Type) AppendJSON(output, encoded []byte) ([]byte, error) {
	c := conversion{input: encoded, output: output}
	if t.getConverter()(&c); c.err == nil && len(c.input) > 0 {
		c.err = fmt.Errorf("%d bytes follow the value", len(c.input))
	}
	if c.err != nil {
		return output, fmt.Errorf("convert XDR to JSON: %w", c.err)
	}
	return c.output, nil
}

// converter moves one value from the input of a conversion to its output.
type converter func(*conversion)

// conversion keeps its first error. After that it has no input, and reads yield zeros.
type conversion struct {
	input, output []byte
	depth         int
	err           error
}

func (c *conversion) fail(err error) {
	if c.input = nil; c.err == nil {
		c.err = err
	}
}

var errTruncated = errors.New("the value is truncated")

// readFixed reads sizeBytes, a constant of the schema, and their padding.
func (c *conversion) readFixed(sizeBytes int) []byte {
	paddedBytes := (sizeBytes + 3) &^ 3
	if paddedBytes > len(c.input) {
		c.fail(errTruncated)
		return make([]byte, sizeBytes)
	}
	value := c.input[:sizeBytes:sizeBytes]
	c.input = c.input[paddedBytes:]
	return value
}

func (c *conversion) readUint32() uint32 { return binary.BigEndian.Uint32(c.readFixed(4)) }
func (c *conversion) readUint64() uint64 { return binary.BigEndian.Uint64(c.readFixed(8)) }

// readLength reads a count of bytes or of elements.
func (c *conversion) readLength() int {
	length := int(c.readUint32())
	if length > len(c.input) {
		c.fail(errTruncated)
		return 0
	}
	return length
}

func (c *conversion) writeText(text string) { c.output = append(c.output, text...) }
