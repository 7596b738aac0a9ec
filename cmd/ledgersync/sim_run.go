package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
)

// maxCleanRunLedgers is the longest chain that is synced a second time by default.
const maxCleanRunLedgers = 100_000

type simRunOptions struct {
	runner.Options
	scenarioPath, reportPath, keepDirectory    string
	counts                                     scenario.Cluster
	noProcessFaults, noMirrorFaults, noQueries bool
}

func newSimRunCommand() *cobra.Command {
	var options simRunOptions
	command := &cobra.Command{
		Use:   "run --scenario FILE [--report FILE]",
		Short: "Run a scenario with real processes and check the promises",
		Long: `Run generates the scenario's chain, serves it from faulty mirrors, starts a cluster,
injects the process faults while clients query every store, and checks the clients'
history and the final data against the reference archive.

It exits 0 only if the promises held, every planned fault fired, and the outcome was the expected one.`,
		Example: `  ledgersync sim run --scenario scenarios/small.json --report report.json
  ledgersync sim run --scenario scenarios/standard.json --chain chain --no-process-faults --no-mirror-faults --workers 16`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimRun(command, &options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file`")
	flags.StringVar(&options.reportPath, "report", "", "`file` to write the JSON report to")
	flags.StringVar(&options.ChainDirectory, "chain", "", "output `directory` of sim generate for this scenario, to reuse unmodified")
	flags.StringVar(&options.keepDirectory, "keep", "", "new or empty `directory` to work in and keep (default: a temporary one, of which only the logs of a failed run are kept)")
	flags.IntVar(&options.counts.Coordinators, "coordinators", 0, "override the scenario's number of coordinators")
	flags.IntVar(&options.counts.Stores, "stores", 0, "override the scenario's number of stores")
	flags.IntVar(&options.counts.Workers, "workers", 0, "override the scenario's number of workers")
	flags.StringVar(&options.counts.Engine, "engine", "", "override the scenario's `engine`; with meta, each mirror also serves a data lake")
	flags.Float64Var(&options.counts.EngineFailureFraction, "engine-failure-fraction", 0, "override the scenario's share of ledgers at which execution fails")
	flags.IntVar(&options.Node.Replicas, "replicas", 0, "copies of each segment (default min(2, stores))")
	flags.IntVar(&options.Node.SegmentLedgers, "segment-ledgers", 0, "ledgers in a segment (default 256)")
	flags.DurationVar(&options.Node.TransientTimeout, "transient-timeout", 0, "as for sync")
	flags.DurationVar(&options.Node.StoreTimeout, "store-timeout", 0, "as for sync")
	flags.BoolVar(&options.noProcessFaults, "no-process-faults", false, "drop the scenario's process faults")
	flags.BoolVar(&options.noMirrorFaults, "no-mirror-faults", false, "keep only the latency and bandwidth of each mirror")
	flags.BoolVar(&options.noQueries, "no-queries", false, "drop the scenario's query load")
	flags.BoolVar(&options.SkipDataCheck, "no-data-check", false, "do not read the final data back; a benchmark then compares compared_content_digest")
	flags.BoolVar(&options.CompareWithCleanRun, "clean-run", false, "sync again without faults and compare the content digests (default: on for up to 100,000 ledgers)")
	flags.BoolVar(&options.RepairAfterHalt, "repair", false, "after a halt, repair one mirror and require the sync to finish")
	flags.IntVar(&options.FollowLedgers, "follow-ledgers", 2, "live ledgers that the node must follow once it is synced and the faults are over")
	flags.DurationVar(&options.StallTimeout, "stall-timeout", 0, "fail after this long without progress (default 90s plus the scenario's longest mirror outage)")
	cobra.CheckErr(command.MarkFlagRequired("scenario"))
	return command
}

func runSimRun(command *cobra.Command, options *simRunOptions) error {
	description, err := scenario.ReadFile(options.scenarioPath)
	if err == nil {
		err = cmp.Or(rejectZeroCounts(command, "coordinators", "stores", "workers", "replicas"), options.applyOverrides(description))
	}
	if err != nil {
		return newUsageError("%w", err)
	}
	if !command.Flag("clean-run").Changed {
		options.CompareWithCleanRun = description.Chain.Ledgers <= maxCleanRunLedgers && !options.SkipDataCheck
	}
	options.Scenario = description
	output, err := prepareReport(command, options.reportPath)
	if err != nil {
		return err
	}
	// A stale report must not outlive the run.
	if info, err := os.Stat(options.reportPath); err == nil && info.Mode().IsRegular() {
		if err := output(func(io.Writer) error { return nil }); err != nil {
			return err
		}
	}
	return runScenario(command, options.Options, options.keepDirectory, output)
}

func (o *simRunOptions) applyOverrides(description *scenario.Scenario) error {
	counts := &description.Cluster
	counts.Coordinators = cmp.Or(o.counts.Coordinators, counts.Coordinators)
	counts.Stores, counts.Workers = cmp.Or(o.counts.Stores, counts.Stores), cmp.Or(o.counts.Workers, counts.Workers)
	counts.Engine, counts.EngineFailureFraction = cmp.Or(o.counts.Engine, counts.Engine), cmp.Or(o.counts.EngineFailureFraction, counts.EngineFailureFraction)
	if o.noProcessFaults {
		description.ProcessFaults = nil
	}
	if o.noQueries {
		description.Queries = nil
	}
	if o.noMirrorFaults {
		description.NoGoodCopy, description.Expected.Outcome = nil, scenario.OutcomeSynced
		for index, mirror := range description.Mirrors {
			description.Mirrors[index] = scenario.Mirror{MegabitsPerSecond: mirror.MegabitsPerSecond, LatencyMilliseconds: mirror.LatencyMilliseconds}
		}
	}
	if o.FollowLedgers < 0 {
		return fmt.Errorf("--follow-ledgers is %d, expected 0 or more", o.FollowLedgers)
	}
	node := o.Node
	node.Stores = counts.Stores
	return cmp.Or(description.Validate(), node.ResolveCounts(), checkWorkerMemory(uint32(counts.WorkerMemoryMB)))
}

// runScenario runs a scenario in keepDirectory, or else in a temporary directory, and prints the report.
func runScenario(command *cobra.Command, options runner.Options, keepDirectory string, reportOutput outputFunc) (err error) {
	options.Diagnostics, options.Environment = command.ErrOrStderr(), listLogVariables(command)
	if options.WorkDirectory = keepDirectory; keepDirectory == "" {
		if options.WorkDirectory, err = os.MkdirTemp("", "ledgersync-sim-"); err != nil {
			return err
		}
	} else if entries, _ := os.ReadDir(keepDirectory); len(entries) > 0 {
		return newUsageError("--keep %s is not empty", keepDirectory)
	}
	report, err := runner.Run(command.Context(), options)
	hasViolations := err == nil && len(report.Violations) > 0
	if keepDirectory == "" {
		runner.RemoveWorkDirectory(options.WorkDirectory, hasViolations)
	}
	if errors.Is(err, runner.ErrWrongChain) {
		return newUsageError("--chain %w", err)
	} else if err != nil {
		return err
	}
	if err := errors.Join(writeReport(reportOutput, report), report.WriteText(command.OutOrStdout())); err != nil {
		return err
	}
	if hasViolations {
		return fmt.Errorf("%d violations; the logs and the clients' history are in %s", len(report.Violations), options.WorkDirectory)
	}
	return nil
}

// prepareReport is prepareOutput for --report. It returns nil if path is empty.
func prepareReport(command *cobra.Command, path string) (outputFunc, error) {
	if path == "" {
		return nil, nil
	}
	return prepareOutput(command, "--report", path)
}

// writeReport writes report as JSON, unless output is nil.
func writeReport(output outputFunc, report any) error {
	if output == nil {
		return nil
	}
	return output(func(file io.Writer) error { return jsonreply.WriteIndented(file, report) })
}
