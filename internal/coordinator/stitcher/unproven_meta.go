package stitcher

import (
	"sort"

	"ledgersync/internal/stellar/chain"
)

// ListUnprovenMeta returns the stitched runs that intersect ledgers and whose meta was taken on trust from a clone source.
func (s *Stitcher) ListUnprovenMeta(ledgers chain.Range) (ranges []chain.Range) {
	index := sort.Search(len(s.provenance), func(index int) bool { return s.provenance[index].Range.Last >= ledgers.First })
	for ; index < len(s.provenance) && s.provenance[index].Range.First <= ledgers.Last; index++ {
		if run := &s.provenance[index]; run.MetaProvenBy == chain.ProofTrustedFromSource {
			ranges = append(ranges, run.Range)
		}
	}
	return ranges
}
