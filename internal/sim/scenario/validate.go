package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
)

// Limits of a scenario.
const (
	MinLedgers               = 63 // one checkpoint
	MaxLedgers               = 100_000_000
	MaxAccounts              = 50_000_000
	MaxTransactionsPerLedger = 5000
	MaxLoadPoints            = 1000
	MaxZipf                  = 5
	MaxMirrors               = 64
	MaxProcessesPerRole      = 1000
	MaxMilliseconds          = 24 * 60 * 60 * 1000
)

// validator keeps the first error of a series of checks.
type validator struct{ err error }

func (v *validator) fail(format string, arguments ...any) {
	if v.err == nil {
		v.err = fmt.Errorf(format, arguments...)
	}
}

func checkRange[T ~int | ~uint32 | ~float64](v *validator, key string, value, minimum, maximum T) {
	if value < minimum || value > maximum || math.IsNaN(float64(value)) {
		v.fail("%s=%v is out of range, expected %s to %s", key, value, formatBound(float64(minimum)), formatBound(float64(maximum)))
	}
}

func formatBound(bound float64) string { return strconv.FormatFloat(bound, 'f', -1, 64) }

func checkChoice[T ~string](v *validator, key string, value T, choices ...T) {
	if !slices.Contains(choices, value) {
		v.fail("%s=%.60q is unknown, expected one of %q", key, value, choices)
	}
}

// Validate returns an error that names the first invalid key and its value.
func (s *Scenario) Validate() error {
	v := &validator{err: s.Chain.Validate()}
	if s.Live != nil {
		checkRange(v, "live.close_interval_ms", s.Live.CloseIntervalMilliseconds, 1, MaxMilliseconds)
	}
	if count := s.Cluster.Coordinators; count != 1 && count != 3 {
		v.fail("cluster.coordinators=%d is invalid, expected 1 or 3", count)
	}
	checkRange(v, "cluster.stores", s.Cluster.Stores, 1, MaxProcessesPerRole)
	checkRange(v, "cluster.workers", s.Cluster.Workers, 1, MaxProcessesPerRole)
	checkRange(v, "cluster.zones", s.Cluster.Zones, 0, MaxProcessesPerRole)
	checkRange(v, "cluster.worker_memory_mb", s.Cluster.WorkerMemoryMB, 0, 1<<24)
	checkRange(v, "cluster.emulated_replay_ms_per_ledger", s.Cluster.EmulatedReplayMillisecondsPerLedger, 0, 60_000)
	checkRange(v, "cluster.store_timeout_ms", s.Cluster.StoreTimeoutMilliseconds, 0, MaxMilliseconds)
	checkRange(v, "cluster.object_threshold_bytes", s.Cluster.ObjectThresholdBytes, 0, 1<<30)
	if size := s.Cluster.SegmentLedgers; size < 0 || size%chain.CheckpointLedgers != 0 {
		v.fail("cluster.segment_ledgers=%d is invalid, expected a multiple of %d", size, chain.CheckpointLedgers)
	}
	checkChoice(v, "cluster.engine", cmp.Or(s.Cluster.Engine, engine.NameReplay), engine.ListNames()...)
	s.validateLake(v)
	s.validateClone(v)
	checkChoice(v, "trust", cmp.Or(s.Trust, TrustCheckpoints), TrustCheckpoints, TrustOneHash, TrustNetwork)
	checkRange(v, "length of mirrors", len(s.Mirrors), 1, MaxMirrors)
	for index := range s.Mirrors {
		s.Mirrors[index].validate(v, fmt.Sprintf("mirrors[%d].", index))
	}
	for index, file := range s.NoGoodCopy {
		prefix := fmt.Sprintf("no_good_copy[%d].", index)
		checkChoice(v, prefix+"category", file.Category, CategoryLedger, CategoryTransactions, CategoryDeepState, CategoryDeepBucket)
		checkRange(v, prefix+"at", file.At, 0, 1)
	}
	for index := range s.ProcessFaults {
		s.ProcessFaults[index].validate(v, fmt.Sprintf("process_faults[%d].", index), &s.Cluster)
	}
	if len(s.ProcessFaults) > 0 && s.ProcessFaults[0].AfterMilliseconds != nil {
		v.fail("process_faults[0].after_ms has no previous fault, expected at_progress")
	}
	if bound := s.Expected.MaxUnavailableMilliseconds; bound != nil {
		checkRange(v, "expected.max_unavailable_ms", *bound, 1, MaxMilliseconds)
	}
	if bound := s.Expected.MaxLagMilliseconds; bound != nil {
		checkRange(v, "expected.max_lag_ms", *bound, 1, MaxMilliseconds)
	}
	s.validateDeepLevels(v)
	if s.Queries != nil {
		checkRange(v, "queries.per_second", s.Queries.PerSecond, 0.001, 1_000_000)
		checkRange(v, "queries.zipf", s.Queries.Zipf, 0, MaxZipf)
	}
	checkChoice(v, "expected.outcome", s.Expected.Outcome, OutcomeSynced, OutcomeHalted)
	return v.err
}

// Validate returns an error that names the first invalid key and its value.
func (c *Chain) Validate() error {
	if c.Ledgers == 0 {
		return errors.New("chain.ledgers is 0 or missing, expected the number of ledgers to generate")
	}
	v := &validator{}
	checkRange(v, "chain.ledgers", c.Ledgers, MinLedgers, MaxLedgers)
	checkRange(v, "chain.accounts", c.Accounts, 1, MaxAccounts)
	checkRange(v, "chain.zipf", c.Zipf, 0, MaxZipf)
	checkRange(v, "chain.failed_tx_fraction", c.FailedTxFraction, 0, 1)
	checkRange(v, "length of chain.load", len(c.Load), 1, MaxLoadPoints)
	for index, point := range c.Load {
		checkRange(v, fmt.Sprintf("chain.load[%d][0]", index), point[0], 0, 1)
		checkRange(v, fmt.Sprintf("chain.load[%d][1]", index), point[1], 0, MaxTransactionsPerLedger)
		if index > 0 && point[0] < c.Load[index-1][0] {
			v.fail("chain.load[%d][0]=%v is below the previous fraction %v, expected ascending order", index, point[0], c.Load[index-1][0])
		}
	}
	checkChoice(v, "chain.mix", cmp.Or(c.Mix, MixPayments), MixPayments, MixPublic)
	c.validateUpgrades(v)
	return v.err
}

func (f *ProcessFault) validate(v *validator, prefix string, counts *Cluster) {
	checkRange(v, prefix+"at_progress", f.AtProgress, 0, 1)
	checkChoice(v, prefix+"action", f.Action, ActionKill, ActionPause, ActionPartition, ActionWipeDisk, ActionRestoreOldDisk,
		ActionFillDisk, ActionFailWrites, ActionFailReads, ActionFailChunks, ActionFlipBit, ActionDeleteFile,
		ActionForeignDisk, ActionDrain, ActionCutPower, ActionDelay, ActionSlowDisk, ActionSlowLink, ActionResetConnections,
		ActionAddStore, ActionReplaceHost, ActionBlockDisk, ActionBlockLog)
	checkChoice(v, prefix+"role", f.Role, RoleCoordinator, RoleStore, RoleWorker, RoleFollower, RoleAll, RoleZone)
	if f.Role == RoleZone {
		f.validateZoneFault(v, prefix, counts)
	}
	if f.Direction != "" {
		checkChoice(v, prefix+"direction", f.Direction, DirectionBoth, DirectionInbound, DirectionOutbound, DirectionAccepted, DirectionDialed, DirectionStores)
		if f.Action != ActionPartition {
			v.fail("%sdirection=%q applies only to the action %q, not to %q", prefix, f.Direction, ActionPartition, f.Action)
		}
	}
	if f.Stage != "" {
		checkChoice(v, prefix+"stage", f.Stage, StageUpload, StageCommit, StageHandOff, StageLookup)
	}
	f.validateRole(v, prefix)
	f.validateFile(v, prefix)
	checkRange(v, prefix+"count", f.Count, 1, counts.CountProcesses(f.Role))
	for position, index := range f.Indexes {
		checkChoice(v, prefix+"role", f.Role, RoleCoordinator, RoleStore, RoleWorker, RoleZone)
		checkRange(v, prefix+"indexes", index, 0, counts.CountProcesses(f.Role)-1)
		if slices.Contains(f.Indexes[:position], index) {
			v.fail("%sindexes has %d twice", prefix, index)
		}
	}
	f.validateTimes(v, prefix)
}

func (f *ProcessFault) validateZoneFault(v *validator, prefix string, counts *Cluster) {
	if counts.Zones < 2 {
		v.fail("%srole=%q needs a cluster.zones of at least 2, which is %d", prefix, RoleZone, counts.Zones)
	}
	checkChoice(v, prefix+"action", f.Action, ActionKill, ActionCutPower, ActionPause, ActionPartition)
	checkChoice(v, prefix+"direction", cmp.Or(f.Direction, DirectionBoth), DirectionBoth)
	if max(f.Count, len(f.Indexes)) > 1 || f.Stage != "" {
		v.fail("%srole=%q expects one zone and no stage", prefix, RoleZone)
	}
}

func (f *ProcessFault) isFileAction() bool {
	return f.Action == ActionFlipBit || f.Action == ActionDeleteFile
}

func (f *ProcessFault) validateRole(v *validator, prefix string) {
	switch {
	case f.IsStateFileFault(), f.Action == ActionForeignDisk:
		checkChoice(v, prefix+"role", f.Role, RoleCoordinator, RoleStore)
	case f.isFileAction(), f.Action == ActionFailWrites:
		checkChoice(v, prefix+"role", f.Role, RoleStore, RoleWorker)
	case f.Action == ActionFailReads, f.Action == ActionDrain, f.Action == ActionAddStore, f.Action == ActionReplaceHost:
		checkChoice(v, prefix+"role", f.Role, RoleStore)
	case f.Action == ActionFailChunks:
		checkChoice(v, prefix+"role", f.Role, RoleWorker)
	case f.Action == ActionFillDisk:
		checkChoice(v, prefix+"role", f.Role, RoleCoordinator, RoleStore, RoleWorker)
	}
	if f.Action == ActionDrain && (max(f.Count, len(f.Indexes)) > 1 || f.DurationMilliseconds != nil) {
		v.fail("%saction=%q expects one store and a duration_ms of null", prefix, ActionDrain)
	}
	if f.Action == ActionAddStore && (len(f.Indexes) != 1 || f.DurationMilliseconds != nil) {
		v.fail("%saction=%q expects one element in indexes and a duration_ms of null", prefix, ActionAddStore)
	}
}

func (f *ProcessFault) validateFile(v *validator, prefix string) {
	switch {
	case f.isFileAction() && f.Role == RoleStore:
		checkChoice(v, prefix+"file", f.File, FileSegment, FileIndex, FileShard, FileCache, FileIdentity, FileRecord)
	case f.isFileAction() && f.Role == RoleCoordinator:
		checkChoice(v, prefix+"file", f.File, FileIdentity, FileRecord)
	case f.isFileAction():
		checkChoice(v, prefix+"file", f.File, FileCache)
	case f.File != "":
		v.fail("%sfile=%.60q applies only to the actions %q and %q, not to %q", prefix, f.File, ActionFlipBit, ActionDeleteFile, f.Action)
	}
}

func (f *ProcessFault) validateTimes(v *validator, prefix string) {
	if f.DurationMilliseconds != nil {
		checkRange(v, prefix+"duration_ms", *f.DurationMilliseconds, 0, MaxMilliseconds)
	}
	if f.Action == ActionDelay || f.Action == ActionSlowDisk {
		checkRange(v, prefix+"delay_ms", f.DelayMilliseconds, 1, MaxMilliseconds)
	} else if f.DelayMilliseconds != 0 {
		v.fail("%sdelay_ms applies only to the actions %q and %q, not to %q", prefix, ActionDelay, ActionSlowDisk, f.Action)
	}
	if f.Action == ActionSlowLink {
		checkRange(v, prefix+"bytes_per_second", f.BytesPerSecond, 1, 1<<30)
	} else if f.BytesPerSecond != 0 {
		v.fail("%sbytes_per_second applies only to the action %q, not to %q", prefix, ActionSlowLink, f.Action)
	}
	if f.AfterMilliseconds == nil {
		return
	}
	checkRange(v, prefix+"after_ms", *f.AfterMilliseconds, 0, MaxMilliseconds)
	if f.AtProgress != 0 || f.Stage != "" {
		v.fail("%safter_ms excludes at_progress and stage, which are %v and %q", prefix, f.AtProgress, f.Stage)
	}
}

func (m *Mirror) validate(v *validator, prefix string) {
	if m.MegabitsPerSecond != 0 {
		checkRange(v, prefix+"mbit_s", m.MegabitsPerSecond, 0.001, 1_000_000)
	}
	checkRange(v, prefix+"latency_ms", m.LatencyMilliseconds, 0, MaxMilliseconds)
	checkRange(v, prefix+"lag_checkpoints", m.LagCheckpoints, 0, MaxLedgers/64)
	if m.ForkFrom != nil {
		checkRange(v, prefix+"fork_from", *m.ForkFrom, 0, 1)
	}
	for _, kind := range slices.Sorted(maps.Keys(m.Faults)) {
		checkChoice(v, "key of "+prefix+"faults", kind, slices.Concat(PermanentFaults, RequestFaults)...)
		checkRange(v, prefix+"faults."+string(kind), m.Faults[kind], 0, 1)
	}
	m.checkFaultSum(v, prefix, "permanent", PermanentFaults)
	m.checkFaultSum(v, prefix, "per-request", RequestFaults)
	checkRange(v, prefix+"max_concurrent_requests", m.MaxConcurrentRequests, 0, 1_000_000)
	if m.RootState != "" {
		checkChoice(v, prefix+"root_state", m.RootState, RootStateFrozen, RootStateAlternating)
	}
	checkRange(v, prefix+"cached_404_ms", m.Cached404Milliseconds, 0, MaxMilliseconds)
	for index, outage := range m.Outages {
		checkRange(v, fmt.Sprintf("%soutages[%d].start_ms", prefix, index), outage.StartMilliseconds, 0, MaxMilliseconds)
		checkRange(v, fmt.Sprintf("%soutages[%d].duration_ms", prefix, index), outage.DurationMilliseconds, 1, MaxMilliseconds)
	}
	if m.MissingShard != nil && (len(m.MissingShard) != 2 || m.MissingShard[0] < 0 || m.MissingShard[0] >= m.MissingShard[1]) {
		v.fail("%smissing_shard=%.40s is invalid, expected [index, count] with 0 <= index < count", prefix, fmt.Sprint(m.MissingShard))
	}
}

func (m *Mirror) checkFaultSum(v *validator, prefix, class string, kinds []FaultKind) {
	sum := 0.0
	for _, kind := range kinds {
		sum += m.Faults[kind]
	}
	if sum > 1+1e-9 {
		v.fail("%sfaults: the %s fractions sum to %.6g, expected at most 1", prefix, class, sum)
	}
}
