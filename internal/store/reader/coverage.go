package reader

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

const (
	encodedRangeBytes = 8
	wordBits          = 64
)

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

// explainDelay returns why the store is about to serve sequence, or nil. c may be nil.
func (c *storeCoverage) explainDelay(sequence chain.Sequence) error {
	if c == nil {
		return nil
	}
	if c[index.PartUnstitched].findRunEnd(sequence) != 0 {
		return errUnmarked
	}
	unindexed := c[index.PartUnindexed]
	if unindexed.findRunEnd(sequence) != 0 && unindexed.countRanges() <= index.MaxAwaitedSegments {
		return errUnindexed
	}
	return nil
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
	// fullWords has a bit for each aligned range that is covered entirely, from the index firstWord × wordBits on.
	fullWords []uint64
	firstWord int
	// partialRanges has the other covered ledgers. Each element is within one aligned range.
	partialRanges []chain.Range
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
	if len(c.ranges) > 0 {
		c.firstWord = size.Index(c.ranges[0].First) / wordBits
		c.fullWords = make([]uint64, size.Index(previous)/wordBits+1-c.firstWord)
	}
	for _, ledgers := range c.ranges {
		for i := size.Index(ledgers.First); i <= size.Index(ledgers.Last); i++ {
			if aligned := size.Range(i); ledgers.Covers(aligned) {
				c.fullWords[i/wordBits-c.firstWord] |= 1 << (i % wordBits)
			} else {
				c.partialRanges = append(c.partialRanges, intersectRanges(ledgers, aligned))
			}
		}
	}
	return c, nil
}

func intersectRanges(a, b chain.Range) chain.Range {
	return chain.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// countRanges returns the number of aligned ranges that c covers entirely, plus that of its partial ranges.
func (c *coverage) countRanges() int {
	count := len(c.partialRanges)
	for _, word := range c.fullWords {
		count += bits.OnesCount64(word)
	}
	return count
}

// findRunEnd returns the last ledger of the covered run that contains sequence, or 0.
func (c *coverage) findRunEnd(sequence chain.Sequence) chain.Sequence {
	i := sort.Search(len(c.ranges), func(i int) bool { return c.ranges[i].Last >= sequence })
	if i == len(c.ranges) || c.ranges[i].First > sequence {
		return 0
	}
	return c.ranges[i].Last
}

// coverageUnion is the ledgers that any of several coverages has. Each is merged once.
type coverageUnion struct {
	size chain.SegmentSize
	// fullWords and firstWord are as in a coverage. Ranges outside of the words up to lastWord are ignored.
	fullWords           []uint64
	firstWord, lastWord int
	partialRanges       []chain.Range
}

// newCoverageUnion returns an empty union for the ledgers within a range.
func newCoverageUnion(within chain.Range, size chain.SegmentSize) *coverageUnion {
	return &coverageUnion{size: size, firstWord: size.Index(within.First) / wordBits, lastWord: size.Index(within.Last) / wordBits}
}

func (u *coverageUnion) addParts(parts []*coverage) {
	for _, part := range parts {
		u.partialRanges = append(u.partialRanges, part.partialRanges...)
		first, end := max(part.firstWord, u.firstWord), min(part.firstWord+len(part.fullWords), u.lastWord+1)
		if first >= end {
			continue
		}
		u.fullWords = append(u.fullWords, make([]uint64, max(end-u.firstWord-len(u.fullWords), 0))...)
		target := u.fullWords[first-u.firstWord : end-u.firstWord]
		for i, word := range part.fullWords[first-part.firstWord:][:len(target)] {
			target[i] |= word
		}
	}
}

// findIncompleteRange returns the lowest index from start on of an aligned range that no one coverage has entirely.
func (u *coverageUnion) findIncompleteRange(start int) int {
	for word := start/wordBits - u.firstWord; word >= 0 && word < len(u.fullWords); word++ {
		if missing := ^u.fullWords[word] >> (start % wordBits); missing != 0 {
			return start + bits.TrailingZeros64(missing)
		}
		start += wordBits - start%wordBits
	}
	return start
}

// findGap returns the first ledger of within that u lacks, or 0.
func (u *coverageUnion) findGap(within chain.Range) chain.Sequence {
	for next := max(within.First, 1); next <= within.Last; {
		end := chain.Sequence(0) // of a covered range that contains next
		if incomplete := u.findIncompleteRange(u.size.Index(next)); incomplete > u.size.Index(next) {
			end = u.size.Range(incomplete - 1).Last
		}
		for _, ledgers := range u.partialRanges {
			if ledgers.Contains(next) {
				end = max(end, ledgers.Last)
			}
		}
		switch end {
		case 0:
			return next
		case math.MaxUint32:
			return 0
		}
		next = end + 1
	}
	return 0
}

// findLastGap returns the last ledger of within that u lacks, or 0.
func (u *coverageUnion) findLastGap(within chain.Range) chain.Sequence {
	low, high := max(within.First, 1)-1, within.Last // The result is in low..high, and low stands for none.
	for low < high {
		middle := high - (high-low)/2
		if u.findGap(chain.Range{First: middle, Last: within.Last}) == 0 {
			high = middle - 1
		} else {
			low = middle
		}
	}
	if low < within.First {
		return 0
	}
	return low
}
