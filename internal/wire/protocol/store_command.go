package protocol

import "ledgersync/internal/stellar/chain"

// StoreCommand is a message from the coordinator to a store.
type StoreCommand struct {
	// Epoch is that of the leader. The store ends the session if it has seen a higher one committed.
	// It is 0 only in a heartbeat, which changes nothing.
	Epoch    uint64
	State    StoreState    `json:",omitzero"`
	Requests StoreRequests `json:",omitzero"`
}

// StoreState is the desired state of a store. Applying it again changes nothing, and a new session restates it.
// A nil or empty pointer or list leaves its part unchanged.
type StoreState struct {
	// Settings and Stores are sent no later than StoreRequests.Inventory, and when they change.
	// The identity of Settings is that of the committed record.
	Settings *Settings
	Stores   []StoreInfo
	// Condition is what GetWatermarkProcedure would reply. It is sent when it changes.
	Condition *WatermarkReply

	// Digests[i] is the content digest at the checkpoint with index
	// DigestStart+i. DigestStart is at most the store's DigestCount, and later ones are dropped.
	// Digests need no fsync but must be checksummed; the coordinator resends what is lost.
	// Only a few stores are sent a long backlog. The others fetch it from their peers once it is reported.
	DigestStart int
	Digests     DigestList
	// Stitched names held segments that clients may read. None ends above the committed Record.Stitched.
	Stitched []chain.SegmentID `json:",omitempty"`
	// Replicated is a ledger up to which every segment is stitched and has all its replicas on connected stores. It may fall.
	Replicated chain.Sequence

	// Drained tells the store that it has left the membership and may be stopped.
	Drained bool
	// Waiting, if not empty, is why the store is not a member. It then receives nothing else.
	Waiting string
}

// StoreRequests is work that a store does once. Later reports have the results.
type StoreRequests struct {
	// Inventory is sent once in a session.
	Inventory *InventoryRequest
	// Prepare, unless it is 0, is a ledger up to which the leader has no more digests and marks to send. The store answers with
	// StoreReport.Prepared once it has written them, those of this command too. The leader then commits that ledger as the watermark.
	Prepare  chain.Sequence
	Copies   CopyRequests    `json:",omitzero"`
	Removals RemovalRequests `json:",omitzero"`
	Reads    ReadRequests    `json:",omitzero"`
}

// CopyRequests starts and cancels copies of segments from other stores.
type CopyRequests struct {
	// Start fetches segments. Those that have not begun end with the session.
	Start []CopyRequest
	// Cancel abandons the copies of exactly these ranges that earlier commands have started.
	Cancel []chain.Range
}

// RemovalRequests removes segments. It names them by content, since a store may have received another for the same range
// while the command was in flight. The lists differ in what happens to the files.
type RemovalRequests struct {
	// Delete is for segments with a replacement. Their files are deleted.
	Delete []chain.SegmentID
	// SetAside is for segments without one. Their files are kept until StoreState.Replicated has passed them.
	SetAside []chain.SegmentID
	// Foreign is for segments of another node or chain. Their files are never deleted.
	Foreign []chain.SegmentID
}

// IsEmpty reports whether r removes no segment.
func (r RemovalRequests) IsEmpty() bool { return len(r.Delete)+len(r.SetAside)+len(r.Foreign) == 0 }

// ReadRequests asks for facts that only the stored segments have. ReadResults answers it.
type ReadRequests struct {
	// Ledgers asks for hashes that no receipt has.
	Ledgers []LedgerQuery `json:",omitempty"`
	// Verify rereads these segments, before the copies that they replace are deleted.
	Verify []chain.SegmentID `json:",omitempty"`
	// RunningDigest, unless it is 0, asks for the running digest of a ledger.
	RunningDigest chain.Sequence `json:",omitempty"`
	// CheckRows asks whether the first checkpoint of each segment has a row for every bucket that the node's previous state file lacks.
	CheckRows []chain.Range `json:",omitempty"`
}

// InventoryRequest asks a store for all its segments.
type InventoryRequest struct {
	// ReceiptsFrom starts an aligned range. Marked full segments below it may be reported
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
