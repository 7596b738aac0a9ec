package stitcher

import (
	"sort"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// ListProvenance returns how the ledgers of the prefix up to last were obtained, in ascending order and at most limit elements.
// Receipts of format 1 have no provenance, and count as closed by defaultMethod.
func (s *Stitcher) ListProvenance(last chain.Sequence, limit int, defaultMethod chain.Method) (runs []chain.Provenance) {
	last, next := min(last, s.watermark.Ledger), chain.Sequence(1)
	add := func(run chain.Provenance) {
		run.Range.Last = min(run.Range.Last, last)
		if run.Range.Count() > 0 {
			runs = chain.AppendProvenance(runs, run)
			next = run.Range.Last + 1
		}
	}
	for _, run := range s.provenance {
		if len(runs) > limit {
			return runs[:limit]
		}
		add(chain.Provenance{Range: chain.Range{First: next, Last: run.Range.First - 1}, Method: defaultMethod})
		add(run)
	}
	add(chain.Provenance{Range: chain.Range{First: next, Last: last}, Method: defaultMethod})
	return runs[:min(len(runs), limit)]
}

// AppendFloorProvenance continues runs, a result of ListProvenance, with the ledgers up to last that an earlier leadership
// has stitched. listStored returns the receipts of the readable segments in the aligned range with index. Ledgers
// that neither those nor SetTailProvenance cover are omitted, since nothing records how they were obtained.
func (s *Stitcher) AppendFloorProvenance(runs []chain.Provenance, last chain.Sequence, limit int, listStored func(index int) []*chain.Receipt) []chain.Provenance {
	for next := s.watermark.Ledger + 1; next <= last && len(runs) <= limit; {
		index := s.size.Index(next)
		remaining := chain.Range{First: next, Last: min(last, s.size.Range(index).Last)}
		for _, receipt := range listStored(index) {
			runs = appendProvenanceWithin(runs, receipt.Provenance, remaining)
			remaining.First = max(remaining.First, receipt.Range.Last+1)
		}
		runs = appendProvenanceWithin(runs, s.tailProvenance, remaining)
		next = remaining.Last + 1
	}
	return runs[:min(len(runs), limit)]
}

// GetTailProvenance returns the provenance of the aligned range after GetProvenReceipts up to last, in at most limit elements.
func (s *Stitcher) GetTailProvenance(last chain.Sequence, limit int) []chain.Provenance {
	ledgers := s.size.Range(s.provenCount)
	ledgers.Last = min(ledgers.Last, last)
	runs := appendProvenanceWithin(nil, s.provenance, ledgers)
	ledgers.First = max(ledgers.First, s.watermark.Ledger+1)
	runs = appendProvenanceWithin(runs, s.tailProvenance, ledgers)
	return runs[:min(len(runs), limit)]
}

// SetTailProvenance restores the GetTailProvenance of an earlier leadership.
func (s *Stitcher) SetTailProvenance(runs []chain.Provenance) { s.tailProvenance = runs }

// appendProvenanceWithin appends the parts of added, which is in ascending order, that lie within ledgers.
func appendProvenanceWithin(runs, added []chain.Provenance, ledgers chain.Range) []chain.Provenance {
	for _, run := range added[sort.Search(len(added), func(index int) bool { return added[index].Range.Last >= ledgers.First }):] {
		run.Range = chain.Range{First: max(run.Range.First, ledgers.First), Last: min(run.Range.Last, ledgers.Last)}
		if run.Range.First > run.Range.Last {
			break
		}
		run.ClonedFrom = httpclient.GetDisplayName(run.ClonedFrom) // A receipt of an earlier release has the keys in a source's path.
		runs = chain.AppendProvenance(runs, run)
	}
	return runs
}

// FindMergeSource returns the clone source whose unproven pending merges the segment of receipt has, or "".
func FindMergeSource(receipt *chain.Receipt) string {
	for _, run := range receipt.Provenance {
		if run.PendingMergesProvenBy != "" {
			return run.ClonedFrom
		}
	}
	return ""
}

// extendProvenance adds the ledgers of joined above the watermark. The others keep the provenance of their first stitched copy.
func (s *Stitcher) extendProvenance(joined *chain.Receipt) {
	s.provenance = appendProvenanceWithin(s.provenance, joined.Provenance, chain.Range{First: s.watermark.Ledger + 1, Last: joined.Range.Last})
}
