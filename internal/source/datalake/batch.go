package datalake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

const (
	zstdMagic = "\x28\xb5\x2f\xfd"
	// maxBatchBytes bounds an uncompressed batch, as archive.MaxRecordBytes does each of its ledgers.
	maxBatchBytes = 2 << 30
	// The cache holds the newest batch, and others while all are within these limits.
	maxCachedBytes   = 64 << 20
	maxCachedBatches = 16
)

var (
	encoder, _ = zstd.NewWriter(nil) // The default options are valid.
	decoders   = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		return decoder
	}}
)

// EncodeBatch returns the object of consecutive ledgers from first, each given as its LedgerCloseMeta.
func EncodeBatch(first chain.Sequence, records [][]byte) []byte {
	return encoder.EncodeAll(joinBatch(first, records), nil)
}

// DecodeBatch returns the unchecked LedgerCloseMeta of each ledger in an object, which must hold exactly ledgers.
func DecodeBatch(content io.Reader, ledgers chain.Range) ([][]byte, error) {
	decoded, err := readBatch(content, ledgers.Count())
	if err != nil {
		return nil, err
	}
	if decoded.ledgers != ledgers {
		return nil, fmt.Errorf("the batch has ledgers %s, expected %s", decoded.ledgers, ledgers)
	}
	return decoded.records, nil
}

func joinBatch(first chain.Sequence, records [][]byte) []byte {
	prefix := ledgermeta.AppendBatchPrefix(nil, chain.Range{First: first, Last: first + chain.Sequence(len(records)) - 1})
	return bytes.Join(append([][]byte{prefix}, records...), nil)
}

// origin is where a batch came from.
type origin struct{ mirrorURL, path string }

// batch is an uncompressed LedgerCloseMetaBatch whose records are not checked.
type batch struct {
	origin
	ledgers   chain.Range
	records   [][]byte
	sizeBytes int
}

// readBatch reads a batch of at most ledgerCount ledgers, compressed or not.
func readBatch(content io.Reader, ledgerCount int) (*batch, error) {
	maxBytes := min(int64(ledgerCount)*archive.MaxRecordBytes, maxBatchBytes)
	data, err := readLimited(content, 0, maxBytes)
	if err == nil && bytes.HasPrefix(data, []byte(zstdMagic)) {
		data, err = decompress(data, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	result := &batch{sizeBytes: len(data)}
	result.ledgers, result.records, err = ledgermeta.SplitBatch(data)
	return result, err
}

func decompress(compressed []byte, maxBytes int64) ([]byte, error) {
	const typicalRatio = 8
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	err := decoder.Reset(bytes.NewReader(compressed))
	var data []byte
	if err == nil {
		data, err = readLimited(decoder, min(typicalRatio*len(compressed), maxCachedBytes), maxBytes)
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

// extractLedgers returns the canonical form of as many of the leading ledgers, which are anchored, as b holds. That is at least one.
func (b *batch) extractLedgers(ledgers []chain.Ledger) ([]chain.Ledger, error) {
	if !b.ledgers.Contains(ledgers[0].Sequence) {
		return nil, fmt.Errorf("the batch has ledgers %s, expected ledger %d", b.ledgers, ledgers[0].Sequence)
	}
	records := b.records[ledgers[0].Sequence-b.ledgers.First:]
	extracted := make([]chain.Ledger, min(len(ledgers), len(records)))
	for index := range extracted {
		ledger, err := ledgermeta.Canonicalize(records[index])
		if expected := &ledgers[index]; err != nil {
			return nil, fmt.Errorf("meta of ledger %d: %w", expected.Sequence, err)
		} else if ledger.Hash != expected.Hash {
			return nil, fmt.Errorf("header in the meta of ledger %d: %w: expected %s, actual %s", expected.Sequence, archive.ErrHashMismatch, expected.Hash, ledger.Hash)
		}
		extracted[index] = ledger
	}
	return extracted, nil
}

// batchCache holds the batches that have more ledgers than their request needed, oldest first.
type batchCache struct {
	mutex   sync.Mutex
	batches []*batch
}

func (c *batchCache) add(added *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = append(c.batches, added)
	sizeBytes := 0
	for index, cached := range slices.Backward(c.batches) {
		if sizeBytes += cached.sizeBytes; cached != added && (sizeBytes > maxCachedBytes || len(c.batches)-index > maxCachedBatches) {
			c.batches = slices.Delete(c.batches, 0, index+1)
			return
		}
	}
}

// find returns the newest batch that matches, or nil.
func (c *batchCache) find(matches func(*batch) bool) *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range slices.Backward(c.batches) {
		if matches(cached) {
			return cached
		}
	}
	return nil
}

func (c *batchCache) remove(from origin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = slices.DeleteFunc(c.batches, func(cached *batch) bool { return cached.origin == from })
}
