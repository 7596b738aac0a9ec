package index

import (
	"cmp"
	"slices"
	"sort"

	"ledgersync/internal/stellar/chain"
)

// coverage is a multiset of ledger ranges, which may overlap.
type coverage struct {
	sorted []chain.Range
}

func compareRanges(a, b chain.Range) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
}

func newCoverage(segments []SegmentID) coverage {
	sorted := make([]chain.Range, len(segments))
	for i, id := range segments {
		sorted[i] = id.Range
	}
	slices.SortFunc(sorted, compareRanges)
	return coverage{sorted: sorted}
}

func (c *coverage) add(ledgers chain.Range) {
	position, _ := slices.BinarySearchFunc(c.sorted, ledgers, compareRanges)
	c.sorted = slices.Insert(c.sorted, position, ledgers)
}

func (c *coverage) remove(ledgers chain.Range) {
	if position, isFound := slices.BinarySearchFunc(c.sorted, ledgers, compareRanges); isFound {
		c.sorted = slices.Delete(c.sorted, position, position+1)
	}
}

// rangeSet is ascending ranges that neither overlap nor touch.
type rangeSet []chain.Range

func (c coverage) computeUnion() rangeSet {
	var union rangeSet
	for _, ledgers := range c.sorted {
		if last := len(union) - 1; last >= 0 && uint64(ledgers.First) <= uint64(union[last].Last)+1 {
			union[last].Last = max(union[last].Last, ledgers.Last)
		} else {
			union = append(union, ledgers)
		}
	}
	return union
}

func (s rangeSet) contains(sequence chain.Sequence) bool {
	position := sort.Search(len(s), func(i int) bool { return s[i].Last >= sequence })
	return position < len(s) && s[position].First <= sequence
}
