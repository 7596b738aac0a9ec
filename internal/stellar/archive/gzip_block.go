package archive

import "bytes"

// A bucket of over MaxSerialBucketBytes is written as a header, one deflate block for each IndependentBlockBytes
// of content, and a trailer. NewBucketCompressor passes each of them to its destination in a write of its own.

// IndependentBlockBytes is the content of each such block but the last.
const IndependentBlockBytes = parallelBlockBytes

// CompressIndependentBlock returns the block of such a file that has content.
func CompressIndependentBlock(content []byte) []byte {
	block := deflateBlockPool.Get().(*deflateBlock)
	defer deflateBlockPool.Put(block)
	block.content = append(block.content[:0], content...)
	block.compress()
	return bytes.Clone(block.compressed.Bytes())
}
