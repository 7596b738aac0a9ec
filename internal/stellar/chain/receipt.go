package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Boundary identifies the chain and its state after one ledger. Both hashes
// are zero before genesis.
type Boundary struct {
	HeaderHash Hash `json:"header_hash"`
	StateHash  Hash `json:"state_hash"`
}

// Receipt describes a segment. Apart from Provenance and Fingerprints it depends only on the
// segment's uncompressed content, so equal receipts mean equal content.
type Receipt struct {
	Range Range    `json:"range"`
	Start Boundary `json:"start"` // after ledger Range.First-1
	End   Boundary `json:"end"`   // after ledger Range.Last, as computed by the engine
	// CheckpointDigests has one element for each checkpoint that Range
	// intersects: the running digest of its last ledger within Range.
	CheckpointDigests []Hash `json:"checkpoint_digests"`
	CloseTime         int64  `json:"close_time"` // of Range.Last, in Unix seconds
	TransactionCount  uint64 `json:"transaction_count"`
	// PreviousDigest is the running digest of ledger Range.First-1, or zero if Range starts a checkpoint.
	// CheckpointDigests covers it, so Equal ignores it.
	PreviousDigest Hash `json:"-" cbor:"previous_digest,omitzero"`
	// Provenance covers Range in ascending order. It is not content, and Equal ignores it.
	Provenance []Provenance `json:"provenance,omitempty"`
	// Fingerprints has the result of GetFingerprint for each ledger; one that is 0 or beyond its end is
	// unknown. A segment has them if any of its meta came from a meta source. Equal ignores them.
	Fingerprints []byte `json:"-" cbor:"fingerprints,omitempty"`
}

// Equal reports whether r and other describe the same content.
func (r *Receipt) Equal(other *Receipt) bool {
	return r.Range == other.Range && r.Start == other.Start && r.End == other.End &&
		r.CloseTime == other.CloseTime && r.TransactionCount == other.TransactionCount &&
		slices.Equal(r.CheckpointDigests, other.CheckpointDigests)
}

// IsCloned reports whether this copy of ledger came from a clone source.
func (r *Receipt) IsCloned(ledger Sequence) bool {
	return slices.ContainsFunc(r.Provenance, func(run Provenance) bool { return run.Range.Contains(ledger) && run.ClonedFrom != "" })
}

// NeedsFingerprints reports whether any meta of a segment with provenance came from a meta source.
func NeedsFingerprints(provenance []Provenance) bool {
	return slices.ContainsFunc(provenance, func(run Provenance) bool {
		return run.Method == MethodProvenMeta || run.Method == MethodTrustedMeta
	})
}

// LacksFingerprints reports whether r needs Fingerprints and has none, as in the releases that predate them.
func (r *Receipt) LacksFingerprints() bool {
	return len(r.Fingerprints) == 0 && NeedsFingerprints(r.Provenance)
}

// GetRunningDigest returns the running digest of ledger Range.Last.
func (r *Receipt) GetRunningDigest() Hash { return r.CheckpointDigests[len(r.CheckpointDigests)-1] }

// GetDigestLedger returns the ledger whose running digest is CheckpointDigests[offset].
func (r *Receipt) GetDigestLedger(offset int) Sequence {
	return min(r.Range.First.Checkpoint()+Sequence(offset*CheckpointLedgers), r.Range.Last)
}

// SegmentID identifies the content of a segment. It detects mistakes, but is too short to withstand a forgery.
type SegmentID struct {
	Range  Range
	Digest uint64
}

// GetSegmentID returns the ID of the segment that r describes.
func (r *Receipt) GetSegmentID() SegmentID {
	id := SegmentID{Range: r.Range}
	for i := range r.CheckpointDigests {
		id.Digest ^= binary.BigEndian.Uint64(r.CheckpointDigests[i][:])
	}
	return id
}

// Watermark is the end of a stitched prefix. The zero value is the empty prefix.
type Watermark struct {
	Ledger        Sequence
	Boundary      Boundary
	ContentDigest Hash
	CloseTime     int64 // Unix seconds
}

// DigestListEnd identifies the content digests of the first Count checkpoints, since each covers the earlier ones.
type DigestListEnd struct {
	Count int
	Last  Hash
}

// ComputeRunningDigest returns the running digest of ledger, which covers the
// ledgers of its checkpoint up to and including it. previous is the running
// digest of the ledger before; it is ignored for the first ledger of a
// checkpoint. The header hash covers transactions, results and state.
func ComputeRunningDigest(previous Hash, ledger *Ledger) Hash {
	if ledger.Sequence == ledger.Sequence.CheckpointRange().First {
		previous = Hash{}
	}
	var digest Hash
	hasher := sha256.New()
	hasher.Write(previous[:])
	hasher.Write(ledger.Hash[:])
	hasher.Write(ledger.Meta)
	hasher.Sum(digest[:0])
	return digest
}

// GetFingerprint returns one nonzero byte of a ledger's running digest. It guides a repair among the differing meta of several sources, and proves nothing.
func GetFingerprint(runningDigest Hash) byte { return max(runningDigest[0], 1) }

// ComputeContentDigest returns the content digest as of a ledger, from the
// content digest at the previous checkpoint ledger (zero in the first
// checkpoint) and the ledger's running digest.
func ComputeContentDigest(previousCheckpoint, running Hash) Hash {
	var input [2 * len(Hash{})]byte
	copy(input[:], previousCheckpoint[:])
	copy(input[len(Hash{}):], running[:])
	return sha256.Sum256(input[:])
}

// ComputeDigestChecksum returns a checksum that tells two lists of content digests apart.
func ComputeDigestChecksum(digests []Hash) (checksum uint64) {
	for i := range digests {
		checksum += binary.BigEndian.Uint64(digests[i][:])
	}
	return checksum
}
