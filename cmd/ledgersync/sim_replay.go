package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/engine"
	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/bucketlist"
)

func newSimReplayCommand() *cobra.Command {
	var options recording.ReplayOptions
	var isJSON bool
	command := &cobra.Command{
		Use:   "replay PATH... --network-passphrase P",
		Short: "Close recorded ledgers again and compare them with the record",
		Long: `Replay closes ledgers that stellar-core has recorded, and exits 1 if any differs from its record.
A PATH is an archive directory, a file of LedgerCloseMeta records, a data lake object or a file
of ledger objects, plain or compressed with zstd. In any other directory, such as a data lake, every
.xdr and .zst file is replayed. Each PATH and each file is independent.

With complete state, from genesis or from an archive's snapshot, it compares header hashes. Otherwise
it executes each transaction on the recorded STATE entries, with defaults for entries that were
only read. A transaction whose result depends on what the record lacks is skipped, and counted by reason.`,
		Example: `  ledgersync sim replay FCD285FF--53312000.xdr.zst --network-passphrase "Public Global Stellar Network ; September 2015"`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.Engine != engine.NameReplay && options.Engine != engine.NameMeta {
				return newUsageError("--engine is %q, expected %s or %s", options.Engine, engine.NameReplay, engine.NameMeta)
			}
			if options.Passphrase == "" {
				return newUsageError("--network-passphrase is empty")
			}
			report, err := replayPaths(command, paths, options)
			if err != nil {
				return err
			}
			if isJSON {
				err = jsonreply.Write(command.OutOrStdout(), report)
			} else {
				writeReplayReport(command.OutOrStdout(), report)
			}
			if err == nil && len(report.Mismatches) > 0 {
				first := report.Mismatches[0]
				err = fmt.Errorf("%d mismatches, the first in ledger %d of %s", len(report.Mismatches), first.Ledger, first.Path)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Passphrase, "network-passphrase", "", "`passphrase` of the network that closed the ledgers")
	flags.StringVar(&options.Engine, "engine", engine.NameReplay, "replay executes the transactions; meta applies their recorded changes")
	flags.StringVar(&options.GenesisDirectory, "genesis", "", "`directory` with the entries of ledger 1, in files named by the first 8 hex digits of its hash")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	cobra.CheckErr(command.MarkFlagRequired("network-passphrase"))
	return command
}

func replayPaths(command *cobra.Command, paths []string, options recording.ReplayOptions) (report *rerun.Report, err error) {
	// A snapshot can exceed memory, so its buckets go to temporary files.
	bucketPath, err := os.MkdirTemp("", "ledgersync-replay-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(bucketPath)) }()
	if options.Buckets, err = bucketlist.OpenDirectory(bucketPath, bucketlist.DirectoryOptions{}); err != nil {
		return nil, err
	}
	report = rerun.NewReport()
	for _, path := range paths {
		if err := recording.Replay(command.Context(), path, options, report); err != nil {
			return nil, err
		}
	}
	return report, nil
}

func writeReplayReport(output io.Writer, report *rerun.Report) {
	fmt.Fprintf(output, "%d ledgers, %d header hashes matched\n", report.Ledgers, report.HeaderHashesMatched)
	fmt.Fprintf(output, "%d transactions matched (%d with default entries), %d skipped\n",
		report.TransactionsMatched, report.TransactionsMatchedWithDefaults, report.TransactionsSkipped)
	for _, reason := range slices.Sorted(maps.Keys(report.SkipReasons)) {
		fmt.Fprintf(output, "  %s: %d\n", reason, report.SkipReasons[reason])
	}
	for _, deviation := range report.Deviations {
		fmt.Fprintln(output, statustext.Sanitize(fmt.Sprintf("%s: ledger %d is from a development build: %s", deviation.Path, deviation.Ledger, deviation.Detail)))
	}
	for _, mismatch := range report.Mismatches {
		subject := fmt.Sprintf("ledger %d", mismatch.Ledger)
		if mismatch.Transaction != "" {
			subject += ", transaction " + mismatch.Transaction
		}
		fmt.Fprintln(output, statustext.Sanitize(fmt.Sprintf("MISMATCH %s: %s: %s", mismatch.Path, subject, mismatch.Detail)))
	}
}
