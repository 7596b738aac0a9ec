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
	// End is the last ledger that the source states to have, or 0 if it has not answered.
	End chain.Sequence `json:",omitempty"`
}

// CloneDigests restricts the meta that replay takes from clone sources, since the engine cannot prove every value of it.
type CloneDigests struct {
	// Last is the last ledger whose meta is determined, by the configured content digest or by the stitched ledgers.
	Last chain.Sequence
	// ByLedger holds the known content digests from the ledger before the lease. Meta up to Last is used only if they prove it.
	ByLedger map[chain.Sequence]chain.Hash
	// IsPending is true while clone sources are configured and none has given them. Only executed ledgers are then uploaded up to Last.
	IsPending bool `json:",omitempty"`
}

// CloneRequest leases ledgers to a worker, which takes them from one of Sources, proves them and uploads them.
type CloneRequest struct {
	// Range starts an aligned range and does not extend beyond it.
	Range chain.Range
	// Hash is the anchored hash of Range.Last.
	Hash chain.Hash
	// Digests holds, in ascending order, content digests of ledgers from Range.First on. If the ledgers have meta, the
	// last is at or after Range.Last. PreviousDigest is the content digest before Range.
	Digests        []chain.Anchor
	PreviousDigest chain.Hash
	// StitchedLedger is the node's last stitched ledger.
	StitchedLedger chain.Sequence `json:",omitempty"`
	// UnprovenMeta holds the stitched parts of Range whose meta an earlier release took on trust.
	UnprovenMeta []chain.Range `json:",omitempty"`
	// ProofEnd is the last ledger that a source has and that can be anchored. No later commit of a merge can prove it.
	ProofEnd chain.Sequence
	// HistoryAnchors holds the known hashes of bucketlist.ListHistoryCheckpoints and ListCommitCheckpoints.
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
	// NeedsReplay is true if nothing was stored, since a pending merge is committed after CloneRequest.ProofEnd. Anchors is set.
	NeedsReplay bool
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

// RowCheck is the result for one segment of ReadRequests.CheckRows.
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
