package bucketlist

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

const (
	// maxFilteredRecordCount bounds a filter at 32 MiB. A bucket with more records has none.
	maxFilteredRecordCount = 16 << 20
	filterLineWordCount    = 8
	recordsPerFilterLine   = 32
)

// filter is a Bloom filter in which each key sets 4 bits of one word. It consists of cache lines,
// whose last word is reserved for the checksum that they have in a file. An empty filter admits every key.
type filter []uint64

type filterHash struct{ word, mask uint64 }

func getFilterWordCount(recordCount int) int {
	if recordCount > maxFilteredRecordCount {
		return 0
	}
	return (recordCount + recordsPerFilterLine - 1) / recordsPerFilterLine * filterLineWordCount
}

func computeFilterHash(keyTag tag) filterHash {
	high, low := bits.Mul64(uint64(keyTag), 0x9e3779b97f4a7c15)
	mixed := high ^ low
	return filterHash{low, 1<<(mixed&63) | 1<<(mixed>>6&63) | 1<<(mixed>>12&63) | 1<<(mixed>>18&63)}
}

// getWordIndex returns the index of the word for h in a filter with wordCount words.
func (h filterHash) getWordIndex(wordCount int) int {
	lineIndex, remainder := bits.Mul64(h.word, uint64(wordCount)/filterLineWordCount)
	indexInLine, _ := bits.Mul64(remainder, filterLineWordCount-1)
	return int(lineIndex*filterLineWordCount + indexInLine)
}

func (f filter) addSlots(slots []slot) { f.addSlotsToPart(slots, 0, len(f)) }

// addSlotsToPart is addSlots for the words from start on of a filter with wordCount words.
func (f filter) addSlotsToPart(slots []slot, start, wordCount int) {
	if len(f) == 0 {
		return
	}
	for _, current := range slots {
		hash := computeFilterHash(current.tag)
		if wordIndex := uint(hash.getWordIndex(wordCount) - start); wordIndex < uint(len(f)) {
			f[wordIndex] |= hash.mask
		}
	}
}

// getWord returns the word for hash in a filter that is not empty.
func (f filter) getWord(hash filterHash) *uint64 { return &f[hash.getWordIndex(len(f))] }

func (f filter) mayContain(hash filterHash) bool {
	return len(f) == 0 || *f.getWord(hash)&hash.mask == hash.mask
}

// computeLineChecksum also covers the line's first word index and its bucket, so that a zeroed or misplaced page fails.
func computeLineChecksum(line filter, wordIndex int, bucketHash *chain.Hash) uint64 {
	return uint64(crc32.Update(uint32(wordIndex), checksumTable, castSlice[byte](line[:filterLineWordCount-1]))) ^ binary.LittleEndian.Uint64(bucketHash[:])
}

// setChecksums completes f, the words from start on of the filter in the file of a bucket.
func (f filter) setChecksums(start int, bucketHash *chain.Hash) {
	for first := 0; first < len(f); first += filterLineWordCount {
		f[first+filterLineWordCount-1] = computeLineChecksum(f[first:], start+first, bucketHash)
	}
}

// isLineIntact checks the line for hash in the filter of a file, which is not empty.
func (f filter) isLineIntact(hash filterHash, bucketHash *chain.Hash) bool {
	first := hash.getWordIndex(len(f)) &^ (filterLineWordCount - 1)
	return f[first+filterLineWordCount-1] == computeLineChecksum(f[first:], first, bucketHash)
}
