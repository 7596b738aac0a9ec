package index

import (
	"cmp"
	"slices"
	"sort"

	"ledgersync/internal/stellar/chain"
)

// recentLedgerCount is the step by which the boundary between the history and the recent coverage advances.
const recentLedgerCount = 1 << 14

// CoveragePart is an immutable part of the ledgers that a Snapshot covers. Snapshots
// share a part while its segments do not change, so callers may cache by its address.
type CoveragePart struct {
	// Ranges is ascending ranges that neither overlap nor touch.
	Ranges []chain.Range
}

// The indexes of the parts of Coverage.
const (
	// PartHistory changes only during a sync or a repair.
	PartHistory = iota
	// PartRecent holds the highest ledgers, so it is all that a new ledger at the tip changes.
	PartRecent
	// PartRules3, PartRules2 and PartRules1 are indexed under those older key rules. See CountValidParts.
	PartRules3
	PartRules2
	PartRules1
	// PartUnstitched may not have the node's content, so searches ignore it. Only SearchBucket can include it.
	PartUnstitched
	// PartUnindexed awaits Options.LoadRun.
	PartUnindexed
	// PartCount is the number of parts.
	PartCount
)

// CountValidParts returns how many of the first parts prove a miss for a key whose Key.GetMinRulesVersion is minRulesVersion.
func CountValidParts(minRulesVersion uint32) int {
	return PartRules3 + KeyRulesVersion - int(minRulesVersion)
}

// Coverage is the ledgers of the segments of a Snapshot. Its parts may overlap.
type Coverage [PartCount]*CoveragePart

func (p *CoveragePart) contains(sequence chain.Sequence) bool {
	index := sort.Search(len(p.Ranges), func(i int) bool { return p.Ranges[i].Last >= sequence })
	return index < len(p.Ranges) && p.Ranges[index].First <= sequence
}

// rangeMultiset is ledger ranges, which may overlap.
type rangeMultiset struct {
	sorted []chain.Range
	union  *CoveragePart // nil after a change
}

func compareRanges(a, b chain.Range) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
}

func compareSegments(a, b SegmentID) int { return compareRanges(a.Range, b.Range) }

func (m *rangeMultiset) add(ledgers chain.Range) {
	index, _ := slices.BinarySearchFunc(m.sorted, ledgers, compareRanges)
	m.sorted, m.union = slices.Insert(m.sorted, index, ledgers), nil
}

func (m *rangeMultiset) remove(ledgers chain.Range) {
	if index, isFound := slices.BinarySearchFunc(m.sorted, ledgers, compareRanges); isFound {
		m.sorted, m.union = slices.Delete(m.sorted, index, index+1), nil
	}
}

func (m *rangeMultiset) getUnion() *CoveragePart {
	if m.union != nil {
		return m.union
	}
	var union []chain.Range
	for _, ledgers := range m.sorted {
		if last := len(union) - 1; last >= 0 && uint64(ledgers.First) <= uint64(union[last].Last)+1 {
			union[last].Last = max(union[last].Last, ledgers.Last)
		} else {
			union = append(union, ledgers)
		}
	}
	m.union = &CoveragePart{Ranges: union}
	return m.union
}

// coverageTable holds the ranges of the segments. It also keeps those of each run.
type coverageTable struct {
	parts       [PartCount]rangeMultiset
	recentStart chain.Sequence // a current range that starts below it is in PartHistory
}

func (t *coverageTable) selectPart(ledgers chain.Range, owner *run, isUnstitched bool) *rangeMultiset {
	switch {
	case owner == nil:
		return &t.parts[PartUnindexed]
	case isUnstitched:
		return &t.parts[PartUnstitched]
	case owner.isOutdated():
		return &t.parts[min(CountValidParts(owner.rulesVersion)-1, PartRules1)]
	case ledgers.First < t.recentStart:
		return &t.parts[PartHistory]
	}
	return &t.parts[PartRecent]
}

// add takes a nil owner for a segment without a run.
func (t *coverageTable) add(ledgers chain.Range, owner *run, isUnstitched bool) {
	// The boundary stays one step behind, because short segments are replaced after the tip has passed them.
	if start := (max(ledgers.First/recentLedgerCount, 1) - 1) * recentLedgerCount; start > t.recentStart && !isUnstitched {
		history, recent := &t.parts[PartHistory], &t.parts[PartRecent]
		count, _ := slices.BinarySearchFunc(recent.sorted, chain.Range{First: start}, compareRanges)
		*history = rangeMultiset{sorted: append(history.sorted, recent.sorted[:count]...)}
		*recent = rangeMultiset{sorted: recent.sorted[count:]}
		t.recentStart = start
	}
	t.selectPart(ledgers, owner, isUnstitched).add(ledgers)
	if owner != nil {
		owner.selectOwned(isUnstitched).add(ledgers)
	}
}

func (t *coverageTable) remove(ledgers chain.Range, owner *run, isUnstitched bool) {
	t.selectPart(ledgers, owner, isUnstitched).remove(ledgers)
	if owner != nil {
		owner.selectOwned(isUnstitched).remove(ledgers)
	}
}

func (t *coverageTable) getCoverage() (coverage Coverage) {
	for i := range t.parts {
		coverage[i] = t.parts[i].getUnion()
	}
	return coverage
}

// SetStitched moves a segment out of or into PartUnstitched. It may precede Add. By default a segment is stitched.
func (x *Index) SetStitched(id SegmentID, isStitched bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if owner, isMember := x.segments[id]; isMember && x.ctx.Err() == nil {
		x.coverage.remove(id.Range, owner, x.unstitched[id])
		x.coverage.add(id.Range, owner, !isStitched)
		x.invalidateSnapshot()
	}
	if x.unstitched[id] = true; isStitched {
		delete(x.unstitched, id)
	}
}

// resetCoverage recomputes the coverage from x.segments.
func (x *Index) resetCoverage() {
	x.coverage = coverageTable{}
	for _, current := range x.runs {
		current.ownedLedgers = ownedLedgers{}
	}
	for _, id := range x.listSegments(func(*run) bool { return true }) {
		x.coverage.add(id.Range, x.segments[id], x.unstitched[id])
	}
	x.invalidateSnapshot()
}
