package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/minio/minlz"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/ledgercodec"
)

// A ledger block is a structured one of package ledgercodec, or plain. A plain block is one compressed block of consecutive ledger records:
//
//	record = flags u32, sizes of header, transactions, results and meta 4×u32,
//	         [header, transactions], results, meta
//
// With flagInMeta the header and the transactions are omitted, because the meta
// starts with them. Results are kept, so that a search by hash reads no meta.
const (
	recordHeaderBytes = 5 * 4
	flagInMeta        = 1

	metaVersionBytes = 4
	// A TransactionHistoryEntry is a ledger sequence, the set and an empty extension.
	setPrefixBytes, setSuffixBytes = 4, 4
)

// blockEncoder holds the buffers of writeBlock.
type blockEncoder struct{ plain, compressed []byte }

var encoderPool = sync.Pool{New: func() any { return new(blockEncoder) }}

// blockCutter divides ledgers into blocks, whatever the batches in which they come.
type blockCutter struct {
	// These describe the open block.
	ledgerCount, sizeBytes int
	isStructured           bool
}

func fitsStructuredBlock(ledger *chain.Ledger) bool {
	return ledger.Meta != nil && len(ledger.Meta) <= ledgercodec.MaxMetaBytes
}

// accepts reports whether ledger may follow those of the open block.
func (c *blockCutter) accepts(ledger *chain.Ledger) bool {
	return c.ledgerCount == 0 || c.isStructured == fitsStructuredBlock(ledger)
}

// addLedger reports whether ledger ends the open block.
func (c *blockCutter) addLedger(ledger *chain.Ledger) (isComplete bool) {
	c.isStructured = fitsStructuredBlock(ledger)
	c.ledgerCount++
	c.sizeBytes += len(ledger.Results) + max(len(ledger.Meta), len(ledger.Header)+len(ledger.Transactions))
	return ledger.Sequence.IsCheckpoint() || c.sizeBytes >= targetStructuredBytes || (!c.isStructured && c.sizeBytes >= targetPlainBytes)
}

// writeBlock writes ledgers as one block, and sets position in their rows. What package ledgercodec does not support is stored plainly.
func writeBlock(output io.Writer, networkID chain.Hash, ledgers []chain.Ledger, applyIndexes [][]int32, rows []ledgerRow) (err error) {
	encoder := encoderPool.Get().(*blockEncoder)
	defer encoderPool.Put(encoder)
	if encoder.compressed, err = ledgercodec.AppendBlock(encoder.compressed[:0], networkID, ledgers, applyIndexes); err != nil {
		return encoder.writePlainBlock(output, ledgers, rows)
	}
	block, err := ledgercodec.OpenBlock(encoder.compressed, nil)
	if err != nil {
		return err
	}
	defer block.Release()
	for i := range ledgers {
		sizes, err := block.ReadSizes(ledgers[i].Sequence)
		if err != nil {
			return err
		}
		rows[i].position = flagStructured | uint32(sizes.PrefixBytes)
	}
	_, err = output.Write(encoder.compressed)
	return err
}

func (encoder *blockEncoder) writePlainBlock(output io.Writer, ledgers []chain.Ledger, rows []ledgerRow) error {
	encoder.plain = encoder.plain[:0]
	for i := range ledgers {
		rows[i].position = uint32(len(encoder.plain))
		encoder.plain = appendRecord(encoder.plain, &ledgers[i])
	}
	if len(encoder.plain) > maxBlockBytes {
		return fmt.Errorf("block of ledger %d has %d bytes, the limit is %d", ledgers[len(ledgers)-1].Sequence, len(encoder.plain), maxBlockBytes)
	}
	var err error
	if encoder.compressed, err = compressBlock(encoder.compressed, encoder.plain); err == nil {
		_, err = output.Write(encoder.compressed)
	}
	return err
}

// compressBlock uses S2 for a block above the limit of MinLZ, whose decoder reads both.
func compressBlock(buffer, plain []byte) ([]byte, error) {
	if len(plain) > minlz.MaxBlockSize {
		return s2.Encode(buffer[:cap(buffer)], plain), nil
	}
	return minlz.Encode(buffer, plain, minlz.LevelFastest)
}

func decompressBlock(destination, compressed []byte) ([]byte, error) {
	sizeBytes, err := minlz.DecodedLen(compressed)
	if err != nil {
		return nil, err
	}
	if sizeBytes > maxBlockBytes {
		return nil, fmt.Errorf("block claims %d bytes, the limit is %d", sizeBytes, maxBlockBytes)
	}
	if destination != nil && cap(destination) < sizeBytes {
		destination = make([]byte, sizeBytes+sizeBytes/4) // The next blocks have similar sizes.
	}
	return minlz.Decode(destination[:cap(destination)], compressed)
}

// isInMeta reports whether parseRecord can restore the header and the
// transactions of ledger from its meta.
func isInMeta(ledger *chain.Ledger) bool {
	if len(ledger.Meta) < metaVersionBytes || !bytes.HasPrefix(ledger.Meta[metaVersionBytes:], ledger.Header) {
		return false
	}
	record := ledger.Transactions
	if record == nil {
		return true
	}
	setEnd := len(record) - setSuffixBytes
	return setEnd >= setPrefixBytes && binary.BigEndian.Uint32(record) == uint32(ledger.Sequence) &&
		binary.BigEndian.Uint32(record[setEnd:]) == 0 &&
		bytes.HasPrefix(ledger.Meta[metaVersionBytes+len(ledger.Header):], record[setPrefixBytes:setEnd])
}

func appendRecord(block []byte, ledger *chain.Ledger) []byte {
	fields := [...][]byte{ledger.Header, ledger.Transactions, ledger.Results, ledger.Meta}
	flags, stored := uint32(0), fields[:]
	if isInMeta(ledger) {
		flags, stored = flagInMeta, fields[2:]
	}
	block = byteOrder.AppendUint32(block, flags)
	for _, field := range fields {
		block = byteOrder.AppendUint32(block, uint32(len(field)))
	}
	for _, field := range stored {
		block = append(block, field...)
	}
	return block
}

// fieldReader splits a byte slice. A field of size 0 is nil.
type fieldReader struct {
	remaining   []byte
	isTruncated bool
}

func (r *fieldReader) readField(sizeBytes uint32) []byte {
	if r.isTruncated = r.isTruncated || uint64(sizeBytes) > uint64(len(r.remaining)); r.isTruncated || sizeBytes == 0 {
		return nil
	}
	field := r.remaining[:sizeBytes:sizeBytes]
	r.remaining = r.remaining[sizeBytes:]
	return field
}

// parseRecord returns the ledger at offset in a decompressed block, which it aliases.
// Transactions that are stored in the meta are copied into buffer, which may grow. Without a buffer they are nil.
func parseRecord(block []byte, offset uint32, sequence chain.Sequence, buffer *[]byte) (chain.Ledger, error) {
	reader := fieldReader{remaining: block}
	reader.readField(offset)
	sizes := reader.readField(recordHeaderBytes)
	if reader.isTruncated {
		return chain.Ledger{}, newCorruptionError("record of ledger %d at offset %d is outside its block", sequence, offset)
	}
	flags, headerSize, transactionsSize := byteOrder.Uint32(sizes), byteOrder.Uint32(sizes[4:]), byteOrder.Uint32(sizes[8:])
	var header, transactions []byte
	if flags != flagInMeta {
		header, transactions = reader.readField(headerSize), reader.readField(transactionsSize)
	}
	results, meta := reader.readField(byteOrder.Uint32(sizes[12:])), reader.readField(byteOrder.Uint32(sizes[16:]))
	if flags == flagInMeta {
		reader.remaining = meta
		reader.readField(metaVersionBytes)
		header = reader.readField(headerSize)
		if transactionsSize > 0 && buffer != nil {
			set := reader.readField(transactionsSize - setPrefixBytes - setSuffixBytes)
			*buffer = slices.Grow((*buffer)[:0], setPrefixBytes+len(set)+setSuffixBytes)
			transactions = binary.BigEndian.AppendUint32(*buffer, uint32(sequence))
			transactions = binary.BigEndian.AppendUint32(append(transactions, set...), 0)
		}
	}
	if reader.isTruncated || flags > flagInMeta {
		return chain.Ledger{}, newCorruptionError("record of ledger %d has invalid flags or sizes %x", sequence, sizes)
	}
	return newLedger(sequence, &ledgercodec.Records{Header: header, Transactions: transactions, Results: results, Meta: meta})
}

// measureRecord returns the size of the record that starts block, which parseRecord has accepted.
func measureRecord(block []byte) int {
	getField := func(index int) int { return int(byteOrder.Uint32(block[4*index:])) }
	sizeBytes := recordHeaderBytes + getField(3) + getField(4)
	if getField(0) != flagInMeta {
		sizeBytes += getField(1) + getField(2)
	}
	return sizeBytes
}

func newLedger(sequence chain.Sequence, records *ledgercodec.Records) (chain.Ledger, error) {
	ledger, err := archive.NewLedger(records.Header)
	if err != nil {
		return chain.Ledger{}, newCorruptionError("ledger %d: %w", sequence, err)
	}
	if ledger.Sequence != sequence {
		return chain.Ledger{}, newCorruptionError("record of ledger %d holds ledger %d", sequence, ledger.Sequence)
	}
	ledger.Transactions, ledger.Results, ledger.Meta = records.Transactions, records.Results, records.Meta
	return ledger, nil
}
