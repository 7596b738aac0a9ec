package main

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/export"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/sep54"
)

func init() { rootCommands = append(rootCommands, newExportCommand) }

const maxExportConcurrency = 256

// Values of --format.
const (
	formatArchive  = "archive"
	formatDataLake = "data-lake"
)

type exportFormat struct {
	name   string
	layout export.LakeLayout
}

func (f exportFormat) validate() error {
	switch {
	case f.name != formatArchive && f.name != formatDataLake:
		return newUsageError("--format is %.60q, expected %s or %s", f.name, formatArchive, formatDataLake)
	case f.name == formatArchive && f.layout != export.LakeLayout{}:
		return newUsageError("--ledgers-per-batch and --batches-per-partition need --format %s", formatDataLake)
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
		Short: "Write a node's stitched history as a standard archive or a data lake",
		Long: `Export writes ledgers 1 to the node's last stitched checkpoint and checks every
file by hash. Running it again keeps the valid files and adds the rest. The
root state file is written last, so the directory is never an incomplete archive.

With --format data-lake it writes the meta of ledgers 2 to the watermark as a
SEP-54 data lake, in whole batches, and checks it against the node's content digests.
It exits 1 and names each existing object whose meta contradicts the node's.`,
		Example: "  ledgersync export --node http://127.0.0.1:8000 --output archive",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runExport(command, &node, options, format) },
	}
	node.register(command)
	command.Flags().StringVar(&options.Directory, "output", "", "`location` of the archive: a directory, or an s3 or gs URL")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "`number` of files in flight (default: twice the cores, at most 64)")
	command.Flags().BoolVar(&options.AcceptsClearedMerges, "accept-cleared-merges", false, "write state files without the pending merges that a node with --engine none lacks")
	command.Flags().StringVar(&format.name, "format", formatArchive, "`format`: archive, or data-lake for SEP-54")
	command.Flags().BoolVar(&options.HasClassicEvents, "classic-events", false,
		"add fee and classic events to the meta of a data lake, as Galexie does")
	command.Flags().Uint32Var(&format.layout.LedgersPerBatch, "ledgers-per-batch", 0, "`number` of ledgers in an object of a new data lake (default 1)")
	command.Flags().Uint32Var(&format.layout.BatchesPerPartition, "batches-per-partition", 0, "`number` of objects in a directory of a new data lake (default 64000)")
	return command
}

func runExport(command *cobra.Command, node *nodeFlags, options export.Options, format exportFormat) error {
	if err := cmp.Or(format.validate(), rejectZeroCounts(command, "ledgers-per-batch", "batches-per-partition")); err != nil {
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
	client, err := node.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	reporter := progress.Start(command.ErrOrStderr(), "export", "ledgers")
	options.Progress = func(summary export.Summary) {
		reporter.Update(progress.State{Done: summary.LedgersDone, Total: uint64(summary.Checkpoint), Detail: humanize.Bytes(summary.BytesWritten)})
	}
	defer machine.AddHeapHeadroom()()
	var summary export.Summary
	if format.name == formatDataLake {
		summary, err = export.RunDataLake(command.Context(), client, options, format.layout)
	} else {
		summary, err = export.Run(command.Context(), client, options)
	}
	reporter.Finish()
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	if format.name == formatDataLake {
		_, err = fmt.Fprintf(command.OutOrStdout(), "Exported the meta of ledgers %d..%d to %s: %d objects written (%s), %d kept.\n",
			sep54.FirstLedger, summary.Checkpoint, options.Directory, summary.FilesWritten, humanize.Bytes(summary.BytesWritten), summary.FilesKept)
		return err
	}
	hashesNote := ". The existing file " + export.TrustedHashesName + " is unchanged"
	if summary.HasTrustedHashes {
		hashesNote = ", which its file " + export.TrustedHashesName + " also holds"
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Exported ledgers 1..%d to %s: %d files written (%s), %d kept.\n"+
		"To restore it, give --trusted-hash %d:%s%s.\n",
		summary.Checkpoint, options.Directory, summary.FilesWritten, humanize.Bytes(summary.BytesWritten), summary.FilesKept,
		summary.Checkpoint, summary.CheckpointHash, hashesNote)
	return err
}
