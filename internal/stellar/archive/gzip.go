package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"

	"ledgersync/internal/stellar/chain"
)

const (
	// compressionLevel is part of the output format of generated and exported
	// archives; see journal/archive-format.md.
	compressionLevel = 1
	gzipBufferBytes  = 32 << 10
)

// Compressor is the one gzip writer of archive files. Its output depends only
// on the content, not on how it is divided among writes.
type Compressor struct {
	deflater *gzip.Writer
	output   *bufio.Writer // The deflater writes a few hundred bytes at a time.
	mark     [RecordMarkBytes]byte
}

var compressorPool = sync.Pool{New: func() any {
	output := bufio.NewWriterSize(nil, gzipBufferBytes)
	deflater, _ := gzip.NewWriterLevel(output, compressionLevel) // The level is valid.
	return &Compressor{deflater: deflater, output: output}
}}

// NewCompressor returns a pooled compressor. The caller closes it exactly once.
func NewCompressor(destination io.Writer) *Compressor {
	compressor := compressorPool.Get().(*Compressor)
	compressor.output.Reset(destination)
	compressor.deflater.Reset(compressor.output)
	return compressor
}

func (c *Compressor) Write(content []byte) (int, error) { return c.deflater.Write(content) }

// WriteRecord writes record with its mark, unless it is nil. Close returns any error.
func (c *Compressor) WriteRecord(record []byte) {
	if record != nil {
		_, _ = c.Write(AppendRecordMark(c.mark[:0], len(record)))
		_, _ = c.Write(record)
	}
}

// Close completes the gzip stream and releases c. It does not close the destination.
func (c *Compressor) Close() error {
	err := c.deflater.Close()
	if err == nil {
		err = c.output.Flush()
	}
	c.output.Reset(nil)
	compressorPool.Put(c)
	return err
}

// WriteBucketFile writes the compressed file of a bucket, such as a [chain.Bucket].
// Content of more than [MaxSerialBucketBytes] must have its SizeBytes method.
func WriteBucketFile(destination io.Writer, content io.WriterTo) error {
	var sizeBytes int64
	if bucket, hasSize := content.(interface{ SizeBytes() int64 }); hasSize {
		sizeBytes = bucket.SizeBytes()
	}
	compressor := NewBucketCompressor(destination, sizeBytes)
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
		compressor.WriteRecord(GetRecord(&ledgers[index], category))
	}
	return compressor.Close()
}

// Decompressor inflates an untrusted gzip stream of one or more members and
// enforces [MaxCompressionRatio]. An input of zero bytes is an error.
type Decompressor struct {
	inflater  gzip.Reader
	input     *bufio.Reader
	meter     ratioMeter
	isStarted bool
	err       error
}

var decompressorPool = sync.Pool{New: func() any {
	return &Decompressor{input: bufio.NewReaderSize(nil, gzipBufferBytes)}
}}

// NewDecompressor returns a pooled decompressor. The caller closes it exactly once.
func NewDecompressor(compressed io.Reader) *Decompressor {
	decompressor := decompressorPool.Get().(*Decompressor)
	decompressor.meter = ratioMeter{source: compressed}
	decompressor.input.Reset(&decompressor.meter)
	decompressor.isStarted, decompressor.err = false, nil
	return decompressor
}

func (d *Decompressor) Read(buffer []byte) (int, error) {
	if !d.isStarted {
		d.isStarted = true
		if err := d.inflater.Reset(d.input); err != nil {
			d.err = fmt.Errorf("read gzip header: %w", rejectEOF(err))
		}
	}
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
