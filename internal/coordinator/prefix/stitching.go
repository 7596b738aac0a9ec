package prefix

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func isKnownStitched(segment *inventory.Segment) bool { return segment.IsStitched || segment.IsMarked }

func collectReceipts(path []*inventory.Segment) (receipts []*chain.Receipt) {
	for _, segment := range path {
		receipts = append(receipts, segment.Receipt)
	}
	return receipts
}

// extendPrefix stitches the best path of the first uncompleted aligned range. It reports whether another call may stitch more.
func (p *Prefix) extendPrefix(now time.Time) (hasChanged bool, _ error) {
	index, previous := len(p.Stitcher.GetReceipts()), p.Stitcher.GetWatermark()
	path, evidence := p.choosePath(index)
	p.rowChecks.isWaiting = p.findOpenRowCheck(index, path) != nil
	if p.rowChecks.isWaiting || len(path) == 0 {
		return false, nil
	}
	if isRejected := p.rejectUntrustedSegment(now, path); isRejected {
		return true, nil
	}
	if failure, failed := errors.AsType[*stitcher.BoundaryError](p.Stitcher.ExtendWithEvidence(evidence, collectReceipts(path)...)); failed {
		if failure.MayBeEarlier {
			return true, p.rejectUnproven(now, path, failure)
		}
		p.rejectPath(now, path, failure)
		return true, nil
	}
	stitched := p.Stitcher.GetWatermark()
	if stitched.Ledger == path[len(path)-1].Range.Last && stitched.Ledger >= p.Floor.Ledger {
		p.Table.MarkStitched(path...)
	}
	p.updateAvailability(index)
	p.advanceFloor()
	return stitched != previous, nil
}

// choosePath returns the segments to stitch in the aligned range with index. It omits a segment
// that passes the stitched ledgers within a checkpoint until a store has read its running digest there,
// and one with a trusted ledger until a store has read that.
func (p *Prefix) choosePath(index int) (path []*inventory.Segment, evidence stitcher.Evidence) {
	fixed := p.GetStitchedLedger()
	readDigest := func(segment *inventory.Segment) *protocol.LedgerHashes {
		return p.ledgerReads.getHashes(protocol.LedgerQuery{Segment: segment.Receipt.GetSegmentID(), Ledger: fixed})
	}
	if p.Stitcher.GetWatermark().Ledger < fixed {
		path = p.Table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
			return segment.IsMarked && segment.Range.Last <= fixed && p.Table.IsStitchable(segment, fixed)
		})
		if len(path) > 0 && path[len(path)-1].Range.Last == min(fixed, p.Size.Range(index).Last) {
			return path, stitcher.Evidence{IsMarked: true}
		}
	}
	path = p.Table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
		if !p.Table.IsStitchable(segment, p.Floor.Ledger) {
			return false
		}
		_, isCompared := p.compareTrustedHashes(segment)
		hasDigest := true
		if p.Stitcher.NeedsRunningDigest(segment.Range) {
			hasDigest = readDigest(segment) != nil // This requests it, even while the comparison is open.
		}
		return hasDigest && isCompared
	})
	for _, segment := range path {
		if p.Stitcher.NeedsRunningDigest(segment.Range) {
			evidence.RunningDigest = readDigest(segment).RunningDigest
		}
	}
	return path, evidence
}

// compareRange marks or rejects the segments that have come to replace the stitched ones of a completed aligned range.
func (p *Prefix) compareRange(now time.Time, index int) {
	for {
		path := p.Table.FindChain(index, inventory.Readable)
		if !slices.ContainsFunc(path, func(segment *inventory.Segment) bool { return !segment.IsStitched }) ||
			path[len(path)-1].Range.Last < p.Size.Range(index).Last {
			return
		}
		if failure, failed := errors.AsType[*stitcher.BoundaryError](p.Stitcher.Compare(collectReceipts(path)...)); failed {
			p.rejectPath(now, path, failure)
		} else {
			p.Table.MarkStitched(path...)
		}
	}
}

// rejectPath deletes the segment of path that has caused failure, and those whose running digests cover it.
func (p *Prefix) rejectPath(now time.Time, path []*inventory.Segment, failure *stitcher.BoundaryError) {
	blamed := slices.IndexFunc(path, func(segment *inventory.Segment) bool { return segment.Range == failure.Range })
	for i, segment := range slices.Backward(path[:blamed+1]) { // A content digest also depends on the earlier segments.
		if !isKnownStitched(segment) {
			blamed = i
			break
		}
	}
	ledgers := path[blamed].Range
	p.AddProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: failure.Error() + "; it is replayed again"}, ledgers)
	p.Clones.RejectRange(ledgers)
	rejected := []chain.Range{ledgers}
	for i := blamed + 1; i < len(path) && !isKnownStitched(path[i]) && slices.Contains(path[i-1].Receipt.CheckpointDigests, path[i].Receipt.PreviousDigest); i++ {
		rejected = append(rejected, path[i].Range)
	}
	for _, ledgers := range rejected {
		p.rejectSegment(ledgers)
	}
	p.updateAvailability(p.Size.Index(ledgers.First))
}

// rejectUnproven handles a failure of path whose cause may be in any unproven aligned range. It rejects the
// segments there that no leader has marked, such as repairs. If marks single out none, the node cannot continue.
func (p *Prefix) rejectUnproven(now time.Time, path []*inventory.Segment, failure *stitcher.BoundaryError) error {
	segments := slices.Clone(path)
	for index := len(p.Stitcher.GetProvenReceipts()); index < len(p.Stitcher.GetReceipts()); index++ {
		segments = append(segments, p.Table.FindChain(index, inventory.Existing)...)
	}
	hasMarks := slices.ContainsFunc(segments, isKnownStitched)
	segments = slices.DeleteFunc(segments, isKnownStitched)
	if !hasMarks || len(segments) == 0 {
		return fmt.Errorf("the segments do not give the content digest that was reported: %w", failure)
	}
	p.Stitcher.DiscardUnproven()
	for _, segment := range segments {
		message := fmt.Sprintf("with segment %s, the %s; it is replayed again. Meta sources can differ in what no hash covers", segment.Range, failure.Detail)
		p.AddProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: message}, segment.Range)
		p.Clones.RejectRange(segment.Range)
		p.rejectSegment(segment.Range)
		p.updateAvailability(p.Size.Index(segment.Range.First))
	}
	return nil
}

// ExtendReceipts stitches those of the ascending receipts that the prefix lacks, up to settledCount aligned ranges.
func (p *Prefix) ExtendReceipts(receipts []*chain.Receipt, settledCount int) error {
	if len(p.Stitcher.GetProvenReceipts()) < len(p.Stitcher.GetReceipts()) {
		p.Stitcher.DiscardUnproven()
	}
	p.IsStitchingDue = true
	for _, receipt := range receipts {
		index := p.Size.Index(receipt.Range.First)
		if index >= settledCount {
			break
		}
		if index < len(p.Stitcher.GetReceipts()) {
			continue
		}
		if err := p.Stitcher.ExtendWithEvidence(stitcher.Evidence{IsMarked: true}, receipt); err != nil {
			return err
		}
	}
	return nil
}
