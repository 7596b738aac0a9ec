package coordinator

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
)

// trustedHashCheck compares new segments with the trusted hashes of ledgers that are no checkpoints.
// Workers and receipts may lack those: a later anchor of the checkpoint, or the network, replaces them.
type trustedHashCheck struct {
	anchors []chain.Anchor // ascending
	// rejected is the conflict of the last segment that was rejected.
	rejected trust.ConflictError
	// conflict is set once a replacement has repeated rejected, so that another source of trust has proven it.
	conflict error
}

func newTrustedHashCheck(trusted []chain.Anchor) (check trustedHashCheck) {
	for _, anchor := range trusted {
		if !anchor.Ledger.IsCheckpoint() {
			check.anchors = append(check.anchors, anchor)
		}
	}
	return check
}

// compareTrustedHashes returns the first conflict among the unstitched ledgers of segment. isKnown is false while a store has yet to read one.
func (p *prefix) compareTrustedHashes(segment *inventory.Segment) (conflict *trust.ConflictError, isKnown bool) {
	anchors, first := p.trustedHashes.anchors, max(segment.Range.First, p.getStitchedLedger()+1)
	index, _ := slices.BinarySearchFunc(anchors, first, func(anchor chain.Anchor, ledger chain.Sequence) int { return cmp.Compare(anchor.Ledger, ledger) })
	for isKnown = true; index < len(anchors) && anchors[index].Ledger <= segment.Range.Last; index++ {
		expected := anchors[index]
		actual, isRead := p.ledgerReads.getHeaderHash(segment, expected.Ledger)
		if isRead && actual != expected.Hash {
			return &trust.ConflictError{Ledger: expected.Ledger, Known: expected.Hash, New: actual}, true
		}
		isKnown = isKnown && isRead
	}
	return nil, isKnown
}

// rejectUntrustedSegment rejects the first segment of path that contradicts a trusted hash, and reports whether there is one.
func (p *prefix) rejectUntrustedSegment(now time.Time, path []*inventory.Segment) bool {
	for _, segment := range path {
		if conflict, _ := p.compareTrustedHashes(segment); conflict != nil {
			if *conflict == p.trustedHashes.rejected {
				p.trustedHashes.conflict = conflict
			}
			p.trustedHashes.rejected = *conflict
			p.rejectPath(now, path, &stitcher.BoundaryError{Range: segment.Range, Detail: conflict.Error()})
			return true
		}
	}
	return false
}
