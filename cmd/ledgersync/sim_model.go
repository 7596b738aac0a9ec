package main

import (
	"errors"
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

func newSimModelCommand() *cobra.Command {
	var preset, scenarioPath string
	var deadline time.Duration
	var asJSON bool
	parameters := model.NewPublicParameters(model.PublicLedgers)
	command := &cobra.Command{
		Use:   "model",
		Short: "Project a sync from stated hardware",
		Long: `Model runs the real scheduler in simulated time, with this engine's measured costs.
--preset mainnet describes today's public network on 512 workers and 32 stores. The defaults
below describe 48M classic ledgers with an archive of 30 TB, on 256 workers and 16 stores.`,
		Example: `  ledgersync sim model --preset mainnet --price-worker-core-hour 0.015 --price-mirror-gb 0.09
  ledgersync sim model --stores 4 --mirror-mbit-s 2000,2000,1000
  ledgersync sim model --replay-hours 1008 --deadline 8h
  ledgersync sim model --meta-from-ledger 40000000
  ledgersync sim model --clone --stores 8
  ledgersync sim model --scenario scenarios/standard.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if parameters, err = resolveModelParameters(preset, scenarioPath, parameters.Ledgers, command.Flags()); err != nil {
				return newUsageError("%w", err)
			}
			if err := parameters.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			if preset != "" && !command.Flags().Changed("stored-archive-fraction") { // It follows the flags of the other sizes.
				parameters.DeriveStoredArchiveFraction()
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
	flags.StringVar(&preset, "preset", "", "take the defaults from a real network; the only `name` is mainnet")
	flags.StringVar(&scenarioPath, "scenario", "", "take the defaults from a scenario `file`, run on this machine")
	flags.DurationVar(&deadline, "deadline", 0, "find the fewest stores, then workers, up to --stores and --workers, that sync within this time")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	addModelFlags(flags, &parameters)
	return command
}

func addModelFlags(flags *pflag.FlagSet, p *model.Parameters) {
	flags.StringVar(&p.Engine, "engine", p.Engine, "replay, meta or none")
	flags.Uint32Var(&p.MetaFromLedger, "meta-from-ledger", 0, "first ledger that is closed from proven meta (default: that of protocol 20)")
	flags.IntVar(&p.RemoteLevel, "remote-level", p.RemoteLevel, "first `level` of the bucket list that workers query at the stores: 5 to 10, or 11 for none")
	flags.BoolVar(&p.IsClone, "clone", false, "project a clone of another node")
	flags.Uint32Var(&p.Ledgers, "ledgers", p.Ledgers, "ledgers in the chain; the load curve is stretched over them, and each size without its own flag follows")
	flags.Uint32Var(&p.SegmentLedgers, "segment-ledgers", p.SegmentLedgers, "ledgers in a segment")
	flags.IntVar(&p.Workers, "workers", p.Workers, "number of workers")
	flags.IntVar(&p.Stores, "stores", p.Stores, "number of stores")
	flags.IntVar(&p.Zones, "zones", p.Zones, "number of zones over which workers and stores are spread")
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
		{&p.StoreDiskIOPS, "store-disk-iops", "random reads of a store's disk a second"},
		{&p.StoreDiskGB, "store-disk-gb", "capacity of a store's disk"},
		{&p.StoreMemoryGB, "store-memory-gb", "memory of a store, of which half caches deep buckets"},
		{&p.HostCores, "host-cores", "cores of one machine that runs every role; 0 for separate machines"},
		{&p.CrashFraction, "crash-fraction", "share of the workers that crash once"},
		{&p.RestartSeconds, "restart-seconds", "time until a crashed worker returns"},
		{&p.ZoneLossFraction, "zone-loss-fraction", "share of the transactions that are committed when one zone fails permanently; 0 for never"},
		{&p.HeaderGB, "header-gb", "size of the header files"},
		{&p.TransactionGB, "transaction-gb", "size of the transactions files"},
		{&p.ArchiveGB, "archive-gb", "size of the whole archive"},
		{&p.DatabaseGB, "database-gb", "size of meta and indexes"},
		{&p.StoredArchiveFraction, "stored-archive-fraction", "share of the buckets, results and state files that a store cannot derive"},
		{&p.MetaSourceGB, "meta-source-gb", "size of the whole chain in a meta source"},
		{&p.SourceMbit, "source-mbit-s", "bandwidth of all meta or clone sources"},
		{&p.SourceLatencyMilliseconds, "source-latency-ms", "latency of a meta source"},
		{&p.SourceBatchLedgers, "source-batch-ledgers", "ledgers in an object of a meta source"},
		{&p.SourceRefetchFraction, "source-refetch-fraction", "share of those objects that faults make the node fetch again"},
		{&p.SnapshotGB, "snapshot-gb", "size of the snapshot at the tip"},
		{&p.ReplayHours, "replay-hours", "fix the replay of the whole chain at this many single-core hours"},
		{&p.TransactionMicroseconds, "transaction-us", "worker CPU time for a transaction"},
		{&p.MetaTransactionMicroseconds, "meta-transaction-us", "worker CPU time for a transaction of proven meta"},
		{&p.CloneSecondsPerGB, "clone-seconds-per-gb", "worker CPU time to prove and index cloned segments"},
		{&p.LedgerMicroseconds, "ledger-us", "worker CPU time for an empty ledger"},
		{&p.VerifySecondsPerGB, "verify-seconds-per-gb", "worker CPU time of --engine none"},
		{&p.SnapshotSecondsPerGB, "snapshot-seconds-per-gb", "worker CPU time to load the buckets of a snapshot"},
		{&p.ResidentSecondsPerGB, "resident-seconds-per-gb", "worker CPU time to get the offers and their owners from the stores, for each GB of state"},
		{&p.BucketSecondsPerGB, "bucket-seconds-per-gb", "store CPU time to load or merge a deep bucket"},
		{&p.ObjectSecondsPerGB, "object-seconds-per-gb", "store CPU time to compress a deep bucket that the node stores"},
		{&p.LookupMicroseconds, "lookup-us", "store CPU time for the lookups of a transaction"},
		{&p.ColdLookupMicroseconds, "cold-lookup-us", "further store CPU time for an entry that is not in the page cache"},
		{&p.StoreSecondsPerGB, "store-seconds-per-gb", "store CPU time to receive and index segments"},
		{&p.StartupSeconds, "startup-seconds", "time until the first lease"},
		{&p.Prices.WorkerCoreHour, "price-worker-core-hour", "price of a worker's core for an hour"},
		{&p.Prices.StoreCoreHour, "price-store-core-hour", "price of a store's core for an hour"},
		{&p.Prices.DiskGBMonth, "price-disk-gb-month", "price of a GB of a store's disk for a month"},
		{&p.Prices.MirrorGB, "price-mirror-gb", "price of a GB from the mirrors"},
		{&p.Prices.SourceGB, "price-source-gb", "price of a GB from the meta or clone sources"},
		{&p.Prices.ZoneGB, "price-zone-gb", "price of a GB between zones"},
		{&p.Prices.MillionRequests, "price-million-requests", "price of a million requests to mirrors and sources"},
	} {
		flags.Float64Var(flag.value, flag.name, *flag.value, flag.usage)
	}
}

// loadModelDefaults returns the parameters of preset or of the scenario at scenarioPath, or without
// either those of the archive of 30 TB. The sizes depend on ledgers, which is the value of --ledgers.
func loadModelDefaults(preset, scenarioPath string, ledgers uint32, isLedgersSet bool) (model.Parameters, error) {
	const mainnetPreset = "mainnet"
	switch {
	case preset != "" && scenarioPath != "":
		return model.Parameters{}, errors.New("--preset and --scenario both set the defaults; remove one of them")
	case preset == mainnetPreset && isLedgersSet:
		return model.NewMainnetParameters(ledgers), nil
	case preset == mainnetPreset:
		return model.NewMainnetParameters(model.MainnetLedgers), nil
	case preset != "":
		return model.Parameters{}, fmt.Errorf("--preset is %q, expected %s", preset, mainnetPreset)
	case scenarioPath == "":
		return model.NewPublicParameters(ledgers), nil
	}
	description, err := scenario.ReadFile(scenarioPath)
	if err != nil {
		return model.Parameters{}, err
	}
	if isLedgersSet { // Validate refuses a value outside of the range
		description.Chain.Ledgers = chain.Sequence(min(max(ledgers, scenario.MinLedgers), scenario.MaxLedgers))
	}
	return model.NewScenarioParameters(description, runtime.NumCPU()), nil
}

// resolveModelParameters returns the result of loadModelDefaults, overridden by the flags that are set.
func resolveModelParameters(preset, scenarioPath string, ledgers uint32, given *pflag.FlagSet) (model.Parameters, error) {
	parameters, err := loadModelDefaults(preset, scenarioPath, ledgers, given.Changed("ledgers"))
	if err != nil {
		return parameters, err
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

func formatModelSeconds(seconds float64) string {
	switch {
	case seconds >= 3600:
		return fmt.Sprintf("%.2f h", seconds/3600)
	case seconds >= 1000:
		return fmt.Sprintf("%.1f min", seconds/60)
	}
	return fmt.Sprintf("%.1f s", seconds)
}

func printProjection(output io.Writer, p model.Projection) error {
	formatBytes := func(sizeBytes float64) string { return humanize.SIWithDigits(sizeBytes, 2, "B") }
	formatCount := func(count float64) string { return humanize.Comma(int64(count)) }
	var levels []string
	for _, sizeBytes := range p.LevelBytes {
		levels = append(levels, formatBytes(sizeBytes))
	}
	var text strings.Builder
	printRow := func(label, format string, values ...any) {
		fmt.Fprintf(&text, "%-16s%s\n", label, fmt.Sprintf(format, values...))
	}
	printRow("time to synced", "%s (projected)", formatModelSeconds(p.Seconds))
	printRow("floor", "%s, limited by the %s", formatModelSeconds(p.FloorSeconds), p.Limit)
	printRow("hardware", "%d workers, %d stores", p.Workers, p.Stores)
	printRow("mirror bytes", "%s, of which %s are buckets", formatBytes(p.MirrorBytes), formatBytes(p.MirrorBucketBytes))
	printRow("source bytes", "%s", formatBytes(p.SourceBytes))
	printRow("requests", "%s to mirrors, %s to sources", formatCount(p.MirrorRequests), formatCount(p.SourceRequests))
	printRow("stored bytes", "%s, or %s a replica", formatBytes(p.StoredBytes), formatBytes(p.ReplicaBytes))
	printRow("between zones", "%s", formatBytes(p.ZoneBytes))
	printRow("bucket caches", "%s written; %.0f%% of lookups miss the page cache", formatBytes(p.BucketCacheBytes), 100*p.ColdLookupShare)
	storeCount := float64(p.Stores)
	printRow("mean store", "writes %s, receives %s and sends %s; the largest cached bucket is %s",
		formatBytes((p.StoredBytes+p.BucketCacheBytes)/storeCount), formatBytes(p.StoreReceivedBytes/storeCount),
		formatBytes(p.StoreSentBytes/storeCount), formatBytes(p.LargestBucketBytes))
	printRow("cpu", "%.2f core-hours", p.CoreSeconds/3600)
	printRow("leases", "%d", p.Leases)
	printRow("afterwards", "%d stores hold %s, which grows by %s a year",
		p.RequiredStores, formatBytes(p.RequiredBytes), formatBytes(p.GrowthBytes))
	if cost := p.Cost; cost != nil {
		printRow("cost of a sync", "%.2f: workers %.2f, stores %.2f, mirrors %.2f, sources %.2f, requests %.2f, zones %.2f",
			cost.Sync, cost.Workers, cost.Stores, cost.Mirrors, cost.Sources, cost.Requests, cost.Zones)
		printRow("cost of a month", "%.2f for those stores and their disks", cost.Month)
	}
	printRow("chain", "%s transactions, %s of archive, %s of state",
		formatCount(p.TransactionCount), formatBytes(p.ArchiveBytes), formatBytes(p.StateBytes))
	printRow("state by level", "%s", strings.Join(levels, ", "))
	_, err := io.WriteString(output, text.String())
	return err
}
