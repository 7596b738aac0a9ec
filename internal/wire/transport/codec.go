package transport

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encodeMode = mustSucceed(cbor.EncOptions{Time: cbor.TimeUnixMicro}.EncMode())
	// Text from mirrors may be invalid UTF-8; it must not end a session.
	decodeMode = mustSucceed(cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Codec encodes Go values as CBOR. It implements connect.Codec.
type Codec struct{}

// Name returns the content subtype.
func (Codec) Name() string { return "cbor" }

// Marshal encodes value.
func (Codec) Marshal(value any) ([]byte, error) { return encodeMode.Marshal(value) }

// Unmarshal decodes data into the value that target points to.
func (Codec) Unmarshal(data []byte, target any) error { return decodeMode.Unmarshal(data, target) }
