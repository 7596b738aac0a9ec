// Package runner runs a scenario: it serves the chain from faulty mirrors, starts
// a cluster on a Backend, injects the process faults while clients query,
// and has package checker judge the result.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// DefaultStallTimeout is the default of Options.StallTimeout, before mirror outages are added.
const DefaultStallTimeout = 90 * time.Second

// Options configures a run.
type Options struct {
	Scenario *scenario.Scenario // validated
	// WorkDirectory is an empty or absent directory. It receives the node under node/, and
	// after a violation the clients' history in history.jsonl.
	WorkDirectory string
	// ChainDirectory, if set, holds the generated chain and is not modified.
	ChainDirectory string
	// CacheDirectory, if set, exists and keeps chains, forks, lakes and the digests of clean runs for other runs of this build.
	CacheDirectory string
	// OnInputGenerated, if set, is called after this run has added a chain, a fork or a lake to the CacheDirectory.
	OnInputGenerated func()
	// SyncCleanly, if set, replaces CleanRun.ComputeDigest in this process.
	SyncCleanly func(CleanRun) (chain.Hash, error)
	// Backend defaults to children of this executable.
	Backend Backend
	// Timeout, unless it is 0, ends a run as stalled that has no outcome this long and StallTimeout after its last fault, despite progress.
	Timeout time.Duration
	// Node supplies the segment size, replica count and timeouts. The scenario determines the rest.
	Node config.Node
	// FollowLedgers is how many live ledgers the node must follow after the faults.
	FollowLedgers int
	// StallTimeout ends a run that makes no progress while no fault is about to end. 0 selects a default that suits the scenario.
	StallTimeout time.Duration
	// CompareWithCleanRun syncs the chain a second time without faults and compares the content digests.
	CompareWithCleanRun bool
	// RepairAfterHalt repairs a mirror after a halt and requires the sync to finish.
	RepairAfterHalt bool
	// SkipDataCheck leaves out the reading of the final data, for benchmarks that compare digests instead.
	SkipDataCheck bool
	// MirrorOptions follows each mirror's URL, as in "#max_mbit_s=8".
	MirrorOptions string
	// Inspect, if set, is called with a query URL after the checks, while the node still runs.
	Inspect func(ctx context.Context, nodeURL string) error
	// Environment holds additional NAME=value pairs for the children.
	Environment []string
	// Diagnostics receives progress and events.
	Diagnostics io.Writer
}

// run is the state of one run.
type run struct {
	*Options
	report      *Report
	environment *environment
	workload    *checker.Workload // nil without queries
	cluster     Cluster
	injector    *injector
	source      *cloneSource // nil unless the scenario is a clone
	// redoneCount is that of the last status. It falls when the catalog is lost.
	redoneCount int
	// waitCause is why the leader has withheld its status since the last one, or "".
	waitCause  string
	repairedAt time.Time // zero until a mirror is repaired
	// wronglyBlamed holds the parties that checkHealthyParties has reported.
	wronglyBlamed map[protocol.Party]bool
}

// Run runs a scenario. The run passed if the report has no violations. An
// error means that it could not be carried out.
func Run(ctx context.Context, options Options) (*Report, error) {
	description := options.Scenario
	options.StallTimeout = cmp.Or(options.StallTimeout, computeStallTimeout(&options))
	if options.Backend == nil {
		index := slices.IndexFunc(description.ProcessFaults, func(fault scenario.ProcessFault) bool { return fault.NeedsSimulator() })
		if index >= 0 {
			return nil, fmt.Errorf("process_faults[%d].action=%q %w", index, description.ProcessFaults[index].Action, ErrNeedsSimulator)
		}
		if threshold := description.Cluster.ObjectThresholdBytes; threshold != 0 {
			return nil, fmt.Errorf("cluster.object_threshold_bytes=%d %w", threshold, ErrNeedsSimulator)
		}
		options.Backend = localBackend{}
	}
	r := &run{Options: &options, wronglyBlamed: map[protocol.Party]bool{}, report: &Report{
		Name: description.Name, Cluster: description.Cluster, Figures: "measured",
		PeakAnonymousBytes: map[string]int64{}, FaultsFired: []FiredFault{}, Violations: []checker.Violation{},
	}}
	err := os.MkdirAll(options.WorkDirectory, 0o755)
	if err != nil {
		return nil, err
	}
	if r.environment, err = startEnvironment(ctx, &options); err != nil {
		return nil, err
	}
	defer r.environment.close()
	if r.report.MirrorBytesNeeded, err = r.environment.computeBytesNeeded(ctx, description.Cluster.Workers); err != nil {
		return nil, err
	}
	if r.report.LakeBytesNeeded, err = r.environment.computeLakeBytesNeeded(description); err != nil {
		return nil, err
	}
	if queries := description.Queries; queries != nil {
		lastCheckpoint := description.Chain.Ledgers.LastCheckpoint()
		r.workload, err = checker.NewWorkload(ctx, r.environment.reference, lastCheckpoint, queries.Zipf, description.GetRunSeed())
		if err != nil {
			return nil, err
		}
	}
	if r.source, err = r.startCloneSource(ctx); err != nil {
		return nil, err
	} else if r.source != nil {
		defer r.source.stop()
		options.Node.Clone = r.source.settings
	}
	if err := r.runCluster(ctx); err != nil {
		return nil, err
	}
	if options.CompareWithCleanRun && r.report.ComparedLedger > 0 {
		if err := r.compareWithCleanRun(ctx); err != nil {
			return nil, fmt.Errorf("run without faults: %w", err)
		}
	}
	return r.report, nil
}

func computeStallTimeout(options *Options) time.Duration {
	var longestWait time.Duration
	for _, mirror := range options.Scenario.Mirrors {
		for _, outage := range mirror.Outages {
			longestWait = max(longestWait, time.Duration(outage.DurationMilliseconds)*time.Millisecond)
		}
	}
	if options.Scenario.Expected.Outcome == scenario.OutcomeHalted {
		longestWait = max(longestWait, cmp.Or(options.Node.TransientTimeout, 5*time.Minute))
	}
	return DefaultStallTimeout + longestWait
}

func (r *run) newSpec() (ClusterSpec, error) {
	counts := r.Scenario.Cluster
	spec := ClusterSpec{Directory: filepath.Join(r.WorkDirectory, nodeDirectoryName), Spec: cluster.Spec{
		Coordinators: counts.Coordinators, Zones: counts.Zones, Node: r.Node, Anchors: r.environment.anchors,
		WorkerMemoryMB: counts.WorkerMemoryMB, Environment: r.Environment,
	}}
	spec.Node.Stores, spec.Node.Workers = counts.Stores, counts.Workers
	spec.Node.Engine, spec.Node.SegmentLedgers = cmp.Or(r.Node.Engine, counts.Engine), cmp.Or(r.Node.SegmentLedgers, counts.SegmentLedgers)
	spec.Node.StoreTimeout = cmp.Or(r.Node.StoreTimeout, time.Duration(counts.StoreTimeoutMilliseconds)*time.Millisecond)
	spec.Node.RemoteLevel = cmp.Or(r.Node.RemoteLevel, counts.RemoteLevel)
	if r.Scenario.UsesMirrors() {
		spec.Node.Mirrors = nil
		for _, url := range r.environment.mirrors.urls {
			spec.Node.Mirrors = append(spec.Node.Mirrors, url+r.MirrorOptions)
		}
	} else if r.source != nil { // The source itself needs the segment size.
		spec.Node.SegmentLedgers = 0
	}
	if networkURL := r.environment.reference.NetworkURL; networkURL != "" {
		spec.Node.NetworkURLs = []string{networkURL}
	}
	if perLedger := time.Duration(counts.EmulatedReplayMillisecondsPerLedger * float64(time.Millisecond)); perLedger > 0 {
		r.report.Figures = "emulated"
		spec.Emulation = EmulationSettings{PerLedger: perLedger}
		if manifest := r.environment.manifest; manifest.TransactionCount > 0 {
			perTransaction := time.Duration(float64(perLedger) * float64(manifest.Tip) / float64(manifest.TransactionCount))
			spec.Emulation = EmulationSettings{PerTransaction: perTransaction}
		}
	}
	r.addMetaSources(&spec)
	return spec, spec.Node.ResolveCounts()
}

// runCluster starts the cluster, watches it to its outcome, checks it and stops it.
func (r *run) runCluster(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	spec, err := r.newSpec()
	if err != nil {
		return err
	}
	spec.Faults = r.Scenario.ProcessFaults
	spec.StageGate = &StageGate{}
	r.injector = &injector{
		faults: planFaults(spec.Faults), source: r.source, gate: spec.StageGate, report: r.report,
		affected: map[*Process]*plannedFault{}, outages: map[*Process]voterOutage{},
	}
	if r.injector.foreignNode, err = r.syncForeignNode(ctx); err != nil {
		return err
	} else if r.injector.foreignNode != nil {
		defer r.injector.foreignNode.Stop()
	}
	if r.cluster, err = r.Backend.NewCluster(ctx, spec); err != nil {
		return err
	}
	defer r.cluster.Stop()
	for _, fault := range r.injector.faults {
		defer fault.stopEffects()
	}
	fmt.Fprintf(r.Diagnostics, "Starting %d coordinators, %d stores and %d workers with %d mirrors; query endpoint %s\n",
		spec.Coordinators, spec.Node.Stores, spec.Node.Workers, len(spec.Node.Mirrors), r.listEndpoints()[0])
	recorder := checker.NewRecorder(r.listEndpoints(), r.environment.reference.HasNoMeta)
	r.injector.cluster, r.injector.start = r.cluster, time.Now()
	r.cluster.Start()

	outcome, status, err := r.watchCluster(ctx, recorder)
	if err != nil {
		return err
	}
	if err := r.judgeOutcome(ctx, outcome, status); err != nil {
		return err
	}
	if r.RepairAfterHalt && outcome == scenario.OutcomeHalted {
		if outcome, status, err = r.repairMirror(ctx, recorder); err != nil {
			return err
		}
	}
	history := recorder.GetHistory()
	r.report.QueryReport = newQueryReport(history, r.injector.start)
	r.injector.countDataQueries(history)
	r.checkAvailability(history)
	r.checkLag()
	r.checkIsolatedZones(history)
	if outcome != OutcomeStalled {
		r.checkZoneCopies(status)
	}
	if outcome == OutcomeStalled {
		r.report.Violations = append(r.report.Violations, checker.CheckHistory(history)...)
	} else if err := r.checkData(ctx, status, history); err != nil {
		return err
	}
	if len(r.report.Violations) > 0 {
		return saveHistory(filepath.Join(r.WorkDirectory, historyFileName), history, status)
	}
	if r.Inspect != nil {
		return r.Inspect(ctx, r.listEndpoints()[0])
	}
	return nil
}

// listEndpoints returns the query URLs of the stores that must serve their data.
func (r *run) listEndpoints() []string {
	var endpoints []string
	for _, store := range selectRole(r.cluster, cluster.RoleStore) {
		if r.injector.isExpectedToServe(store) {
			endpoints = append(endpoints, "http://"+store.QueryAddress)
		}
	}
	return endpoints
}

// judgeOutcome fills the report from the last status, which is nil if there never was one.
func (r *run) judgeOutcome(ctx context.Context, outcome string, status *protocol.Status) error {
	counters, err := r.environment.mirrors.readCounters(ctx)
	report := r.report
	report.Outcome = outcome
	if err == nil && report.CoreSecondsByRole == nil {
		err = r.recordCosts(ctx)
	}
	if err != nil {
		return err
	}
	r.checkLookups(status, counters)
	for _, fault := range r.injector.faults {
		if fault.targets != nil {
			report.FaultsFired = append(report.FaultsFired, fault.report)
			if fault.isBlameMissing() {
				report.addViolation(checker.ViolationWrongBlame, "status does not blame the local disk for %s %s of %v", fault.Action, fault.File, fault.unblamedNames)
			}
			if paths := r.injector.listFlippedBuckets(fault); len(paths) > 0 {
				report.addViolation(checker.ViolationWrongBlame, "the damaged buckets %v were not discarded", paths)
			}
		} else {
			report.addViolation(checker.ViolationFaultNotFired, "%s of role %s at progress %v did not fire; the run reached %.3f", fault.Action, fault.Role, fault.AtProgress, r.injector.progress)
		}
	}
	r.checkMirrorFaults(counters)
	r.checkOwnSegments()
	r.source.checkClone(report, status)
	if status != nil {
		report.Watermark, report.StateHash, report.ContentDigest = status.Watermark, status.StateHash, status.ContentDigest
		r.checkBlame(status, counters)
	}
	if outcome == scenario.OutcomeHalted {
		report.Halt = status.Halt.Message
		r.checkHalt(status)
	}
	if expected := r.Scenario.Expected.Outcome; outcome != expected {
		description := describeStatus(status)
		if r.waitCause != "" {
			description = "status is withheld: " + r.waitCause + "; " + description
		}
		r.report.addViolation(checker.ViolationWrongOutcome, "outcome: expected %s, actual %s; %s", expected, outcome, description)
	}
	return nil
}

func describeStatus(status *protocol.Status) string {
	if status == nil {
		return "no coordinator ever answered"
	}
	return fmt.Sprintf("the last status was %s at ledger %d of %d, with %d workers, %d under-replicated segments and the errors %+v",
		status.State, status.Watermark, status.Target, len(status.Workers), status.Progress.SegmentsUnderReplicated, status.Errors)
}

func (r *run) repairMirror(ctx context.Context, recorder *checker.Recorder) (string, *protocol.Status, error) {
	index := slices.IndexFunc(r.Scenario.Mirrors, func(mirror scenario.Mirror) bool { return mirror.ForkFrom == nil && mirror.LagCheckpoints == 0 })
	if index < 0 {
		return "", nil, errors.New("no mirror can be repaired: each has fork_from or lag_checkpoints")
	}
	fmt.Fprintf(r.Diagnostics, "Repairing mirror-%d.\n", index)
	r.repairedAt = time.Now()
	if err := r.environment.mirrors.repair(ctx, index); err != nil {
		return "", nil, err
	}
	outcome, status, err := r.watchCluster(ctx, recorder)
	if err == nil && outcome != scenario.OutcomeSynced {
		r.report.addViolation(checker.ViolationWrongOutcome, "the sync did not resume after the repair of mirror-%d; %s",
			index, describeStatus(status))
	}
	return outcome, status, err
}
