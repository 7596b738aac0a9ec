package bucketlist

import (
	"crypto/sha256"
	"hash"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// blockSizeBytes is the unit of file reads and writes. It fits the L2 cache.
const blockSizeBytes = 256 << 10

// builder assembles a bucket from records in key order, in memory or in a file.
type builder struct {
	version uint32
	buffer  []byte // pooled backing of data, slots and, in memory, the filter
	data    []byte
	slots   []slot

	arena *arena // the owner of buffer, or nil for the pool

	// A large bucket is hashed block by block, while that is in the CPU's cache.
	hasher      hash.Hash
	hashedBytes int // of data
	// For a file, data and slots hold one block.
	writer       *fileWriter
	flushedBytes int
}

func alignOffset(offset int) int { return (offset + slotSizeBytes - 1) &^ (slotSizeBytes - 1) }

// newMemoryBuilder returns a builder for at most recordCount records of sizeBytes in all.
func newMemoryBuilder(version uint32, sizeBytes, recordCount int) builder {
	return newBufferBuilder(version, sizeBytes, recordCount, buffers.get)
}

// newLargeBuilder is like newMemoryBuilder, for a bucket in the arena of directory or else in a file.
func newLargeBuilder(directory *Directory, version uint32, sizeBytes, recordCount int) (builder, error) {
	output := newBufferBuilder(version, sizeBytes, recordCount, directory.arena.allocate)
	if output.buffer == nil {
		return newFileBuilder(directory, version, sizeBytes, recordCount)
	}
	output.arena, output.hasher = directory.arena, sha256.New()
	return output, nil
}

// newBufferBuilder returns the zero builder if allocate returns nil.
func newBufferBuilder(version uint32, sizeBytes, recordCount int, allocate func(sizeBytes int) []byte) builder {
	slotsOffset := alignOffset(sizeBytes + maxMetadataSizeBytes)
	filterOffset := slotsOffset + (recordCount+1)*slotSizeBytes
	buffer := allocate(filterOffset + 8*getFilterWordCount(min(recordCount, maxFilteredRecordCount)))
	if buffer == nil {
		return builder{}
	}
	return builder{
		version: version,
		buffer:  buffer,
		data:    appendMetadata(buffer[:0:slotsOffset], version),
		slots:   castSlice[slot](buffer[slotsOffset:filterOffset])[:0],
	}
}

// newFileBuilder is like newMemoryBuilder, for a bucket in directory.
func newFileBuilder(directory *Directory, version uint32, sizeBytes, recordCount int) (builder, error) {
	writer, err := directory.createMergeFile()
	if err != nil {
		return builder{}, err
	}
	writer.startIndex(sizeBytes+maxMetadataSizeBytes, recordCount)
	output := newMemoryBuilder(version, 2*blockSizeBytes, blockSizeBytes/slotSizeBytes)
	output.writer, output.hasher = writer, sha256.New()
	return output, nil
}

// appendRun appends the records of source from index start up to end.
func (b *builder) appendRun(source *bucket, start, end int) {
	first, last := source.slots[start], source.slots[end]
	shift := uint64((b.flushedBytes+len(b.data)-first.getOffset())/4) << checksumBits
	b.data = append(b.data, source.data[first.getOffset():last.getOffset()]...)
	for _, current := range source.slots[start:end] {
		current.location += shift
		b.slots = append(b.slots, current)
	}
}

// appendRecord appends one record. The offset in recordSlot is ignored.
func (b *builder) appendRecord(kind Kind, payload []byte, recordSlot slot) {
	b.slots = append(b.slots, recordSlot.moveTo(b.flushedBytes+len(b.data)))
	b.data = append(appendRecordHeader(b.data, kind, len(payload)), payload...)
}

func (b *builder) isBlockFull() bool {
	return b.hasher != nil && len(b.data)-b.hashedBytes >= blockSizeBytes
}

func (b *builder) flushBlock() error {
	if err := archive.CheckBucketSize(int64(b.flushedBytes + len(b.data))); err != nil {
		return err
	}
	b.hasher.Write(b.data[b.hashedBytes:])
	if b.writer == nil {
		b.hashedBytes = len(b.data)
		return nil
	}
	b.writer.writeContent(b.data)
	b.writer.writeSlots(b.slots)
	b.flushedBytes += len(b.data)
	b.data, b.slots = b.data[:0], b.slots[:0]
	return b.writer.err
}

// finishRecords returns a bucket in memory that has no hash and no filter yet.
func (b *builder) finishRecords() *bucket {
	if len(b.data) == 0 {
		return nil
	}
	result := &bucket{version: b.version, data: b.data, buffer: b.buffer, arena: b.arena}
	b.slots = append(b.slots, slot{}.moveTo(len(b.data)))
	result.slots = b.slots
	b.buffer = nil
	return result.retain()
}

// seal completes the result of finishRecords.
func (b *bucket) seal() *bucket {
	if b == nil {
		return nil
	}
	return b.sealWithHash(sha256.Sum256(b.data))
}

// sealWithoutHash is seal for a bucket that never enters a level.
func (b *bucket) sealWithoutHash() *bucket {
	if b == nil {
		return nil
	}
	return b.sealWithHash(chain.Hash{})
}

func (b *bucket) sealWithHash(hash chain.Hash) *bucket {
	b.hash = hash
	count := b.getRecordCount()
	b.filter = castSlice[uint64](b.buffer[len(b.buffer)-8*getFilterWordCount(count):])
	clear(b.filter)
	b.filter.addSlots(b.slots[:count])
	b.computeTypeStarts()
	return b
}

func (b *builder) finish() (*bucket, error) {
	if b.hasher == nil {
		return b.finishRecords().seal(), nil
	}
	if err := b.flushBlock(); err != nil || b.flushedBytes+len(b.data) == 0 {
		return nil, err
	}
	if b.writer == nil {
		return b.finishRecords().sealWithHash(chain.Hash(b.hasher.Sum(nil))), nil
	}
	b.writer.writeSlots([]slot{slot{}.moveTo(b.flushedBytes)})
	result, err := b.writer.publish(chain.Hash(b.hasher.Sum(nil)))
	if err == nil {
		result.file.isMergeOutput = true
	}
	return result, err
}

// close frees whatever was not handed to a bucket.
func (b *builder) close() {
	releaseBuffer(b.arena, b.buffer)
	if b.writer != nil {
		b.writer.close()
	}
}
