package archive

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"runtime/debug"
	"sync"

	"ledgersync/internal/platform/machine"

	"github.com/klauspost/compress/flate"
)

const (
	// MaxSerialBucketBytes is the largest bucket that is compressed as one deflate history, on
	// one core. Like parallelBlockBytes, it is part of the output format of archives.
	MaxSerialBucketBytes = 256 << 20
	parallelBlockBytes   = 1 << 20
	maxParallelBlocks    = 64
	// limitBytesPerBlock keeps the blocks, of over 2 MiB each, to a small part of the memory limit of the process.
	limitBytesPerBlock = 48 << 20

	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x04\xff"
	// finalDeflateBlock is an empty stored block that ends the stream.
	finalDeflateBlock = "\x01\x00\x00\xff\xff"
)

// deflateBlock is a part of the content that is compressed without reference to the others.
type deflateBlock struct {
	content    []byte
	compressed bytes.Buffer
	deflater   *flate.Writer
	done       sync.WaitGroup
}

var deflateBlockPool = sync.Pool{New: func() any {
	deflater, _ := flate.NewWriter(nil, compressionLevel) // The level is valid.
	return &deflateBlock{content: make([]byte, 0, parallelBlockBytes), deflater: deflater}
}}

func (b *deflateBlock) compress() {
	b.compressed.Reset()
	b.deflater.Reset(&b.compressed)
	_, _ = b.deflater.Write(b.content) // A bytes.Buffer does not fail.
	_ = b.deflater.Flush()
}

// parallelCompressor writes one gzip member whose blocks are compressed on all
// cores. Its output depends only on the content.
type parallelCompressor struct {
	output          io.Writer
	open            *deflateBlock
	running         []*deflateBlock // in order
	maxRunningCount int
	checksum        uint32
	sizeBytes       int64
	err             error
}

func newParallelCompressor(output io.Writer) *parallelCompressor {
	_, err := io.WriteString(output, gzipHeader)
	maxCount := min(int64(machine.GetCoreCount()), debug.SetMemoryLimit(-1)/limitBytesPerBlock, maxParallelBlocks)
	return &parallelCompressor{output: output, maxRunningCount: int(maxCount), err: err}
}

func (c *parallelCompressor) Write(content []byte) (int, error) {
	c.checksum, c.sizeBytes = crc32.Update(c.checksum, crc32.IEEETable, content), c.sizeBytes+int64(len(content))
	for remaining := content; len(remaining) > 0 && c.err == nil; {
		if c.open == nil {
			c.open = deflateBlockPool.Get().(*deflateBlock)
			c.open.content = c.open.content[:0]
		}
		count := min(len(remaining), parallelBlockBytes-len(c.open.content))
		c.open.content, remaining = append(c.open.content, remaining[:count]...), remaining[count:]
		if len(c.open.content) == parallelBlockBytes {
			c.startBlock()
			c.writeBlocks(c.maxRunningCount)
		}
	}
	return len(content), c.err
}

func (c *parallelCompressor) startBlock() {
	c.open.done.Go(c.open.compress)
	c.running, c.open = append(c.running, c.open), nil
}

// writeBlocks writes the oldest blocks until at most remainingCount are running.
func (c *parallelCompressor) writeBlocks(remainingCount int) {
	for ; len(c.running) > remainingCount; c.running = c.running[1:] {
		block := c.running[0]
		if block.done.Wait(); c.err == nil {
			_, c.err = c.output.Write(block.compressed.Bytes())
		}
		deflateBlockPool.Put(block)
	}
}

func (c *parallelCompressor) Close() error {
	if c.open != nil {
		c.startBlock()
	}
	if c.writeBlocks(0); c.err == nil {
		trailer := binary.LittleEndian.AppendUint32([]byte(finalDeflateBlock), c.checksum)
		_, c.err = c.output.Write(binary.LittleEndian.AppendUint32(trailer, uint32(c.sizeBytes)))
	}
	return c.err
}

// NewBucketCompressor returns the writer of the file of a bucket with sizeBytes of content. The caller closes it exactly once.
func NewBucketCompressor(destination io.Writer, sizeBytes int64) io.WriteCloser {
	if sizeBytes > MaxSerialBucketBytes {
		return newParallelCompressor(destination)
	}
	return NewCompressor(destination)
}
