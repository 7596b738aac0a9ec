package bucketlist

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"ledgersync/internal/stellar/archive"
)

// Two more kinds of query have one of these values as their first word. All numbers are little-endian.
const (
	// keyQuery is followed by LedgerKeys, each after its 32-bit size. The answer has, for each key with a record,
	// the key's 32-bit index, the record's 64-bit offset and the record. Only the eviction scan needs offsets.
	keyQuery = 1 << 62
	// layoutQuery is followed by the 64-bit index of a block of layoutBlockBytes. The answer has the bucket's version, its size and the
	// offset of the first record that starts in or after the block, of 64 bits each. Then it has the size of each record that starts in
	// the block, as a uvarint in units of 4 bytes.
	layoutQuery = 1 << 63

	locatedHeaderBytes = 4 + 8
	layoutHeaderBytes  = 3 * queryWordBytes
	// maxKeyQueryBytes divides long lists of keys, since a store bounds the size of a query.
	maxKeyQueryBytes = 4 << 20
)

// layoutBlockBytes is what the public network's eviction scan reads in 64 to 320 ledgers. Tests reduce it.
var layoutBlockBytes int64 = 32 << 20

func (k key) encode() string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(k.entryType))) + string(k.fields)
}

// locatedRecord is a record and its offset in its bucket. The zero value stands for an absent one.
type locatedRecord struct {
	record
	offset int64
}

// locateRecord is findRecord with the offset.
func (b *bucket) locateRecord(target key) locatedRecord {
	if b != nil && b.lookupView != nil {
		b = b.lookupView
	}
	found := b.findRecord(new(newProbe(target, target.computeTag())))
	if found == nil {
		return locatedRecord{}
	}
	return locatedRecord{found, int64(cap(b.data) - cap(found))} // found is a slice of b.data.
}

// addKeyRecords answers a keyQuery.
func (a *answer) addKeyRecords(keys []byte) error {
	var targets []key
	var indexes []uint32
	var ranges []blockRange
	for index := uint32(0); len(keys) > 0 && a.err == nil; index++ {
		if len(keys) < 4 || int64(binary.LittleEndian.Uint32(keys)) > int64(len(keys)-4) {
			return fmt.Errorf("key %d of the query is truncated", index)
		}
		keyEnd := 4 + int(binary.LittleEndian.Uint32(keys))
		target, err := parseKey(keys[4:keyEnd])
		if err != nil {
			return fmt.Errorf("key %d of the query: %w", index, err)
		}
		keys = keys[keyEnd:]
		ranges = a.appendKeyBlocks(ranges, target)
		for len(targets) < len(ranges) {
			targets, indexes = append(targets, target), append(indexes, index)
		}
		if len(targets) >= lookupBatchSize || len(keys) == 0 {
			a.readPages(ranges, a.runBlocking)
			for position, blocks := range ranges {
				a.addKeyRecord(targets[position], indexes[position], blocks)
			}
			targets, indexes, ranges = targets[:0], indexes[:0], ranges[:0]
		}
	}
	return nil
}

// addKeyRecord adds the record of target, the key at index of the query, if blocks have it.
func (a *answer) addKeyRecord(target key, index uint32, blocks blockRange) {
	a.visitBlocks(blocks, func(current record, offset int) bool {
		// Parsing a key of contract data costs several times this search, which its record cannot fail.
		if !bytes.Contains(current, target.fields) || current.getKey().compare(target) != 0 {
			return true
		}
		a.buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(a.buffer, index), uint64(offset))
		a.addRecord(current)
		return false
	})
}

// fitsInRecord is false for a key that no bucket can have. False meta may name one that no store would accept in a query.
func fitsInRecord(ledgerKey string) bool { return len(ledgerKey) <= archive.MaxRecordBytes }

// queryKeys returns the newest record of each of keys, which are well-formed, among parts.
func queryKeys(parts RemoteParts, keys []string, isMiss bool) ([]locatedRecord, error) {
	found := make([]locatedRecord, len(keys))
	for start, end := 0, 0; start < len(keys); start = end {
		if !fitsInRecord(keys[start]) {
			end++
			continue
		}
		query := binary.LittleEndian.AppendUint64(nil, keyQuery)
		for ; end < len(keys) && len(query) < maxKeyQueryBytes && fitsInRecord(keys[end]); end++ {
			query = append(binary.LittleEndian.AppendUint32(query, uint32(len(keys[end]))), keys[end]...)
		}
		answers, err := parts.Query(query, isMiss)
		for index := 0; index < len(answers) && err == nil; index++ {
			err = addLocatedRecords(found[start:end], answers[index])
		}
		if err != nil {
			return nil, wrapDeepError(err)
		}
	}
	return found, nil
}

// addLocatedRecords sets the elements of found that are absent and that answer has.
func addLocatedRecords(found []locatedRecord, answer []byte) error {
	for len(answer) > 0 {
		current, err := readRecord(answer[min(locatedHeaderBytes, len(answer)):])
		if err != nil || len(current) < recordHeaderSizeBytes || int64(binary.LittleEndian.Uint32(answer)) >= int64(len(found)) {
			return fmt.Errorf("the answer ends with %d bytes that are no record of the %d keys", len(answer), len(found))
		}
		if target := &found[binary.LittleEndian.Uint32(answer)]; target.record == nil {
			// The copy keeps the older versions in the answers out of the cache.
			*target = locatedRecord{append(record(nil), current...), int64(binary.LittleEndian.Uint64(answer[4:]))}
		}
		answer = answer[locatedHeaderBytes+len(current):]
	}
	return nil
}

// addLayout answers a layoutQuery.
func (a *answer) addLayout(arguments []byte) error {
	if len(arguments) != queryWordBytes {
		return fmt.Errorf("the layout query has %d bytes of arguments, expected %d", len(arguments), queryWordBytes)
	}
	start := int64(min(binary.LittleEndian.Uint64(arguments), archive.MaxBucketBytes)) * layoutBlockBytes
	firstOffset := a.SizeBytes()
	var sizes []byte
	blocks := blockRange{max(a.blocks.findSlot(start)-1, 0), min(a.blocks.findSlot(start+layoutBlockBytes)+1, a.getBlockCount())}
	a.scanBlocks(blocks, a.runBlocking, func(current record, offset int) bool {
		if int64(offset) < start {
			return true
		}
		firstOffset = min(firstOffset, int64(offset))
		if int64(offset) >= start+layoutBlockBytes {
			return false
		}
		sizes = binary.AppendUvarint(sizes, uint64(len(current)/4))
		return true
	})
	for _, number := range [...]int64{int64(a.version), a.SizeBytes(), firstOffset} {
		a.buffer = binary.LittleEndian.AppendUint64(a.buffer, uint64(number))
	}
	a.buffer = append(a.buffer, sizes...)
	return nil
}

// bucketLayout is the answer to a layoutQuery.
type bucketLayout struct {
	version    uint32
	sizeBytes  int64
	blockIndex int64
	// boundaries holds, in units of 4 bytes from the start of the block, the offset of each record
	// that starts in it, and then the next boundary. It has only one element, 0, after the end of the bucket.
	boundaries []uint32
}

func queryLayout(parts RemoteParts, blockIndex int64) (*bucketLayout, error) {
	answers, err := parts.Query(binary.LittleEndian.AppendUint64(encodeQuery(layoutQuery, nil), uint64(blockIndex)), false)
	if err != nil {
		return nil, wrapDeepError(err)
	}
	answer := answers[0]
	if len(answer) < layoutHeaderBytes {
		return nil, wrapDeepError(fmt.Errorf("the layout has %d bytes, expected at least %d", len(answer), layoutHeaderBytes))
	}
	layout := &bucketLayout{
		version: uint32(binary.LittleEndian.Uint64(answer)), sizeBytes: int64(binary.LittleEndian.Uint64(answer[8:])), blockIndex: blockIndex,
	}
	boundary := uint32(max(int64(binary.LittleEndian.Uint64(answer[16:]))-blockIndex*layoutBlockBytes, 0) / 4)
	layout.boundaries = append(make([]uint32, 0, len(answer)), boundary)
	for sizes := answer[layoutHeaderBytes:]; len(sizes) > 0; {
		size, count := binary.Uvarint(sizes)
		if count <= 0 {
			return nil, wrapDeepError(errors.New("the layout has a malformed record size"))
		}
		boundary += uint32(size)
		layout.boundaries = append(layout.boundaries, boundary)
		sizes = sizes[count:]
	}
	return layout, nil
}
