package sep54

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// MaxBatchBytes bounds a batch, compressed or not, as archive.MaxRecordBytes does each of its ledgers.
	MaxBatchBytes = 2 << 30

	zstdMagic        = "\x28\xb5\x2f\xfd"
	batchPrefixBytes = 12 // the first ledger, the last ledger and the array length
)

var (
	encoder, _ = zstd.NewWriter(nil) // The default options are valid.
	decoders   = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		return decoder
	}}
)

// Batch is a LedgerCloseMetaBatch.
type Batch struct {
	Ledgers chain.Range
	// Records holds the LedgerCloseMeta of each ledger. They are not validated.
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

// DecodeBatch returns the records of an object, which must hold exactly ledgers.
func DecodeBatch(content io.Reader, ledgers chain.Range) ([][]byte, error) {
	decoded, err := ReadBatch(content, ledgers.Count())
	if err == nil && decoded.Ledgers != ledgers {
		err = fmt.Errorf("the batch has ledgers %s, expected %s", decoded.Ledgers, ledgers)
	}
	return decoded.Records, err
}

// ReadBatch reads a batch, compressed or not, whose size is that of at most ledgerCount ledgers.
func ReadBatch(content io.Reader, ledgerCount int) (Batch, error) {
	maxBytes := min(int64(ledgerCount)*archive.MaxRecordBytes, MaxBatchBytes)
	data, err := readLimited(content, 0, maxBytes)
	if err == nil && IsCompressed(data) {
		data, err = decompress(data, maxBytes)
	}
	if err != nil {
		return Batch{}, err
	}
	return SplitBatch(data)
}

func decompress(compressed []byte, maxBytes int64) ([]byte, error) {
	const typicalRatio, maxInitialBytes = 8, 64 << 20
	expectedBytes := typicalRatio * len(compressed)
	var header zstd.Header
	if header.Decode(compressed) == nil && header.HasFCS {
		expectedBytes = int(min(header.FrameContentSize, maxInitialBytes))
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	err := decoder.Reset(bytes.NewReader(compressed))
	var data []byte
	if err == nil {
		data, err = readLimited(decoder, min(expectedBytes, maxInitialBytes), maxBytes)
	}
	if err = errors.Join(err, decoder.Reset(nil)); err != nil {
		return nil, fmt.Errorf("decompress the batch: %w", err)
	}
	return data, nil
}

func readLimited(content io.Reader, expectedBytes int, maxBytes int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, expectedBytes+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(content, maxBytes+1)); err != nil {
		return nil, err
	}
	if int64(buffer.Len()) > maxBytes {
		return nil, fmt.Errorf("%w: the batch has more than %d bytes", archive.ErrLimitExceeded, maxBytes)
	}
	return buffer.Bytes(), nil
}

// SplitBatch parses an uncompressed batch. The records alias data.
func SplitBatch(data []byte) (Batch, error) {
	if len(data) < batchPrefixBytes {
		return Batch{}, fmt.Errorf("the batch has only %d bytes", len(data))
	}
	batch := Batch{SizeBytes: len(data)}
	batch.Ledgers = chain.Range{First: chain.Sequence(binary.BigEndian.Uint32(data)), Last: chain.Sequence(binary.BigEndian.Uint32(data[4:]))}
	count, rest := int(binary.BigEndian.Uint32(data[8:])), data[batchPrefixBytes:]
	if count != batch.Ledgers.Count() || count == 0 {
		return Batch{}, fmt.Errorf("the content is not a LedgerCloseMetaBatch: it states ledgers %s and %d elements", batch.Ledgers, count)
	}
	// The last element is the remainder, so that a batch of one ledger is not traversed.
	for range count - 1 {
		record, err := xdr.LedgerCloseMetaView(rest).Raw()
		if err != nil {
			return Batch{}, fmt.Errorf("parse element %d of the batch of ledgers %s: %w", len(batch.Records), batch.Ledgers, err)
		}
		batch.Records, rest = append(batch.Records, record), rest[len(record):]
	}
	batch.Records = append(batch.Records, rest)
	return batch, nil
}
