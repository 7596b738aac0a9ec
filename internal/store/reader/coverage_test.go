package reader

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

func TestFindGapAgreesWithALedgerScan(t *testing.T) {
	const size, lastLedger = 64, 64 * 200
	rapid.Check(t, func(t *rapid.T) {
		// Each piece of the chain goes to a subset of three stores, which is rarely empty.
		var ranges [3][]chain.Range
		isCovered := make([]bool, lastLedger+2)
		for first := chain.Sequence(1); first <= lastLedger; {
			last := min(first+chain.Sequence(rapid.IntRange(0, 6000).Draw(t, "length")), lastLedger)
			if rapid.Bool().Draw(t, "isAligned") {
				last = min(last.Checkpoint(), lastLedger)
			}
			holders := 7 - rapid.IntRange(0, 7).Draw(t, "absent")
			for i := range ranges {
				if holders>>i&1 == 1 {
					ranges[i] = append(ranges[i], chain.Range{First: first, Last: last})
				}
			}
			for ; first <= last; first++ {
				isCovered[first] = holders != 0
			}
		}
		var coverages []*coverage
		for _, held := range ranges {
			parsed, err := parseCoverage(encodeRanges(held), size)
			if err != nil {
				t.Fatal(err)
			}
			coverages = append(coverages, parsed)
		}
		first := rapid.IntRange(1, lastLedger).Draw(t, "first")
		last := lastLedger + 1 - rapid.IntRange(0, lastLedger+2-first).Draw(t, "margin")
		var expected chain.Sequence
		if offset := slices.Index(isCovered[first:last+1], false); offset >= 0 {
			expected = chain.Sequence(first + offset)
		}
		if actual := findGap(coverages, chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)}, size); actual != expected {
			t.Fatalf("gap in %d..%d of %v: expected %d, actual %d", first, last, ranges, expected, actual)
		}
	})
}

func FuzzParseCoverage(f *testing.F) {
	f.Add(encodeRanges([]chain.Range{{First: 1, Last: 70}, {First: 128, Last: math.MaxUint32}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := parseCoverage(encoded, 4096)
		if err != nil {
			return
		}
		if !bytes.Equal(encodeRanges(parsed.ranges), encoded) {
			t.Fatalf("ranges %v do not encode to the input", parsed.ranges)
		}
		for _, ledgers := range parsed.ranges {
			if gap := findGap([]*coverage{parsed}, ledgers, 4096); gap != 0 {
				t.Fatalf("covered range %s has a gap at %d", ledgers, gap)
			}
		}
	})
}

// BenchmarkFindGap proves the coverage of 48M ledgers on 16 stores with two replicas.
func BenchmarkFindGap(b *testing.B) {
	const segmentCount, size = 187_500, chain.DefaultSegmentSize
	var ranges [16][]chain.Range
	for i := range segmentCount {
		ranges[i%16], ranges[(i+5)%16] = append(ranges[i%16], size.Range(i)), append(ranges[(i+5)%16], size.Range(i))
	}
	coverages := make([]*coverage, len(ranges))
	for i := range ranges {
		coverages[i], _ = parseCoverage(encodeRanges(ranges[i]), size)
	}
	for b.Loop() {
		if findGap(coverages, chain.Range{First: 1, Last: size.Range(segmentCount - 1).Last}, size) != 0 {
			b.Fatal("unexpected gap")
		}
	}
}

func TestLedgerCacheStaysWithinItsCapacity(t *testing.T) {
	const capacityBytes, ledgerBytes = 1 << 20, 10_000
	cache := newLedgerCache(capacityBytes)
	for sequence := range chain.Sequence(1000) {
		cache.add(&Ledger{Ledger: chain.Ledger{Sequence: sequence, Meta: make([]byte, ledgerBytes)}})
		if cache.get(0) == nil {
			t.Fatalf("the most used ledger was evicted by ledger %d", sequence)
		}
	}
	var cachedBytes int
	for sequence := range chain.Sequence(1000) {
		if cache.get(sequence) != nil {
			cachedBytes += ledgerBytes
		}
	}
	if cachedBytes > capacityBytes || cachedBytes < capacityBytes/2 {
		t.Fatalf("cache holds %d bytes, capacity %d", cachedBytes, capacityBytes)
	}
}
