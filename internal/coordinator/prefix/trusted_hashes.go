package prefix

import (
	"cmp"
	"fmt"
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

// compareTrustedHashes returns the lowest conflict among the unstitched ledgers of segment.
// isKnown is false while that depends on a store's answer.
func (p *Prefix) compareTrustedHashes(segment *inventory.Segment) (conflict *trust.ConflictError, isKnown bool) {
	findIndex := func(ledger chain.Sequence) int {
		index, _ := slices.BinarySearchFunc(p.trustedHashes.anchors, ledger, CompareAnchorLedger)
		return index
	}
	end := findIndex(segment.Range.Last + 1)
	anchors, pendingCount := p.trustedHashes.anchors[:end], 0
	for index := findIndex(max(segment.Range.First, p.GetStitchedLedger()+1)); index < end && pendingCount < MaxAnchorReads; index++ {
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
func (p *Prefix) rejectUntrustedSegment(now time.Time, path []*inventory.Segment) bool {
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

// GetTrustConflict returns an error once two sources of trust have proven different hashes of a ledger.
func (p *Prefix) GetTrustConflict() error { return p.trustedHashes.conflict }

// MaxAnchorReads bounds the trusted hashes that a new leader compares with stitched ledgers, and the unanswered reads of a new segment.
const MaxAnchorReads = 64

// CheckTrustedHashes refuses a configuration whose highest trusted hashes of reported ledgers differ from the
// stitched ones. Receipts have only the hash at the end of each segment, and no worker reads these ledgers again.
func (p *Prefix) CheckTrustedHashes() error {
	reads := &p.ledgerReads
	if reads.anchors == nil {
		reads.anchors = map[chain.Sequence]chain.Hash{}
		reported := slices.DeleteFunc(slices.Clone(p.trustedHashes.anchors), func(anchor chain.Anchor) bool {
			return anchor.Ledger > p.GetStitchedLedger()
		})
		for _, includesSubsumed := range []bool{false, true} {
			for index := len(reported) - 1; index >= 0 && len(reads.anchors) < MaxAnchorReads; index-- {
				if includesSubsumed || !isSubsumed(reported, index) {
					reads.anchors[reported[index].Ledger] = reported[index].Hash
				}
			}
		}
	}
	for ledger, expected := range reads.anchors {
		if actual, isKnown := p.readHeaderHash(ledger); isKnown && actual != expected {
			return fmt.Errorf("the stores hold another chain: their ledger %d has the hash %s, but the trusted hash is %s", ledger, actual, expected)
		} else if isKnown {
			delete(reads.anchors, ledger)
		}
	}
	return nil
}

// CheckReceiptsAreTrusted returns an error if one of receipts ends with another hash than the trusted one.
func (p *Prefix) CheckReceiptsAreTrusted(receipts []*chain.Receipt) error {
	trusted := p.trustedHashes.anchors
	for _, receipt := range receipts {
		index, isTrusted := slices.BinarySearchFunc(trusted, receipt.Range.Last, CompareAnchorLedger)
		if isTrusted && trusted[index].Hash != receipt.End.HeaderHash {
			return &trust.ConflictError{Ledger: receipt.Range.Last, Known: receipt.End.HeaderHash, New: trusted[index].Hash}
		}
	}
	return nil
}

// CompareAnchorLedger orders anchors for a binary search.
func CompareAnchorLedger(anchor chain.Anchor, ledger chain.Sequence) int {
	return cmp.Compare(anchor.Ledger, ledger)
}
