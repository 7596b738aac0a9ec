package stitcher

import (
	"fmt"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// Evidence is what the stores know about a path beyond its receipts.
type Evidence struct {
	// IsMarked is true if an earlier leader has marked every segment as stitched.
	IsMarked bool
	// RunningDigest is that of ledger GetFixed in the segment for which NeedsRunningDigest is true.
	RunningDigest chain.Hash
}

// NeedsRunningDigest reports whether a segment of ledgers passes GetFixed at a ledger for which its receipt has no digest.
func (s *Stitcher) NeedsRunningDigest(ledgers chain.Range) bool {
	fixed := s.GetFixed().Ledger
	return ledgers.Contains(fixed) && fixed != ledgers.Last && !fixed.IsCheckpoint()
}

// Compare returns a BoundaryError unless path, which covers a completed aligned range, has the stitched content.
func (s *Stitcher) Compare(path ...*chain.Receipt) error {
	index := s.size.Index(path[0].Range.First)
	if len(path) == 1 && path[0] == s.receipts[index] {
		return nil // as for nearly every segment of a new leader's inventories
	}
	joined, err := s.joinPath(index, path)
	if err == nil {
		_, err = s.comparePath(joined, path, Evidence{IsMarked: true})
	}
	if err == nil && !joined.Equal(s.receipts[index]) {
		err = &BoundaryError{Range: path[len(path)-1].Range, Detail: "its receipt differs from the stitched one"}
	}
	return err
}

// joinPath returns the receipt of path, which must be adjacent segments from the start of the aligned range with index.
func (s *Stitcher) joinPath(index int, path []*chain.Receipt) (*chain.Receipt, error) {
	aligned := s.size.Range(index)
	joined := &chain.Receipt{Range: chain.Range{First: aligned.First, Last: aligned.First - 1}}
	if index > 0 {
		joined.Start = s.receipts[index-1].End
	}
	for _, next := range path {
		switch {
		case next.Range.First != joined.Range.Last+1 || next.Range.Count() == 0 || !aligned.Covers(next.Range):
			return nil, &BoundaryError{Range: next.Range, Detail: fmt.Sprintf("expected a segment from ledger %d within %s", joined.Range.Last+1, aligned)}
		case len(next.CheckpointDigests) != next.Range.Last.CheckpointIndex()-next.Range.First.CheckpointIndex()+1:
			return nil, &BoundaryError{Range: next.Range, Detail: fmt.Sprintf("it has %d checkpoint digests", len(next.CheckpointDigests))}
		}
		appendReceipt(joined, next)
	}
	if detail := describeBreak(&chain.Receipt{End: joined.Start}, path[0]); detail != "" {
		return nil, &BoundaryError{Range: path[0].Range, Detail: "it " + detail}
	}
	return joined, nil
}

// appendReceipt makes joined the receipt of its own ledgers followed by those of next.
func appendReceipt(joined, next *chain.Receipt) {
	if joined.Range.Count() > 0 && !joined.Range.Last.IsCheckpoint() {
		joined.CheckpointDigests = joined.CheckpointDigests[:len(joined.CheckpointDigests)-1]
	}
	joined.CheckpointDigests = append(joined.CheckpointDigests, next.CheckpointDigests...)
	joined.Fingerprints = appendFingerprints(joined.Fingerprints, joined.Range.Count(), next.Fingerprints)
	joined.Range.Last = next.Range.Last
	joined.End = next.End
	joined.CloseTime = next.CloseTime
	joined.TransactionCount += next.TransactionCount
	for _, run := range next.Provenance {
		joined.Provenance = chain.AppendProvenance(joined.Provenance, run)
	}
}

// describeBreak returns why next does not continue previous, or "".
func describeBreak(previous, next *chain.Receipt) string {
	switch first := next.Range.First; {
	case next.Start.HeaderHash != previous.End.HeaderHash:
		return fmt.Sprintf("starts after header hash %s, expected %s", next.Start.HeaderHash, previous.End.HeaderHash)
	case next.Start.StateHash != previous.End.StateHash:
		return fmt.Sprintf("starts from state hash %s, expected %s", next.Start.StateHash, previous.End.StateHash)
	case first != first.CheckpointRange().First && next.PreviousDigest != previous.GetRunningDigest():
		return fmt.Sprintf("starts after running digest %s, expected %s", next.PreviousDigest, previous.GetRunningDigest())
	}
	return ""
}

// comparePath returns the content digest for each of joined.CheckpointDigests, if path agrees
// with every known digest and anchor, and each of its segments continues the previous one.
func (s *Stitcher) comparePath(joined *chain.Receipt, path []*chain.Receipt, evidence Evidence) ([]chain.Hash, error) {
	digests, compared, err := s.compareDigests(joined, path, evidence)
	if err != nil {
		return nil, err
	}
	// A running digest covers the earlier ledgers, so up to compared a segment proves the one before it.
	for i := len(path) - 1; i > 0; i-- {
		if detail := describeBreak(path[i-1], path[i]); detail != "" && path[i].Range.First <= compared {
			return nil, &BoundaryError{Range: path[i-1].Range, Detail: "the stitched segment after it " + detail}
		}
	}
	for i, receipt := range path {
		if i > 0 {
			if detail := describeBreak(path[i-1], receipt); detail != "" {
				return nil, &BoundaryError{Range: receipt.Range, Detail: "it " + detail}
			}
		}
		// An anchor that contradicts ledgers with the fixed digest is no reason to discard them.
		if compared == s.GetFixed().Ledger && receipt.Range.Last < compared {
			continue
		}
		if err := s.checkAnchor(chain.Anchor{Ledger: receipt.Range.Last, Hash: receipt.End.HeaderHash}); err != nil {
			return nil, &BoundaryError{Range: receipt.Range, Detail: err.Error()}
		}
	}
	return digests, nil
}

// compareDigests also returns the last ledger at which it had a digest to compare with, or 0.
func (s *Stitcher) compareDigests(joined *chain.Receipt, path []*chain.Receipt, evidence Evidence) (digests []chain.Hash, compared chain.Sequence, _ error) {
	first, fixed := joined.Range.First.CheckpointIndex(), s.GetFixed()
	var previous chain.Hash
	if first > 0 {
		previous = s.digests[first-1]
	}
	for offset, running := range joined.CheckpointDigests {
		index, digest := first+offset, chain.ComputeContentDigest(previous, running)
		ledger := min(chain.Sequence(index*chain.CheckpointLedgers).Checkpoint(), joined.Range.Last)
		actual := digest
		expected, isKnown := s.getDigest(index)
		switch {
		case fixed.Ledger > 0 && fixed.Ledger.CheckpointIndex() == index:
			ledger = fixed.Ledger
			expected = fixed.ContentDigest
			isKnown = true
			if receipt := findReceipt(path, ledger); s.NeedsRunningDigest(receipt.Range) {
				actual = chain.ComputeContentDigest(previous, evidence.RunningDigest)
			} else if receipt.Range.Last == ledger {
				actual = chain.ComputeContentDigest(previous, receipt.GetRunningDigest())
			}
		case index >= len(s.digests) && evidence.IsMarked:
			isKnown = false // One store's digests do not outweigh the marks.
		}
		if isKnown && actual != expected {
			return nil, 0, &BoundaryError{
				Range: findReceipt(path, ledger).Range, Detail: fmt.Sprintf("content digest at ledger %d is %s, expected %s", ledger, actual, expected),
				MayBeEarlier: s.provenCount < len(s.receipts) && first >= len(s.digests),
			}
		}
		previous = digest
		digests = append(digests, digest)
		if isKnown {
			compared = ledger
		}
	}
	return digests, compared, nil
}

func findReceipt(path []*chain.Receipt, ledger chain.Sequence) *chain.Receipt {
	return path[slices.IndexFunc(path, func(receipt *chain.Receipt) bool { return receipt.Range.Contains(ledger) })]
}
