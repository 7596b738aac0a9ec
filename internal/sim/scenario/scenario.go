// Package scenario reads and validates scenario files: the JSON description of
// a synthetic chain, its mirrors, a cluster and the faults to inject.
package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
)

// Scenario is a parsed scenario file. It marshals back to an equivalent file.
type Scenario struct {
	Name          string         `json:"name,omitempty"`
	Seed          int64          `json:"seed,omitempty"` // varies the faults and the queries of runs that share a chain
	Chain         Chain          `json:"chain"`
	Live          *Live          `json:"live"`            // nil: the chain does not grow
	Trust         string         `json:"trust,omitempty"` // empty means TrustCheckpoints
	Cluster       Cluster        `json:"cluster"`
	Mirrors       []Mirror       `json:"mirrors"`
	Lake          *Lake          `json:"lake,omitempty"`
	Clone         *Clone         `json:"clone,omitempty"`
	NoGoodCopy    []NoGoodCopy   `json:"no_good_copy,omitempty"`
	ProcessFaults []ProcessFault `json:"process_faults,omitempty"`
	Queries       *Queries       `json:"queries"` // nil: no query load
	Expected      Expected       `json:"expected"`
}

// GetRunSeed returns the seed of the mirrors' faults and of the queries.
func (s *Scenario) GetRunSeed() int64 { return s.Chain.Seed + s.Seed }

// HasNetwork reports whether a run has a network: as the source of trust, or of ledgers that the archive lacks.
func (s *Scenario) HasNetwork() bool {
	return s.Live != nil || s.Trust == TrustNetwork || !s.Chain.Ledgers.IsCheckpoint()
}

// HasSourceFaults reports whether a mirror, a lake or the clone's source is anything but fast and correct.
func (s *Scenario) HasSourceFaults() bool {
	hasCloneFaults := s.Clone != nil && s.Clone.HasFaults()
	return hasCloneFaults || len(s.NoGoodCopy) > 0 || slices.ContainsFunc(s.Mirrors, Mirror.hasFaults)
}

// Values of Scenario.Trust: the trusted hashes that the node gets, beside the network if there is one.
const (
	TrustCheckpoints = "checkpoints" // one for each checkpoint
	TrustOneHash     = "one_hash"    // that of the last checkpoint
	TrustNetwork     = "network"     // none
)

// Chain holds every parameter that determines a generated chain.
type Chain struct {
	Seed             int64          `json:"seed"`
	Ledgers          chain.Sequence `json:"ledgers"`
	Accounts         int            `json:"accounts"`
	Zipf             float64        `json:"zipf"`
	FailedTxFraction float64        `json:"failed_tx_fraction"`
	Load             []LoadPoint    `json:"load"`
	Mix              string         `json:"mix,omitempty"`      // empty means MixPayments
	Upgrades         []Upgrade      `json:"upgrades,omitempty"` // empty means MaxClassicProtocol from ledger 2
	// ContractFraction is the share of Soroban transactions after the upgrade to protocol 20.
	ContractFraction float64 `json:"contract_fraction,omitempty"`
}

// Values of Chain.Mix.
const (
	MixPayments = "payments"
	MixPublic   = "public" // every classic operation, in the public network's proportions
)

// LoadPoint is a fraction of the chain and the mean transactions per ledger there.
type LoadPoint [2]float64

// UnmarshalJSON implements json.Unmarshaler. It rejects any length but two.
func (p *LoadPoint) UnmarshalJSON(data []byte) error {
	var values []float64
	if err := json.Unmarshal(data, &values); err != nil || len(values) != len(p) {
		return fmt.Errorf("chain.load has the point %.60q, expected [fraction of chain, mean transactions per ledger]", data)
	}
	copy(p[:], values)
	return nil
}

// GetMeanLoad returns the mean transaction count of a ledger. The curve is
// linear between points and constant outside them, also beyond c.Ledgers.
func (c *Chain) GetMeanLoad(sequence chain.Sequence) float64 {
	fraction := float64(sequence) / float64(c.Ledgers)
	previous := c.Load[0]
	if fraction <= previous[0] {
		return previous[1]
	}
	for _, point := range c.Load[1:] {
		if fraction < point[0] {
			// The conversion prevents a fused multiply-add, whose rounding differs between architectures.
			return previous[1] + float64((point[1]-previous[1])*((fraction-previous[0])/(point[0]-previous[0])))
		}
		previous = point
	}
	return previous[1]
}

// GetLedgerAt returns the ledger at a fraction of the chain, in 1..c.Ledgers.
func (c *Chain) GetLedgerAt(fraction float64) chain.Sequence {
	return min(max(chain.Sequence(fraction*float64(c.Ledgers)), 1), c.Ledgers)
}

// GetCheckpointAt returns the checkpoint that contains the ledger at a fraction
// of the chain, or the last complete checkpoint if that one is incomplete.
func (c *Chain) GetCheckpointAt(fraction float64) chain.Sequence {
	return min(c.GetLedgerAt(fraction).Checkpoint(), c.Ledgers.LastCheckpoint())
}

// Live describes a chain that grows during the run.
type Live struct {
	CloseIntervalMilliseconds int `json:"close_interval_ms"`
}

// GetCloseInterval returns the time between ledgers, or 0 for a nil l.
func (l *Live) GetCloseInterval() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(l.CloseIntervalMilliseconds) * time.Millisecond
}

// Cluster is the number of processes of each role and their limits.
type Cluster struct {
	Coordinators int `json:"coordinators"`
	Stores       int `json:"stores"`
	Workers      int `json:"workers"`
	// Zones, unless it is 0, is the number of zones to which the processes of each role are assigned in turn.
	Zones                               int     `json:"zones,omitempty"`
	WorkerMemoryMB                      int     `json:"worker_memory_mb,omitempty"` // 0: the worker's default
	EmulatedReplayMillisecondsPerLedger float64 `json:"emulated_replay_ms_per_ledger,omitempty"`
	// EngineFailureFraction is the share of ledgers at which execution fails, so that they are closed from a lake.
	EngineFailureFraction float64 `json:"engine_failure_fraction,omitempty"`
	// The zero value of each of these selects the node's default.
	Engine                   string `json:"engine,omitempty"`
	SegmentLedgers           int    `json:"segment_ledgers,omitempty"`
	RemoteLevel              int    `json:"remote_level,omitempty"`
	StoreTimeoutMilliseconds int    `json:"store_timeout_ms,omitempty"`
	// ObjectThresholdBytes is the size above which a stored bucket is an object. It needs the simulator.
	ObjectThresholdBytes int `json:"object_threshold_bytes,omitempty"`
}

// CountProcesses returns the number of processes that a ProcessFault.Role selects from, or that of the zones.
func (c *Cluster) CountProcesses(role string) int {
	return map[string]int{
		RoleCoordinator: c.Coordinators, RoleStore: c.Stores, RoleWorker: c.Workers, RoleFollower: 1, RoleZone: c.Zones,
		RoleAll: c.Coordinators + c.Stores + c.Workers,
	}[role]
}

// Values of NoGoodCopy.Category.
const (
	CategoryLedger       = "ledger"
	CategoryTransactions = "transactions"
	// CategoryDeepState and CategoryDeepBucket are files that a chunk reads in place of a deep merge; see Scenario.GetNoGoodCopyCheckpoint.
	CategoryDeepState  = "deep_state"
	CategoryDeepBucket = "deep_bucket"
)

// NoGoodCopy names a file that is bad on every mirror: the file of Category in
// the checkpoint Scenario.GetNoGoodCopyCheckpoint.
type NoGoodCopy struct {
	Category string  `json:"category"`
	At       float64 `json:"at"`
}

// Values of ProcessFault.Action.
const (
	ActionKill             = "kill"
	ActionPause            = "pause"
	ActionPartition        = "partition"
	ActionWipeDisk         = "wipe_disk"
	ActionRestoreOldDisk   = "restore_old_disk"
	ActionFillDisk         = "fill_disk"
	ActionFailWrites       = "fail_writes"
	ActionFailReads        = "fail_reads"
	ActionFailChunks       = "fail_chunks"
	ActionFlipBit          = "flip_bit"
	ActionDeleteFile       = "delete_file"
	ActionForeignDisk      = "foreign_disk"
	ActionDrain            = "drain"
	ActionAddStore         = "add_store"
	ActionReplaceHost      = "replace_host"
	ActionCutPower         = "cut_power"
	ActionDelay            = "delay"
	ActionSlowDisk         = "slow_disk"
	ActionSlowLink         = "slow_link"
	ActionResetConnections = "reset_connections"
	ActionBlockDisk        = "block_disk"
	ActionBlockLog         = "block_log"
)

// Values of ProcessFault.File.
const (
	FileSegment  = "segment"  // a stitched segment of a store
	FileIndex    = "index"    // a merged index file of a store
	FileShard    = "shard"    // a file of a store's index shard
	FileCache    = "cache"    // every bucket file of the workers, or of a store
	FileIdentity = "identity" // of a store or coordinator
	FileRecord   = "record"   // of a store or coordinator
)

// Values of ProcessFault.Stage.
const (
	StageUpload  = "upload"   // a store has received part of a segment
	StageCommit  = "commit"   // a store has acknowledged a segment that the coordinator does not know of
	StageHandOff = "hand_off" // every chunk is in its last segment
	StageLookup  = "lookup"   // a store is answering lookups in deep buckets
)

// Values of ProcessFault.Role.
const (
	RoleCoordinator = "coordinator"
	RoleStore       = "store"
	RoleWorker      = "worker"
	RoleFollower    = "follower" // the worker that holds the follow lease
	RoleAll         = "all"      // every process of the cluster, whatever ProcessFault.Count
	RoleZone        = "zone"     // every process of one zone, and another zone each time
)

// Values of ProcessFault.Direction: the traffic of the affected processes that a partition stops.
const (
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
	DirectionAccepted = "accepted" // the connections that other processes open
	DirectionDialed   = "dialed"   // the connections that the affected processes open
	DirectionStores   = "stores"   // those of them that go to a store
)

// ProcessFault is a fault of Count processes of one role.
type ProcessFault struct {
	AtProgress float64 `json:"at_progress"`
	// AfterMilliseconds, if set, replaces AtProgress: the fault fires that long after the previous one of the list, even without a status.
	AfterMilliseconds *int   `json:"after_ms,omitempty"`
	Action            string `json:"action"`
	Role              string `json:"role"`
	Count             int    `json:"count"`
	// Indexes, if set, replaces Count, and selects the processes of Role by their index.
	Indexes []int `json:"indexes,omitempty"`
	// DelayMilliseconds is what ActionDelay adds to each direction, and ActionSlowDisk to each sync.
	DelayMilliseconds int    `json:"delay_ms,omitempty"`
	Direction         string `json:"direction,omitempty"` // of a partition; empty means DirectionBoth
	// BytesPerSecond is the rate to which ActionSlowLink limits each connection that leads to the processes.
	BytesPerSecond int `json:"bytes_per_second,omitempty"`
	// Stage, if set, delays the fault from AtProgress until the sync is in that stage.
	Stage string `json:"stage,omitempty"`
	File  string `json:"file,omitempty"` // of ActionFlipBit and ActionDeleteFile
	// DurationMilliseconds is nil if the processes never return. A fault with
	// a File stops the process only if it is above zero.
	DurationMilliseconds *int `json:"duration_ms"`
}

// UnmarshalJSON implements json.Unmarshaler. Count defaults to 1.
func (f *ProcessFault) UnmarshalJSON(data []byte) error {
	type plain ProcessFault
	*f = ProcessFault{Count: 1}
	return decodeStrictly(data, (*plain)(f))
}

// IsIOError reports whether f makes the writes, reads or chunks of running processes fail.
func (f *ProcessFault) IsIOError() bool {
	return f.Action == ActionFailWrites || f.Action == ActionFailReads || f.Action == ActionFailChunks
}

// IsKilling reports whether the processes of f are stopped for its duration.
func (f *ProcessFault) IsKilling() bool {
	if f.File != "" {
		return f.DurationMilliseconds != nil && *f.DurationMilliseconds > 0
	}
	actions := []string{ActionKill, ActionCutPower, ActionWipeDisk, ActionRestoreOldDisk, ActionForeignDisk, ActionReplaceHost}
	return slices.Contains(actions, f.Action)
}

// AffectsDisk reports whether a process may blame its disk after f. A paused process cannot tell why its write took long.
func (f *ProcessFault) AffectsDisk() bool {
	actions := []string{ActionFillDisk, ActionSlowDisk, ActionWipeDisk, ActionRestoreOldDisk, ActionReplaceHost, ActionPause, ActionBlockDisk}
	return f.File != "" || f.IsIOError() || slices.Contains(actions, f.Action)
}

// IsStateFileFault reports whether f damages a file that a member reads only at its start.
func (f *ProcessFault) IsStateFileFault() bool { return f.File == FileIdentity || f.File == FileRecord }

// NeedsSimulator reports whether real processes cannot be given f.
func (f *ProcessFault) NeedsSimulator() bool {
	actions := []string{
		ActionCutPower, ActionDelay, ActionSlowDisk, ActionSlowLink, ActionResetConnections, ActionAddStore, ActionReplaceHost,
		ActionBlockDisk, ActionBlockLog,
	}
	return slices.Contains(actions, f.Action)
}

// IsDisconnecting reports whether f ends the session of a store or worker with the leader.
func (f *ProcessFault) IsDisconnecting() bool {
	return f.IsKilling() || f.Action == ActionPause || f.Action == ActionPartition && f.Direction != DirectionAccepted && f.Direction != DirectionStores
}

// Queries is the client load.
type Queries struct {
	PerSecond float64 `json:"per_second"`
	Zipf      float64 `json:"zipf"`
}

// Values of Expected.Outcome.
const (
	OutcomeSynced = "synced"
	OutcomeHalted = "halted"
)

// Expected is the outcome that makes a run pass.
type Expected struct {
	Outcome string `json:"outcome"`
	// Fallbacks, if set, is whether any chunk starts again from a whole snapshot.
	Fallbacks *bool `json:"fallbacks,omitempty"`
	// MaxUnavailableMilliseconds, if set, is how long after the start or end of a fault a store that has none may fail a query.
	MaxUnavailableMilliseconds *int `json:"max_unavailable_ms,omitempty"`
	// MaxLagMilliseconds, if set, is how long after its close a live ledger may be above the watermark, once the node has synced.
	MaxLagMilliseconds *int   `json:"max_lag_ms,omitempty"`
	Notes              string `json:"notes,omitempty"`
}
