package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"ledgersync/internal/chain"
	"ledgersync/internal/deflate"
)

// GzipHeader starts every file of a Compressor: no name, no time, no extra flags, an unknown system.
const GzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

// Compressor is the one gzip writer of archive files. Its output depends only
// on the content, not on how it is divided among writes.
type Compressor struct {
	destination io.Writer
	err         error // the first error of destination
	checksum    uint32
	sizeBytes   uint32 // modulo 2^32, as the trailer has it
	piece       []byte // the content that is not encoded yet
	mark        [RecordMarkBytes]byte
	encoder     deflate.Encoder
	output      *[deflate.MaxOutputBytes]byte
}

var compressorPool = sync.Pool{New: func() any {
	return &Compressor{piece: make([]byte, 0, deflate.PieceBytes), output: new([deflate.MaxOutputBytes]byte)}
}}

// NewCompressor returns a pooled compressor. The caller closes it exactly once.
func NewCompressor(destination io.Writer) *Compressor {
	c := compressorPool.Get().(*Compressor)
	c.destination, c.err, c.checksum, c.sizeBytes = destination, nil, 0, 0
	c.writeOutput(append(c.output[:0], GzipHeader...))
	return c
}

// Write implements io.Writer. After an error, every call and Close return it.
func (c *Compressor) Write(content []byte) (int, error) {
	rest := content
	for len(rest) > 0 && c.err == nil {
		count := min(len(rest), deflate.PieceBytes-len(c.piece))
		if count == deflate.PieceBytes {
			c.encodePiece(rest[:count])
		} else if c.piece = append(c.piece, rest[:count]...); len(c.piece) == deflate.PieceBytes {
			c.encodePiece(c.piece)
		}
		rest = rest[count:]
	}
	return len(content) - len(rest), c.err
}

func (c *Compressor) encodePiece(piece []byte) {
	c.checksum, c.sizeBytes = crc32.Update(c.checksum, crc32.IEEETable, piece), c.sizeBytes+uint32(len(piece))
	c.writeOutput(c.encoder.EncodePiece(c.output, piece))
	c.piece = c.piece[:0]
}

func (c *Compressor) writeOutput(output []byte) {
	if c.err == nil {
		_, c.err = c.destination.Write(output)
	}
}

// Close completes the gzip stream and releases c. It does not close the destination.
func (c *Compressor) Close() error {
	if len(c.piece) > 0 {
		c.encodePiece(c.piece)
	}
	trailer := binary.LittleEndian.AppendUint32(c.encoder.AppendEnd(c.output[:0]), c.checksum)
	c.writeOutput(binary.LittleEndian.AppendUint32(trailer, c.sizeBytes))
	err := c.err
	c.destination = nil
	compressorPool.Put(c)
	return err
}

// WriteBucketFile writes the compressed file of a bucket, such as a [chain.Bucket].
func WriteBucketFile(destination io.Writer, content io.WriterTo) error {
	compressor := NewCompressor(destination)
	_, err := content.WriteTo(compressor)
	if closeErr := compressor.Close(); err == nil {
		err = closeErr
	}
	return err
}

// GetRecord returns the record of ledger in a ledger, transactions or results file, or nil.
func GetRecord(ledger *chain.Ledger, category Category) []byte {
	switch category {
	case CategoryLedger:
		return ledger.Header
	case CategoryTransactions:
		return ledger.Transactions
	case CategoryResults:
		return ledger.Results
	default:
		panic(fmt.Sprintf("archive: category %q has no ledger records", category))
	}
}

// WriteCheckpointFile writes the compressed ledger, transactions or results
// file of the ledgers of one checkpoint.
func WriteCheckpointFile(destination io.Writer, category Category, ledgers []chain.Ledger) error {
	compressor := NewCompressor(destination)
	for index := range ledgers {
		if record := GetRecord(&ledgers[index], category); record != nil {
			// Write errors are sticky, and Close returns them.
			_, _ = compressor.Write(AppendRecordMark(compressor.mark[:0], len(record)))
			_, _ = compressor.Write(record)
		}
	}
	return compressor.Close()
}

// Decompressor inflates an untrusted gzip stream of one or more members and
// enforces [MaxCompressionRatio]. An input of zero bytes is an error.
type Decompressor struct {
	meter    ratioMeter
	err      error
	inflater deflate.GzipReader
}

var decompressorPool = sync.Pool{New: func() any { return new(Decompressor) }}

// NewDecompressor returns a pooled decompressor. The caller closes it exactly once.
func NewDecompressor(compressed io.Reader) *Decompressor {
	decompressor := decompressorPool.Get().(*Decompressor)
	decompressor.meter, decompressor.err = ratioMeter{source: compressed}, nil
	decompressor.inflater.Reset(&decompressor.meter)
	return decompressor
}

func (d *Decompressor) Read(buffer []byte) (int, error) {
	if d.err != nil {
		return 0, d.err
	}
	count, err := d.inflater.Read(buffer)
	d.meter.inflatedBytes += int64(count)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("inflate: %w", err)
	} else if limitErr := d.meter.checkRatio(); limitErr != nil {
		err = limitErr
	}
	d.err = err
	return count, err
}

// Close releases d. It does not close the source.
func (d *Decompressor) Close() error {
	d.meter.source = nil
	decompressorPool.Put(d)
	return nil
}

// ratioMeter counts compressed bytes. It also checks the ratio, because the
// inflater does not return while it consumes empty blocks.
type ratioMeter struct {
	source          io.Reader
	compressedBytes int64
	inflatedBytes   int64
}

func (m *ratioMeter) Read(buffer []byte) (int, error) {
	if err := m.checkRatio(); err != nil {
		return 0, err
	}
	count, err := m.source.Read(buffer)
	m.compressedBytes += int64(count)
	return count, err
}

func (m *ratioMeter) checkRatio() error {
	smaller, larger := min(m.compressedBytes, m.inflatedBytes), max(m.compressedBytes, m.inflatedBytes)
	if larger > RatioAllowanceBytes+MaxCompressionRatio*smaller {
		return fmt.Errorf("%w: %d compressed bytes inflate to %d, the limit on the ratio is %d",
			ErrLimitExceeded, m.compressedBytes, m.inflatedBytes, MaxCompressionRatio)
	}
	return nil
}
