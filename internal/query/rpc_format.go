package query

import (
	"encoding/json"

	"github.com/segmentio/asm/base64"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrjson"
)

// jsonExpansion bounds the memory of a value's JSON, while it is encoded, over that of its XDR.
const jsonExpansion = 10

// xdrFormatter encodes the XDR values of one reply in its xdrFormat. It keeps its first error.
type xdrFormatter struct {
	isJSON bool
	buffer *xdr.EncodingBuffer
	err    error
}

func newXDRFormatter(format string) (*xdrFormatter, error) {
	if err := rpc.IsValidFormat(format); err != nil {
		return nil, newArgumentError("%.300s", err.Error())
	}
	return &xdrFormatter{isJSON: format == rpc.FormatJSON}, nil
}

// formatValue returns value as base64 or as JSON. The other result is empty.
func (f *xdrFormatter) formatValue(xdrType xdrjson.Type, value []byte) (string, json.RawMessage) {
	if !f.isJSON {
		return base64.StdEncoding.EncodeToString(value), nil
	}
	converted, err := xdrType.AppendJSON(nil, value)
	if f.err == nil {
		f.err = err
	}
	return "", converted
}

// formatValues is formatValue for a list. The result in use is not nil.
func (f *xdrFormatter) formatValues(xdrType xdrjson.Type, values [][]byte) (texts []string, objects []json.RawMessage) {
	texts, objects = make([]string, len(values)), make([]json.RawMessage, len(values))
	for index, value := range values {
		texts[index], objects[index] = f.formatValue(xdrType, value)
	}
	if f.isJSON {
		return nil, objects
	}
	return texts, nil
}

// encodeAll returns the XDR of each value, and leaves an error in f.
func encodeAll[Value any, Pointer interface {
	*Value
	xdr.EncoderTo
}](f *xdrFormatter, values []Value) [][]byte {
	if f.buffer == nil {
		f.buffer = xdr.NewEncodingBuffer()
	}
	encoded := make([][]byte, len(values))
	for index := 0; index < len(values) && f.err == nil; index++ {
		encoded[index], f.err = f.buffer.MarshalBinary(Pointer(&values[index]))
	}
	return encoded
}
