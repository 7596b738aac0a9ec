package stitcher

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// Fingerprints holds the chain.Receipt.Fingerprints of consecutive ledgers from First.
type Fingerprints struct {
	First  chain.Sequence
	Values []byte
}

// GetTailFingerprints returns those of the last stitched path that did not complete its aligned range. GetReceipts lacks that path.
func (s *Stitcher) GetTailFingerprints() Fingerprints { return s.tailFingerprints }

// SetTailFingerprints restores the GetTailFingerprints of an earlier leadership.
func (s *Stitcher) SetTailFingerprints(tail Fingerprints) { s.tailFingerprints = tail }

// SelectFingerprints returns protocol.Lease.StitchedFingerprints for a lease of
// ledgers, which starts an aligned range. An open-ended lease has no last ledger.
func (s *Stitcher) SelectFingerprints(ledgers chain.Range) (selected []byte) {
	last := s.GetFixed().Ledger
	if ledgers.Count() > 0 {
		last = min(last, ledgers.Last)
	}
	if ledgers.First == 0 || ledgers.First > last || ledgers.First != s.size.Range(s.size.Index(ledgers.First)).First {
		return nil
	}
	for index := s.size.Index(ledgers.First); index <= s.size.Index(last); index++ {
		if first := s.size.Range(index).First; index < len(s.receipts) {
			selected = appendFingerprints(selected, int(first-ledgers.First), s.receipts[index].Fingerprints)
		} else if first == s.tailFingerprints.First {
			selected = appendFingerprints(selected, int(first-ledgers.First), s.tailFingerprints.Values)
		}
	}
	return selected
}

// CountCompleteReceipts returns the number of leading GetProvenReceipts that lack no fingerprints. The stores need not send those.
func (s *Stitcher) CountCompleteReceipts() int {
	if index := slices.IndexFunc(s.GetProvenReceipts(), (*chain.Receipt).LacksFingerprints); index >= 0 {
		return index
	}
	return s.provenCount
}

// AdoptFingerprints gives each receipt that lacks fingerprints those of findStored, which returns the receipt
// of a stored segment, or nil. It reports whether that has replaced any element of GetReceipts.
func (s *Stitcher) AdoptFingerprints(findStored func(chain.Range) *chain.Receipt) (hasReplaced bool) {
	for index, receipt := range s.receipts {
		if !receipt.LacksFingerprints() {
			continue
		}
		stored := findStored(receipt.Range)
		if stored == nil || stored.LacksFingerprints() || !stored.Equal(receipt) {
			continue
		}
		if !hasReplaced {
			s.receipts, hasReplaced = slices.Clone(s.receipts), true
		}
		completed := *receipt
		// A copy that was executed has none. They then count as unknown, so that no leader asks for them again.
		completed.Fingerprints = make([]byte, receipt.Range.Count())
		copy(completed.Fingerprints, stored.Fingerprints)
		s.receipts[index] = &completed
	}
	return hasReplaced
}

// appendFingerprints appends added at offset, after zeros for the ledgers that have none.
func appendFingerprints(fingerprints []byte, offset int, added []byte) []byte {
	if len(added) == 0 {
		return fingerprints
	}
	padding := make([]byte, max(offset-len(fingerprints), 0))
	return append(append(fingerprints, padding...), added...)
}
