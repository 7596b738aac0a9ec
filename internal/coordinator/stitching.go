package coordinator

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
func (p *prefix) extendPrefix(now time.Time) (hasChanged bool, _ error) {
	index, previous := len(p.stitcher.GetReceipts()), p.stitcher.GetWatermark()
	path, evidence := p.choosePath(index)
	if p.rowChecks.isWaiting = p.findOpenRowCheck(index, path) != nil; p.rowChecks.isWaiting || len(path) == 0 {
		return false, nil
	}
	if p.rejectUntrustedSegment(now, path) {
		return true, nil
	}
	if failure, failed := errors.AsType[*stitcher.BoundaryError](p.stitcher.ExtendWithEvidence(evidence, collectReceipts(path)...)); failed {
		if failure.MayBeEarlier {
			return true, p.rejectUnproven(now, path, failure)
		}
		p.rejectPath(now, path, failure)
		return true, nil
	}
	stitched := p.stitcher.GetWatermark()
	if stitched.Ledger == path[len(path)-1].Range.Last && stitched.Ledger >= p.floor.Ledger {
		p.table.MarkStitched(path...)
	}
	p.updateAvailability(index)
	p.advanceFloor()
	return stitched != previous, nil
}

// choosePath returns the segments to stitch in the aligned range with index. It omits a segment
// that passes the stitched ledgers within a checkpoint until a store has read its running digest there,
// and one with a trusted ledger until a store has read that.
func (p *prefix) choosePath(index int) (path []*inventory.Segment, evidence stitcher.Evidence) {
	fixed := p.getStitchedLedger()
	readDigest := func(segment *inventory.Segment) *protocol.LedgerHashes {
		return p.ledgerReads.getHashes(protocol.LedgerQuery{Segment: segment.Receipt.GetSegmentID(), Ledger: fixed})
	}
	if p.stitcher.GetWatermark().Ledger < fixed {
		path = p.table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
			return segment.IsMarked && segment.Range.Last <= fixed && p.table.IsStitchable(segment, fixed)
		})
		if len(path) > 0 && path[len(path)-1].Range.Last == min(fixed, p.size.Range(index).Last) {
			return path, stitcher.Evidence{IsMarked: true}
		}
	}
	path = p.table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
		if !p.table.IsStitchable(segment, p.floor.Ledger) {
			return false
		}
		_, isCompared := p.compareTrustedHashes(segment)
		return (!p.stitcher.NeedsRunningDigest(segment.Range) || readDigest(segment) != nil) && isCompared
	})
	for _, segment := range path {
		if p.stitcher.NeedsRunningDigest(segment.Range) {
			evidence.RunningDigest = readDigest(segment).RunningDigest
		}
	}
	return path, evidence
}

// compareRange marks or rejects the segments that have come to replace the stitched ones of a completed aligned range.
func (p *prefix) compareRange(now time.Time, index int) {
	for {
		path := p.table.FindChain(index, inventory.Readable)
		if !slices.ContainsFunc(path, func(segment *inventory.Segment) bool { return !segment.IsStitched }) || path[len(path)-1].Range.Last < p.size.Range(index).Last {
			return
		}
		if failure, failed := errors.AsType[*stitcher.BoundaryError](p.stitcher.Compare(collectReceipts(path)...)); failed {
			p.rejectPath(now, path, failure)
		} else {
			p.table.MarkStitched(path...)
		}
	}
}

// rejectPath deletes the segment of path that has caused failure, and those whose running digests cover it.
func (p *prefix) rejectPath(now time.Time, path []*inventory.Segment, failure *stitcher.BoundaryError) {
	blamed := slices.IndexFunc(path, func(segment *inventory.Segment) bool { return segment.Range == failure.Range })
	for i, segment := range slices.Backward(path[:blamed+1]) { // A content digest also depends on the earlier segments.
		if !isKnownStitched(segment) {
			blamed = i
			break
		}
	}
	ledgers := path[blamed].Range
	p.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: failure.Error() + "; it is replayed again"}, ledgers)
	p.clones.RejectRange(ledgers)
	rejected := []chain.Range{ledgers}
	for i := blamed + 1; i < len(path) && !isKnownStitched(path[i]) && slices.Contains(path[i-1].Receipt.CheckpointDigests, path[i].Receipt.PreviousDigest); i++ {
		rejected = append(rejected, path[i].Range)
	}
	for _, ledgers := range rejected {
		p.rejectSegment(ledgers)
	}
	p.updateAvailability(p.size.Index(ledgers.First))
}

// rejectUnproven handles a failure of path whose cause may be in any unproven aligned range. It rejects the
// segments there that no leader has marked, such as repairs. If marks single out none, the node cannot continue.
func (p *prefix) rejectUnproven(now time.Time, path []*inventory.Segment, failure *stitcher.BoundaryError) error {
	segments := slices.Clone(path)
	for index := len(p.stitcher.GetProvenReceipts()); index < len(p.stitcher.GetReceipts()); index++ {
		segments = append(segments, p.table.FindChain(index, inventory.Existing)...)
	}
	hasMarks := slices.ContainsFunc(segments, isKnownStitched)
	if segments = slices.DeleteFunc(segments, isKnownStitched); !hasMarks || len(segments) == 0 {
		return newRefusal("the segments do not give the content digest that was reported: %v", failure)
	}
	p.stitcher.DiscardUnproven()
	for _, segment := range segments {
		message := fmt.Sprintf("with segment %s, the %s; it is replayed again. Meta sources can differ in what no hash covers", segment.Range, failure.Detail)
		p.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: message}, segment.Range)
		p.clones.RejectRange(segment.Range)
		p.rejectSegment(segment.Range)
		p.updateAvailability(p.size.Index(segment.Range.First))
	}
	return nil
}
