package main

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
)

const maxBackupConcurrency = 1024

func newBackupCommand() *cobra.Command {
	var node nodeFlags
	var location, metricsPath string
	var options backup.Options
	command := &cobra.Command{
		Use:   "backup --node URL --output PATH|s3://BUCKET/PREFIX|gs://BUCKET/PREFIX",
		Short: "Write or extend a backup that sync --clone-from restores",
		Long: `Backup copies what the node stores, meta included, up to its watermark. Running it
again rereads the backup, and writes what is absent or damaged. An interrupted backup
is valid up to an earlier ledger.
After it has written the backup, it exits 3 if the node is halted, and 1 if the node
has not reached its target yet. That holds without a backup too, while the node
withholds its watermark.

The stores upload directly to a location within their --backup-location. Otherwise
the data passes through this command.`,
		Example: `  ledgersync backup --node http://127.0.0.1:8000 --output s3://backups/stellar
  ledgersync verify --backup s3://backups/stellar --trusted-hashes hashes.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runBackup(command, &node, location, metricsPath, options)
		},
	}
	node.register(command)
	command.Flags().StringVar(&location, "output", "", "`location` of the backup: a directory, or an s3 or gs URL")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "`number` of segments in flight (default: 8 for each store)")
	command.Flags().BoolVar(&options.SkipsCheck, "no-check", false, "keep the files of earlier runs without rereading them for damage")
	command.Flags().StringVar(&metricsPath, "metrics-file", "",
		"`file` that receives the time of a complete backup, for the textfile collector of Prometheus's node_exporter")
	return command
}

func runBackup(command *cobra.Command, node *nodeFlags, location, metricsPath string, options backup.Options) (err error) {
	if location == "" {
		return newUsageError("--output is required; set it to a directory, or an s3 or gs URL")
	}
	if options.Output, err = objectstore.Open(location); err != nil {
		return newUsageError("--output: %w", err)
	}
	if options.Concurrency < 0 || options.Concurrency > maxBackupConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, maxBackupConcurrency)
	}
	return node.runQuery(nodeQuery{endsAtWatermark: true, exitsAtHalt: true}, func(query *nodeQuery) error {
		return writeBackup(command, query, metricsPath, options)
	})
}

func writeBackup(command *cobra.Command, query *nodeQuery, metricsPath string, options backup.Options) error {
	reporter := progress.Start(command.ErrOrStderr(), "backup", "ledgers")
	options.Warn = func(message string) { reporter.Printf("note: %s", message) }
	options.Progress = func(summary backup.Summary) {
		reporter.Update(progress.State{Done: summary.LedgersDone, Total: uint64(summary.End.Ledger), Detail: humanize.Bytes(uint64(summary.BytesWritten))})
	}
	summary, err := backup.Run(command.Context(), query.client, options)
	if reporter.Finish(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Backed up ledgers 1..%d to %s: %d segments written (%d bytes), %d kept.\n"+
		"To restore it: sync --clone-from '%[2]s' --trusted-hash %[1]d:%[6]s --content-digest %[1]d:%[7]s%[8]s\n",
		summary.End.Ledger, options.Output, summary.SegmentsWritten, summary.BytesWritten, summary.SegmentsKept, summary.End.HeaderHash, summary.End.ContentDigest, formatEngineFlag(summary.Engine))
	if err != nil {
		return err
	}
	// A node that was current when the command started is syncing whenever a new ledger is on its way.
	wasCurrent := !query.coverage.MayBeBehind && !summary.IsNodeHalted
	if wasCurrent || summary.IncompleteReason == "" {
		return writeBackupMetrics(metricsPath, options.Output.String(), summary.End.Ledger)
	}
	err = fmt.Errorf("the backup is valid up to ledger %d, but incomplete: %s", summary.End.Ledger, statustext.Sanitize(summary.IncompleteReason))
	if summary.IsNodeHalted {
		return &exitError{exitNoGoodCopy, err}
	}
	return err
}

// writeBackupMetrics atomically replaces the file at path, unless path is empty.
func writeBackupMetrics(path, location string, lastLedger chain.Sequence) error {
	if path == "" {
		return nil
	}
	registry := prometheus.NewRegistry()
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"location": strings.ToValidUTF8(location, "?")}, registry))
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "ledgersync_backup_completion_timestamp_seconds", Help: "Time at which the last complete backup ended.",
	}).SetToCurrentTime()
	factory.NewGauge(prometheus.GaugeOpts{Name: "ledgersync_backup_last_ledger", Help: "Last ledger of that backup."}).Set(float64(lastLedger))
	if err := prometheus.WriteToTextfile(path, registry); err != nil {
		return fmt.Errorf("the backup is complete, but --metrics-file was not written: %w", err)
	}
	return nil
}

// formatEngineFlag returns the flag that selects the engine name, with a leading space, or "" for the default engine.
func formatEngineFlag(name string) string {
	if name == engine.NameReplay {
		return ""
	}
	return " --engine " + name
}
