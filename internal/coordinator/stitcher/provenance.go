package stitcher

import (
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// ListProvenance returns how the ledgers of the prefix up to last were obtained, in ascending order and at most limit elements.
// Receipts of format 1 have no provenance, and count as closed by defaultMethod.
func (s *Stitcher) ListProvenance(last chain.Sequence, limit int, defaultMethod chain.Method) (runs []chain.Provenance) {
	last, next := min(last, s.watermark.Ledger), chain.Sequence(1)
	add := func(run chain.Provenance) {
		if run.Range.Last = min(run.Range.Last, last); run.Range.Count() > 0 {
			runs, next = chain.AppendProvenance(runs, run), run.Range.Last+1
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

// FindMergeSource returns the clone source whose unproven pending merges the segment of receipt has, or "".
func FindMergeSource(receipt *chain.Receipt) string {
	for _, run := range receipt.Provenance {
		if run.PendingMergesProvenBy != "" {
			return run.ClonedFrom
		}
	}
	return ""
}

// ListUnprovenStates returns protocol.Lease.UnprovenStates for a lease of ledgers. An open-ended lease has no last ledger.
func (s *Stitcher) ListUnprovenStates(ledgers chain.Range) (checkpoints []chain.Sequence) {
	if ledgers.First == 0 {
		return nil
	}
	end := len(s.receipts)
	if ledgers.Count() > 0 {
		end = min(end, s.size.Index(ledgers.Last))
	}
	for index := max(s.size.Index(ledgers.First)-1, 0); index < end; index++ {
		if receipt := s.receipts[index]; FindMergeSource(receipt) != "" {
			checkpoints = append(checkpoints, receipt.Range.Last)
		}
	}
	return checkpoints
}

// extendProvenance adds the ledgers of joined above the watermark. The others keep the provenance of their first stitched copy.
func (s *Stitcher) extendProvenance(joined *chain.Receipt) {
	for _, run := range joined.Provenance {
		if run.Range.First = max(run.Range.First, s.watermark.Ledger+1); run.Range.Count() > 0 {
			run.ClonedFrom = httpclient.GetDisplayName(run.ClonedFrom) // The catalog of an earlier version has the keys in a source's path.
			s.provenance = chain.AppendProvenance(s.provenance, run)
		}
	}
}
