package inventory

import (
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// SetMarked records whether store, which holds the segment of ledgers, has marked it as stitched. Equal copies inherit
// a mark, since the leader cannot stitch a segment again while an earlier one is unavailable.
func (t *Table) SetMarked(store *Store, ledgers chain.Range, isMarked bool) {
	segment := t.GetSegment(ledgers)
	segment.IsMarked = segment.IsMarked || isMarked
	if !isMarked && !slices.Contains(segment.unmarked, store) {
		segment.unmarked = append(segment.unmarked, store)
	}
	if segment.IsStitched {
		t.MarkStitched(segment)
	} else if segment.IsMarked {
		segment.queueMarks()
	}
}

func (s *Segment) queueMarks() {
	for _, store := range s.unmarked {
		store.unsentMarks = append(store.unsentMarks, s.Receipt.GetSegmentID())
	}
	s.unmarked = nil
}

// MarkStitched records that segments have the stitched content, and queues that for the holders that do not know it.
func (t *Table) MarkStitched(segments ...*Segment) {
	for _, segment := range segments {
		segment.queueMarks()
		segment.IsStitched = true
		t.unsettled.AddInt(t.size.Index(segment.Range.First))
	}
}

// HasMarks reports whether TakeMarks would return an ID.
func (s *Store) HasMarks(watermark chain.Sequence) bool {
	return slices.ContainsFunc(s.unsentMarks, func(id chain.SegmentID) bool { return id.Range.Last <= watermark })
}

// TakeMarks returns the next protocol.StoreState.Stitched, of segments that end at or below watermark.
func (s *Store) TakeMarks(watermark chain.Sequence) (ids []chain.SegmentID) {
	s.unsentMarks = slices.DeleteFunc(s.unsentMarks, func(id chain.SegmentID) bool {
		isTaken := id.Range.Last <= watermark && len(ids) < protocol.MaxBatchItems
		if isTaken {
			ids = append(ids, id)
		}
		return isTaken
	})
	return ids
}

// SetAsideUnknown removes the segments of an aligned range that end above stitched and whose origin is unknown.
// Nothing has proven their content, so they are found files.
func (t *Table) SetAsideUnknown(index int, stitched chain.Sequence) (removed []chain.Range) {
	for _, segment := range slices.Backward(t.getSegments(index)) {
		if !segment.HasKnownOrigin && segment.Range.Last > stitched {
			removed = append(removed, segment.Range)
			for _, store := range slices.Clone(segment.holders) {
				t.RemoveCopy(store, segment.Range)
				t.deletions = append(t.deletions, newContentAction(SetAside, store, segment.Receipt.GetSegmentID()))
			}
		}
	}
	return removed
}
