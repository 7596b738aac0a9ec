package protocol

import (
	"time"

	"ledgersync/internal/stellar/chain"
)

// NodeState is the condition of the node as a whole.
type NodeState string

// Node states.
const (
	StateStarting  NodeState = "starting"
	StateSyncing   NodeState = "syncing"
	StateSynced    NodeState = "synced"
	StateRepairing NodeState = "repairing"
	StateHalted    NodeState = "halted"
)

// Status is the reply of GET /v1/status. The hashes refer to the watermark.
type Status struct {
	State     NodeState      `json:"state"`
	Watermark chain.Sequence `json:"watermark"`
	// SyncedLedger equals Watermark, and is nil while any ledger up to it has no copy.
	SyncedLedger      *chain.Sequence `json:"synced_ledger"`
	Target            chain.Sequence  `json:"target"`
	TipAgeSeconds     float64         `json:"tip_age_seconds"` // since the close time of the watermark ledger
	UnavailableRanges []chain.Range   `json:"unavailable_ranges"`
	HeaderHash        chain.Hash      `json:"header_hash"`
	StateHash         chain.Hash      `json:"state_hash"`
	ContentDigest     chain.Hash      `json:"content_digest"`
	Errors            []Problem       `json:"errors"`
	Mirrors           []MirrorStatus  `json:"mirrors"`
	Workers           []WorkerStatus  `json:"workers"`

	Stores    []StoreStatus `json:"stores"`
	Identity  Identity      `json:"identity"`
	Replicas  int           `json:"replicas"`
	Leader    string        `json:"leader"`
	Epoch     uint64        `json:"epoch"`
	Following bool          `json:"following"`
	Progress  Progress      `json:"progress"`
	// Ranges covers ledgers 1 to Target in ascending order, in at most MaxStatusRanges elements.
	Ranges []RangeStatus `json:"ranges"`
	// Provenance covers the stitched ledgers in ascending order. Beyond MaxStatusRanges elements it lists the first.
	Provenance []chain.Provenance `json:"provenance"`
	// Halt is the lowest point that the watermark cannot pass, if there is one.
	Halt *Halt `json:"halt,omitempty"`

	// Clone is set while ledgers come from another node, a backup or a data directory instead of replay.
	Clone *CloneStatus `json:"clone,omitempty"`

	// LagLedgers is Target minus Watermark, or nil while the network's tip is unknown.
	LagLedgers *chain.Sequence `json:"lag_ledgers"`
	// TipEvidenceAgeSeconds is the time since the network last gave its tip, or nil if it has not.
	TipEvidenceAgeSeconds *float64 `json:"tip_evidence_age_seconds"`
	// ResolvedErrors holds the errors of the last hour whose cause is gone, newest first.
	ResolvedErrors []Problem `json:"resolved_errors"`
	// LostLeases holds the latest of Progress.LeasesLost, oldest first.
	LostLeases   []LostLease         `json:"lost_leases"`
	Coordinators []CoordinatorStatus `json:"coordinators"`
	// Voters names the members that vote on the record, as in "store s1" and "coordinator c2".
	Voters []string `json:"voters"`
	// Zones lists the zones of the stores and coordinators by name. It is empty if none has a --zone.
	Zones []ZoneStatus `json:"zones"`
	// RestartRisks says why stopping one store or zone now would interrupt queries, although a node of these members can avoid that.
	RestartRisks []string        `json:"restart_risks"`
	Placement    PlacementStatus `json:"placement"`
	Settings     SettingsStatus  `json:"settings"`
	// SettingsDifferences describes how the leader's configuration differs from the node's settings.
	SettingsDifferences []string `json:"settings_differences"`
}

// ZoneStatus is one zone. Its counts are of connected members.
type ZoneStatus struct {
	Name         string `json:"name"`
	Stores       int    `json:"stores"`
	Coordinators int    `json:"coordinators"`
	Voters       int    `json:"voters"`
	// SurvivesLoss is true if the node would answer every query, advance its watermark and restore its copies without the zone.
	SurvivesLoss bool `json:"survives_loss"`
	// Risks says why it would not.
	Risks []string `json:"risks"`
}

// PlacementStatus describes where the copies of the segments up to the watermark are.
type PlacementStatus struct {
	Groups int `json:"groups"` // the number of replica groups
	// SegmentsMisplaced counts those whose holders are not exactly one replica group.
	SegmentsMisplaced int `json:"segments_misplaced"`
	// SegmentsSharingZone counts those with two copies in one zone.
	SegmentsSharingZone int `json:"segments_sharing_zone"`
}

// LostLease is a lease that its worker did not finish.
type LostLease struct {
	Worker string      `json:"worker"`
	Kind   LeaseKind   `json:"kind"`
	Range  chain.Range `json:"range"` // last is 0 for a follower
	Time   time.Time   `json:"time"`
}

// CoordinatorStatus is one coordinator, as the leader sees it.
type CoordinatorStatus struct {
	Name      string `json:"name"`
	Zone      string `json:"zone,omitempty"`
	Version   string `json:"version"` // empty if unknown
	Connected bool   `json:"connected"`
}

// SettingsStatus is the settings in effect that Status has no other field for.
type SettingsStatus struct {
	Stores                  int     `json:"stores"` // the number of members
	TransientTimeoutSeconds float64 `json:"transient_timeout_seconds"`
	PublishGraceSeconds     float64 `json:"publish_grace_seconds"`
	StoreTimeoutSeconds     float64 `json:"store_timeout_seconds"` // 0 if it depends on the store's size
}

// Limit is the resource that the running chunks mostly wait for.
type Limit string

// Limits of a sync.
const (
	LimitMirrors      Limit = "mirrors"
	LimitCloneSource  Limit = "clone_source"
	LimitWorkers      Limit = "workers"
	LimitStoreNetwork Limit = "store_network"
	LimitStoreDisk    Limit = "store_disk"
)

// Progress measures the sync. The counters are those of the audit report.
type Progress struct {
	// Fraction is the estimated share of the work up to the target that is committed.
	Fraction         float64        `json:"fraction"`
	LedgersCommitted uint64         `json:"ledgers_committed"`
	LedgersAnchored  chain.Sequence `json:"ledgers_anchored"`
	LedgersPerSecond float64        `json:"ledgers_per_second"` // 0 if unknown
	SecondsLeft      float64        `json:"seconds_left"`       // 0 if unknown
	Limit            Limit          `json:"limit,omitempty"`    // empty if unknown
	Transactions     uint64         `json:"transactions"`       // in the stitched prefix
	Leases           int            `json:"leases"`
	Splits           int            `json:"splits"`
	LeasesLost       int            `json:"leases_lost"` // to dead, stalled or failing workers
	// SegmentsRedone counts the segments that were in flight when their lease was lost.
	SegmentsRedone int `json:"segments_redone"`
	// SegmentsUnderReplicated counts segments with fewer connected copies than Replicas.
	SegmentsUnderReplicated int `json:"segments_under_replicated"`
}

// MirrorStatus sums the use of one mirror over all processes.
type MirrorStatus struct {
	MirrorStats
	BytesPerSecond float64 `json:"bytes_per_second"`
	// The caps are those of MirrorConfig, for the cluster. 0 is the default.
	MaxConcurrency        int     `json:"max_concurrency,omitempty"`
	MaxClusterConcurrency int     `json:"max_cluster_concurrency,omitempty"`
	MaxMbitPerSecond      float64 `json:"max_mbit_s,omitempty"`
	// FailingSince is when the mirror began to give nothing but transient errors, or zero.
	FailingSince time.Time `json:"failing_since,omitzero"`
}

// WorkerStatus is one connected worker.
type WorkerStatus struct {
	Name    string        `json:"name"`
	Zone    string        `json:"zone,omitempty"`
	Version string        `json:"version"`
	Leases  []LeaseStatus `json:"leases"` // empty if the worker is idle
}

// LeaseStatus is one running lease.
type LeaseStatus struct {
	Kind     LeaseKind      `json:"kind"`
	Range    chain.Range    `json:"range"` // last is 0 for the follower
	Loading  bool           `json:"loading"`
	Replayed chain.Sequence `json:"replayed"`
	Uploaded chain.Sequence `json:"uploaded"`
}

// StoreStatus is one store.
type StoreStatus struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	Zone        string `json:"zone,omitempty"` // empty without --zone, or if this leader has not heard the store
	Version     string `json:"version"`        // empty if unknown
	Connected   bool   `json:"connected"`
	Waiting     bool   `json:"waiting,omitempty"` // not a member: it joins after 'store add'
	Draining    bool   `json:"draining"`
	DiskFull    bool   `json:"disk_full"`
	DiskBlocked bool   `json:"disk_blocked,omitempty"` // a write or sync does not return
	Segments    int    `json:"segments"`
	StoredBytes uint64 `json:"stored_bytes"`
	FreeBytes   uint64 `json:"free_bytes"`
	// UnindexedSegments counts those of Segments whose index is still to be built or rebuilt.
	UnindexedSegments int `json:"unindexed_segments,omitempty"`
}

// RangeState is the stage that a range of ledgers has reached.
type RangeState string

// Range states.
const (
	RangeStitched  RangeState = "stitched"
	RangeCommitted RangeState = "committed"
	RangeRunning   RangeState = "running" // assigned to a worker
	RangeWaiting   RangeState = "waiting"
	RangeBlocked   RangeState = "blocked"
)

// MaxStatusRanges limits Status.Ranges.
const MaxStatusRanges = 2048

// RangeStatus is a run of ledgers in one state.
type RangeStatus struct {
	chain.Range
	State RangeState `json:"state"`
}

// Halt describes why the watermark cannot advance.
type Halt struct {
	// Cause is OutcomeNoGoodCopy, OutcomeUnsupported, OutcomeDiverged or OutcomeOtherDigest.
	Cause   Outcome      `json:"cause"`
	Message string       `json:"message"`
	File    *FileFailure `json:"file,omitempty"`
	// Boundary is the ledger at which the watermark stops.
	Boundary chain.Sequence `json:"boundary"`
	// Settled is true once the watermark is at Boundary and no other work remains.
	Settled bool `json:"settled"`
}

// HaltSummary is the part of a Halt that does not reveal the watermark. A refusal of status has it while that is withheld.
type HaltSummary struct {
	Cause   Outcome `json:"cause"`
	Settled bool    `json:"settled"`
}

// NeedsRepair reports whether a node in state s, whose Status has halt, cannot become synced by itself.
func (s NodeState) NeedsRepair(halt *Halt) bool {
	return s == StateHalted || s == StateRepairing && halt != nil
}
