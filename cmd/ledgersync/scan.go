package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/scan"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/archive"
)

const maxScanConcurrency = 4096

type scanOptions struct {
	scan.Options
	trustedHashes     []string
	trustedHashesPath string
	isJSON            bool
}

func newScanCommand() *cobra.Command {
	var options scanOptions
	command := &cobra.Command{
		Use:   "scan URL",
		Short: "Check any history archive by hashes, without a node",
		Long: `Scan reads every header, transactions, results, state and bucket file of the
selected checkpoints, for any protocol version, and lists each file that is bad
or missing. It also checks the pending merges of the state files, as
stellar-core needs them, and counts those that it cannot prove exactly. Before
protocol 12, that executes one ledger of each checkpoint.
URL is an http, https, s3, gs or file URL, or a directory.

Without a trusted hash, a clean scan shows only that the archive is
self-consistent. A trusted hash proves the ledgers up to it.

Exit codes: 0 clean, 1 bad or missing files, 2 usage.`,
		Example: `  ledgersync scan /srv/archive --trusted-hashes trusted-hashes.json
  ledgersync scan https://archive.example --from 11999936 --to 12001023 --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.URL = arguments[0]
			return runScan(command, &options)
		},
	}
	flags := command.Flags()
	flags.Uint32Var((*uint32)(&options.From), "from", 1, "first `ledger` to scan")
	flags.Uint32Var((*uint32)(&options.To), "to", 0, "last `ledger` to scan (default: the archive's newest checkpoint)")
	flags.StringArrayVar(&options.trustedHashes, "trusted-hash", nil, "`LEDGER:HASH` that proves the ledgers up to it; repeatable")
	flags.StringVar(&options.trustedHashesPath, "trusted-hashes", "", "`file` written by stellar-core verify-checkpoints")
	flags.IntVar(&options.Concurrency, "concurrency", scan.DefaultConcurrency, "largest `number` of requests in flight; a server that answers 429 gets fewer")
	flags.DurationVar(&options.Timeout, "timeout", scan.DefaultTimeout, "how long to retry a file that fails transiently")
	flags.BoolVar(&options.isJSON, "json", false, "print the report as JSON")
	return command
}

func runScan(command *cobra.Command, options *scanOptions) error {
	switch {
	case command.Flags().Changed("to") && options.To < max(options.From, 1):
		return newUsageError("--to=%d is below --from=%d", options.To, max(options.From, 1))
	case options.Concurrency < 1 || options.Concurrency > maxScanConcurrency:
		return newUsageError("--concurrency=%d is not from 1 to %d", options.Concurrency, maxScanConcurrency)
	case options.Timeout <= 0:
		return newUsageError("--timeout=%s is not positive", options.Timeout)
	}
	var err error
	if options.Anchors, err = archive.LoadAnchors(options.trustedHashesPath, options.trustedHashes); err != nil {
		return newUsageError("%v", err)
	}
	reporter := progress.Start(command.ErrOrStderr(), "scan", "checkpoints")
	options.Progress = func(doneCount, totalCount uint64) {
		reporter.Update(progress.State{Done: doneCount, Total: totalCount})
	}
	machine.ReserveDescriptors()
	defer machine.AddHeapHeadroom()()
	report, err := scan.Run(command.Context(), options.Options)
	reporter.Finish()
	switch {
	case errors.Is(err, scan.ErrInvalidOptions):
		return newUsageError("%v", err)
	case err != nil:
		return err
	case options.isJSON:
		err = jsonreply.WriteIndented(command.OutOrStdout(), report)
	default:
		err = writeScanReport(command.OutOrStdout(), report)
	}
	if err == nil && !report.IsClean {
		err = fmt.Errorf("bad, missing or unreadable files: %d", len(report.Problems))
	}
	return err
}

func writeScanReport(destination io.Writer, report *scan.Report) error {
	output := bufio.NewWriter(destination)
	for _, problem := range report.Problems {
		if problem.Kind == scan.ProblemMissing {
			fmt.Fprintf(output, "%s: %s\n", problem.Kind, problem.Path)
		} else {
			fmt.Fprintf(output, "%s: %s: %s\n", problem.Kind, problem.Path, problem.Reason)
		}
	}
	fmt.Fprintf(output, "Checked %d files (%s) of ledgers %s at %s; problems: %d.\n",
		report.FilesChecked, humanize.Bytes(report.BytesFetched), report.Range, report.URL, len(report.Problems))
	if report.Incomplete != "" {
		fmt.Fprintf(output, "The scan stopped early: %s.\n", report.Incomplete)
	}
	if count := len(report.UnverifiedCheckpoints); count > 0 {
		fmt.Fprintf(output, "Checkpoints without a good header file, whose other files were checked only for format: %d.\n", count)
	}
	if report.LastHash != nil {
		fmt.Fprintf(output, "Ledger %d has hash %s.\n", report.Range.Last, report.LastHash)
	}
	switch {
	case report.IsAnchored:
		fmt.Fprintln(output, "Anchored: a trusted hash proves the headers of these ledgers.")
	case len(report.AnchoredRanges) > 0:
		fmt.Fprintf(output, "Not anchored in full: trusted hashes prove only the headers of ledgers %s.\n", report.AnchoredRanges)
	default:
		fmt.Fprintln(output, "Not anchored: no trusted hash proves these ledgers, so only their consistency was checked.")
	}
	if report.InexactMerges > 0 {
		fmt.Fprintf(output, "Not proven: %d pending merges agree with their inputs, but only a sync shows which superseded entries they omit.\n",
			report.InexactMerges)
	}
	return output.Flush()
}
