package chain

import "fmt"

// CheckpointLedgers is the number of ledgers in a checkpoint.
const CheckpointLedgers = 64

// Sequence is a ledger sequence number. Genesis is 1; 0 means "no ledger".
type Sequence uint32

// IsCheckpoint reports whether s is the last ledger of a checkpoint.
func (s Sequence) IsCheckpoint() bool { return s%CheckpointLedgers == CheckpointLedgers-1 }

// Checkpoint returns the last ledger of the checkpoint that contains s.
func (s Sequence) Checkpoint() Sequence { return s | (CheckpointLedgers - 1) }

// CheckpointIndex returns the zero-based index of the checkpoint that contains s.
func (s Sequence) CheckpointIndex() int { return int(s / CheckpointLedgers) }

// CheckpointRange returns the ledgers of the checkpoint that contains s.
func (s Sequence) CheckpointRange() Range {
	return SegmentSize(CheckpointLedgers).Range(s.CheckpointIndex())
}

// LastCheckpoint returns the highest checkpoint ledger at or below s, or 0 if there is none.
func (s Sequence) LastCheckpoint() Sequence {
	if s.IsCheckpoint() {
		return s
	}
	return max(s-s%CheckpointLedgers, 1) - 1
}

// Range is the ledgers from First to Last, both inclusive.
type Range struct {
	First Sequence `json:"first"`
	Last  Sequence `json:"last"`
}

// Count returns the number of ledgers in r.
func (r Range) Count() int { return max(0, int(r.Last)-int(r.First)+1) }

// Contains reports whether sequence is in r.
func (r Range) Contains(sequence Sequence) bool { return r.First <= sequence && sequence <= r.Last }

// Covers reports whether every ledger of other is in r.
func (r Range) Covers(other Range) bool { return r.First <= other.First && other.Last <= r.Last }

func (r Range) String() string { return fmt.Sprintf("%d..%d", r.First, r.Last) }

// SegmentSize is the number of ledgers in a full segment, a multiple of CheckpointLedgers.
type SegmentSize uint32

// DefaultSegmentSize is the segment size of a new node.
const DefaultSegmentSize SegmentSize = 256

// Index returns the zero-based index of the aligned range that contains sequence.
func (z SegmentSize) Index(sequence Sequence) int { return int(uint32(sequence) / uint32(z)) }

// Range returns the aligned range with the given index. Range 0 starts at ledger 1.
func (z SegmentSize) Range(index int) Range {
	first := Sequence(index) * Sequence(z)
	return Range{First: max(first, 1), Last: first + Sequence(z) - 1}
}

// IsFull reports whether r is a whole aligned range. Any other segment is short.
func (z SegmentSize) IsFull(r Range) bool { return z.Range(z.Index(r.First)) == r }

// Anchor is a ledger hash that is trusted, or proven from a trusted one.
type Anchor struct {
	Ledger Sequence `json:"ledger"`
	Hash   Hash     `json:"hash"`
}
