package bucketlist

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
)

// A block is consecutive whole records, and the unit in which a ServedBucket is read and checked. See journal/served-buckets.md.
const (
	// minBlockBytes ends a block. The index has 16 bytes for each block.
	minBlockBytes = 768
	// minPartitionHashCount ends a filter partition, whose filter then fits the L2 cache while it is built.
	minPartitionHashCount = 32 << 10
	// continuedFlag, in the tag of a block, means that the next block starts with the prefix that this one ends with.
	continuedFlag tag = 1
	// scannedTypes is the entry types for which the filters have the selectors of prefixes.
	scannedTypes = 1<<xdr.LedgerEntryTypeTrustline | 1<<xdr.LedgerEntryTypeOffer | 1<<xdr.LedgerEntryTypeData
)

// filterPartition is the filter of the blocks from the previous partition's endBlock up to its own.
type filterPartition struct {
	lastPrefix uint64
	endBlock   int
	filter     filter
}

// blockIndex locates the records of a ServedBucket. It is in anonymous memory, so a lookup reads only the block that may
// have its key, and a damaged file cannot hide a record. Its prefixes are those of shortenPrefix.
type blockIndex struct {
	// blocks has only an index. Each slot has the prefix of a block's last record, and the block's offset and checksum.
	blocks     bucket
	partitions []filterPartition
	// hashed has the keys of hashedTypes, which the filters lack.
	hashed hashIndex
}

func (x *blockIndex) getBlockCount() int { return x.blocks.getRecordCount() }

// getExtent returns the offsets of the blocks from first up to end.
func (x *blockIndex) getExtent(first, end int) (startOffset, endOffset int) {
	return x.blocks.slots[first].getOffset(), x.blocks.slots[end].getOffset()
}

// findPartition returns the index of the first partition that ends with at least prefix, or the number of partitions.
// It tries hint first, since the selectors of a query ascend.
func (x *blockIndex) findPartition(prefix uint64, hint int) int {
	isReached := func(index int) bool { return index == len(x.partitions) || x.partitions[index].lastPrefix >= prefix }
	if isReached(hint) && (hint == 0 || !isReached(hint-1)) {
		return hint
	}
	return sort.Search(len(x.partitions), isReached)
}

// getSelectorFilter returns the filter that has asked, if the bucket has a record for it. It is empty if no single filter can tell.
func (p *filterPartition) getSelectorFilter(asked shortSelector) filter {
	if asked.getPrefix() == p.lastPrefix || asked.isPrefix() && scannedTypes&(1<<asked.getEntryType()) == 0 {
		return nil
	}
	return p.filter
}

// findPrefixEnd returns the end of the blocks that may have prefix, given the first that ends with at least prefix.
func (x *blockIndex) findPrefixEnd(first int, prefix uint64) int {
	end := first
	for end < x.getBlockCount() && x.blocks.slots[end].tag == tag(prefix<<tagHashBits)|continuedFlag {
		end++
	}
	return min(end+1, x.getBlockCount())
}

// appendKeyBlocks appends the blocks that may have target.
func (x *blockIndex) appendKeyBlocks(ranges []blockRange, target key) []blockRange {
	asked := target.computeSelector().shorten()
	if asked.isHashed() {
		return x.hashed.appendBlocks(ranges, asked)
	}
	first := x.blocks.findPrefix(asked.getPrefix())
	if first == x.getBlockCount() || !x.getPartition(first).getSelectorFilter(asked).mayContain(computeFilterHash(tag(asked))) {
		return ranges
	}
	return append(ranges, blockRange{first, x.findPrefixEnd(first, asked.getPrefix())})
}

func (x *blockIndex) getPartition(block int) *filterPartition {
	return &x.partitions[sort.Search(len(x.partitions), func(index int) bool { return x.partitions[index].endBlock > block })]
}

// blockIndexBuilder indexes a bucket while it arrives.
type blockIndexBuilder struct {
	blockIndex
	version uint32
	// err is the first error of the content, after which nothing is indexed. It matters only if the content has its hash.
	err error
	// partial is the start of a record that the next content completes.
	partial []byte
	offset  int // of the next record

	// The open block.
	blockOffset   int
	blockChecksum uint32
	lastPrefix    uint64 // of the last record
	// filterValues are those of the open partition.
	filterValues  []tag
	hashedRecords []hashedRecord
}

// addContent indexes the next bytes of the bucket, and does not retain content.
func (b *blockIndexBuilder) addContent(content []byte) {
	for len(b.partial) > 0 && len(content) > 0 && b.err == nil {
		count := min(measureRecord(b.partial)-len(b.partial), len(content))
		b.partial = append(b.partial, content[:count]...)
		content = content[count:]
		if len(b.addRecords(b.partial)) == 0 {
			b.partial = b.partial[:0]
		}
	}
	if b.err == nil {
		b.partial = append(b.partial, b.addRecords(content)...)
	}
}

// measureRecord returns the size of the record at the start of data, or that of a record mark if data is shorter.
func measureRecord(data []byte) int {
	if len(data) < archive.RecordMarkBytes {
		return archive.RecordMarkBytes
	}
	return archive.RecordMarkBytes + int(binary.BigEndian.Uint32(data)&^(1<<31))
}

// addRecords indexes the whole records at the start of data, and returns the rest.
func (b *blockIndexBuilder) addRecords(data []byte) []byte {
	summedBytes, indexedBytes := 0, 0
	updateChecksum := func() {
		b.blockChecksum = crc32.Update(b.blockChecksum, checksumTable, data[summedBytes:indexedBytes])
		summedBytes = indexedBytes
	}
	for rest := data; measureRecord(rest) <= len(rest); rest = data[indexedBytes:] {
		current := record(rest[:measureRecord(rest)])
		if b.offset == 0 {
			if b.version, b.offset = parseMetadata(current); b.offset > 0 {
				b.blockOffset, summedBytes, indexedBytes = b.offset, b.offset, b.offset
				continue
			}
		}
		parsed, err := b.parseRecordKey(current)
		if err != nil {
			b.err = fmt.Errorf("offset %d: %w", b.offset, err)
			return nil
		}
		prefix := shortenPrefix(parsed.computePrefix())
		if b.offset-b.blockOffset >= minBlockBytes {
			updateChecksum()
			b.finishBlock(prefix == b.lastPrefix)
			if len(b.filterValues) >= minPartitionHashCount {
				b.finishPartition()
			}
		}
		b.addKey(parsed, prefix)
		b.offset += len(current)
		indexedBytes += len(current)
	}
	updateChecksum()
	return data[indexedBytes:]
}

func (b *blockIndexBuilder) parseRecordKey(current record) (key, error) {
	if len(current) < recordHeaderSizeBytes || len(current)%4 != 0 {
		return key{}, fmt.Errorf("the record has %d bytes, expected a multiple of 4 from %d", len(current), recordHeaderSizeBytes)
	}
	parsed, err := parsePayloadKey(current.getKind(), current.getPayload())
	if err == nil && parsed.computePrefix() < b.lastPrefix {
		return key{}, errors.New("the record's key is less than the previous one")
	}
	return parsed, err
}

func (b *blockIndexBuilder) addKey(added key, prefix uint64) {
	if short := added.computeSelector().shorten(); short.isHashed() {
		b.hashedRecords = append(b.hashedRecords, hashedRecord{short.getIndexHash(), uint32(len(b.blocks.slots))})
	} else {
		b.filterValues = append(b.filterValues, tag(short))
	}
	if scannedTypes&(1<<added.entryType) != 0 && prefix != b.lastPrefix {
		b.filterValues = append(b.filterValues, tag(prefix<<tagHashBits))
	}
	b.lastPrefix = prefix
}

func (b *blockIndexBuilder) finishBlock(isContinued bool) {
	finished := slot{tag(b.lastPrefix << tagHashBits), uint64(b.blockChecksum) & checksumMask}.moveTo(b.blockOffset)
	if isContinued {
		finished.tag |= continuedFlag
	}
	b.blocks.slots = append(b.blocks.slots, finished)
	b.blockOffset = b.offset
	b.blockChecksum = 0
}

func (b *blockIndexBuilder) finishPartition() {
	built := make(filter, getFilterWordCount(len(b.filterValues)))
	for _, value := range b.filterValues {
		hash := computeFilterHash(value)
		*built.getWord(hash) |= hash.mask
	}
	b.partitions = append(b.partitions, filterPartition{lastPrefix: b.lastPrefix, endBlock: len(b.blocks.slots), filter: built})
	b.filterValues = b.filterValues[:0]
}

// finish completes b.blockIndex after the last content.
func (b *blockIndexBuilder) finish() error {
	switch {
	case b.err != nil:
		return b.err
	case len(b.partial) > 0:
		return fmt.Errorf("offset %d: the last record is truncated after %d bytes", b.offset, len(b.partial))
	case b.offset == 0:
		return errEmptyBucketFile
	}
	if b.offset > b.blockOffset {
		b.finishBlock(false)
		b.finishPartition()
	}
	b.hashed = buildHashIndex(b.hashedRecords, len(b.blocks.slots))
	b.blocks.slots = slices.Concat(b.blocks.slots, []slot{slot{}.moveTo(b.offset)}) // without spare capacity
	b.blocks.computeTypeStarts()
	b.partial, b.filterValues, b.hashedRecords = nil, nil, nil
	return nil
}
