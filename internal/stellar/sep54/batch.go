package sep54

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"ledgersync/internal/stellar/chain"
)

const (
	// MaxBatchBytes bounds a compressed batch, and the part of its content that is held at once.
	MaxBatchBytes = 2 << 30

	zstdMagic        = "\x28\xb5\x2f\xfd"
	batchPrefixBytes = 12 // the first ledger, the last ledger and the array length
)

var encoder, _ = zstd.NewWriter(nil) // The default options are valid.

// Batch is a LedgerCloseMetaBatch.
type Batch struct {
	Ledgers chain.Range
	// Records holds the LedgerCloseMeta of each ledger. Each is well-formed XDR.
	Records   [][]byte
	SizeBytes int
}

// IsCompressed reports whether data starts a zstd frame.
func IsCompressed(data []byte) bool { return bytes.HasPrefix(data, []byte(zstdMagic)) }

// EncodeBatch returns the object of consecutive ledgers from first, each given as its LedgerCloseMeta.
func EncodeBatch(first chain.Sequence, records [][]byte) []byte {
	return encoder.EncodeAll(JoinBatch(first, records), nil)
}

// JoinBatch is EncodeBatch without compression.
func JoinBatch(first chain.Sequence, records [][]byte) []byte {
	var prefix []byte
	for _, value := range []int{int(first), int(first) + len(records) - 1, len(records)} {
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(value))
	}
	return bytes.Join(append([][]byte{prefix}, records...), nil)
}
