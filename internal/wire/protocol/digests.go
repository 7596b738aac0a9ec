package protocol

import (
	"fmt"
	"unsafe"

	"ledgersync/internal/stellar/chain"
)

const digestBytes = len(chain.Hash{})

// DigestList is encoded as one byte string. The codec would otherwise visit each byte through reflection,
// and every store receives a million digests.
type DigestList []chain.Hash

// MarshalBinary implements encoding.BinaryMarshaler. The result shares the memory of l.
func (l DigestList) MarshalBinary() ([]byte, error) {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(l))), len(l)*digestBytes), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *DigestList) UnmarshalBinary(encoded []byte) error {
	if len(encoded)%digestBytes != 0 {
		return fmt.Errorf("a list of digests has %d bytes, expected a multiple of %d", len(encoded), digestBytes)
	}
	*l = nil
	if len(encoded) > 0 {
		*l = make(DigestList, len(encoded)/digestBytes)
	}
	for index := range *l {
		(*l)[index] = chain.Hash(encoded[index*digestBytes:])
	}
	return nil
}
