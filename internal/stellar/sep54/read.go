package sep54

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/semaphore"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// peekBytes is the size up to which an object is decompressed at once, if it states a size of at most maxWholeBytes.
	peekBytes     = 1 << 20
	maxWholeBytes = 16 << 20
	// minBufferBytes is the least that is decompressed before the next elements are parsed.
	minBufferBytes = 1 << 20
)

var (
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(128<<20))
		return decoder
	}}
	inputs = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// ReadOptions configures ReadBatch.
type ReadOptions struct {
	// LedgerCount is the number of ledgers whose size the batch may have.
	LedgerCount int
	// First is the first ledger that the caller needs. Of a batch above MaxBatchBytes, ReadBatch returns a part that has it.
	First chain.Sequence
	// Compact, unless it is nil, may replace each record by a smaller one.
	Compact func(record []byte) []byte
	// Decoders, unless it is nil, bounds the objects that are decompressed and compacted at once. It applies
	// to those that have arrived whole, so that no stalled transfer holds it.
	Decoders *semaphore.Weighted
}

// ElementError reports the first element of a batch that cannot be parsed.
type ElementError struct {
	Ledger chain.Sequence
	Cause  error
}

func (e *ElementError) Error() string {
	return fmt.Sprintf("parse ledger %d of the batch: %v", e.Ledger, e.Cause)
}

func (e *ElementError) Unwrap() error { return e.Cause }

// DecodeBatch returns the records of an object, which must hold exactly ledgers.
func DecodeBatch(content io.Reader, ledgers chain.Range) ([][]byte, error) {
	decoded, err := ReadBatch(context.Background(), content, ReadOptions{LedgerCount: ledgers.Count()})
	if err == nil && decoded.Ledgers != ledgers {
		err = fmt.Errorf("the batch has ledgers %s, expected %s", decoded.Ledgers, ledgers)
	}
	return decoded.Records, err
}

// SplitBatch parses an uncompressed batch. The records alias data.
func SplitBatch(data []byte) (Batch, error) {
	return (&batchReader{buffer: data, options: ReadOptions{LedgerCount: MaxLedgersPerBatch}}).readBatch(context.Background())
}

// ReadBatch reads a batch, compressed or not, one ledger at a time. With an *ElementError it returns the ledgers before that one.
// ctx bounds only the waits for archive.LargeInputSlot and options.Decoders.
func ReadBatch(ctx context.Context, content io.Reader, options ReadOptions) (Batch, error) {
	input := inputs.Get().(*bytes.Buffer)
	defer inputs.Put(input)
	input.Reset()
	if _, err := input.ReadFrom(io.LimitReader(content, peekBytes)); err != nil {
		return Batch{}, err
	}
	start := input.Bytes()
	isWhole := len(start) < peekBytes
	reader := &batchReader{source: input, options: options, nextBufferBytes: len(start) + 1}
	if !isWhole {
		reader.source = io.MultiReader(input, content)
	} else if options.Decoders != nil {
		if options.Decoders.Acquire(ctx, 1) != nil {
			return Batch{}, context.Cause(ctx)
		}
		defer options.Decoders.Release(1)
	}
	if !IsCompressed(start) {
		return reader.readBatch(ctx)
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	if data := decompressWhole(decoder, start); isWhole && data != nil {
		return (&batchReader{buffer: data, options: options}).readBatch(ctx)
	}
	defer func() { _ = decoder.Reset(nil) }()
	// The decoder would decompress a *bytes.Buffer at once.
	if err := decoder.Reset(struct{ io.Reader }{reader.source}); err != nil {
		return Batch{}, fmt.Errorf("decompress the batch: %w", err)
	}
	const typicalRatio = 8
	reader.source = decoder
	reader.nextBufferBytes = min(typicalRatio*len(start), minBufferBytes)
	return reader.readBatch(ctx)
}

// decompressWhole decodes a small frame that states its size in place, which saves a copy. It returns nil for anything else.
func decompressWhole(decoder *zstd.Decoder, compressed []byte) []byte {
	const slackBytes = 64 // lets the decoder copy whole words
	var header zstd.Header
	if len(compressed) == peekBytes || header.Decode(compressed) != nil || !header.HasFCS || header.FrameContentSize > maxWholeBytes {
		return nil
	}
	data, err := decoder.DecodeAll(compressed, make([]byte, 0, header.FrameContentSize+slackBytes))
	if err != nil {
		return nil
	}
	return data
}

// batchReader parses a batch. No element states its size, so it parses one again whenever that exceeds the buffer.
type batchReader struct {
	source  io.Reader // nil once it has ended
	options ReadOptions
	// buffer holds what is read and not parsed. The records alias its earlier parts.
	buffer          []byte
	nextBufferBytes int
	// isBufferOversized is true if a record that aliases the buffer could keep a much larger one alive after its compaction.
	isBufferOversized bool
	slot              archive.LargeInputSlot
}

// extendBuffer moves the buffer to a larger one, and fills that. retainedBytes is the size of the records so far.
func (r *batchReader) extendBuffer(ctx context.Context, retainedBytes int) error {
	const wordBytes = 4
	sizeBytes := min(max(4*len(r.buffer), r.nextBufferBytes), archive.MaxLedgerBytes+wordBytes)
	if sizeBytes > archive.LargeLedgerBytes || retainedBytes > r.options.LedgerCount*archive.LargeLedgerBytes {
		if err := r.slot.Acquire(ctx); err != nil {
			return err
		}
	}
	r.nextBufferBytes = max(r.nextBufferBytes, minBufferBytes)
	r.isBufferOversized = sizeBytes > maxWholeBytes
	r.buffer = append(make([]byte, 0, sizeBytes), r.buffer...)
	for len(r.buffer) < sizeBytes {
		count, err := r.source.Read(r.buffer[len(r.buffer):sizeBytes])
		r.buffer = r.buffer[:len(r.buffer)+count]
		if err == io.EOF { // A wrapped one is a broken transfer.
			r.source = nil
			return nil
		} else if err != nil {
			return fmt.Errorf("read the batch: %w", err)
		}
	}
	return nil
}

// readRecord returns the next element, which is that of ledger.
func (r *batchReader) readRecord(ctx context.Context, ledger chain.Sequence, retainedBytes int) ([]byte, error) {
	for {
		// One pass validates an element and, through the error for the bytes after it, measures it.
		sizeBytes, err := len(r.buffer), xdr.ValidateExact(xdr.LedgerCloseMetaView(r.buffer))
		if failure, isViewError := errors.AsType[*xdr.ViewError](err); isViewError && failure.Kind == xdr.ViewErrTrailingBytes {
			sizeBytes, err = int(failure.Offset), nil
		}
		switch {
		case sizeBytes > archive.MaxLedgerBytes && (err == nil || archive.IsTruncation(err)):
			return nil, &ElementError{ledger, archive.ErrLedgerTooLarge}
		case err == nil:
			record := r.buffer[:sizeBytes:sizeBytes]
			r.buffer = r.buffer[sizeBytes:]
			if r.isBufferOversized && len(record) < archive.MinCompactedBytes {
				record = bytes.Clone(record)
			}
			r.nextBufferBytes = max(r.nextBufferBytes, min(8*sizeBytes, maxWholeBytes)) // Few elements are parsed twice.
			return record, nil
		case r.source == nil || !archive.IsTruncation(err):
			return nil, &ElementError{ledger, err}
		}
		if err := r.extendBuffer(ctx, retainedBytes); err != nil {
			return nil, err
		}
	}
}

// readPrefix returns the ledgers that the batch states.
func (r *batchReader) readPrefix(ctx context.Context) (chain.Range, error) {
	for len(r.buffer) < batchPrefixBytes && r.source != nil {
		if err := r.extendBuffer(ctx, 0); err != nil {
			return chain.Range{}, err
		}
	}
	if len(r.buffer) < batchPrefixBytes {
		return chain.Range{}, fmt.Errorf("the batch has only %d bytes", len(r.buffer))
	}
	readWord := func(index int) uint32 { return binary.BigEndian.Uint32(r.buffer[4*index:]) }
	ledgers, count := chain.Range{First: chain.Sequence(readWord(0)), Last: chain.Sequence(readWord(1))}, int(readWord(2))
	if count != ledgers.Count() || count == 0 {
		return chain.Range{}, fmt.Errorf("the content is not a LedgerCloseMetaBatch: it states ledgers %s and %d elements", ledgers, count)
	}
	r.buffer = r.buffer[batchPrefixBytes:]
	return ledgers, nil
}

func (r *batchReader) readBatch(ctx context.Context) (Batch, error) {
	defer r.slot.Release()
	stated, err := r.readPrefix(ctx)
	if err != nil {
		return Batch{}, err
	}
	batch := Batch{Ledgers: chain.Range{First: stated.First, Last: stated.First - 1}}
	for range stated.Count() {
		if batch.SizeBytes > MaxBatchBytes && batch.Ledgers.Last >= r.options.First {
			return batch, nil
		} else if batch.SizeBytes > MaxBatchBytes {
			batch = Batch{Ledgers: chain.Range{First: batch.Ledgers.Last + 1, Last: batch.Ledgers.Last}}
		}
		if batch.SizeBytes > r.options.LedgerCount*archive.MaxLedgerBytes {
			return Batch{}, fmt.Errorf("%w: the batch has ledgers %s, expected %d", archive.ErrLimitExceeded, stated, r.options.LedgerCount)
		}
		record, err := r.readRecord(ctx, batch.Ledgers.Last+1, batch.SizeBytes)
		if err != nil {
			return batch, err
		}
		if r.options.Compact != nil {
			record = r.options.Compact(record)
		}
		batch.Records = append(batch.Records, record)
		batch.SizeBytes += len(record)
		batch.Ledgers.Last++
	}
	return batch, r.checkEnd()
}

// checkEnd also makes the decoder verify its checksum.
func (r *batchReader) checkEnd() error {
	extraBytes := int64(len(r.buffer))
	if extraBytes == 0 && r.source != nil {
		var err error
		if extraBytes, err = io.Copy(io.Discard, io.LimitReader(r.source, 1)); err != nil {
			return fmt.Errorf("read the batch: %w", err)
		}
	}
	if extraBytes > 0 {
		return errors.New("the batch has bytes after its last element")
	}
	return nil
}
