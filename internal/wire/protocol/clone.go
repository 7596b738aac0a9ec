package protocol

import "ledgersync/internal/stellar/chain"

// CloneSource is one query URL of a node, or the location of a backup.
type CloneSource struct {
	URL string // may contain credentials; empty for the segments that the store found in its new directory
	// Name is for provenance, without credentials. The URLs of one node share it.
	Name string
}

// CloneRequest tells a store to take ledgers from one of Sources, and what must prove them.
type CloneRequest struct {
	// Range starts an aligned range and does not extend beyond it.
	Range chain.Range
	// Hash is the anchored hash of Range.Last.
	Hash chain.Hash
	// Digests holds, in ascending order, the running digests that the configured content digest
	// proves in the checkpoints of Range. The meta after the last of them is trusted from the source.
	Digests []chain.Anchor
	// HistoryAnchors holds the known hashes of segment.ListHistoryCheckpoints(Range).
	HistoryAnchors []chain.Anchor
	Sources        []CloneSource
}

// CloneResult reports the end of a CloneRequest.
type CloneResult struct {
	Range chain.Range
	// Segments holds the ranges that were stored, and Anchors the hashes that they prove.
	Segments []chain.Range
	Anchors  []chain.Anchor
	// Failures has an element for each source that served wrong data and, if nothing was stored, for the others.
	Failures []string
	// IsTransient is true if nothing was stored and some source did not answer definitely.
	IsTransient bool
	// NeedsAnchors is true if nothing was stored for lack of CloneRequest.HistoryAnchors. Anchors is set, and may lead to them.
	NeedsAnchors bool
}
