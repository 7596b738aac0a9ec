package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/export"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/nodeclient"
)

const maxExportConcurrency = 256

// Values of --format.
const (
	formatArchive  = "archive"
	formatDataLake = "data-lake"
	formatParquet  = "parquet"
)

type exportFormat struct {
	name    string
	layout  export.LakeLayout
	parquet export.ParquetOptions
	// hasCheckFlag is true if --check-files is given, with either value.
	hasCheckFlag bool
}

func (f exportFormat) validate() error {
	switch ledgers := f.parquet.Ledgers; {
	case !slices.Contains([]string{formatArchive, formatDataLake, formatParquet}, f.name):
		return newUsageError("--format is %.60q, expected %s, %s or %s", f.name, formatArchive, formatDataLake, formatParquet)
	case f.name != formatDataLake && f.layout != export.LakeLayout{}:
		return newUsageError("--ledgers-per-batch and --batches-per-partition need --format %s", formatDataLake)
	case f.name != formatParquet && (f.parquet != export.ParquetOptions{} || f.hasCheckFlag):
		return newUsageError("--from, --to, --ledgers-per-file and --check-files need --format %s", formatParquet)
	case ledgers.Last != 0 && ledgers.Last < ledgers.First:
		return newUsageError("--to is %d, expected at least --from, which is %d", ledgers.Last, ledgers.First)
	case f.parquet.LedgersPerFile > export.MaxLedgersPerFile:
		return newUsageError("--ledgers-per-file is %d, expected 1 to %d", f.parquet.LedgersPerFile, export.MaxLedgersPerFile)
	case f.layout.LedgersPerBatch > sep54.MaxLedgersPerBatch:
		return newUsageError("--ledgers-per-batch is %d, expected 1 to %d", f.layout.LedgersPerBatch, sep54.MaxLedgersPerBatch)
	}
	return nil
}

func newExportCommand() *cobra.Command {
	var node nodeFlags
	var options export.Options
	var format exportFormat
	command := &cobra.Command{
		Use:   "export --node URL --output LOCATION",
		Short: "Write a node's stitched history as a standard archive, a data lake or Parquet tables",
		Long: `Export writes ledgers 1 to the node's last stitched checkpoint and checks every
file by hash. Running it again keeps the valid files and adds the rest. The
root state file is written last, so the directory is never an incomplete archive.

With --format data-lake it writes the meta of ledgers 2 to the watermark as a
SEP-54 data lake, in whole batches, and checks it against the node's content digests.
It exits 1 and names each existing object whose meta contradicts the node's.

With --format parquet it writes the tables ledgers, transactions, operations,
movements and token_movements for the ledgers --from to --to. Running it again
adds the missing rows, and replaces damaged files.`,
		Example: `  ledgersync export --node http://127.0.0.1:8000 --output archive
  ledgersync export --node http://127.0.0.1:8000 --format parquet --from 1000000 --output tables`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runExport(command, &node, options, format) },
	}
	node.register(command)
	command.Flags().StringVar(&options.Directory, "output", "", "`location` of the export: a directory, or an s3 or gs URL")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "`number` of files in flight (default: twice the cores, at most 64)")
	command.Flags().BoolVar(&options.AcceptsClearedMerges, "accept-cleared-merges", false, "write state files without the pending merges that a node with --engine none lacks")
	command.Flags().StringVar(&format.name, "format", formatArchive, "`format`: archive, data-lake for SEP-54, or parquet")
	command.Flags().BoolVar(&options.HasClassicEvents, "classic-events", false,
		"add fee and classic events to the meta of a data lake, as Galexie does")
	command.Flags().Uint32Var(&format.layout.LedgersPerBatch, "ledgers-per-batch", 0, "`number` of ledgers in an object of a new data lake (default 1)")
	command.Flags().Uint32Var(&format.layout.BatchesPerPartition, "batches-per-partition", 0, "`number` of objects in a directory of a new data lake (default 64000)")
	command.Flags().Uint32Var((*uint32)(&format.parquet.Ledgers.First), "from", 0, "first `ledger` of Parquet tables (default 1)")
	command.Flags().Uint32Var((*uint32)(&format.parquet.Ledgers.Last), "to", 0, "last `ledger` of Parquet tables (default: the watermark)")
	command.Flags().Uint32Var(&format.parquet.LedgersPerFile, "ledgers-per-file", 0,
		fmt.Sprintf("`number` of ledgers in a file of new Parquet tables (default %d)", export.DefaultLedgersPerFile))
	command.Flags().Bool("check-files", true,
		"read the existing Parquet files of the range whole, and replace damaged ones; =false reads only their footers")
	return command
}

func runExport(command *cobra.Command, node *nodeFlags, options export.Options, format exportFormat) error {
	checkFlag := command.Flag("check-files")
	format.hasCheckFlag, format.parquet.SkipsCheck = checkFlag.Changed, checkFlag.Value.String() == "false"
	zeroError := rejectZeroCounts(command, "ledgers-per-batch", "batches-per-partition", "from", "to", "ledgers-per-file")
	if err := cmp.Or(format.validate(), zeroError); err != nil {
		return err
	}
	if options.HasClassicEvents && format.name != formatDataLake {
		return newUsageError("--classic-events needs --format %s", formatDataLake)
	}
	if options.Directory == "" {
		return newUsageError("--output is required; set it to the directory of the archive")
	}
	if _, err := objectstore.Open(options.Directory); err != nil {
		return newUsageError("--output: %w", err)
	}
	if options.Concurrency < 0 || options.Concurrency > maxExportConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, maxExportConcurrency)
	}
	return node.runQuery(nodeQuery{endsAtWatermark: format.parquet.Ledgers.Last == 0}, func(query *nodeQuery) error {
		return writeExport(command, query.client, options, format)
	})
}

func writeExport(command *cobra.Command, client *nodeclient.Client, options export.Options, format exportFormat) (err error) {
	reporter := progress.Start(command.ErrOrStderr(), "export", "ledgers")
	options.Progress = func(summary export.Summary) {
		total := uint64(summary.Checkpoint + 1 - max(summary.FirstLedger, 1))
		reporter.Update(progress.State{Done: summary.LedgersDone, Total: total, Detail: humanize.Bytes(summary.BytesWritten)})
	}
	defer machine.AddHeapHeadroom()()
	var summary export.Summary
	switch format.name {
	case formatDataLake:
		summary, err = export.RunDataLake(command.Context(), client, options, format.layout)
	case formatParquet:
		summary, err = export.RunParquet(command.Context(), client, options, format.parquet)
	default:
		summary, err = export.Run(command.Context(), client, options)
	}
	reporter.Finish()
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	if summary.OutdatedKey != "" {
		command.PrintErrf("warning: an earlier version wrote files outside this range, such as %s, which lack rows; "+
			"export without --from and --to to replace them.\n", summary.OutdatedKey)
	}
	_, err = fmt.Fprint(command.OutOrStdout(), describeExport(format.name, options.Directory, summary))
	return err
}

func describeExport(formatName, location string, summary export.Summary) string {
	counts := fmt.Sprintf("written (%s), %d kept", humanize.Bytes(summary.BytesWritten), summary.FilesKept)
	switch formatName {
	case formatDataLake:
		return fmt.Sprintf("Exported the meta of ledgers %d..%d to %s: %d objects %s.\n",
			sep54.FirstLedger, summary.Checkpoint, location, summary.FilesWritten, counts)
	case formatParquet:
		return fmt.Sprintf("Exported the tables of ledgers %d..%d to %s: %d files %s.\n",
			summary.FirstLedger, summary.Checkpoint, location, summary.FilesWritten, counts)
	}
	hashesNote := ". The existing file " + export.TrustedHashesName + " is unchanged"
	if summary.HasTrustedHashes {
		hashesNote = ", which its file " + export.TrustedHashesName + " also holds"
	}
	return fmt.Sprintf("Exported ledgers 1..%d to %s: %d files %s.\nTo restore it, give --trusted-hash %d:%s%s.\n",
		summary.Checkpoint, location, summary.FilesWritten, counts, summary.Checkpoint, summary.CheckpointHash, hashesNote)
}
