package stitcher

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// ListProvenance returns how the ledgers of the prefix up to last were obtained, in ascending order and at most limit elements.
func (s *Stitcher) ListProvenance(last chain.Sequence, limit int) []chain.Provenance {
	runs := slices.Clone(s.provenance[:min(len(s.provenance), limit)])
	runs = slices.DeleteFunc(runs, func(run chain.Provenance) bool { return run.Range.First > last })
	if count := len(runs); count > 0 {
		runs[count-1].Range.Last = min(runs[count-1].Range.Last, last)
	}
	return runs
}

// extendProvenance adds the ledgers of joined above the watermark. The others keep the provenance of their first stitched copy.
func (s *Stitcher) extendProvenance(joined *chain.Receipt) {
	for _, run := range joined.Provenance {
		if run.Range.First = max(run.Range.First, s.watermark.Ledger+1); run.Range.Count() > 0 {
			s.provenance = chain.AppendProvenance(s.provenance, run)
		}
	}
}
