package chain

import (
	"bytes"
	"io"
	"slices"
)

// Ledger is one ledger in canonical XDR, without record marks. The byte slices
// are immutable. As engine input it has no Results and no Meta.
type Ledger struct {
	Sequence     Sequence
	Hash         Hash // SHA-256 of the LedgerHeader, always recomputed
	PreviousHash Hash
	StateHash    Hash // bucketListHash

	Header       []byte // LedgerHeaderHistoryEntry
	Transactions []byte // TransactionHistoryEntry; nil if the archive has no record
	Results      []byte // TransactionHistoryResultEntry; nil if the archive has no record
	Meta         []byte // LedgerCloseMeta; nil if the engine computes none

	Method Method // set by the engine that closed the ledger
	// HasProvenFinalEntries marks a ledger of MethodTrustedMeta whose meta gave the state, and only contradicts the results. It is not stored.
	HasProvenFinalEntries bool
	// IsStitched marks engine input that the node has stitched before. Its content is settled, so no later rule may refuse it.
	IsStitched bool
	// HasDigestedMeta marks engine input whose Meta gives a known content digest, so no other meta may replace it.
	HasDigestedMeta bool
	// StitchedMeta is the meta that the stores serve for such input and for the ledger that is closed from it, or nil.
	StitchedMeta []byte
	// HasVerifiedSet marks engine input whose Transactions were checked against its header.
	HasVerifiedSet bool
	// VerifiedSignatures is set in engine input by engine.Preparer. It is valid only within the process.
	VerifiedSignatures []uint64
}

// Bucket is the immutable content of one bucket. It is safe for concurrent use.
type Bucket interface {
	Hash() Hash
	// SizeBytes returns the size of the uncompressed content.
	SizeBytes() int64
	// WriteTo writes the uncompressed content, record marks included.
	io.WriterTo
	// Release drops this reference. The holder calls it exactly once.
	Release()
}

// RemoteBucket is a Bucket that another process holds, and that is fetched only if its content is needed.
type RemoteBucket interface {
	Bucket
	// HasShadows reports whether it was merged with shadows, as before protocol 12.
	HasShadows() bool
	// Load waits until that process has proven it by its hash. SizeBytes is 0 before.
	Load() error
}

// Snapshot is the state that the archive publishes for a checkpoint ledger.
type Snapshot struct {
	// State is the canonical history archive state file.
	State []byte
	// NewBuckets holds each non-empty bucket that State references and the
	// previous checkpoint's state does not, once, in ascending hash order.
	NewBuckets []Bucket
}

// AddBuckets adds the new buckets of another list to s.NewBuckets, and keeps its order.
func (s *Snapshot) AddBuckets(buckets []Bucket) {
	s.NewBuckets = append(s.NewBuckets, buckets...)
	slices.SortFunc(s.NewBuckets, func(a, b Bucket) int {
		first, second := a.Hash(), b.Hash()
		return bytes.Compare(first[:], second[:])
	})
}

// Release releases every bucket of s. A nil s is allowed.
func (s *Snapshot) Release() {
	if s == nil {
		return
	}
	for _, bucket := range s.NewBuckets {
		bucket.Release()
	}
}

// Batch is consecutive closed ledgers within one checkpoint.
type Batch struct {
	Ledgers []Ledger
	// Snapshot is set exactly when the last ledger is a checkpoint ledger.
	Snapshot *Snapshot
	// Traces has an element for each of the leading Ledgers, and is optional. It only saves the segment writer work.
	Traces []Trace
}

// Trace is what an engine has computed while it closed a ledger, and the segment writer would otherwise compute again.
type Trace struct {
	// Meta is the slice that the trace describes.
	Meta []byte
	// ApplyIndexes has the index in apply order of each envelope of the set. The engine has
	// checked that the result there has the envelope's hash and, if it has an inner hash, that too.
	ApplyIndexes []int32
	// HasAllChanges means that the ledger's fresh bucket is exactly the net changes of Meta.
	HasAllChanges bool
}

// GetTrace returns the trace of Ledgers[index]. It is zero if there is none, or if the ledger's meta was replaced since.
func (b *Batch) GetTrace(index int) Trace {
	if index >= len(b.Traces) {
		return Trace{}
	}
	trace, meta := b.Traces[index], b.Ledgers[index].Meta
	if len(meta) == 0 || len(meta) != len(trace.Meta) || &meta[0] != &trace.Meta[0] {
		return Trace{}
	}
	return trace
}
