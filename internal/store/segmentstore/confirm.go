package segmentstore

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// ListUnmarked returns the segments that clients cannot read, in ascending order.
func (s *Store) ListUnmarked() (ids []chain.SegmentID) {
	s.mutex.RLock()
	entries := slices.DeleteFunc(s.collectEntries(), func(held *entry) bool { return held.isStitched.Load() })
	s.mutex.RUnlock()
	sortEntries(entries)
	for _, held := range entries {
		ids = append(ids, held.id)
	}
	return ids
}

// SelectStitched returns the IDs of those receipts, of another store's segments, that this store's marks, its digests
// or the watermark of its record prove to be stitched. receipts descends, and ends at or below a reported ledger.
func (s *Store) SelectStitched(receipts []*chain.Receipt, watermark chain.Watermark) (ids []chain.SegmentID) {
	for i, isProven := range s.proveReceipts(receipts, watermark) {
		id := receipts[i].GetSegmentID()
		if held := s.findExact(id.Range); isProven || held != nil && held.id == id && held.isStitched.Load() {
			ids = append(ids, id)
		}
	}
	return ids
}
