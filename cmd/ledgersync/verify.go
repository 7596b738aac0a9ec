package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/verify"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/nodeclient"
)

type verifyOptions struct {
	verify.Options
	node              nodeFlags
	backup            string
	trustedHashes     []string
	trustedHashesPath string
	isJSON            bool
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify (--node URL | --backup LOCATION)",
		Short: "Reread what a node or a backup stores and recompute every hash",
		Long: `Verify has each store reread its segments and indexes and recompute their
checksums, hashes and digests. It then checks that every ledger has all its
copies and that they form the chain that the node reports. Stores repair the
damaged copies that they find.

A backup is checked in place and not modified. To repair it, run backup again
without --no-check.

A backup whose latest run did not finish fails if a trusted hash or --to lies
beyond the ledgers that it holds.

Exit codes: 0 intact, 1 damaged or not checked completely, 2 usage.`,
		Example: `  ledgersync verify --node http://127.0.0.1:8000
  ledgersync verify --node http://127.0.0.1:8000 --from 1000 --to 2047 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runVerify(command, &options) },
	}
	options.node.register(command)
	flags := command.Flags()
	flags.Uint32Var((*uint32)(&options.From), "from", 1, "first `ledger` to verify")
	flags.Uint32Var((*uint32)(&options.To), "to", 0, "last `ledger` to verify (default: the watermark)")
	flags.StringArrayVar(&options.trustedHashes, "trusted-hash", nil, "`LEDGER:HASH` that proves the ledgers up to it (repeatable)")
	flags.StringVar(&options.trustedHashesPath, "trusted-hashes", "", "`file` written by stellar-core verify-checkpoints; its hashes within the range are checked")
	flags.StringVar(&options.backup, "backup", "",
		"`location` of a backup to check in place of a node: a directory, or an s3 or gs URL")
	command.MarkFlagsMutuallyExclusive("backup", "node")
	flags.BoolVar(&options.isJSON, "json", false, "print the report as JSON")
	return command
}

func runVerify(command *cobra.Command, options *verifyOptions) error {
	if command.Flags().Changed("to") && options.To < max(options.From, 1) {
		return newUsageError("--to=%d is below --from=%d", options.To, max(options.From, 1))
	}
	var err error
	if options.TrustedHashes, err = archive.LoadAnchors("", options.trustedHashes); err != nil {
		return newUsageError("--trusted-hash: %v", err)
	}
	if options.TrustedHashList, err = archive.LoadAnchors(options.trustedHashesPath, nil); err != nil {
		return newUsageError("--trusted-hashes: %v", err)
	}
	if options.backup == "" {
		return options.node.runQuery(nodeQuery{endsAtWatermark: options.To == 0}, func(query *nodeQuery) error {
			report, err := verifyNode(command, query.client, options.Options)
			return options.printResult(command, report, err)
		})
	}
	report, err := options.verifyBackup(command)
	return options.printResult(command, report, err)
}

// printResult takes the result of a verification, and returns the command's error.
func (o *verifyOptions) printResult(command *cobra.Command, report *verify.Report, err error) error {
	switch {
	case errors.Is(err, verify.ErrInvalidRange):
		return newUsageError("%v; check --from, --to and --trusted-hash", err)
	case err != nil:
		return err
	case o.isJSON:
		err = jsonreply.WriteIndented(command.OutOrStdout(), report)
	default:
		_, err = io.WriteString(command.OutOrStdout(), formatVerifyReport(report))
	}
	return cmp.Or(err, report.GetError())
}

func (o *verifyOptions) verifyBackup(command *cobra.Command) (*verify.Report, error) {
	store, err := objectstore.Open(o.backup)
	if err != nil {
		return nil, newUsageError("--backup: %w", err)
	}
	defer showVerifyProgress(command, &o.Options).Finish()
	return verify.RunBackup(command.Context(), clonesource.NewBackup(store), o.Options)
}

func verifyNode(command *cobra.Command, client *nodeclient.Client, options verify.Options) (*verify.Report, error) {
	defer showVerifyProgress(command, &options).Finish()
	return verify.Run(command.Context(), client, options)
}

func showVerifyProgress(command *cobra.Command, options *verify.Options) *progress.Reporter {
	reporter := progress.Start(command.ErrOrStderr(), "verify", "ledgers")
	options.Progress = func(doneCount, totalCount uint64) {
		reporter.Update(progress.State{Done: doneCount, Total: totalCount})
	}
	return reporter
}

// formatVerifyReport quotes the text that comes from the node.
func formatVerifyReport(report *verify.Report) string {
	var text strings.Builder
	for _, damage := range report.DamagedRanges {
		fmt.Fprintf(&text, "damaged: ledgers %s", damage.Range)
		if damage.Store != "" {
			fmt.Fprintf(&text, " on %q", damage.Store)
		}
		fmt.Fprintf(&text, ": %q\n", damage.Reason)
	}
	for _, problem := range report.Problems {
		fmt.Fprintf(&text, "problem: %q: %q\n", problem.Source, problem.Message)
	}
	if report.MissingRange != nil {
		fmt.Fprintf(&text, "The backup is incomplete: it lacks ledgers %s. Run backup again to finish it.\n", report.MissingRange)
	}
	if report.UnprovenMergesFrom > 0 {
		fmt.Fprintf(&text, "From checkpoint %d, some pending merges have no proof within the backup. A restore does not accept them unproven.\n", report.UnprovenMergesFrom)
	}
	if report.Range.Last == 0 {
		return text.String()
	}
	fmt.Fprintf(&text, "Checked %d segment copies of ledgers %s", report.CopiesChecked, report.Range)
	switch {
	case !report.IsIntact():
		text.WriteString(".\n")
	case report.AnchoredAt > 0:
		fmt.Fprintf(&text, ": intact, and proven by the trusted hash up to ledger %d.\n", report.AnchoredAt)
	default:
		text.WriteString(": intact. No trusted hash was given.\n")
	}
	return text.String()
}
