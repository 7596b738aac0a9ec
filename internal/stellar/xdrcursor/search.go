package xdrcursor

import (
	"encoding/binary"
	"math/bits"
)

const (
	patternBytes   = 32
	wordBytes      = 8
	alignmentBytes = 4
	// An aligned pattern has wordsPerPattern aligned words, exactly one of which starts at a multiple of strideBytes.
	wordsPerPattern = (patternBytes-wordBytes)/alignmentBytes + 1
	strideBytes     = wordsPerPattern * alignmentBytes

	// wordHashBits makes a wordFilter 16 KiB, which stays in the first-level cache.
	wordHashBits = 17
)

// wordFilter has a bit for each result of hashWord.
type wordFilter [1 << wordHashBits / 64]uint64

func hashWord(content []byte) uint64 {
	return binary.LittleEndian.Uint64(content) * 0x9e3779b97f4a7c15 >> (64 - wordHashBits)
}

// findSample returns the first of offset, offset+strideBytes and so on at which content has a word of f, or -1.
func (f *wordFilter) findSample(content []byte, offset int) int {
	for ; offset+wordBytes <= len(content); offset += strideBytes {
		if hash := hashWord(content[offset : offset+wordBytes]); f[hash/64]&(1<<(hash%64)) != 0 {
			return offset
		}
	}
	return -1
}

// VisitOccurrences calls visit for each occurrence of each of patterns, such as hashes and
// public keys, at a multiple of 4 bytes in content. It reads one word in strideBytes.
func VisitOccurrences(content []byte, patterns [][patternBytes]byte, visit func(patternIndex, offset int)) {
	var filter wordFilter
	// The words of all patterns form a chained hash table. A link is 1 plus the index of a word, or 0.
	nextLinks := make([]uint32, wordsPerPattern*len(patterns))
	firstLinks := make([]uint32, 1<<bits.Len(uint(len(nextLinks))))
	slotMask := uint64(len(firstLinks) - 1)
	for wordIndex := range nextLinks {
		hash := hashWord(patterns[wordIndex/wordsPerPattern][wordIndex%wordsPerPattern*alignmentBytes:])
		filter[hash/64] |= 1 << (hash % 64)
		nextLinks[wordIndex], firstLinks[hash&slotMask] = firstLinks[hash&slotMask], uint32(wordIndex+1)
	}
	for sample := filter.findSample(content, 0); sample >= 0; sample = filter.findSample(content, sample+strideBytes) {
		for link := firstLinks[hashWord(content[sample:])&slotMask]; link != 0; link = nextLinks[link-1] {
			patternIndex, offset := int(link-1)/wordsPerPattern, sample-int(link-1)%wordsPerPattern*alignmentBytes
			if offset >= 0 && offset+patternBytes <= len(content) && [patternBytes]byte(content[offset:]) == patterns[patternIndex] {
				visit(patternIndex, offset)
			}
		}
	}
}
