package protocol

import "ledgersync/internal/stellar/chain"

// HeldRun is adjacent full segments that a store has marked as stitched.
type HeldRun struct {
	First   chain.Sequence
	Digests []uint64 // chain.SegmentID.Digest of each
	Sizes   []int64  // SegmentChange.SizeBytes of each
}

// GetSize returns the element of Sizes at offset, or 0 if it has none.
func (r *HeldRun) GetSize(offset int) int64 {
	if offset >= len(r.Sizes) {
		return 0
	}
	return r.Sizes[offset]
}

// LedgerQuery asks for the hashes of one ledger within a segment.
type LedgerQuery struct {
	Segment chain.SegmentID
	Ledger  chain.Sequence
}

// LedgerHashes answers a LedgerQuery.
type LedgerHashes struct {
	Query                     LedgerQuery
	HeaderHash, RunningDigest chain.Hash
}

// Verification is the result of rereading a segment and its objects.
type Verification struct {
	Segment  chain.SegmentID
	IsIntact bool
}
