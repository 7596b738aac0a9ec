package segmentstore

import (
	"errors"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Clients read only the segments that are marked as stitched. A range or a file name proves nothing: a
// segment below the watermark may be a follower's rejected upload, or a file of another node.

// MarkStitched lets clients read those of ids that the store holds. FlushMarks persists that.
func (s *Store) MarkStitched(ids []chain.SegmentID) {
	var marked []chain.SegmentID
	for _, id := range ids {
		isChanged := s.table.setStitched(id, true, s.index.SetStitched)
		if isChanged {
			marked = append(marked, id)
			s.received.remove(id)
		}
	}
	s.marks.Add(marked...)
}

// FlushMarks writes the changes of the logs of IDs. It writes nothing if there are none.
func (s *Store) FlushMarks() error {
	segmentCount, _ := s.GetUsage()
	listStitched := func() []chain.SegmentID { return listIDs(s.table.listByMark(true)) }
	return errors.Join(s.marks.Flush(segmentCount, listStitched), s.received.flush(),
		s.flushObjectlessLog(segmentCount), s.flushProvenLog(segmentCount))
}

// describeAddition returns the report of held, whose receipt is given.
func (s *Store) describeAddition(held *entry, receipt *chain.Receipt) protocol.SegmentChange {
	return protocol.SegmentChange{
		Receipt: receipt, SizeBytes: s.measureEntry(held), IsMarked: held.isStitched.Load(), HasUnknownOrigin: s.hasUnknownOrigin(held),
	}
}

// measureEntry returns the bytes of a segment's file and its objects.
func (s *Store) measureEntry(held *entry) int64 {
	return held.sizeBytes + s.Objects.SumObjectBytes(held.id.Range)
}

// ListUnmarked returns the segments that clients cannot read, in ascending order.
func (s *Store) ListUnmarked() []chain.SegmentID {
	entries := s.table.listByMark(false)
	sortEntries(entries)
	return listIDs(entries)
}

// SelectStitched returns the IDs of those receipts, of another store's segments, that this store's marks, its digests
// or the watermark of its record prove to be stitched. receipts descends, and ends at or below a reported ledger.
func (s *Store) SelectStitched(receipts []*chain.Receipt, watermark chain.Watermark) (ids []chain.SegmentID) {
	prover := receiptProver{s.options.Digests, watermark}
	for i, isProven := range prover.proveReceipts(receipts) {
		id := receipts[i].GetSegmentID()
		if isProven || s.hasMarkedContent(receipts[i]) {
			ids = append(ids, id)
		}
	}
	return ids
}

// hasMarkedContent compares the whole receipt, since a forged segment can have the ID of another.
func (s *Store) hasMarkedContent(receipt *chain.Receipt) bool {
	held := s.table.findByID(receipt.GetSegmentID())
	if held == nil || !held.isStitched.Load() {
		return false
	}
	stored, err := s.files.readReceipt(held)
	return err == nil && stored.Equal(receipt)
}
