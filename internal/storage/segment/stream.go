package segment

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// A stored bucket or header file is a MinLZ stream. It is the archive's gzip file if it has more than maxDeferredBytes
// and is within a segment, or is an object of format 2. The first byte tells them apart.
const (
	minLZFirstByte   = 0xff
	streamBlockBytes = 256 << 10
)

// maxDeferredBytes is the largest uncompressed file of a segment whose gzip is deferred until
// a client asks for it. That is done in memory, because a reply states its length
// and may be a range. Only tests change it. See journal/deferred-gzip.md.
var maxDeferredBytes int64 = 32 << 20

// SetObjectThreshold replaces the limit of NeedsObject, so that a short chain has objects. The limit is part of
// the stored format, so only the simulator may call this, before its process uses a segment.
func SetObjectThreshold(sizeBytes int64) { maxDeferredBytes = sizeBytes }

var (
	streamWriterPool = sync.Pool{New: func() any {
		return minlz.NewWriter(nil, minlz.WriterLevel(minlz.LevelFastest), minlz.WriterBlockSize(streamBlockBytes),
			minlz.WriterConcurrency(1), minlz.WriterCreateIndex(false))
	}}
	streamReaderPool = sync.Pool{New: func() any { return minlz.NewReader(nil, minlz.ReaderMaxBlockSize(streamBlockBytes)) }}
)

// writeBucket writes a stored bucket.
func writeBucket(output io.Writer, bucket chain.Bucket) error {
	if inline, isInline := bucket.(*inlineBucket); isInline && inline.canCopyStored() {
		return CopyBlocks(output, inline.openStored())
	}
	if bucket.SizeBytes() > maxDeferredBytes {
		return archive.WriteBucketFile(output, bucket)
	}
	return writeStream(output, bucket)
}

// writeHeaders writes the stored header file of the ledgers of one checkpoint.
func writeHeaders(output io.Writer, ledgers []chain.Ledger) error {
	content := make([]byte, 0, len(ledgers)*(archive.RecordMarkBytes+len(ledgers[0].Header)))
	for i := range ledgers {
		content = append(archive.AppendRecordMark(content, len(ledgers[i].Header)), ledgers[i].Header...)
	}
	return writeStream(output, bytes.NewReader(content))
}

func writeStream(output io.Writer, content io.WriterTo) error {
	encoder := streamWriterPool.Get().(*minlz.Writer)
	defer streamWriterPool.Put(encoder)
	defer encoder.Reset(nil)
	encoder.Reset(output)
	if _, err := content.WriteTo(blockSplitter{encoder}); err != nil {
		return err
	}
	return encoder.Close()
}

// blockSplitter makes the stream independent of how its content is divided among
// writes: the encoder ends a block early after a write of more than one block.
type blockSplitter struct{ encoder *minlz.Writer }

func (s blockSplitter) Write(content []byte) (int, error) {
	for block := range slices.Chunk(content, streamBlockBytes) {
		if _, err := s.encoder.Write(block); err != nil {
			return 0, err
		}
	}
	return len(content), nil
}

// IsArchiveFile reports whether the bytes from Reader.OpenFile that start with
// prefix are those that an archive serves. If not, ConvertFile gives those.
func IsArchiveFile(prefix []byte) bool { return len(prefix) == 0 || prefix[0] != minLZFirstByte }

// DecodeFile calls consume with the content of a stored file in either encoding. It verifies no hash.
func DecodeFile(stored io.Reader, consume func(content io.Reader) error) error {
	return decodeFileWith(stored, func(input io.Reader) io.ReadCloser { return archive.NewDecompressor(input) }, consume)
}

func decodeFileWith(stored io.Reader, newDecompressor func(io.Reader) io.ReadCloser, consume func(content io.Reader) error) error {
	input := bufio.NewReaderSize(stored, 0) // larger reads bypass the minimal buffer
	prefix, err := input.Peek(1)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if IsArchiveFile(prefix) {
		content := newDecompressor(input)
		defer content.Close()
		return consume(content)
	}
	decoder := streamReaderPool.Get().(*minlz.Reader)
	defer streamReaderPool.Put(decoder)
	defer decoder.Reset(nil)
	decoder.Reset(input)
	return consume(struct{ io.Reader }{decoder}) // its WriteTo starts goroutines
}

// EncodeFile writes content in the encoding that DecodeFile reads fastest.
func EncodeFile(output io.Writer, content io.Reader) error {
	return writeStream(output, bufio.NewReaderSize(content, streamBlockBytes/4))
}

// EncodeWrites is EncodeFile for the content that write produces.
func EncodeWrites(output io.Writer, write func(content io.Writer) error) error {
	return writeStream(output, writerToFunc(write))
}

// writerToFunc does not count the bytes, which writeStream does not need.
type writerToFunc func(io.Writer) error

func (f writerToFunc) WriteTo(output io.Writer) (int64, error) { return 0, f(output) }

// ConvertFile writes the gzip file of a stored file.
func ConvertFile(output io.Writer, stored io.Reader) error {
	return DecodeFile(stored, func(content io.Reader) error {
		return archive.WriteBucketFile(output, bufio.NewReader(content))
	})
}
