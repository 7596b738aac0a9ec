package protocol

import (
	"time"

	"ledgersync/internal/stellar/chain"
)

// StoreHello opens a store's session.
type StoreHello struct {
	Hello
	Address string // host:port at which other processes reach its internal endpoint
	NodeID  string // node_id
	// InstanceID is that of the store's record, or empty if it has none.
	InstanceID string
}

// StoreReport is a message from a store to the coordinator. It is sent at
// least every HeartbeatInterval, and at once when a segment or Prepared changes.
type StoreReport struct {
	Hello *StoreHello // in the first message of a session
	// Prepared is the last StoreRequests.Prepare of this session that the store has applied, or 0 if that has not changed.
	Prepared chain.Sequence
	// DigestCount is the number of checkpoint digests that the store holds.
	DigestCount int
	// DigestChecksum is their chain.ComputeDigestChecksum.
	DigestChecksum uint64

	// Digests, Held and Changes answer StoreRequests.Inventory, in as many messages as
	// needed; InventoryComplete marks the last. Afterwards Changes reports each
	// segment as soon as it is durable and searchable, or gone, in order.
	Digests           DigestList // the store's checkpoint digests from Inventory.DigestsFrom on
	Held              []HeldRun  // end below Inventory.ReceiptsFrom
	Changes           []SegmentChange
	InventoryComplete bool
	// MinContentGeneration is the value that Record.ContentGeneration must reach, or 0. The store has removed a stitched
	// segment with valid checksums and false hashes, and repeats this in every message until it has seen that commit.
	MinContentGeneration uint64 `json:",omitempty"`

	Waits       StoreWaits
	FreeBytes   uint64
	StoredBytes uint64
	// RequiredBytes is the part of FreeBytes that the store's index and running writes need. CacheBytes is what it can free at once.
	RequiredBytes, CacheBytes uint64
	Disk                      DiskHealth `json:",omitzero"`
	// UnindexedCount is the number of segments whose index is still to be built or rebuilt.
	UnindexedCount int `json:",omitempty"`
	// IsIndexCatchingUp is true while the store cannot search a few of its segments, as after a restart.
	IsIndexCatchingUp bool `json:",omitempty"`
	// Peers is in the first message, and sent again when it changes.
	Peers    *PeerReport
	Mirrors  []MirrorStats // of read-through fetches; sent when changed
	Problems []Problem     // errors that persist or are recent
	// Conflicts reports uploads that were refused because the store holds
	// different content for the same range.
	Conflicts []chain.Range
	// Found lists, before the inventory, the unproven segments that a new directory came with.
	Found []chain.Receipt
	// Copied reports each ended CopyRequests.Start once, unless it was cancelled.
	Copied []CopyResult
	// Reads answers StoreRequests.Reads.
	Reads ReadResults `json:",omitzero"`
}

// DiskHealth lists the faults of a store's disk. The zero value is a healthy disk.
type DiskHealth struct {
	// IsFull is true while the store refuses uploads for lack of space.
	IsFull bool
	// HasBlockedWrite is true while the store refuses uploads because the disk does not respond. IsFull is then false.
	HasBlockedWrite bool
	// HasBlockedRead is true while a read of the disk does not return.
	HasBlockedRead bool
	// IsSlow is true while writes complete, but only after the disk timeout, or each sync after half of it.
	IsSlow bool
	// HasWriteFailure is true from a failed write until one succeeds. The store still attempts uploads and copies.
	HasWriteFailure bool
	// HasRecordFailure is true while the store cannot write its record.
	HasRecordFailure bool
	// HasInitializationFailure is true if a new store cannot initialize its directory. The session then has no inventory.
	HasInitializationFailure bool
}

// RefusesUploads reports whether the store attempts no upload or copy.
func (h DiskHealth) RefusesUploads() bool { return h.IsFull || h.HasBlockedWrite }

// IsFailing reports whether the store may be unable to write even its marks, digests and record, for which a full disk has a reserve.
func (h DiskHealth) IsFailing() bool {
	return h.HasBlockedWrite || h.HasWriteFailure || h.HasRecordFailure
}

// ReadResults answers ReadRequests.
type ReadResults struct {
	// Ledgers answers ReadRequests.Ledgers, as far as the store could read them.
	Ledgers []LedgerHashes `json:",omitempty"`
	// Verified answers each ReadRequests.Verify once.
	Verified []Verification `json:",omitempty"`
	// RunningDigest answers ReadRequests.RunningDigest, if the store holds that ledger.
	RunningDigest *RunningDigest `json:",omitempty"`
	// CheckedRows answers ReadRequests.CheckRows, as far as the store could check them.
	CheckedRows []RowCheck `json:",omitempty"`
}

// PeerReport lists the other stores whose internal endpoint has answered a store.
type PeerReport struct{ Reached []Member }

// RunningDigest is the running digest of one ledger of a segment.
type RunningDigest struct {
	Segment chain.Range
	Digest  chain.Hash
	IsFound bool // Segment is one of StoreReport.Found
}

// StoreWaits is the time that the store's incoming segments have spent since the process started.
type StoreWaits struct {
	Network time.Duration // waiting for their bytes
	Disk    time.Duration // being checked, written and synced
}

// SegmentChange adds the segment of Receipt, or with a nil Receipt removes that of Removed.
type SegmentChange struct {
	Receipt *chain.Receipt
	Removed chain.Range
	// SizeBytes is that of the added segment's file and its objects.
	SizeBytes int64 `json:",omitempty"`
	// IsMarked is true if the store has marked the added segment as stitched.
	IsMarked bool `json:",omitempty"`
	// HasUnknownOrigin is true if its file has appeared in the store's directory without an upload or a copy.
	HasUnknownOrigin bool `json:",omitempty"`
}

// CopyResult is the end of a CopyRequest.
type CopyResult struct {
	Range   chain.Range
	Failure string // empty unless a source or the store's disk failed
}
