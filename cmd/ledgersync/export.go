package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/export"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/source/objectstore"
)

func init() { rootCommands = append(rootCommands, newExportCommand) }

const maxExportConcurrency = 256

func newExportCommand() *cobra.Command {
	var node nodeFlags
	var options export.Options
	command := &cobra.Command{
		Use:   "export --node URL --output DIR",
		Short: "Write a node's stitched history as a standard archive directory",
		Long: `Export writes ledgers 1 to the node's last stitched checkpoint and checks every
file by hash. Running it again keeps the valid files and adds the rest. The
root state file is written last, so the directory is never an incomplete archive.`,
		Example: "  ledgersync export --node http://127.0.0.1:8000 --output archive",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runExport(command, &node, options) },
	}
	node.register(command)
	command.Flags().StringVar(&options.Directory, "output", "", "`location` of the archive: a directory or s3://BUCKET/PREFIX")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "`number` of files in flight (default: twice the cores, at most 64)")
	return command
}

func runExport(command *cobra.Command, node *nodeFlags, options export.Options) error {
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
	summary, err := export.Run(command.Context(), client, options)
	reporter.Finish()
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Exported ledgers 1..%d to %s: %d files written (%s), %d kept.\n"+
		"To restore it, give --trusted-hash %d:%s, which its file %s also holds.\n",
		summary.Checkpoint, options.Directory, summary.FilesWritten, humanize.Bytes(summary.BytesWritten), summary.FilesKept,
		summary.Checkpoint, summary.CheckpointHash, export.TrustedHashesName)
	return err
}
