package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
)

// trustedHashCheck compares new segments with the trusted hashes. A chunk has only
// the highest anchor of each checkpoint, a follower has none, and a receipt has only the hash of its last ledger.
type trustedHashCheck struct {
	anchors []chain.Anchor // ascending
	// rejected is the conflict of the last segment that was rejected.
	rejected trust.ConflictError
	// conflict is set once a replacement has repeated rejected, so that another source of trust has proven it.
	conflict error
}

// isSubsumed reports whether anchors[index] is a checkpoint that the next one follows, as in a file of every checkpoint.
// A comparison of that one proves both, if they are of one chain.
func isSubsumed(anchors []chain.Anchor, index int) bool {
	ledger := anchors[index].Ledger
	return ledger.IsCheckpoint() && index+1 < len(anchors) && anchors[index+1].Ledger == ledger+chain.CheckpointLedgers
}

// compareTrustedHashes returns the lowest conflict among the unstitched ledgers of segment. isKnown is false while that depends on a store's answer.
func (p *prefix) compareTrustedHashes(segment *inventory.Segment) (conflict *trust.ConflictError, isKnown bool) {
	findIndex := func(ledger chain.Sequence) int {
		index, _ := slices.BinarySearchFunc(p.trustedHashes.anchors, ledger, compareAnchorLedger)
		return index
	}
	end := findIndex(segment.Range.Last + 1)
	anchors, pendingCount := p.trustedHashes.anchors[:end], 0
	for index := findIndex(max(segment.Range.First, p.getStitchedLedger()+1)); index < end && pendingCount < maxAnchorReads; index++ {
		if isSubsumed(anchors, index) {
			continue
		}
		expected := anchors[index]
		if actual, isRead := p.ledgerReads.getHeaderHash(segment, expected.Ledger); !isRead {
			pendingCount++
		} else if pendingCount == 0 && actual != expected.Hash {
			return &trust.ConflictError{Ledger: expected.Ledger, Known: expected.Hash, New: actual}, true
		}
	}
	return nil, pendingCount == 0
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
