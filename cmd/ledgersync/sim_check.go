package main

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/nodeclient"
)

func newSimCheckCommand() *cobra.Command {
	var options runner.ObserveOptions
	var reportPath string
	var startSeconds float64
	command := &cobra.Command{
		Use:   "check --chain DIR --node URL...",
		Short: "Record and check the client history of a cluster that runs elsewhere",
		Long: `Check is the clients and the checker of sim run, for a cluster that it did not start.
It queries every --node until the node has synced or halted and --duration has passed,
then checks the history and the final data against the chain. Start it before the cluster.`,
		Example: "  ledgersync sim check --chain chain --network http://network:8100 --node http://store-a:8000 --node http://store-b:8000 --duration 2m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, url := range options.Endpoints {
				if _, err := nodeclient.New(url, ""); err != nil {
					return newUsageError("--node: %w", err)
				}
			}
			if queries := options.Queries; queries.PerSecond < 0 || queries.Zipf < 0 || queries.Zipf > scenario.MaxZipf {
				return newUsageError("--per-second is %v and --zipf is %v, expected 0 or more and 0 to %d", queries.PerSecond, queries.Zipf, scenario.MaxZipf)
			}
			if !(startSeconds >= 0 && startSeconds <= math.MaxUint32) {
				return newUsageError("--start-time is %v, expected seconds since 1970, as date +%%s prints them", startSeconds)
			} else if startSeconds > 0 {
				options.Start = time.UnixMilli(int64(startSeconds * 1000))
			}
			reportOutput, err := prepareReport(command, reportPath)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			options.Output, options.Diagnostics = output, command.ErrOrStderr()
			report, err := runner.Observe(command.Context(), options)
			if errors.Is(err, runner.ErrWrongChain) {
				return newUsageError("--chain %w", err)
			} else if err != nil {
				return err
			}
			fmt.Fprintf(output, "%s at ledger %d, content digest %s, queries %v\n", report.Outcome, report.Watermark, report.ContentDigest, report.Queries[checker.GroupAll].Outcomes)
			for _, violation := range report.Violations {
				fmt.Fprintf(output, "VIOLATION %s: %s\n", violation.Kind, statustext.Sanitize(violation.Message))
			}
			if err := writeReport(reportOutput, report); err != nil || len(report.Violations) == 0 {
				return err
			}
			return fmt.Errorf("%d violations", len(report.Violations))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ChainDirectory, "chain", "", "output `directory` of sim generate")
	flags.StringSliceVar(&options.Endpoints, "node", nil, "query `URL` of a store (repeatable, or separated by commas)")
	flags.StringVar(&options.NetworkURL, "network", "", "`URL` of the sim network that the cluster follows, which supplies the live ledgers of the reference")
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "`URL` of a mirror without faults, if --chain holds one shard")
	flags.Float64Var(&options.Queries.PerSecond, "per-second", 100, "requests a second to all stores together; 0 only polls the status")
	flags.Float64Var(&options.Queries.Zipf, "zipf", 1.2, "skew of key popularity")
	flags.DurationVar(&options.MinDuration, "duration", 0, "query for at least this long")
	flags.DurationVar(&options.Timeout, "timeout", 0, "fail if the node has neither synced nor halted after this long (default: no limit)")
	flags.Float64Var(&startSeconds, "start-time", 0, "Unix `time` at which the cluster starts, from which the report counts seconds (default: when the clients start)")
	flags.BoolVar(&options.SkipDataCheck, "no-data-check", false, "check only the watermark and the form of the replies")
	flags.BoolVar(&options.RecordedOnly, "recorded-only", false, "read back only the checkpoints that the recorded replies refer to")
	flags.StringVar(&options.HistoryPath, "history", "", "`file` to write the history to, one operation per line")
	flags.StringVar(&reportPath, "report", "", "`file` to write the JSON report to")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("chain"), command.MarkFlagRequired("node")))
	return command
}
