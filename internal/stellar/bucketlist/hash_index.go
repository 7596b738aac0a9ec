package bucketlist

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/cpucache"
)

// hashedTypes is the entry types whose selectors are a hash of the whole key. A store would read every record with the prefix
// of a tag: up to millions of one contract's entries, or thousands of a market maker's offers, which change in each ledger.
const hashedTypes = 1<<xdr.LedgerEntryTypeOffer | 1<<xdr.LedgerEntryTypeContractData

func isHashedType(entryType xdr.LedgerEntryType) bool { return hashedTypes&(1<<entryType) != 0 }

// computeSelector returns the tag of k or, for hashedTypes, a value with the type and parity of a tag and 59 bits of a hash.
func (k key) computeSelector() selector {
	if !isHashedType(k.entryType) {
		return selector(k.computeTag())
	}
	const typeShift = tagFieldBits + tagHashBits
	value := uint64(k.entryType)<<typeShift | xxhash.Sum64(k.fields)>>(64-typeShift)
	return selector(value ^ computeParity(value))
}

func (s shortSelector) getEntryType() xdr.LedgerEntryType {
	return xdr.LedgerEntryType(s.getPrefix() >> tagFieldBits)
}

// isHashed reports whether s names one key of hashedTypes. Its prefix is then part of the hash, and says nothing about the key's order.
func (s shortSelector) isHashed() bool { return isHashedType(s.getEntryType()) && !s.isPrefix() }

// getIndexHash returns the first 32 bits of the hash in s, so that a query reads a hashIndex in ascending order.
func (s shortSelector) getIndexHash() uint32 {
	return uint32(s.pack() >> (tagFieldBits - droppedPrefixBits + shortHashBits - 32))
}

// hashedRecord is the getIndexHash of a record's selector, and the index of its block.
type hashedRecord struct{ hash, block uint32 }

// recordsPerHashGroup is the mean size of a group of a hashIndex, which then has 4.5 bytes for each record.
const recordsPerHashGroup = 8

// hashIndex maps the selector of each record of hashedTypes to its block. The high bits of a hash select a group of entries.
type hashIndex struct {
	// groupStarts has the index of each group's first entry, and then len(entries).
	groupStarts []uint32
	// entries has a block index in the low blockBits, and above it the low bits of the hash. The blocks of a group ascend.
	entries   []uint32
	blockBits int
}

// buildHashIndex groups records, whose blocks ascend and are less than blockCount, by a counting sort.
func buildHashIndex(records []hashedRecord, blockCount int) hashIndex {
	built := hashIndex{
		groupStarts: make([]uint32, len(records)/recordsPerHashGroup+2),
		entries:     make([]uint32, len(records)),
		blockBits:   bits.Len(uint(blockCount)),
	}
	for _, current := range records {
		built.groupStarts[built.getGroup(current.hash)]++
	}
	for group := 1; group < len(built.groupStarts); group++ {
		built.groupStarts[group] += built.groupStarts[group-1]
	}
	// Each element is now the end of its group, and becomes the start as the group is filled backwards.
	for index := len(records) - 1; index >= 0; index-- {
		start := &built.groupStarts[built.getGroup(records[index].hash)]
		*start--
		built.entries[*start] = records[index].hash<<built.blockBits | records[index].block
	}
	return built
}

func (x *hashIndex) getGroup(hash uint32) uint64 {
	return uint64(hash) * uint64(len(x.groupStarts)-1) >> 32
}

// warmGroups reads the start and then the first entry of the group of each of selectors, so that their cache misses overlap.
func (x *hashIndex) warmGroups(selectors []shortSelector) {
	for _, asked := range selectors {
		cpucache.LoadValue(&x.groupStarts[x.getGroup(asked.getIndexHash())])
	}
	for _, asked := range selectors {
		if start := x.groupStarts[x.getGroup(asked.getIndexHash())]; int(start) < len(x.entries) {
			cpucache.LoadValue(&x.entries[start])
		}
	}
}

// appendBlocks appends each block that may have a record of asked, which is hashed, once and in ascending order.
func (x *hashIndex) appendBlocks(ranges []blockRange, asked shortSelector) []blockRange {
	hash := asked.getIndexHash()
	group := x.getGroup(hash)
	previous := -1
	for _, entry := range x.entries[x.groupStarts[group]:x.groupStarts[group+1]] {
		// The difference is the entry's block if the hash bits are equal, and exceeds every block otherwise.
		if block := int(entry ^ hash<<x.blockBits); block < 1<<x.blockBits && block != previous {
			ranges = append(ranges, blockRange{block, block + 1})
			previous = block
		}
	}
	return ranges
}
