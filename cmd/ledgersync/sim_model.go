package main

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/sim/model"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

func init() { simCommands = append(simCommands, newSimModelCommand) }

func newSimModelCommand() *cobra.Command {
	var scenarioPath string
	var deadline time.Duration
	var asJSON bool
	parameters := model.NewPublicParameters(model.PublicLedgers)
	command := &cobra.Command{
		Use:   "model",
		Short: "Project a sync from stated hardware",
		Long: `Model runs the real scheduler in simulated time. The defaults describe 48M ledgers of
Stellar's public network, this engine's measured costs, 256 workers and 16 stores.`,
		Example: `  ledgersync sim model --stores 4 --mirror-mbit-s 2000,2000,1000
  ledgersync sim model --replay-hours 1008 --deadline 8h
  ledgersync sim model --meta-from-ledger 40000000
  ledgersync sim model --clone --stores 8
  ledgersync sim model --scenario scenarios/standard.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if parameters, err = resolveModelParameters(scenarioPath, parameters.Ledgers, command.Flags()); err != nil {
				return newUsageError("%w", err)
			}
			if err := parameters.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			var projection model.Projection
			if deadline > 0 {
				projection, err = model.FindLeastHardware(command.Context(), parameters, deadline)
			} else {
				projection, err = model.Project(command.Context(), parameters)
			}
			if err != nil {
				return err
			}
			if asJSON {
				return jsonreply.Write(command.OutOrStdout(), projection)
			}
			return printProjection(command.OutOrStdout(), projection)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&scenarioPath, "scenario", "", "take the defaults from a scenario `file`, run on this machine")
	flags.DurationVar(&deadline, "deadline", 0, "find the fewest stores, then workers, up to --stores and --workers, that sync within this time")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	addModelFlags(flags, &parameters)
	return command
}

func addModelFlags(flags *pflag.FlagSet, p *model.Parameters) {
	flags.StringVar(&p.Engine, "engine", p.Engine, "replay, meta or none")
	flags.Uint32Var(&p.MetaFromLedger, "meta-from-ledger", 0, "first ledger that is closed from proven meta and not executed (default: none)")
	flags.IntVar(&p.RemoteLevel, "remote-level", p.RemoteLevel, "first `level` of the bucket list that workers query at the stores: 5 to 10, or 11 for none")
	flags.BoolVar(&p.IsClone, "clone", false, "project a clone of another node")
	flags.Uint32Var(&p.Ledgers, "ledgers", p.Ledgers, "ledgers in the chain; the load curve is stretched over them, and each size without its own flag follows")
	flags.Uint32Var(&p.SegmentLedgers, "segment-ledgers", p.SegmentLedgers, "ledgers in a segment")
	flags.IntVar(&p.Workers, "workers", p.Workers, "number of workers")
	flags.IntVar(&p.Stores, "stores", p.Stores, "number of stores")
	flags.IntVar(&p.Replicas, "replicas", p.Replicas, "copies of each segment (default min(2, stores))")
	flags.Float64SliceVar(&p.MirrorMbit, "mirror-mbit-s", p.MirrorMbit, "usable bandwidth of each mirror")
	for _, flag := range []struct {
		value       *float64
		name, usage string
	}{
		{&p.WorkerCores, "worker-cores", "cores of a worker"},
		{&p.WorkerMbit, "worker-mbit-s", "network bandwidth of a worker"},
		{&p.StoreCores, "store-cores", "cores of a store"},
		{&p.StoreMbit, "store-mbit-s", "network bandwidth of a store"},
		{&p.MTUBytes, "mtu-bytes", "largest IP packet on the links of workers and stores"},
		{&p.StoreDiskMB, "store-disk-mb-s", "write bandwidth of a store's disk"},
		{&p.HostCores, "host-cores", "cores of one machine that runs every role; 0 for separate machines"},
		{&p.CrashFraction, "crash-fraction", "share of the workers that crash once"},
		{&p.RestartSeconds, "restart-seconds", "time until a crashed worker returns"},
		{&p.HeaderGB, "header-gb", "size of the header files"},
		{&p.TransactionGB, "transaction-gb", "size of the transactions files"},
		{&p.ArchiveGB, "archive-gb", "size of the whole archive"},
		{&p.DatabaseGB, "database-gb", "size of meta and indexes"},
		{&p.StoredArchiveFraction, "stored-archive-fraction", "share of the buckets, results and state files that a store cannot derive"},
		{&p.MetaSourceGB, "meta-source-gb", "size of the whole chain in a meta source"},
		{&p.SourceMbit, "source-mbit-s", "bandwidth of all meta or clone sources"},
		{&p.SnapshotGB, "snapshot-gb", "size of the snapshot at the tip"},
		{&p.ReplayHours, "replay-hours", "fix the replay of the whole chain at this many single-core hours"},
		{&p.TransactionMicroseconds, "transaction-us", "worker CPU time for a transaction"},
		{&p.MetaTransactionMicroseconds, "meta-transaction-us", "worker CPU time for a transaction of proven meta"},
		{&p.CloneSecondsPerGB, "clone-seconds-per-gb", "worker CPU time to prove and index cloned segments"},
		{&p.LedgerMicroseconds, "ledger-us", "worker CPU time for an empty ledger"},
		{&p.VerifySecondsPerGB, "verify-seconds-per-gb", "worker CPU time of --engine none"},
		{&p.SnapshotSecondsPerGB, "snapshot-seconds-per-gb", "worker CPU time to load the buckets of a snapshot"},
		{&p.ResidentSecondsPerGB, "resident-seconds-per-gb", "worker CPU time to get the offers and their owners from the stores, for each GB of state"},
		{&p.BucketSecondsPerGB, "bucket-seconds-per-gb", "store CPU time to load a deep bucket"},
		{&p.ObjectSecondsPerGB, "object-seconds-per-gb", "store CPU time to compress a deep bucket that the node stores"},
		{&p.LookupMicroseconds, "lookup-us", "store CPU time for the lookups of a transaction"},
		{&p.StoreSecondsPerGB, "store-seconds-per-gb", "store CPU time to receive and index segments"},
		{&p.StartupSeconds, "startup-seconds", "time until the first lease"},
	} {
		flags.Float64Var(flag.value, flag.name, *flag.value, flag.usage)
	}
}

// resolveModelParameters returns the parameters of a scenario, or without scenarioPath those of the public network,
// overridden by the flags that are set. ledgers is the value of --ledgers, on which the sizes depend.
func resolveModelParameters(scenarioPath string, ledgers uint32, given *pflag.FlagSet) (parameters model.Parameters, err error) {
	parameters = model.NewPublicParameters(ledgers)
	if scenarioPath != "" {
		description, err := scenario.ReadFile(scenarioPath)
		if err != nil {
			return parameters, err
		}
		if given.Changed("ledgers") { // Validate refuses a value outside of the range
			description.Chain.Ledgers = chain.Sequence(min(max(ledgers, scenario.MinLedgers), scenario.MaxLedgers))
		}
		parameters = model.NewScenarioParameters(description, runtime.NumCPU())
	}
	overrides := pflag.NewFlagSet("", pflag.ContinueOnError)
	addModelFlags(overrides, &parameters)
	given.Visit(func(flag *pflag.Flag) {
		override := overrides.Lookup(flag.Name)
		if override == nil || err != nil {
			return
		}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			err = override.Value.(pflag.SliceValue).Replace(list.GetSlice())
		} else {
			err = override.Value.Set(flag.Value.String())
		}
	})
	return parameters, err
}

func printProjection(output io.Writer, projection model.Projection) error {
	formatSeconds := func(seconds float64) string {
		if seconds >= 3600 {
			return fmt.Sprintf("%.2f h", seconds/3600)
		}
		return fmt.Sprintf("%.1f s", seconds)
	}
	formatBytes := func(sizeBytes float64) string { return humanize.SIWithDigits(sizeBytes, 2, "B") }
	var levels []string
	for _, sizeBytes := range projection.LevelBytes {
		levels = append(levels, formatBytes(sizeBytes))
	}
	_, err := fmt.Fprintf(output, `time to synced  %s (projected)
floor           %s, limited by the %s
hardware        %d workers, %d stores
mirror bytes    %s
source bytes    %s
stored bytes    %s
bucket caches   %s written
cpu             %.2f core-hours
leases          %d
chain           %s transactions, %s of archive, %s of state
state by level  %s
`, formatSeconds(projection.Seconds), formatSeconds(projection.FloorSeconds), projection.Limit, projection.Workers, projection.Stores,
		formatBytes(projection.MirrorBytes), formatBytes(projection.SourceBytes), formatBytes(projection.StoredBytes), formatBytes(projection.BucketCacheBytes),
		projection.CoreSeconds/3600, projection.Leases,
		humanize.Comma(int64(projection.TransactionCount)), formatBytes(projection.ArchiveBytes), formatBytes(projection.StateBytes), strings.Join(levels, ", "))
	return err
}
