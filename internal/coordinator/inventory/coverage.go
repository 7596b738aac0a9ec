package inventory

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/stellar/chain"
)

// Requirement is what a segment's copies must satisfy to count.
type Requirement int

// Requirements, from weakest to strongest.
const (
	// Existing is one copy on a store that is not lost.
	Existing Requirement = iota
	// Readable is one copy on a connected store.
	Readable
	// Durable is Readable, with all replicas on stores that are neither lost nor leaving.
	Durable
	// Replicated is all replicas on connected stores that are not draining.
	Replicated
)

type copyCounts struct {
	existing, readable int
	// durable counts the existing copies on stores that are not leaving.
	durable int
	// retained counts the existing copies, and replicated the readable ones, on stores that are not draining.
	retained, replicated int
}

func (s *Segment) countCopies() copyCounts {
	var counts copyCounts
	for _, store := range s.holders {
		if store.Condition == Lost {
			continue
		}
		counts.existing++
		if !store.isLeaving {
			counts.durable++
		}
		if !store.Draining {
			counts.retained++
		}
		if store.Condition == Connected {
			counts.readable++
			if !store.Draining {
				counts.replicated++
			}
		}
	}
	return counts
}

func (t *Table) meetsRequirement(segment *Segment, requirement Requirement) bool {
	counts := segment.countCopies()
	switch requirement {
	case Existing:
		return counts.existing > 0
	case Readable:
		return counts.readable > 0
	case Durable:
		return counts.readable > 0 && counts.durable >= t.replicas
	default:
		return counts.replicated >= t.replicas
	}
}

// FindChain returns adjacent segments that meet requirement and reach as far as
// possible from the start of the aligned range with the given index. Among
// equally long chains it prefers long segments, so a full segment supersedes
// short ones.
func (t *Table) FindChain(index int, requirement Requirement) []*Segment {
	return t.FindMatchingChain(index, func(segment *Segment) bool { return t.meetsRequirement(segment, requirement) })
}

// FindStitchableChain is FindChain for the segments for which IsStitchable is true.
func (t *Table) FindStitchableChain(index int, watermark chain.Sequence) []*Segment {
	return t.FindMatchingChain(index, func(segment *Segment) bool { return t.IsStitchable(segment, watermark) })
}

// IsStitchable applies the requirement Durable above watermark and Readable up to it.
// The segments up to it were durable once, and a replica may be on an Unknown store.
func (t *Table) IsStitchable(segment *Segment, watermark chain.Sequence) bool {
	if t.meetsRequirement(segment, Durable) {
		return true
	}
	return segment.Range.Last <= watermark && t.meetsRequirement(segment, Readable)
}

// FindMatchingChain is FindChain for the segments that isEligible accepts.
func (t *Table) FindMatchingChain(index int, isEligible func(*Segment) bool) []*Segment {
	segments := t.getSegments(index)
	if len(segments) == 0 {
		return nil
	}
	aligned := t.size.Range(index)
	if segmentIndex, found := t.findSegment(aligned); found && isEligible(segments[segmentIndex]) {
		return segments[segmentIndex : segmentIndex+1 : segmentIndex+1]
	}
	endingAt := map[chain.Sequence]*Segment{}
	last := aligned.First - 1
	for _, segment := range segments {
		connected := segment.Range.First == aligned.First || endingAt[segment.Range.First-1] != nil
		if connected && endingAt[segment.Range.Last] == nil && isEligible(segment) {
			endingAt[segment.Range.Last] = segment
			last = max(last, segment.Range.Last)
		}
	}
	var path []*Segment
	for ; last >= aligned.First; last = endingAt[last].Range.First - 1 {
		path = append(path, endingAt[last])
	}
	slices.Reverse(path)
	return path
}

// GetCoverage returns the last ledger of FindChain, or the ledger before the
// aligned range, and whether the chain is one full segment.
func (t *Table) GetCoverage(index int, requirement Requirement) (last chain.Sequence, full bool) {
	return t.measureChain(index, t.FindChain(index, requirement))
}

// GetAwaitedCoverage is GetCoverage for the segments that need no replay. It is that of Existing, less the
// segments above stitched that only overdue stores hold: the watermark would wait for those until the stores are Lost.
func (t *Table) GetAwaitedCoverage(index int, stitched chain.Sequence) (last chain.Sequence, full bool) {
	return t.measureChain(index, t.FindMatchingChain(index, func(segment *Segment) bool {
		return slices.ContainsFunc(segment.holders, func(store *Store) bool {
			return store.Condition != Lost && (!store.isOverdue || segment.Range.Last <= stitched)
		})
	}))
}

func (t *Table) measureChain(index int, path []*Segment) (last chain.Sequence, full bool) {
	if len(path) == 0 {
		return t.size.Range(index).First - 1, false
	}
	return path[len(path)-1].Range.Last, t.size.IsFull(path[0].Range)
}

// CountUnderReplicated returns the number of aligned ranges whose existing
// ledgers lack a connected replica.
func (t *Table) CountUnderReplicated() int { return int(t.findUnderReplicated().GetCardinality()) }

// findUnderReplicated examines only the ranges that have changed since its last call.
func (t *Table) findUnderReplicated() *roaring.Bitmap {
	for index := range roaring.Values(t.uncounted) {
		existing, _ := t.GetCoverage(int(index), Existing)
		if replicated, _ := t.GetCoverage(int(index), Replicated); replicated < existing {
			t.underReplicated.Add(index)
		} else {
			t.underReplicated.Remove(index)
		}
		t.countPlacement(index)
	}
	t.uncounted.Clear()
	return t.underReplicated
}

// IsDispensable reports whether every range of which store has a copy has all
// its replicas on other stores, and one of them was verified since the drain began.
func (t *Table) IsDispensable(store *Store) bool {
	// Until its inventory arrives, the ranges to verify are unknown.
	if store.Condition == Unknown {
		return false
	}
	// A store that is away may hold more than the table knows.
	if store.Condition != Connected && !t.findUnderReplicated().IsEmpty() {
		return false
	}
	for index := range roaring.Values(roaring.Or(t.findUnderReplicated(), t.drainsToVerify)) {
		if slices.ContainsFunc(t.ranges[index], func(segment *Segment) bool { return slices.Contains(segment.holders, store) }) {
			return false
		}
	}
	return store.Condition != Connected || !t.isNeededForZones(store)
}

// isNeededForZones reports whether store has a segment whose other copies share a zone until a move that is under way has ended.
func (t *Table) isNeededForZones(store *Store) bool {
	for index := range roaring.Values(&t.counts.sharingZone) {
		if slices.ContainsFunc(t.ranges[index], func(segment *Segment) bool {
			return slices.Contains(segment.holders, store) && segment.group != nil && !segment.isPlaced()
		}) {
			return true
		}
	}
	return false
}
