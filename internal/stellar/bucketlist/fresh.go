package bucketlist

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/cpucache"
)

// parsedChange locates the key of a Change. It has no pointer, so that it fits a pooled buffer.
type parsedChange struct {
	tag                    tag
	fieldsStart, fieldsEnd uint32 // in Change.Data
	checksum               uint64
}

// changeSorter orders the changes of a fresh bucket by key.
type changeSorter struct {
	changes []Change
	parsed  []parsedChange
	// order holds the high bits of each tag's prefix, and the index of its change in indexMask.
	order     []uint64
	indexMask uint64
}

// parseChanges fills parsed and order, and returns the size of the records.
func (s *changeSorter) parseChanges() (sizeBytes int, err error) {
	for index, change := range s.changes {
		if index%warmBatchSize == 0 {
			for _, next := range s.changes[index:min(index+warmBatchSize, len(s.changes))] {
				cpucache.LoadBytes(next.Data)
			}
		}
		parsed, err := parsePayloadKey(change.Kind, change.Data)
		if err != nil {
			return 0, fmt.Errorf("change %d: %w", index, err)
		}
		if len(change.Data)%4 != 0 {
			return 0, fmt.Errorf("change %d has %d bytes, expected a multiple of 4", index, len(change.Data))
		}
		keyTag, start := parsed.computeTag(), cap(change.Data)-cap(parsed.fields)
		s.parsed[index] = parsedChange{keyTag, uint32(start), uint32(start + len(parsed.fields)), computeChecksum(change.Data)}
		s.order[index] = uint64(keyTag)&^s.indexMask | uint64(index)
		sizeBytes += recordHeaderSizeBytes + len(change.Data)
	}
	return sizeBytes, nil
}

func (s *changeSorter) getKey(index uint64) key {
	parsed := &s.parsed[index]
	return key{xdr.LedgerEntryType(parsed.tag.getPrefix() >> tagFieldBits), s.changes[index].Data[parsed.fieldsStart:parsed.fieldsEnd]}
}

// compareChanges compares the keys of two elements of order.
func (s *changeSorter) compareChanges(a, b uint64) int {
	a, b = a&s.indexMask, b&s.indexMask
	if order := cmp.Compare(s.parsed[a].tag.getPrefix(), s.parsed[b].tag.getPrefix()); order != 0 {
		return order
	}
	return s.getKey(a).compare(s.getKey(b))
}

// sortChanges sorts order as integers, which needs no call for a comparison, and then each run of equal high bits by key.
func (s *changeSorter) sortChanges() error {
	sortElements(s.order)
	for start, end := 0, 1; start < len(s.order); start, end = end, end+1 {
		for end < len(s.order) && s.order[start]^s.order[end] <= s.indexMask {
			end++
		}
		if end-start == 1 {
			continue
		}
		run := s.order[start:end]
		slices.SortFunc(run, s.compareChanges)
		for index := 1; index < len(run); index++ {
			first, second := run[index-1]&s.indexMask, run[index]&s.indexMask
			if s.parsed[first].tag == s.parsed[second].tag && s.compareChanges(first, second) == 0 {
				return fmt.Errorf("changes %d and %d have the same key", first, second)
			}
		}
	}
	return nil
}

// buildFreshBucket returns the unsealed bucket of one ledger's changes.
func buildFreshBucket(version uint32, changes []Change) (*bucket, error) {
	if version < versionWithMetadata {
		version = 0
	}
	parsedBytes := len(changes) * int(unsafe.Sizeof(parsedChange{}))
	scratch := buffers.get(parsedBytes + 8*len(changes))
	defer buffers.put(scratch)
	sorter := changeSorter{
		changes: changes, parsed: castSlice[parsedChange](scratch[:parsedBytes]), order: castSlice[uint64](scratch[parsedBytes:]),
		indexMask: 1<<max(tagHashBits, bits.Len(uint(len(changes)))) - 1,
	}
	sizeBytes, err := sorter.parseChanges()
	if err == nil {
		err = sorter.sortChanges()
	}
	if err != nil {
		return nil, err
	}
	output := newMemoryBuilder(version, sizeBytes, len(changes))
	defer output.close()
	for position, element := range sorter.order {
		if position%warmBatchSize == 0 {
			for _, next := range sorter.order[position:min(position+warmBatchSize, len(changes))] {
				cpucache.LoadValue(&sorter.parsed[next&sorter.indexMask].tag)
				cpucache.LoadBytes(changes[next&sorter.indexMask].Data)
			}
		}
		index := element & sorter.indexMask
		change := changes[index]
		if change.Kind == Init && version < versionWithMetadata {
			change.Kind = Live
		}
		output.appendRecord(change.Kind, change.Data, slot{sorter.parsed[index].tag, sorter.parsed[index].checksum})
	}
	return output.finishRecords(), nil
}
