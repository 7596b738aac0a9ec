package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/preflight"
	"ledgersync/internal/coordinator"
	"ledgersync/internal/engine"
	"ledgersync/internal/migration"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/query"
	"ledgersync/internal/query/access"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/transport"
	"ledgersync/internal/worker"
)

// These do not depend on the machine, so that a seed behaves alike on each.
const (
	defaultWorkerMemoryMB = 1024
	queryMemoryBytes      = 256 << 20
	bucketCacheBytes      = 1 << 30
)

// runRole does what the role's command does after it has parsed its flags.
func (i *incarnation) runRole(ctx context.Context) error {
	credentials := i.credentials.WithDialer(i.sockets.Dial)
	switch i.process.Role {
	case cluster.RoleCoordinator:
		return i.runCoordinator(ctx, credentials)
	case cluster.RoleStore:
		return i.runStore(ctx, credentials)
	}
	return worker.Run(ctx, worker.Options{
		Name: i.process.Name, Zone: i.process.Zone, Directory: i.process.Directory, FS: i.files, SharesProcess: true,
		BucketDirectory: i.process.BucketDirectory, MaxBucketCacheBytes: bucketCacheBytes,
		MemoryBytes:  int64(cmp.Or(i.node.spec.WorkerMemoryMB, defaultWorkerMemoryMB)) << 20,
		Coordinators: i.node.listAddresses(cluster.RoleCoordinator), Credentials: credentials.RestrictToWorker(),
		Registerer: i.registry, WrapEngine: i.emulation.WrapEngine,
	})
}

// isPermanent reports whether the command would exit with code 2, which a restart cannot cure.
func isPermanent(err error) bool {
	_, isRefused := errors.AsType[*transport.RefusedError](err)
	_, isMisconfigured := errors.AsType[*coordinator.ConfigurationError](err)
	return isRefused || isMisconfigured || migration.IsRefusal(err)
}

func (i *incarnation) runCoordinator(ctx context.Context, credentials *transport.Credentials) error {
	listener, err := i.listenInternally(ctx)
	if err != nil {
		return err
	}
	settings := i.node.spec.Node
	settings.Mirrors = slices.Clone(settings.Mirrors)
	settings.MetaSources = slices.Clone(settings.MetaSources)
	settings.NetworkURLs = slices.Clone(settings.NetworkURLs)
	settings.Clone.Sources = slices.Clone(settings.Clone.Sources)
	settings.Engine = cmp.Or(settings.Engine, engine.NameReplay)
	settings.StoreNames = i.node.listConfiguredStores()
	settings.Stores = len(settings.StoreNames)
	for _, anchor := range i.node.spec.Anchors {
		settings.TrustedHashes = append(settings.TrustedHashes, fmt.Sprintf("%d:%s", anchor.Ledger, anchor.Hash))
	}
	sources, err := settings.Resolve()
	if err != nil {
		return err
	}
	segmentSize := chain.SegmentSize(settings.SegmentLedgers)
	_ = preflight.AdoptCloneSources(ctx, &settings, sources) // The command only logs this.
	return coordinator.Run(ctx, coordinator.Options{
		Name: i.process.Name, Zone: i.process.Zone, Listener: listener, Credentials: credentials, Registerer: i.registry,
		NodeID: i.node.nodeID, Directory: i.process.Directory, FS: i.files,
		Address: i.formatAddress(internalPort), Coordinators: i.node.listAddresses(cluster.RoleCoordinator),
		Engine: settings.Engine, SegmentSize: segmentSize, SourceSegmentSize: chain.SegmentSize(settings.SegmentLedgers),
		Replicas: settings.Replicas, StoreNames: settings.StoreNames, Workers: settings.Workers,
		Mirrors: sources.Mirrors, MetaSources: sources.MetaSources, TrustedHashes: sources.Anchors, NetworkURLs: settings.NetworkURLs,
		CloneSources: sources.CloneSources, ContentDigest: sources.ContentDigest, Passphrase: settings.Passphrase,
		TransientTimeout: settings.TransientTimeout, PublishGrace: settings.PublishGrace, StoreTimeout: settings.StoreTimeout,
		ReadThrough: settings.RemoteLevel != 0 && settings.RemoteLevel < bucketlist.LevelCount, RemoteLevel: settings.RemoteLevel,
	})
}

func (i *incarnation) runStore(ctx context.Context, credentials *transport.Credentials) error {
	protection, err := i.node.spec.Query.LoadAccess()
	if err != nil {
		return err
	}
	if protection.GetTokens != nil {
		go protection.WatchFiles(ctx, i.hangups, i.registry)
	}
	listener, err := i.listenInternally(ctx)
	if err != nil {
		return err
	}
	return store.Run(ctx, store.Options{
		NodeID: i.node.nodeID, Name: i.process.Name, Zone: i.process.Zone, Directory: i.process.Directory, FS: i.files, Listener: listener,
		Coordinators: i.node.listAddresses(cluster.RoleCoordinator), Credentials: credentials, Registerer: i.registry,
		BucketCacheBytes: bucketCacheBytes, RequestMemoryBytes: queryMemoryBytes,
		ListenForQueries: func() (net.Listener, error) { return i.sockets.Listen(queryPort) },
		ServeQueries: func(ctx context.Context, queryListener net.Listener, source *reader.Reader, cloneHandler http.Handler) error {
			options := query.Options{Guard: access.Guard{GetTokens: protection.GetTokens}, CloneHandler: cloneHandler, MemoryBytes: queryMemoryBytes}
			handler := query.InstrumentHandler(query.NewHandler(source, options), i.registry)
			return endpoint.Serve(ctx, queryListener, protection.GetCertificate, handler)
		},
	})
}
