package main

import (
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
)

type simNetworkOptions struct {
	network.Options
	scenarioPath, listenAddress string
	closeInterval               time.Duration
}

func newSimNetworkCommand() *cobra.Command {
	var options simNetworkOptions
	command := &cobra.Command{
		Use:   "network --data DIR [--scenario FILE]",
		Short: "Continue a generated chain as a live Stellar RPC endpoint",
		Long: `Network closes further ledgers of a generated chain until it is interrupted, and prints
its URL when it is ready. It answers getHealth, getNetwork, getLatestLedger and getLedgers,
publishes each checkpoint, and serves the archive under /archive/.`,
		Example: `  ledgersync sim network --data chain --listen 127.0.0.1:8000
  ledgersync sim network --data chain --close-interval 500ms --publish live`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimNetwork(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data", "", "output `directory` of sim generate")
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file` whose \"live\" key replaces the default close interval")
	flags.DurationVar(&options.closeInterval, "close-interval", 5*time.Second, "`time` between ledgers; 0 closes none")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "`HOST:PORT` to serve on; port 0 selects a free port")
	flags.StringVar(&options.PublishDirectory, "publish", "", "`directory` for new checkpoints, so that DIR stays unmodified (default DIR/archive)")
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "`URL` of a mirror without faults, if DIR holds one shard")
	flags.StringVar(&options.BucketDirectory, "bucket-directory", "", "`directory` for the buckets of a state that exceeds memory")
	flags.IntVar(&options.RetentionLedgers, "retention", network.DefaultRetentionLedgers, "number of recent `ledgers` that getLedgers serves")
	cobra.CheckErr(command.MarkFlagRequired("data"))
	return command
}

func runSimNetwork(command *cobra.Command, options simNetworkOptions) error {
	if options.closeInterval < 0 {
		return newUsageError("--close-interval=%s is negative, expected 0 or more", options.closeInterval)
	}
	if options.RetentionLedgers < network.MinRetentionLedgers || options.RetentionLedgers > network.MaxRetentionLedgers {
		return newUsageError("--retention=%d is out of range, expected %d to %d", options.RetentionLedgers, network.MinRetentionLedgers, network.MaxRetentionLedgers)
	}
	if _, err := generator.ReadManifest(options.Directory); err != nil {
		return newUsageError("--data: %w", err)
	}
	if options.scenarioPath != "" {
		description, err := scenario.ReadFile(options.scenarioPath)
		if err != nil {
			return newUsageError("%w", err)
		}
		if !command.Flags().Changed("close-interval") {
			options.closeInterval = description.Live.GetCloseInterval()
		}
	}
	liveNetwork, err := network.Open(command.Context(), options.Options)
	if err != nil {
		return err
	}
	defer liveNetwork.Close()
	slog.Info("network loaded", "tip", liveNetwork.GetTip().Sequence, "close_interval", options.closeInterval)
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error { return liveNetwork.Run(ctx, options.closeInterval) })
	group.Go(func() error { return serveSimulation(ctx, command.OutOrStdout(), options.listenAddress, liveNetwork) })
	return group.Wait()
}
