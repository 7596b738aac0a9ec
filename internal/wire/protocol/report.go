package protocol

import (
	"time"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/stellar/chain"
)

// Procedures of the leading coordinator for the audit report and the status page.
const (
	GetAuditProcedure          = "/ledgersync.Coordinator/GetAudit"          // Empty to Audit, linearizable
	ListTrustedHashesProcedure = "/ledgersync.Coordinator/ListTrustedHashes" // chain.Range to Page[chain.Anchor]
	ListBoundariesProcedure    = "/ledgersync.Coordinator/ListBoundaries"    // chain.Range to Page[SegmentBoundaries]
	GetTimelineProcedure       = "/ledgersync.Coordinator/GetTimeline"       // Empty to Timeline
)

// Page holds the first items, at most MaxBatchItems, whose last ledger is in the requested range.
type Page[Item any] struct{ Items []Item }

// Audit is the audit report without its two long lists. The hashes refer to the watermark.
type Audit struct {
	GeneratedAt time.Time      `json:"generated_at"`
	Build       buildinfo.Info `json:"build"` // of the leading coordinator
	Identity
	Replicas      int            `json:"replicas"`
	State         NodeState      `json:"state"`
	Watermark     chain.Sequence `json:"watermark"`
	Target        chain.Sequence `json:"target"`
	HeaderHash    chain.Hash     `json:"header_hash"`
	StateHash     chain.Hash     `json:"state_hash"`
	ContentDigest chain.Hash     `json:"content_digest"`
	Trust         TrustSummary   `json:"trust"`

	Ranges            []RangeStatus `json:"ranges"`
	UnavailableRanges []chain.Range `json:"unavailable_ranges"`
	// Provenance tells how each range of ledgers up to Watermark was obtained.
	Provenance []chain.Provenance `json:"provenance"`
	// BoundariesThrough is the last ledger with known segment boundaries. It is
	// below Watermark only while lost receipts are restored from the stores.
	BoundariesThrough chain.Sequence `json:"boundaries_through"`

	// CountersSince is when the counters were last zero.
	CountersSince      time.Time     `json:"counters_since"`
	Retries            Retries       `json:"retries"`
	MirrorBytesFetched uint64        `json:"mirror_bytes_fetched"`
	Mirrors            []MirrorStats `json:"mirrors"`     // removed ones included
	LostLeases         []LostLease   `json:"lost_leases"` // the latest
	Errors             []Problem     `json:"errors"`
	Halt               *Halt         `json:"halt,omitempty"`
}

// TrustSummary describes the sources of trust.
type TrustSummary struct {
	NetworkURL       string `json:"network_url,omitempty"` // without credentials
	TrustedHashCount int    `json:"trusted_hash_count"`
	// HighestAnchor is the highest ledger that a source of trust has vouched for.
	HighestAnchor   chain.Anchor   `json:"highest_anchor"`
	LedgersAnchored chain.Sequence `json:"ledgers_anchored"`
}

// Retries counts the work that was repeated.
type Retries struct {
	TransientErrors uint64 `json:"transient_errors"`
	RejectedFiles   uint64 `json:"rejected_files"`
	LeasesLost      int    `json:"leases_lost"`
	SegmentsRedone  int    `json:"segments_redone"`
}

// SegmentBoundaries holds the hashes before and after the stitched ledgers of one aligned range.
type SegmentBoundaries struct {
	Range         chain.Range    `json:"range"`
	Start         chain.Boundary `json:"start"`
	End           chain.Boundary `json:"end"`
	ContentDigest chain.Hash     `json:"content_digest"` // as of Range.Last
	// RunningDigests is chain.Receipt.CheckpointDigests, for clones. It is not in the report.
	RunningDigests []chain.Hash `json:"-" cbor:"running_digests"`
}

// Timeline is the progress during the present leadership, oldest sample first.
type Timeline struct {
	Samples []TimelineSample `json:"samples"`
}

// TimelineSample is the progress at one moment.
type TimelineSample struct {
	Time             time.Time      `json:"time"`
	Watermark        chain.Sequence `json:"watermark"`
	Target           chain.Sequence `json:"target"`
	LedgersCommitted uint64         `json:"ledgers_committed"`
	LedgersPerSecond float64        `json:"ledgers_per_second"`
}
