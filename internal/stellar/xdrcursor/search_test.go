package xdrcursor_test

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"testing"

	"ledgersync/internal/stellar/xdrcursor"
)

func TestVisitOccurrencesFindsEachAlignedOccurrenceOnce(t *testing.T) {
	hash := sha256.Sum256(nil)
	patterns := [][32]byte{hash, {}, hash, {31: 1}} // the zeros overlap themselves
	for prefixBytes := range 64 {
		content := bytes.Join([][]byte{make([]byte, prefixBytes), hash[:], hash[:28], make([]byte, 31), {1}, hash[:]}, nil)
		expected, actual := map[[2]int]int{}, map[[2]int]int{}
		for patternIndex, pattern := range patterns {
			for offset := 0; offset < len(content); offset += 4 {
				if bytes.HasPrefix(content[offset:], pattern[:]) {
					expected[[2]int{patternIndex, offset}] = 1
				}
			}
		}
		xdrcursor.VisitOccurrences(content, patterns, func(patternIndex, offset int) { actual[[2]int{patternIndex, offset}]++ })
		if !maps.Equal(actual, expected) {
			t.Fatalf("prefix of %d bytes: expected patterns and offsets %v, actual %v", prefixBytes, expected, actual)
		}
	}
}
