// Package stitcher extends the stitched prefix by comparing segment receipts,
// and computes the content digest. It does no I/O and is not safe for
// concurrent use.
package stitcher

import (
	"fmt"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// BoundaryError reports a segment that contradicts the stitched prefix or an anchor.
type BoundaryError struct {
	Range  chain.Range
	Detail string
}

func (e *BoundaryError) Error() string {
	return fmt.Sprintf("segment %s cannot be stitched: %s", e.Range, e.Detail)
}

// Stitcher holds the stitched prefix.
type Stitcher struct {
	size        chain.SegmentSize
	checkAnchor func(chain.Anchor) error

	receipts         []*chain.Receipt   // one for each completed aligned range
	digests          []chain.Hash       // content digest at each stitched checkpoint
	provenance       []chain.Provenance // up to the watermark
	watermark        chain.Watermark
	transactionCount uint64 // in receipts
	tailTransactions uint64 // after receipts
}

// New returns an empty prefix. checkAnchor returns an error for a hash that
// contradicts a source of trust.
func New(size chain.SegmentSize, checkAnchor func(chain.Anchor) error) *Stitcher {
	return &Stitcher{size: size, checkAnchor: checkAnchor}
}

// GetWatermark returns the end of the prefix.
func (s *Stitcher) GetWatermark() chain.Watermark { return s.watermark }

// GetReceipts returns the receipt of each completed aligned range. The slice
// only grows, and its length is the index of the range that Extend takes next.
func (s *Stitcher) GetReceipts() []*chain.Receipt { return s.receipts }

// GetDigests returns the content digest at each stitched checkpoint. The slice only grows.
func (s *Stitcher) GetDigests() []chain.Hash { return s.digests }

// CountTransactions returns the number of transactions in the prefix.
func (s *Stitcher) CountTransactions() uint64 { return s.transactionCount + s.tailTransactions }

// Extend stitches path: adjacent segments from the start of the first
// uncompleted aligned range. A path that ends below the watermark changes
// nothing. After a BoundaryError the prefix is unchanged.
func (s *Stitcher) Extend(path ...*chain.Receipt) error {
	aligned := s.size.Range(len(s.receipts))
	joined := chain.Receipt{Range: chain.Range{First: aligned.First, Last: aligned.First - 1}}
	if len(s.receipts) > 0 {
		joined.Start = s.receipts[len(s.receipts)-1].End
	}
	joined.End = joined.Start
	for _, receipt := range path {
		if err := s.checkBoundaries(&joined, receipt, aligned); err != nil {
			return err
		}
		appendReceipt(&joined, receipt)
	}
	if len(path) == 0 || joined.Range.Last < s.watermark.Ledger {
		return nil
	}
	digests, contentDigest, err := s.computeDigests(&joined, path)
	if err != nil {
		return err
	}
	s.digests = append(s.digests, digests...)
	s.extendProvenance(&joined)
	s.watermark = chain.Watermark{Ledger: joined.Range.Last, Boundary: joined.End, ContentDigest: contentDigest, CloseTime: joined.CloseTime}
	s.tailTransactions = joined.TransactionCount
	if joined.Range == aligned {
		completed := &joined
		if len(path) == 1 {
			completed = path[0]
		}
		s.receipts = append(s.receipts, completed)
		s.transactionCount += joined.TransactionCount
		s.tailTransactions = 0
	}
	return nil
}

func (s *Stitcher) checkBoundaries(previous, next *chain.Receipt, aligned chain.Range) error {
	var detail string
	switch {
	case next.Range.First != previous.Range.Last+1 || next.Range.Count() == 0 || !aligned.Covers(next.Range):
		detail = fmt.Sprintf("expected a segment from ledger %d within %s", previous.Range.Last+1, aligned)
	case len(next.CheckpointDigests) != next.Range.Last.CheckpointIndex()-next.Range.First.CheckpointIndex()+1:
		detail = fmt.Sprintf("it has %d checkpoint digests", len(next.CheckpointDigests))
	case next.Start.HeaderHash != previous.End.HeaderHash:
		detail = fmt.Sprintf("it starts after header hash %s, expected %s", next.Start.HeaderHash, previous.End.HeaderHash)
	case next.Start.StateHash != previous.End.StateHash:
		detail = fmt.Sprintf("it starts from state hash %s, expected %s", next.Start.StateHash, previous.End.StateHash)
	default:
		err := s.checkAnchor(chain.Anchor{Ledger: next.Range.Last, Hash: next.End.HeaderHash})
		if err == nil {
			return nil
		}
		detail = err.Error()
	}
	return &BoundaryError{Range: next.Range, Detail: detail}
}

// appendReceipt makes joined the receipt of its own ledgers followed by those of next.
func appendReceipt(joined, next *chain.Receipt) {
	if joined.Range.Count() > 0 && !joined.Range.Last.IsCheckpoint() {
		joined.CheckpointDigests = joined.CheckpointDigests[:len(joined.CheckpointDigests)-1]
	}
	joined.CheckpointDigests = append(joined.CheckpointDigests, next.CheckpointDigests...)
	joined.Range.Last, joined.End, joined.CloseTime = next.Range.Last, next.End, next.CloseTime
	joined.TransactionCount += next.TransactionCount
	for _, run := range next.Provenance {
		joined.Provenance = chain.AppendProvenance(joined.Provenance, run)
	}
}

// computeDigests returns the content digests of the checkpoints that joined
// adds, and the content digest at its last ledger. Where joined covers stitched
// ledgers again, its digests must be the stitched ones.
func (s *Stitcher) computeDigests(joined *chain.Receipt, path []*chain.Receipt) (added []chain.Hash, digest chain.Hash, err error) {
	first := joined.Range.First.CheckpointIndex()
	if first > 0 {
		digest = s.digests[first-1]
	}
	for offset, running := range joined.CheckpointDigests {
		digest = chain.ComputeContentDigest(digest, running)
		index := first + offset
		ledger := min(chain.Sequence(index*chain.CheckpointLedgers).Checkpoint(), joined.Range.Last)
		expected := digest
		switch {
		case ledger == s.watermark.Ledger:
			expected = s.watermark.ContentDigest
		case index < len(s.digests):
			expected = s.digests[index]
		case ledger.IsCheckpoint():
			added = append(added, digest)
		}
		if digest != expected {
			conflicting := path[slices.IndexFunc(path, func(receipt *chain.Receipt) bool { return receipt.Range.Contains(ledger) })]
			return nil, digest, &BoundaryError{
				Range:  conflicting.Range,
				Detail: fmt.Sprintf("content digest at ledger %d is %s, expected %s", ledger, digest, expected),
			}
		}
	}
	return added, digest, nil
}
