package bucketlist

import (
	"fmt"
	"hash/crc32"
	"sort"
	"unsafe"
)

// slot is the index entry of one record. Merges copy slots, so that a key is
// parsed and a checksum is computed only when its record enters the list.
type slot struct {
	tag tag
	// location holds the offset of the record in units of 4 bytes, above checksumBits of the CRC-32C of its payload.
	location uint64
}

const (
	slotSizeBytes = int(unsafe.Sizeof(slot{}))
	// checksumBits leaves room for offsets up to 128 GiB, which exceeds archive.MaxBucketBytes.
	checksumBits = 29
	checksumMask = 1<<checksumBits - 1
	// minInterpolatedRecordCount is the size from which interpolation is faster than bisection.
	minInterpolatedRecordCount = 128
	interpolationStepCount     = 3
	// maxScannedSlotCount bounds the runs of one prefix that are scanned by tag. Entries of one account share a prefix.
	maxScannedSlotCount = 32
	entryTypeCount      = 16
	// typicalRecordSizeBytes only sizes filters and buffers.
	typicalRecordSizeBytes = 128
)

// newSlot returns the slot of a record at offset 0.
func newSlot(keyTag tag, payload []byte) slot { return slot{keyTag, computeChecksum(payload)} }

func computeChecksum(payload []byte) uint64 {
	return uint64(crc32.Checksum(payload, checksumTable)) & checksumMask
}

func (s slot) getOffset() int { return 4 * int(s.location>>checksumBits) }

// moveTo returns s with another offset.
func (s slot) moveTo(offset int) slot {
	return slot{s.tag, uint64(offset/4)<<checksumBits | s.location&checksumMask}
}

// index locates the records of one bucket.
type index struct {
	// slots has one element per record, and a last one with the end offset.
	slots  []slot
	filter filter
	// typeStarts holds the index of the first record of each entry type. It
	// is set only from minInterpolatedRecordCount records.
	typeStarts [entryTypeCount + 1]uint32
}

func (x *index) computeTypeStarts() {
	count := len(x.slots) - 1
	if count < minInterpolatedRecordCount {
		return
	}
	for entryType := 1; entryType <= entryTypeCount; entryType++ {
		x.typeStarts[entryType] = uint32(x.bisect(int(x.typeStarts[entryType-1]), count, uint64(entryType)<<tagFieldBits))
	}
}

// bisect returns the first index in [low, high) whose prefix is at least prefix, or high.
func (x *index) bisect(low, high int, prefix uint64) int {
	for low < high {
		if middle := (low + high) / 2; x.slots[middle].tag.getPrefix() < prefix {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// interpolation estimates the index of a prefix among the records of its entry type, from start up to end.
type interpolation struct {
	start, end         int
	density            float64 // records for each value of a prefix
	prefix, slotPrefix uint64  // the target, and that at recordIndex
	recordIndex        int
}

// startInterpolation returns an empty range for fewer than minInterpolatedRecordCount records.
func (x *index) startInterpolation(prefix uint64) interpolation {
	entryType := prefix >> tagFieldBits
	start, end := int(x.typeStarts[entryType]), int(x.typeStarts[entryType+1])
	return interpolation{start, end, float64(end-start) / (1 << tagFieldBits), prefix, entryType << tagFieldBits, start}
}

// advance improves recordIndex, and reads one slot. The range must not be empty.
func (i *interpolation) advance(slots []slot) {
	i.recordIndex = min(max(i.recordIndex+int(float64(int64(i.prefix-i.slotPrefix))*i.density), i.start), i.end-1)
	i.slotPrefix = slots[i.recordIndex].tag.getPrefix()
}

// findPrefix returns the first index whose prefix is at least prefix.
// Within an entry type most prefixes are uniform, so it interpolates and then
// widens the range exponentially, which bounds the cost for any distribution.
func (x *index) findPrefix(prefix uint64) int {
	count := len(x.slots) - 1
	if count < minInterpolatedRecordCount {
		return x.bisect(0, count, prefix)
	}
	search := x.startInterpolation(prefix)
	start, end := search.start, search.end
	if start == end {
		return start
	}
	for range interpolationStepCount {
		search.advance(x.slots)
	}
	low, high := search.recordIndex, search.recordIndex
	for step := 2; low > start && x.slots[low].tag.getPrefix() >= prefix; step *= 2 {
		low, high = max(low-step, start), low
	}
	for step := 2; high < end && x.slots[high].tag.getPrefix() < prefix; step *= 2 {
		low, high = high, min(high+step, end)
	}
	return x.bisect(low, high, prefix)
}

// probe is a key prepared for lookups in several buckets.
type probe struct {
	key        key
	tag        tag
	filterHash filterHash
}

func newProbe(target key, targetTag tag) probe {
	return probe{target, targetTag, computeFilterHash(targetTag)}
}

// findRecord returns the record of a key, or nil. The caller guards against faults.
//
// A wrong miss would expose an older version of the entry, which may change only
// the meta, and no header hash covers that. So in a file, the index only suggests where
// to look: a miss counts if the checked records on both sides of it enclose the key.
func (b *bucket) findRecord(target *probe) record {
	if b != nil && b.lookupView != nil {
		b = b.lookupView
	}
	count := b.getRecordCount()
	if count == 0 || !b.filter.mayContain(target.filterHash) && (b.file == nil || b.filter.isLineIntact(target.filterHash, &b.hash)) {
		return nil
	}
	prefix := target.tag.getPrefix()
	start := b.findPrefix(prefix)
	end := start
	for ; end < min(start+maxScannedSlotCount, count) && b.slots[end].tag.getPrefix() == prefix; end++ {
		if b.slots[end].tag == target.tag {
			if found := b.getCheckedRecord(end); found.getKey().compare(target.key) == 0 {
				return found
			}
			b.getIntactPrefix(end) // The checksum does not cover the record's kind, on which its key depends.
		}
	}
	if end == start+maxScannedSlotCount {
		end = b.bisect(end, count, prefix+1)
	} else if b.file == nil {
		return nil
	}
	recordIndex, found := b.searchRecords(max(start-1, 0), min(end+1, count), target.key)
	if !found && (recordIndex < start || recordIndex > end) {
		recordIndex, found = b.searchRecords(0, count, target.key)
	}
	if !found {
		return nil
	}
	return b.getRecord(recordIndex)
}

// searchRecords returns the index of the first record in [start, end) whose key is at least target, or end. It uses no tag.
func (b *bucket) searchRecords(start, end int, target key) (recordIndex int, found bool) {
	offset, found := sort.Find(end-start, func(offset int) int { return target.compare(b.getCheckedRecord(start + offset).getKey()) })
	return start + offset, found
}

// getCheckedRecord returns a record, and panics if its file no longer matches the slot. Checked
// records with consecutive indexes are adjacent in the content, and the first and the last are its ends.
func (b *bucket) getCheckedRecord(recordIndex int) record {
	found := b.getRecord(recordIndex)
	if b.file == nil {
		return found
	}
	isIntact := computeChecksum(found.getPayload()) == b.slots[recordIndex].location&checksumMask
	if recordIndex == 0 {
		_, metadataBytes := parseMetadata(b.data)
		isIntact = isIntact && b.slots[0].getOffset() == metadataBytes
	}
	if next := recordIndex + 1; !isIntact || next == b.getRecordCount() && b.slots[next].getOffset() != len(b.data) {
		panic(fmt.Errorf("record %d of bucket %s does not match its slot", recordIndex, b.hash))
	}
	return found
}

// scanRecords passes the slot of each record of data to emit, and then the end slot.
func scanRecords(data []byte, emit func(slot)) error {
	_, offset := parseMetadata(data)
	for offset < len(data) {
		current, err := readRecord(data[offset:])
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		parsed, err := parsePayloadKey(current.getKind(), current.getPayload())
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		emit(newSlot(parsed.computeTag(), current.getPayload()).moveTo(offset))
		offset += len(current)
	}
	emit(slot{}.moveTo(offset))
	return nil
}

// castSlice reinterprets a slice of a pointer-free type that is aligned for To.
func castSlice[To, From any](values []From) []To {
	var to To
	var from From
	count := len(values) * int(unsafe.Sizeof(from)) / int(unsafe.Sizeof(to))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&values[0])), count)
}
