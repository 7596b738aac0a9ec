package index

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// An entry counts only while its own segment is a stitched member of the Index. An entry names a ledger, not a segment, and stays in
// its file after the segment has left. Two rules attribute it:
//
//   - The segments that one run lists do not overlap, so each ledger of the run has one segment. See groupDisjointRuns.
//   - Every read of a run accepts only the ledgers of the segments that this run owns, whatever other runs cover. See runView.

// ownedLedgers is the ranges of the segments that Index.segments maps to one run. Index.mutex guards it.
type ownedLedgers struct{ stitched, unstitched rangeMultiset }

func (o *ownedLedgers) selectOwned(isUnstitched bool) *rangeMultiset {
	if isUnstitched {
		return &o.unstitched
	}
	return &o.stitched
}

func (o *ownedLedgers) countOwned() int { return len(o.stitched.sorted) + len(o.unstitched.sorted) }

// computeOwned returns the ledgers of both the stitched and the unstitched segments.
func (o *ownedLedgers) computeOwned() *CoveragePart {
	owned := rangeMultiset{sorted: slices.Concat(o.stitched.sorted, o.unstitched.sorted)}
	slices.SortFunc(owned.sorted, compareRanges)
	return owned.getUnion()
}

// runView is a run as a Snapshot has it.
type runView struct {
	*run
	stitchedLedgers, unstitchedLedgers *CoveragePart
}

// newRunView requires Index.mutex.
func newRunView(source *run) runView {
	return runView{source, source.stitched.getUnion(), source.unstitched.getUnion()}
}

// isValidLedger reports whether the entries that the run has for ledger count.
func (v runView) isValidLedger(ledger chain.Sequence) bool { return v.stitchedLedgers.contains(ledger) }

// groupDisjointRuns puts each of runs into the first group in which it overlaps no other. It requires Index.mutex.
func groupDisjointRuns(runs []*run) (groups [][]*run) {
	owned := make(map[*run]*CoveragePart, len(runs))
	for _, current := range runs {
		owned[current] = current.computeOwned()
		groupIndex := slices.IndexFunc(groups, func(group []*run) bool {
			return !slices.ContainsFunc(group, func(other *run) bool { return owned[current].overlaps(owned[other]) })
		})
		if groupIndex < 0 {
			groupIndex = len(groups)
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], current)
	}
	return groups
}

func (p *CoveragePart) overlaps(other *CoveragePart) bool {
	for left, right := p.Ranges, other.Ranges; len(left) > 0 && len(right) > 0; {
		switch {
		case left[0].Last < right[0].First:
			left = left[1:]
		case right[0].Last < left[0].First:
			right = right[1:]
		default:
			return true
		}
	}
	return false
}
