package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// maxBenchmarkRequests bounds the memory of the schedule and of the replies' claims.
const maxBenchmarkRequests = 5_000_000

func newSimBenchCommand() *cobra.Command {
	var options checker.BenchmarkOptions
	var chainDirectory, mixName, reportPath string
	command := &cobra.Command{
		Use:   "bench --chain DIR --node URL...",
		Short: "Measure the query latency of a synced node and check every reply",
		Long: `Bench sends 75% getTransaction, 19% getTransactions of 200 and 6% getLedgers of 10 at
--per-second, and a further 5% of past balances, without waiting for replies. Latency runs
from a request's scheduled time. Afterwards it checks every reply against the chain.

With --mix rest it sends 70% /v1/transactions, 20% /v1/ledgers, 8% pages of 50 of an
account's history and 2% transactions files of /archive/.

The node must have been synced from --chain with the replay engine, and must not be following.
Exit codes: 0 every request was answered correctly, 1 not, 2 usage.`,
		Example: "  ledgersync sim bench --chain chain --node http://127.0.0.1:8000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reportOutput, err := prepareReport(command, reportPath)
			if err != nil {
				return err
			}
			if err := prepareBenchmark(&options, chainDirectory, mixName); err != nil {
				return err
			}
			options.ReportPhase = func(description string) { fmt.Fprintln(command.ErrOrStderr(), description) }
			machine.ReserveDescriptors()
			report, err := checker.RunBenchmark(command.Context(), options)
			if err != nil {
				return err
			}
			err = errors.Join(writeBenchmarkTable(command.OutOrStdout(), report), writeReport(reportOutput, report))
			if err != nil || len(report.Violations) == 0 {
				return err
			}
			return fmt.Errorf("%d violations", len(report.Violations))
		},
	}
	flags := command.Flags()
	flags.StringVar(&chainDirectory, "chain", "", "output `directory` of sim generate")
	flags.StringSliceVar(&options.Endpoints, "node", nil, "query `URL` of a store (repeatable, or separated by commas)")
	flags.StringVar(&mixName, "mix", "rpc", "`name` of the request mix: rpc or rest")
	flags.Float64Var(&options.PerSecond, "per-second", 5000, "requests a second to all stores together")
	flags.Float64Var(&options.Zipf, "zipf", 1.1, "skew of popularity over all transactions: above 1, or 0 for uniform keys")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the keys and arrival times")
	flags.DurationVar(&options.Warmup, "warmup", 0, "time of load before the measurement")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "time of the measurement")
	flags.StringVar(&reportPath, "report", "", "`file` to write the JSON report to")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("chain"), command.MarkFlagRequired("node")))
	return command
}

// prepareBenchmark validates options and sets their reference.
func prepareBenchmark(options *checker.BenchmarkOptions, chainDirectory, mixName string) error {
	for _, url := range options.Endpoints {
		if _, err := nodeclient.New(url, ""); err != nil {
			return newUsageError("--node: %w", err)
		}
	}
	requestCount := options.PerSecond * (options.Warmup.Seconds() + options.Duration.Seconds())
	options.Mix = checker.BenchmarkMixes[mixName]
	switch {
	case options.Mix == nil:
		return newUsageError("--mix is %q, expected rpc or rest", mixName)
	case len(options.Endpoints) == 0:
		return newUsageError("--node is empty, expected a URL")
	case options.Zipf != 0 && !(options.Zipf > 1 && options.Zipf <= scenario.MaxZipf):
		return newUsageError("--zipf is %v, expected 0, or above 1 and at most %d", options.Zipf, scenario.MaxZipf)
	case options.Warmup < 0 || options.Duration <= 0 || !(options.PerSecond >= 1 && requestCount <= maxBenchmarkRequests):
		return newUsageError("--per-second is %v, --warmup %v and --duration %v, expected a rate of at least 1, a positive duration and at most %d requests",
			options.PerSecond, options.Warmup, options.Duration, maxBenchmarkRequests)
	}
	manifest, err := generator.ReadManifest(chainDirectory)
	if err != nil {
		return newUsageError("--chain %w", err)
	}
	options.Reference = &checker.Reference{ArchiveDirectory: generator.GetArchiveDirectory(chainDirectory), Passphrase: manifest.Passphrase}
	for _, counts := range manifest.Checkpoints[:(int(manifest.Tip)+1)/chain.CheckpointLedgers] {
		options.TransactionCounts = append(options.TransactionCounts, uint64(counts.Transactions))
	}
	return nil
}

func writeBenchmarkTable(output io.Writer, report *checker.BenchmarkReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REQUEST\tCOUNT\tRETRIED\tMEAN BYTES\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	for _, row := range report.Latencies {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", row.Kind, row.RequestCount, row.RetriedCount, row.MeanReplyBytes,
			row.P50Milliseconds, row.P99Milliseconds, row.P999Milliseconds, row.MaxMilliseconds)
	}
	for _, violation := range report.Violations {
		fmt.Fprintf(table, "VIOLATION %s: %s\n", violation.Kind, statustext.Sanitize(violation.Message))
	}
	if len(report.Violations) == 0 {
		fmt.Fprintln(table, "Every reply is correct.")
	}
	return table.Flush()
}
