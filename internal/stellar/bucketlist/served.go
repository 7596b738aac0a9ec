package bucketlist

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"ledgersync/internal/platform/cpucache"
	"ledgersync/internal/platform/fanout"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// residencySampleStep is the number of lookups for each whose pages are tested, while no absent page has been found.
	residencySampleStep = 64
	// coldLookupCount is how many lookups have their pages tested after an absent page.
	coldLookupCount = 1 << 16
)

// ServedBucket is a bucket that answers the queries of shallow lists. Its file has only the content, and belongs
// to one process. It implements chain.Bucket. Its methods report a damaged file as a *DiskError, and discard it.
type ServedBucket struct {
	*blockIndex
	file           *bucketFile // without an index, and with only its lookupMapping
	version        uint32
	referenceCount atomic.Int32
	// coldCountdown is positive while the file may exceed the page cache.
	coldCountdown atomic.Int64
}

// LoadServed returns the bucket with hash, which is not zero. It reads, writes and indexes the content on one goroutine each.
// No list may use d, since it could not open the file.
func (d *Directory) LoadServed(ctx context.Context, hash chain.Hash, fetch FetchFunc) (*ServedBucket, error) {
	writer, err := d.createMergeFile()
	if err != nil {
		return nil, err
	}
	defer writer.close()
	var builder *blockIndexBuilder
	err = fetch(ctx, hash, func(content io.Reader) error {
		if err := writer.resetContent(); err != nil {
			return err
		}
		builder = new(blockIndexBuilder)
		partial := d.startAttempt(writer)
		return partial.finishAttempt(writer, fanout.Copy(content, func(block []byte) error {
			if _, err := io.MultiWriter(writer, &partial.progress).Write(block); err != nil {
				return err
			}
			return archive.CheckBucketSize(writer.footer.ContentSize)
		}, func(block []byte) error {
			builder.addContent(block)
			return nil
		}))
	})
	if err != nil {
		return nil, err
	}
	if err := builder.finish(); err != nil {
		return nil, err
	}
	file := &bucketFile{directory: d, handle: writer.handle, footer: writer.footer}
	file.footer.Hash = hash
	if file.lookupMapping, err = mapFile(file.handle, file.footer.ContentSize); err != nil {
		return nil, err
	}
	if err := writer.renameTo(file.getPath()); err != nil {
		file.unmap()
		return nil, err
	}
	file.handle.DisableReadAhead(file.lookupMapping)
	writer.handle = nil
	served := &ServedBucket{blockIndex: &builder.blockIndex, file: file, version: builder.version}
	served.Retain()
	return served, nil
}

// Hash implements chain.Bucket.
func (b *ServedBucket) Hash() chain.Hash { return b.file.footer.Hash }

// SizeBytes implements chain.Bucket.
func (b *ServedBucket) SizeBytes() int64 { return b.file.footer.ContentSize }

// WriteTo rereads the file and writes the bucket. If it is damaged, the error follows the data.
func (b *ServedBucket) WriteTo(output io.Writer) (int64, error) { return b.file.writeContent(output) }

// Retain adds a reference, which needs a Release of its own.
func (b *ServedBucket) Retain() { b.referenceCount.Add(1) }

// Release removes a reference, and with the last one the file.
func (b *ServedBucket) Release() {
	if b.referenceCount.Add(-1) == 0 {
		b.file.directory.removeIfSameFile(b.file.getPath(), b.file.handle)
		b.file.close()
	}
}

func (b *ServedBucket) verifyContent() error {
	_, err := b.WriteTo(io.Discard)
	return err
}

// blockRange is the blocks from first up to end.
type blockRange struct{ first, end int }

// BlockingFunc calls read, which waits for the disk. The caller of WriteAnswer can give up its core meanwhile.
type BlockingFunc func(read func())

// readPages brings the pages of ranges into the page cache, with all reads in flight at once. It may cause a memory fault.
// A test for a page costs as much as a lookup in memory, so only a sample is tested until one is absent.
func (b *ServedBucket) readPages(ranges []blockRange, runBlocking BlockingFunc) {
	handle, mapping := b.file.handle, b.file.lookupMapping
	isCold := b.coldCountdown.Load() > 0
	for index := 0; index < len(ranges) && !isCold; index += residencySampleStep {
		start, end := b.getExtent(ranges[index].first, ranges[index].end)
		isCold = !handle.IsResident(mapping, start, end)
	}
	if !isCold {
		return
	}
	var absent [][]byte
	for _, blocks := range ranges {
		if start, end := b.getExtent(blocks.first, blocks.end); !handle.IsResident(mapping, start, end) {
			handle.StartRead(int64(start), int64(end-start))
			absent = append(absent, mapping[start:end])
		}
	}
	if len(absent) == 0 {
		b.coldCountdown.Add(-int64(len(ranges)))
		return
	}
	b.coldCountdown.Store(coldLookupCount)
	runBlocking(func() {
		for _, content := range absent {
			cpucache.LoadBytes(content)
		}
	})
}

// visitBlocks calls visit with each record of blocks and its offset, until visit returns false. It panics if the file is damaged.
func (b *ServedBucket) visitBlocks(blocks blockRange, visit func(current record, offset int) bool) (isComplete bool) {
	for block := blocks.first; block < blocks.end; block++ {
		offset, end := b.getExtent(block, block+1)
		content := b.file.lookupMapping[offset:end]
		if computeChecksum(content) != b.blocks.slots[block].location&checksumMask {
			panic(fmt.Errorf("bytes %d to %d of bucket %s do not match their checksum", offset, end, b.Hash()))
		}
		for len(content) > 0 {
			sizeBytes := measureRecord(content)
			if !visit(content[:sizeBytes], offset) {
				return false
			}
			content = content[sizeBytes:]
			offset += sizeBytes
		}
	}
	return true
}

// scanBlocks is visitBlocks for a long range, whose pages it reads ahead.
func (b *ServedBucket) scanBlocks(blocks blockRange, runBlocking BlockingFunc, visit func(current record, offset int) bool) {
	const windowBlockCount = blockSizeBytes / minBlockBytes
	for first := blocks.first; first < blocks.end; first += windowBlockCount {
		window := blockRange{first, min(first+windowBlockCount, blocks.end)}
		b.readPages([]blockRange{window}, runBlocking)
		if !b.visitBlocks(window, visit) {
			return
		}
	}
}
