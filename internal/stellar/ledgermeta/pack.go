package ledgermeta

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
)

// Packed meta is packedMarker, the ledger hash and an S2 block. It never leaves the process, and no LedgerCloseMeta has that version.
const (
	packedMarker      = "\xff\xff\xff\xff"
	packedPrefixBytes = len(packedMarker) + hashBytes
)

var packBuffers = sync.Pool{New: func() any { return new([]byte) }}

// IsPacked reports whether meta is a result of Pack.
func IsPacked(meta []byte) bool {
	return len(meta) > packedPrefixBytes && string(meta[:len(packedMarker)]) == packedMarker
}

// Pack compresses well-formed meta that has to wait in memory. Only GetLedgerHash and Unpack accept the result.
func Pack(meta []byte) []byte {
	hash, err := GetLedgerHash(meta)
	if err != nil {
		return meta
	}
	buffer := packBuffers.Get().(*[]byte)
	defer packBuffers.Put(buffer)
	*buffer = s2.Encode((*buffer)[:cap(*buffer)], meta)
	return bytes.Join([][]byte{[]byte(packedMarker), hash[:], *buffer}, nil)
}

// Unpack reverses Pack. It returns other meta as it is.
func Unpack(meta []byte) ([]byte, error) {
	if !IsPacked(meta) {
		return meta, nil
	}
	unpacked, err := s2.Decode(nil, meta[packedPrefixBytes:])
	if err != nil {
		return nil, fmt.Errorf("unpack meta: %w", err)
	}
	return unpacked, nil
}

// GetUnpackedBytes returns the size of the result of Unpack.
func GetUnpackedBytes(meta []byte) int {
	if !IsPacked(meta) {
		return len(meta)
	}
	sizeBytes, _ := s2.DecodedLen(meta[packedPrefixBytes:]) // Unpack reports any error.
	return sizeBytes
}
