package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/command/preflight"
	"ledgersync/internal/coordinator"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/stellar/chain"
)

type coordinatorOptions struct {
	roleOptions
	node                   config.Node
	index                  int
	nodeID, internalListen string
	readThrough            bool
	minSettingsRevision    uint64
}

func newCoordinatorCommand() *cobra.Command {
	var options coordinatorOptions
	command := &cobra.Command{
		Use:   "coordinator --config FILE --data DIR",
		Short: "Run a coordinator, which schedules work and advances the watermark",
		Long: `A cluster has 1 or 3 coordinators, of which one schedules. They carry no bulk data.

Any or all of them may be restarted, lose their disks or move to other addresses. If the node waits
for one that is gone, status says so, and 'ledgersync member remove --lost NAME' ends the wait.`,
		Example: "  ledgersync coordinator --config ledgersync.toml --data /var/lib/ledgersync/coordinator",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runCoordinator(command.Context(), &options)
		},
	}
	flags := command.Flags()
	options.addFlags(flags, "`directory` of the coordinator's copy of the node's record, receipts and anchors", "127.0.0.1:7710")
	options.node.AddFlags(flags)
	flags.Lookup("stores").Hidden = true // It is only compared with --store-names.
	config.AddNodeIDFlag(flags, &options.nodeID)
	flags.IntVar(&options.index, "index", -1, "`index` of this coordinator in --coordinator-addresses; -1 finds it from this machine's addresses")
	flags.StringVar(&options.internalListen, "internal-listen", "", "`HOST:PORT` to bind for workers and stores (default: the port of its address, on every interface)")
	flags.BoolVar(&options.readThrough, "read-through", true, "let stores fetch each large bucket once and answer lookups in it; if false, workers load whole snapshots, which suits workers that all share one --bucket-directory")
	flags.Uint64Var(&options.minSettingsRevision, "min-settings-revision", 0,
		"replace the node's settings by those given here if their `revision` is lower; sync sets it")
	return makeConfigurable(command)
}

func runCoordinator(ctx context.Context, options *coordinatorOptions) error {
	credentials, err := options.resolve(options.Resolve)
	if err != nil {
		return err
	}
	node := &options.node
	if err := cmp.Or(config.CheckNodeID(options.nodeID), node.RequireStoreNames()); err != nil {
		return newUsageError("%w", err)
	}
	replicaCount := node.Replicas // 0 leaves it to the node
	sources, err := node.Resolve()
	if err != nil {
		return newUsageError("%w", err)
	}
	segmentSize := chain.SegmentSize(node.SegmentLedgers)
	// A source that has gone must not keep an existing node from starting. Status reports it while it is needed.
	if err := preflight.AdoptCloneSources(ctx, node, sources); err != nil {
		slog.Warn("no clone source is usable", "error", err)
	}
	if err := options.resolveIndex(); errors.Is(err, endpoint.ErrNoLocalAddress) {
		return err
	} else if err != nil {
		return newUsageError("%w", err)
	}
	address := options.CoordinatorAddresses[options.index]
	listener, err := openListener("--internal-listen", cmp.Or(options.internalListen, endpoint.DeriveListenAddress(address)), "")
	if err != nil {
		return err
	}
	defer listener.Close()
	err = options.run(ctx, func(ctx context.Context) error {
		err := coordinator.Run(ctx, coordinator.Options{
			NodeID: options.nodeID, Name: coordinator.FormatName(options.index), Directory: options.directory,
			Address: address, Zone: options.zone, Coordinators: options.CoordinatorAddresses,
			Listener: listener, Credentials: credentials, Registerer: prometheus.DefaultRegisterer,
			Engine: node.Engine, Passphrase: node.Passphrase, SegmentSize: segmentSize, SourceSegmentSize: chain.SegmentSize(node.SegmentLedgers),
			Replicas: replicaCount, StoreNames: node.StoreNames, Workers: node.Workers,
			Mirrors: sources.Mirrors, MetaSources: sources.MetaSources, TrustedHashes: sources.Anchors, NetworkURLs: node.NetworkURLs,
			CloneSources: sources.CloneSources, ContentDigest: sources.ContentDigest,
			TransientTimeout: node.TransientTimeout, PublishGrace: node.PublishGrace, StoreTimeout: node.StoreTimeout,
			ReadThrough: options.readThrough, RemoteLevel: node.RemoteLevel, MinSettingsRevision: options.minSettingsRevision,
		})
		if _, isMisconfigured := errors.AsType[*coordinator.ConfigurationError](err); isMisconfigured {
			return newUsageError("%w", err)
		}
		return err
	})
	if _, isFlagError := errors.AsType[*coordinator.FlagError](err); isFlagError && cluster.IsSupervised() {
		return &exitError{cluster.ExitInvalidFlags, err}
	}
	return err
}

// resolveIndex sets and validates o.index.
func (o *coordinatorOptions) resolveIndex() error {
	count := len(o.CoordinatorAddresses)
	err := config.CheckCoordinatorCount("the number of --coordinator-addresses", count)
	if err != nil {
		return err
	}
	if o.index == -1 {
		if o.index, err = endpoint.FindLocalAddress(o.CoordinatorAddresses); err != nil {
			return fmt.Errorf("--index is required: %w", err)
		}
	}
	if o.index < 0 || o.index >= count {
		return fmt.Errorf("--index is %d, expected 0 to %d", o.index, count-1)
	}
	return nil
}
