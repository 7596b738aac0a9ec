// Package xdrjson converts Stellar's XDR to its JSON form of SEP-51, which
// stellar-rpc gives for xdrFormat json. The schema comes from the SDK's gxdr
// package, and is compiled on first use into functions that convert without decoding.
package xdrjson

import (
	"fmt"
	"sync"

	"github.com/stellar/go-stellar-sdk/gxdr"
	goxdr "github.com/xdrpp/goxdr/xdr"

	"ledgersync/internal/stellar/xdrcursor"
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
	c := conversion{Cursor: encoded, output: output}
	err := xdrcursor.Try(func() {
		if t.getConverter()(&c); len(c.Cursor) > 0 {
			xdrcursor.Reject("%d bytes follow the value", len(c.Cursor))
		}
	})
	if err != nil {
		return output, fmt.Errorf("convert XDR to JSON: %w", err)
	}
	return c.output, nil
}

// converter moves one value from the input of a conversion to its output.
type converter func(*conversion)

type conversion struct {
	xdrcursor.Cursor
	output []byte
	depth  int
}

// readLength reads a count of bytes or of elements.
func (c *conversion) readLength() int { return int(c.ReadAtMost(uint32(len(c.Cursor)), "length")) }

func (c *conversion) writeText(text string) { c.output = append(c.output, text...) }
