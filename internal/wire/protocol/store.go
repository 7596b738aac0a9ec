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
	// Prepared is the last StoreCommand.Prepare of this session that the store has applied, or 0 if that has not changed.
	Prepared chain.Sequence
	// DigestCount is the number of checkpoint digests that the store holds.
	DigestCount int
	// DigestChecksum is their chain.ComputeDigestChecksum.
	DigestChecksum uint64

	// Digests, Held and Changes answer StoreCommand.Inventory, in as many messages as
	// needed; InventoryComplete marks the last. Afterwards Changes reports each
	// segment as soon as it is durable and searchable, or gone, in order.
	Digests           DigestList // the store's checkpoint digests from Inventory.DigestsFrom on
	Held              []HeldRun  // end below Inventory.ReceiptsFrom
	Changes           []SegmentChange
	InventoryComplete bool

	Waits       StoreWaits
	FreeBytes   uint64
	StoredBytes uint64
	DiskFull    bool // the store refuses uploads
	DiskBlocked bool // it does so because the disk does not respond
	// HasSlowDisk is true while writes complete, but only after the disk timeout, or each sync after half of it.
	HasSlowDisk bool
	// HasBlockedRead is true while a read of the disk does not return.
	HasBlockedRead bool
	// HasRecordFailure is true while the store cannot write its record.
	HasRecordFailure bool
	// HasInitializationFailure is true if a new store cannot initialize its directory. The session then has no inventory.
	HasInitializationFailure bool
	// Peers is in the first message, and sent again when it changes.
	Peers *PeerReport
	// HasWriteFailure is true from a failed write until one succeeds. The store still attempts uploads and copies.
	HasWriteFailure bool
	Mirrors         []MirrorStats // of read-through fetches; sent when changed
	Problems        []Problem     // errors that persist or are recent
	// Conflicts reports uploads that were refused because the store holds
	// different content for the same range.
	Conflicts []chain.Range
	// Found lists, before the inventory, the unproven segments that a new directory came with.
	Found []chain.Receipt
	// Copied reports each ended StoreCommand.Copy once, unless it was cancelled.
	Copied []CopyResult
	// Ledgers answers StoreCommand.ReadLedgers, as far as the store could read them.
	Ledgers []LedgerHashes `json:",omitempty"`
	// Verified answers each StoreCommand.Verify once.
	Verified []Verification `json:",omitempty"`
	// RunningDigest answers StoreCommand.ReadDigest, if the store holds that ledger.
	RunningDigest *RunningDigest
	// CheckedRows answers StoreCommand.CheckRows, as far as the store could check them.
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

// StoreCommand is a message from the coordinator to a store. The store applies
// the fields in the order in which they are declared.
type StoreCommand struct {
	// Epoch is that of the leader. The store ends the session if it has seen a higher one committed.
	// It is 0 only in a heartbeat, which changes nothing.
	Epoch uint64
	// Settings and Stores are sent before Inventory and when they change.
	// The identity of Settings is that of the committed record.
	Settings *Settings
	Stores   []StoreInfo
	// Inventory is sent once in a session.
	Inventory *InventoryRequest
	// Digests[i] is the content digest at the checkpoint with index
	// DigestStart+i. DigestStart is at most the store's DigestCount, and later ones are dropped.
	// Digests need no fsync but must be checksummed; the coordinator resends what is lost.
	// Only a few stores are sent a long backlog. The others fetch it from their peers once it is reported.
	DigestStart int
	Digests     DigestList
	// Stitched names held segments that clients may read. None ends above the committed Record.Stitched.
	Stitched []chain.SegmentID `json:",omitempty"`
	// Prepare, unless it is 0, is a ledger up to which the leader has no more Digests and Stitched to send. The store
	// answers with StoreReport.Prepared once it has written them. The leader then commits that ledger as the watermark.
	Prepare chain.Sequence
	// Condition is what GetWatermarkProcedure would reply. It is sent when it changes.
	Condition *WatermarkReply
	// CancelCopy abandons the copies of exactly these ranges.
	CancelCopy []chain.Range
	// Copy fetches segments from other stores. Those that have not begun end with the session.
	Copy []CopyRequest
	// Delete removes the segments with exactly these ranges.
	Delete []chain.Range
	// Replicated is a ledger up to which every segment is stitched and has all its replicas on connected stores. It may fall.
	Replicated chain.Sequence
	// SetAside is Delete for segments without a replacement. Their files are kept until Replicated has passed them.
	SetAside []chain.Range
	// Foreign is Delete for segments of another node or chain. Their files are never deleted.
	Foreign []chain.Range `json:",omitempty"`
	// ReadLedgers asks for hashes that no receipt has.
	ReadLedgers []LedgerQuery `json:",omitempty"`
	// Verify rereads the segments with exactly these ranges, before the copies that they replace are deleted.
	Verify []chain.Range `json:",omitempty"`
	// ReadDigest, unless it is 0, asks for the running digest of a ledger.
	ReadDigest chain.Sequence
	// CheckRows asks whether the first checkpoint of each segment has a row for every bucket that the node's previous state file lacks.
	CheckRows []chain.Range `json:",omitempty"`
	// Drained tells the store that it has left the membership and may be stopped.
	Drained bool
	// Waiting, if not empty, is why the store is not a member. It then receives nothing else.
	Waiting string
}

// InventoryRequest asks a store for all its segments.
type InventoryRequest struct {
	// ReceiptsFrom starts an aligned range. Marked full segments below it are reported
	// in Held; all other segments are reported with their receipts.
	ReceiptsFrom chain.Sequence
	// DigestsFrom is the index of the first checkpoint whose digest is requested.
	DigestsFrom int
}

// CopyRequest tells a store to fetch a segment from one of Sources.
type CopyRequest struct {
	Range   chain.Range
	Sources []Member
}

// CopyResult is the end of a CopyRequest.
type CopyResult struct {
	Range   chain.Range
	Failure string // empty unless a source or the store's disk failed
}
