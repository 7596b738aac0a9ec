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
	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/stellar/chain"
)

func init() { rootCommands = append(rootCommands, newCoordinatorCommand) }

type coordinatorOptions struct {
	roleOptions
	node                                  config.Node
	index                                 int
	internalListen, peerListen            string
	peerAddresses                         []string
	reform, readThrough, replacesSettings bool
	runID                                 string
}

func newCoordinatorCommand() *cobra.Command {
	var options coordinatorOptions
	command := &cobra.Command{
		Use:   "coordinator --config FILE --data DIR",
		Short: "Run a coordinator, which schedules work and advances the watermark",
		Long: `A cluster has 1 or 3 coordinators. They keep the catalog in embedded etcd and carry no bulk data.

If two of three coordinator disks are lost, start all three as usual. If two coordinators
stay away, make sure that they are stopped, and start the third once with --reform. If most
coordinators have new addresses, stop the former ones, and start one once with --reform.`,
		Example: "  ledgersync coordinator --config ledgersync.toml --data /var/lib/ledgersync/coordinator",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runCoordinator(command.Context(), &options, command.Flag(config.FileFlag).Value.String())
		},
	}
	flags := command.Flags()
	options.addFlags(flags, "`directory` of the catalog", "127.0.0.1:7710")
	options.node.AddFlags(flags)
	flags.IntVar(&options.index, "index", -1, "`index` of this coordinator in --coordinator-addresses; -1 finds it from this machine's addresses")
	flags.StringVar(&options.internalListen, "internal-listen", "", "`HOST:PORT` to bind for workers and stores (default: the port of its address, on every interface)")
	flags.StringSliceVar(&options.peerAddresses, "peer-addresses", nil, "`HOST:PORT` of each coordinator's etcd port (default: the port after its address)")
	flags.StringVar(&options.peerListen, "peer-listen", "", "`HOST:PORT` to bind for etcd (default: the port of its peer address, on every interface)")
	flags.BoolVar(&options.reform, "reform", false, "re-form the catalog from this coordinator and the stores, after the loss of two coordinators or a change of most addresses; the former coordinators must be stopped")
	flags.BoolVar(&options.readThrough, "read-through", true, "let stores fetch each large bucket once and answer lookups in it; if false, workers load whole snapshots, which suits workers that all share one --bucket-directory")
	flags.BoolVar(&options.replacesSettings, "replace-settings", false, "replace the node's mirrors, network, replicas and timeouts by those given here, as sync does")
	flags.StringVar(&options.runID, "run-id", "", "with --replace-settings, undo the mirror commands only at the first start with this `ID` (default: random)")
	return makeConfigurable(command)
}

func runCoordinator(ctx context.Context, options *coordinatorOptions, configPath string) error {
	credentials, err := options.resolve()
	if err != nil {
		return err
	}
	node := &options.node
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
	var membersPath string
	if configPath != "" && len(node.StoreNames) == 0 {
		membersPath = configPath + ".members"
	}
	peers, err := options.resolvePeers()
	if errors.Is(err, endpoint.ErrNoLocalAddress) {
		return err
	} else if err != nil {
		return newUsageError("%w", err)
	}
	if err := catalog.ExemptPeersFromProxy(peers); err != nil {
		return err
	}
	self := peers[options.index]
	listener, err := openListener("--internal-listen", cmp.Or(options.internalListen, endpoint.DeriveListenAddress(options.CoordinatorAddresses[options.index])), "")
	if err != nil {
		return err
	}
	defer listener.Close()
	lock, err := lockDirectory(options.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = options.run(ctx, func(ctx context.Context) error {
		err := coordinator.Run(ctx, coordinator.Options{
			Name: self.Name, Listener: listener, Credentials: credentials, Registerer: prometheus.DefaultRegisterer,
			Catalog: catalog.Options{
				Name: self.Name, Directory: options.directory, Peers: peers, Credentials: credentials, Reform: options.reform,
				ListenAddress: cmp.Or(options.peerListen, endpoint.DeriveListenAddress(self.Address)),
			},
			Engine: node.Engine, Passphrase: node.Passphrase, SegmentSize: segmentSize, SourceSegmentSize: chain.SegmentSize(node.SegmentLedgers),
			Replicas: replicaCount, Stores: node.Stores, StoreNames: node.StoreNames, MembersPath: membersPath, IsSupervised: cluster.IsSupervised(), Workers: node.Workers,
			Mirrors: sources.Mirrors, MetaSources: sources.MetaSources, TrustedHashes: sources.Anchors, NetworkURLs: node.NetworkURLs,
			CloneSources: sources.CloneSources, ContentDigest: sources.ContentDigest,
			TransientTimeout: node.TransientTimeout, PublishGrace: node.PublishGrace, StoreTimeout: node.StoreTimeout,
			ReadThrough: options.readThrough, RemoteLevel: node.RemoteLevel, ReplacesSettings: options.replacesSettings, RunID: options.runID,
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

// resolvePeers sets o.index and returns the members of the catalog.
func (o *coordinatorOptions) resolvePeers() ([]catalog.Peer, error) {
	count := len(o.CoordinatorAddresses)
	err := config.CheckCoordinatorCount("the number of --coordinator-addresses", count)
	if err != nil {
		return nil, err
	}
	if o.index == -1 {
		if o.index, err = endpoint.FindLocalAddress(o.CoordinatorAddresses); err != nil {
			return nil, fmt.Errorf("--index is required: %w", err)
		}
	}
	if o.index < 0 || o.index >= count {
		return nil, fmt.Errorf("--index is %d, expected 0 to %d", o.index, count-1)
	}
	if len(o.peerAddresses) == 0 {
		for _, address := range o.CoordinatorAddresses {
			o.peerAddresses = append(o.peerAddresses, endpoint.IncrementPort(address))
		}
	}
	if len(o.peerAddresses) != count {
		return nil, fmt.Errorf("--peer-addresses has %d addresses, expected %d like --coordinator-addresses", len(o.peerAddresses), count)
	}
	peers := make([]catalog.Peer, count)
	for index, address := range o.peerAddresses {
		if err := endpoint.CheckAddress(address); err != nil {
			return nil, fmt.Errorf("--peer-addresses: %w", err)
		}
		peers[index] = catalog.Peer{Name: fmt.Sprintf("coordinator-%d", index), Address: address}
	}
	return peers, nil
}
