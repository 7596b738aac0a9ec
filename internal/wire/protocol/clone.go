package protocol

import "ledgersync/internal/stellar/chain"

// LeaseClone is the kind of a CloneRequest in status. The scheduler of the other kinds does not see it.
const LeaseClone LeaseKind = "clone"

// CloneSource is one query URL of a node, the location of a backup, or the segments that a store has found.
type CloneSource struct {
	URL string // may contain credentials; empty for found segments
	// Name is for provenance, without credentials. The URLs of one node share it.
	Name string
	// Store names the store that answers at URL if that is known, or the own store that has found the segments.
	Store string `json:",omitempty"`
}

// CloneRequest leases ledgers to a worker, which takes them from one of Sources, proves them and uploads them.
type CloneRequest struct {
	// Range starts an aligned range and does not extend beyond it.
	Range chain.Range
	// Hash is the anchored hash of Range.Last.
	Hash chain.Hash
	// Digests holds, in ascending order, the running digests that the configured content digest
	// proves in the checkpoints of Range. The meta after the last of them is trusted from the source.
	Digests []chain.Anchor
	// StitchedLedger is the node's last stitched ledger. The coordinator refuses other content up to it.
	StitchedLedger chain.Sequence `json:",omitempty"`
	// HistoryAnchors holds the known hashes of bucketlist.ListHistoryCheckpoints(Range).
	HistoryAnchors []chain.Anchor
	Sources        []CloneSource
}

// CloneResult reports the end of a CloneRequest.
type CloneResult struct {
	Range    chain.Range
	IsStored bool
	// Anchors holds the hashes that the segments prove.
	Anchors []chain.Anchor
	// Failures has an element for each source that served wrong data and, if nothing was stored, for the others.
	Failures []string
	// IsTransient is true if nothing was stored and some source did not answer definitely.
	IsTransient bool
	// NeedsAnchors is true if nothing was stored for lack of CloneRequest.HistoryAnchors. Anchors is set, and may lead to them.
	NeedsAnchors bool
}

// CloneReport is the part of a WorkerReport about CloneRequests.
type CloneReport struct {
	// Cores is the number of segments that the worker checks at once.
	Cores   int
	Running []chain.Range `json:",omitempty"`
	// Results reports each ended request once.
	Results []CloneResult `json:",omitempty"`
	// Activity grows whenever a request advances. It and FetchedBytes count since the process started.
	Activity, FetchedBytes uint64
}

// RowCheck is the result for one segment of StoreCommand.CheckRows.
type RowCheck struct {
	Segment chain.Range
	Failure string // empty if no row is missing
}

// CloneStatus describes a clone in progress.
type CloneStatus struct {
	// Sources names the nodes, backups and directories, without credentials.
	Sources []string `json:"sources"`
	// SourceLedger is the last ledger that any of them has.
	SourceLedger chain.Sequence `json:"source_ledger"`
	// SourceSyncing is true while a source is itself syncing. The node then waits for its further ledgers.
	SourceSyncing  bool    `json:"source_syncing"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}
