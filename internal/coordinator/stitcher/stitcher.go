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
	// MayBeEarlier is true if the cause may be in a completed aligned range that nothing has proven.
	MayBeEarlier bool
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
	tailFingerprints Fingerprints
	tailProvenance   []chain.Provenance // from the record, for ledgers up to floor

	// floor is the watermark of an earlier leadership. Its ledgers are stitched again if no member has their receipts.
	floor chain.Watermark
	// provenCount is the number of receipts that are known to lead to floor.
	provenCount int
	// recorded is a store's content digests from the checkpoint with index recordedStart on.
	recorded      []chain.Hash
	recordedStart int
}

// New returns an empty prefix. checkAnchor returns an error for a hash that
// contradicts a source of trust.
func New(size chain.SegmentSize, checkAnchor func(chain.Anchor) error) *Stitcher {
	return &Stitcher{size: size, checkAnchor: checkAnchor}
}

// GetWatermark returns the end of the prefix.
func (s *Stitcher) GetWatermark() chain.Watermark { return s.watermark }

// GetReceipts returns the receipt of each completed aligned range. Its elements
// are never modified, and its length is the index of the range that Extend takes next.
func (s *Stitcher) GetReceipts() []*chain.Receipt { return s.receipts }

// GetDigests returns the content digest at each stitched checkpoint. Its elements are never modified.
func (s *Stitcher) GetDigests() []chain.Hash { return s.digests }

// CountTransactions returns the number of transactions in the prefix.
func (s *Stitcher) CountTransactions() uint64 { return s.transactionCount + s.tailTransactions }

// SetFloor sets the watermark of an earlier leadership, which every path must pass with the same content.
func (s *Stitcher) SetFloor(floor chain.Watermark) { s.floor = floor }

// GetFixed returns the end of the ledgers whose content cannot change: the higher of the watermark and the floor.
func (s *Stitcher) GetFixed() chain.Watermark {
	if s.floor.Ledger > s.watermark.Ledger {
		return s.floor
	}
	return s.watermark
}

// GetProvenReceipts is GetReceipts without those below the floor that nothing has been compared with yet.
func (s *Stitcher) GetProvenReceipts() []*chain.Receipt { return s.receipts[:s.provenCount] }

// DiscardUnproven shortens the prefix to GetProvenReceipts.
func (s *Stitcher) DiscardUnproven() {
	s.receipts = slices.Clip(s.GetProvenReceipts())
	s.digests = slices.Clip(s.digests[:s.size.Range(s.provenCount).First.CheckpointIndex()])
	s.provenance = nil
	s.watermark = chain.Watermark{}
	s.transactionCount = 0
	s.tailTransactions = 0
	for _, receipt := range s.receipts {
		s.extendProvenance(receipt)
		last := receipt.Range.Last
		s.watermark = chain.Watermark{Ledger: last, Boundary: receipt.End, ContentDigest: s.digests[last.CheckpointIndex()], CloseTime: receipt.CloseTime}
		s.transactionCount += receipt.TransactionCount
	}
}

// Extend is ExtendWithEvidence without evidence.
func (s *Stitcher) Extend(path ...*chain.Receipt) error {
	return s.ExtendWithEvidence(Evidence{}, path...)
}

// ExtendWithEvidence stitches path: adjacent segments from the start of the first uncompleted aligned range. A path that
// ends below both GetFixed and the end of that range changes nothing. After a BoundaryError the prefix is unchanged.
func (s *Stitcher) ExtendWithEvidence(evidence Evidence, path ...*chain.Receipt) error {
	if len(path) == 0 {
		return nil
	}
	aligned := s.size.Range(len(s.receipts))
	joined, err := s.joinPath(len(s.receipts), path)
	if err != nil || joined.Range.Last < min(s.GetFixed().Ledger, aligned.Last) {
		return err
	}
	digests, err := s.comparePath(joined, path, evidence)
	if err != nil {
		return err
	}
	last, contentDigest := joined.Range.Last, digests[len(digests)-1]
	recorded, _ := s.getDigest(last.CheckpointIndex())
	hasKnownDigest := last >= s.floor.Ledger || recorded == contentDigest
	continuesMarks := evidence.IsMarked && s.provenCount == len(s.receipts)
	isProven := hasKnownDigest || continuesMarks
	if !last.IsCheckpoint() {
		digests = digests[:len(digests)-1]
	}
	s.digests = append(s.digests, digests[len(s.digests)-aligned.First.CheckpointIndex():]...)
	s.extendProvenance(joined)
	s.watermark = chain.Watermark{Ledger: last, Boundary: joined.End, ContentDigest: contentDigest, CloseTime: joined.CloseTime}
	s.tailTransactions = joined.TransactionCount
	if joined.Range == aligned {
		if len(path) == 1 {
			joined = path[0]
		}
		s.receipts = append(s.receipts, joined)
		s.transactionCount += joined.TransactionCount
		s.tailTransactions = 0
	} else {
		s.tailFingerprints = Fingerprints{aligned.First, joined.Fingerprints}
	}
	if isProven {
		s.provenCount = len(s.receipts)
	}
	return nil
}
