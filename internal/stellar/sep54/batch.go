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
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(128<<20))
		return decoder
	}}
	inputs = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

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
	maxBytes := int(min(int64(ledgerCount)*archive.MaxRecordBytes, MaxBatchBytes))
	input := inputs.Get().(*bytes.Buffer)
	defer inputs.Put(input)
	input.Reset()
	if _, err := input.ReadFrom(io.LimitReader(content, int64(maxBytes)+1)); err != nil {
		return Batch{}, err
	}
	switch {
	case input.Len() > maxBytes:
		return Batch{}, newSizeError(maxBytes)
	case !IsCompressed(input.Bytes()):
		return SplitBatch(bytes.Clone(input.Bytes()))
	}
	data, err := decompress(input.Bytes(), maxBytes)
	if err != nil {
		return Batch{}, fmt.Errorf("decompress the batch: %w", err)
	}
	return SplitBatch(data)
}

func newSizeError(maxBytes int) error {
	return fmt.Errorf("%w: the batch has more than %d bytes", archive.ErrLimitExceeded, maxBytes)
}

// decompress decodes a frame that states its size in place, which saves a copy, and anything else as a stream.
func decompress(compressed []byte, maxBytes int) ([]byte, error) {
	const typicalRatio, maxStatedRatio = 8, 1000
	const slackBytes = 64 // lets the decoder copy whole words
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	var header zstd.Header
	if header.Decode(compressed) == nil && header.HasFCS && header.FrameContentSize <= uint64(min(maxStatedRatio*len(compressed), maxBytes)) {
		if data, err := decoder.DecodeAll(compressed, make([]byte, 0, header.FrameContentSize+slackBytes)); err == nil {
			return data, nil
		}
	}
	output := bytes.NewBuffer(make([]byte, 0, min(typicalRatio*len(compressed), maxBytes)))
	err := decoder.Reset(bytes.NewReader(compressed))
	if err == nil {
		_, err = output.ReadFrom(io.LimitReader(decoder, int64(maxBytes)+1))
	}
	if err = errors.Join(err, decoder.Reset(nil)); err == nil && output.Len() > maxBytes {
		err = newSizeError(maxBytes)
	}
	return output.Bytes(), err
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
	for index := range count {
		// One pass validates an element and, through the error for the bytes after it, measures it.
		sizeBytes, err := len(rest), xdr.ValidateExact(xdr.LedgerCloseMetaView(rest))
		if failure, isViewError := errors.AsType[*xdr.ViewError](err); isViewError && failure.Kind == xdr.ViewErrTrailingBytes && index < count-1 {
			sizeBytes, err = int(failure.Offset), nil
		}
		if err != nil {
			return Batch{}, fmt.Errorf("parse element %d of the batch of ledgers %s: %w", index, batch.Ledgers, err)
		}
		batch.Records, rest = append(batch.Records, rest[:sizeBytes:sizeBytes]), rest[sizeBytes:]
	}
	return batch, nil
}
