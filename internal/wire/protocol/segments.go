package protocol

import "ledgersync/internal/stellar/chain"

// HeldRun is adjacent full segments that a store has marked as stitched.
type HeldRun struct {
	First   chain.Sequence
	Digests []uint64 // chain.SegmentID.Digest of each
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
	Range    chain.Range
	IsIntact bool
}
