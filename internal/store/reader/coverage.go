package reader

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

const encodedRangeBytes = 8

// storeCoverage is the index.Coverage of one store. It is immutable.
type storeCoverage [index.PartCount]*coverage

func (c *storeCoverage) getVersions() (versions [index.PartCount]uint64) {
	for i, part := range c {
		versions[i] = part.version
	}
	return versions
}

// update returns the coverage with versions. It parses the parts that c, which may be nil, lacks.
func (c *storeCoverage) update(versions [index.PartCount]uint64, encoded [index.PartCount][]byte, size chain.SegmentSize) (_ *storeCoverage, err error) {
	var updated storeCoverage
	for i := range updated {
		if c != nil && c[i].version == versions[i] {
			updated[i] = c[i]
		} else if updated[i], err = parseCoverage(encoded[i], size); err != nil {
			return nil, err
		}
	}
	return &updated, nil
}

func (c *storeCoverage) contains(sequence chain.Sequence) bool {
	return slices.ContainsFunc(c[:], func(part *coverage) bool { return part.findRunEnd(sequence) != 0 })
}

// hasUnstitched reports whether the store holds sequence in a segment that it has not marked as stitched. c may be nil.
func (c *storeCoverage) hasUnstitched(sequence chain.Sequence) bool {
	return c != nil && c[index.PartUnstitched].findRunEnd(sequence) != 0
}

// versionedSearch is implemented by a request that runs of older key rules may answer.
type versionedSearch interface {
	// getMinRulesVersion returns the highest index.Key.GetMinRulesVersion of its keys.
	getMinRulesVersion() uint32
}

func (r *findHashRequest) getMinRulesVersion() uint32 {
	return index.NewTransactionKey(r.Hash).GetMinRulesVersion()
}

func (r *searchRequest) getMinRulesVersion() uint32 {
	version := uint32(1)
	for _, key := range r.Keys {
		version = max(version, key.GetMinRulesVersion())
	}
	return version
}

// countValidParts returns how many of the first parts of a storeCoverage count for a search with request.
func countValidParts(request any) int {
	if search, isVersioned := request.(versionedSearch); isVersioned {
		return index.CountValidParts(search.getMinRulesVersion())
	}
	return index.CountValidParts(index.KeyRulesVersion)
}

// coverage is one part of a storeCoverage. It is immutable.
type coverage struct {
	// version is a hash of the content, so it stays valid across restarts. It is never zero.
	version uint64
	encoded []byte
	ranges  []chain.Range // ascending and disjoint
	// fullRanges holds the index of each aligned range that is covered entirely.
	fullRanges *roaring.Bitmap
}

func encodeRanges(ranges []chain.Range) []byte {
	encoded := make([]byte, 0, len(ranges)*encodedRangeBytes)
	for _, ledgers := range ranges {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(ledgers.First))
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(ledgers.Last))
	}
	return encoded
}

func parseCoverage(encoded []byte, size chain.SegmentSize) (*coverage, error) {
	if len(encoded)%encodedRangeBytes != 0 {
		return nil, fmt.Errorf("coverage has %d bytes, expected a multiple of %d", len(encoded), encodedRangeBytes)
	}
	c := &coverage{version: xxhash.Sum64(encoded) | 1, encoded: encoded, ranges: make([]chain.Range, len(encoded)/encodedRangeBytes)}
	var previous chain.Sequence
	for i := range c.ranges {
		fields := encoded[i*encodedRangeBytes:]
		ledgers := chain.Range{First: chain.Sequence(binary.LittleEndian.Uint32(fields)), Last: chain.Sequence(binary.LittleEndian.Uint32(fields[4:]))}
		if ledgers.First <= previous || ledgers.Last < ledgers.First {
			return nil, fmt.Errorf("coverage range %s is empty or not after ledger %d", ledgers, previous)
		}
		c.ranges[i], previous = ledgers, ledgers.Last
	}
	c.fullRanges = roaring.New()
	for _, ledgers := range c.ranges {
		for i := size.Index(ledgers.First); i <= size.Index(ledgers.Last); i++ {
			if ledgers.Covers(size.Range(i)) {
				c.fullRanges.AddInt(i)
			}
		}
	}
	return c, nil
}

// findRunEnd returns the last ledger of the covered run that contains sequence, or 0.
func (c *coverage) findRunEnd(sequence chain.Sequence) chain.Sequence {
	i := sort.Search(len(c.ranges), func(i int) bool { return c.ranges[i].Last >= sequence })
	if i == len(c.ranges) || c.ranges[i].First > sequence {
		return 0
	}
	return c.ranges[i].Last
}

// findGap returns the first ledger of within that none of coverages has, or 0.
func findGap(coverages []*coverage, within chain.Range, size chain.SegmentSize) chain.Sequence {
	if within.First = max(within.First, 1); within.Last < within.First {
		return 0
	}
	fullRanges := make([]*roaring.Bitmap, len(coverages))
	for i, c := range coverages {
		fullRanges[i] = c.fullRanges
	}
	partial := roaring.FastOr(fullRanges...)
	partial.Flip(0, uint64(size.Index(within.Last))+1)
	iterator := partial.Iterator()
	iterator.AdvanceIfNeeded(uint32(size.Index(within.First)))
	for iterator.HasNext() {
		aligned := size.Range(int(iterator.Next()))
		if aligned.First > within.Last {
			break
		}
		for next := uint64(max(aligned.First, within.First)); next <= uint64(min(aligned.Last, within.Last)); {
			var end chain.Sequence
			for _, c := range coverages {
				end = max(end, c.findRunEnd(chain.Sequence(next)))
			}
			if end == 0 {
				return chain.Sequence(next)
			}
			next = uint64(end) + 1
		}
	}
	return 0
}
