package reader

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/wire/protocol"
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
		within := chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)}
		union := mergeCoverages(coverages, within, size)
		if actual := union.findGap(within); actual != expected {
			t.Fatalf("gap in %s of %v: expected %d, actual %d", within, ranges, expected, actual)
		}
		for sequence := within.First; sequence <= within.Last; sequence++ {
			if !isCovered[sequence] {
				expected = sequence
			}
		}
		if actual := union.findLastGap(within); actual != expected {
			t.Fatalf("last gap in %s of %v: expected %d, actual %d", within, ranges, expected, actual)
		}
	})
}

func mergeCoverages(coverages []*coverage, within chain.Range, size chain.SegmentSize) *coverageUnion {
	union := newCoverageUnion(within, size)
	union.addParts(coverages)
	return union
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
			if gap := mergeCoverages([]*coverage{parsed}, ledgers, 4096).findGap(ledgers); gap != 0 {
				t.Fatalf("covered range %s has a gap at %d", ledgers, gap)
			}
		}
	})
}

// newTestPeers returns peers in a ring, in which each segment is on two neighbors.
func newTestPeers(peerCount, segmentCount int, size chain.SegmentSize) []*peer {
	ranges, peers := make([][]chain.Range, peerCount), make([]*peer, peerCount)
	for i := range segmentCount {
		for _, holder := range []int{i % peerCount, (i + 1) % peerCount} {
			ranges[holder] = append(ranges[holder], size.Range(i))
		}
	}
	for i := range peers {
		peers[i] = &peer{Member: protocol.Member{Name: fmt.Sprint("store-", i)}}
		covered, _ := (*storeCoverage)(nil).update([index.PartCount]uint64{}, [index.PartCount][]byte{encodeRanges(ranges[i])}, size)
		peers[i].coverage.Store(covered)
		peers[i].isConnected.Store(true)
	}
	return peers
}

func TestPlanCoversEverySegmentWithFewHealthyPeers(t *testing.T) {
	const peerCount, segmentCount, size = 48, 1000, 64
	peers, within := newTestPeers(peerCount, segmentCount, size), chain.Range{First: 1, Last: segmentCount*size - 1}
	peers[7].failedAt.Store(new(time.Now().Add(time.Hour)))
	peers[20].isConnected.Store(false)
	planCounts := map[*peer]int{}
	for i, own := range peers {
		selected := selectCover(own.coverage.Load(), slices.Delete(slices.Clone(peers), i, i+1), own.Name, size)
		union := mergeCoverages(own.coverage.Load()[:], within, size)
		for _, current := range selected {
			union.addParts(current.coverage.Load()[:])
			planCounts[current]++
		}
		if gap := union.findGap(within); gap != 0 || len(selected) > peerCount*2/3 {
			t.Fatalf("%s: %d peers leave a gap at %d", own.Name, len(selected), gap)
		}
	}
	if len(planCounts) != peerCount-2 || planCounts[peers[7]]+planCounts[peers[20]] != 0 {
		t.Errorf("expected every healthy peer and no other in some plan, actual %d peers", len(planCounts))
	}
}

// BenchmarkFindGap checks the coverage after each reply of a search of 65M ledgers on 64 stores.
func BenchmarkFindGap(b *testing.B) {
	const segmentCount, size = 254_000, chain.DefaultSegmentSize
	peers, within := newTestPeers(64, segmentCount, size), chain.Range{First: 1, Last: size.Range(segmentCount - 1).Last}
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			union, gap := newCoverageUnion(within, size), within.First
			for _, current := range peers {
				union.addParts(current.coverage.Load()[:])
				gap = union.findGap(within)
			}
			if gap != 0 {
				b.Fatalf("unexpected gap at %d", gap)
			}
		}
	})
	b.Run("plan", func(b *testing.B) {
		for b.Loop() {
			selectCover(nil, peers, "store", size)
		}
	})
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

func TestSearchOfOneLedgerAsksOnlyItsHoldersWhileAPeerFails(t *testing.T) {
	const size = 64
	r, local, peers := new(Reader), &localStore{segmentSize: size}, newTestPeers(48, 1000, size)
	planned := selectCover(nil, peers, "", size)
	r.plans.current.Store(&searchPlan{peers: planned, endTime: time.Now().Add(time.Hour)})
	planned[0].failedAt.Store(new(time.Now().Add(time.Hour)))
	for i := range 48 {
		ledger := local.segmentSize.Range(i).Last
		stages := r.planSearch(local, peers, nil, chain.Range{First: ledger, Last: ledger})
		holders := slices.Concat(stages[:len(stages)-1]...)
		if len(holders) != 2 || !slices.ContainsFunc(stages[0], (*peer).isHealthy) || len(stages[len(stages)-1]) != 46 {
			t.Errorf("ledger %d: expected a healthy holder first, and the 46 others last; actual %d holders", ledger, len(holders))
		}
	}
}
