package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/query"
	"ledgersync/internal/query/access"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
)

type storeOptions struct {
	roleOptions
	query                           config.Query
	name, internalListen, advertise string
	nodeID                          string
	storeNames                      []string
	cacheMB, bucketCacheMB, scrubMB uint32
}

func newStoreCommand() *cobra.Command {
	var options storeOptions
	command := &cobra.Command{
		Use:   "store --config FILE --data DIR",
		Short: "Run a store, which holds segments and answers queries",
		Long: `Any store answers any query. A store joins the cluster if store_names lists its name, or after
'ledgersync store add NAME'. One with a member's name and an empty disk is refilled from the others.`,
		Example: "  ledgersync store --config ledgersync.toml --data /var/lib/ledgersync/store --name store-0 --listen :8000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runStore(command.Context(), &options, command.Flag(config.FileFlag).Value.String())
		},
	}
	flags := command.Flags()
	options.addFlags(flags, "`directory` of the segments", "127.0.0.1:7711")
	options.query.AddFlags(flags)
	flags.StringVar(&options.name, "name", "",
		"`name` of this store among the members (default: the only one of --store-names, or the one that is HOSTNAME or HOSTNAME:PORT)")
	flags.StringSliceVar(&options.storeNames, "store-names", nil,
		"`NAME` of each store, separated by commas, from which --name takes its default")
	config.AddNodeIDFlag(flags, &options.nodeID)
	flags.StringVar(&options.internalListen, "internal-listen", "", fmt.Sprintf(
		"`HOST:PORT` to bind for workers and other stores (default: port %d on every interface, or on loopback if the coordinators are there)", config.DefaultStorePort))
	flags.StringVar(&options.advertise, "advertise", "", "`HOST:PORT` at which others reach --internal-listen (default: the interface that reaches the coordinators)")
	flags.Uint32Var(&options.cacheMB, "cache-mb", store.DefaultCacheBytes>>20, "memory for decompressed ledgers, in `MiB`")
	flags.Uint32Var(&options.bucketCacheMB, "bucket-cache-mb", 0, "disk space for the buckets that workers query or load, in `MiB` (default: an eighth of the free space, and at least 32 GiB)")
	flags.Uint32Var(&options.scrubMB, "scrub-mb-s", store.DefaultScrubBytesPerSecond>>20, "read rate of the background scrub, in `MiB` a second")
	command.AddCommand(newStoreAddCommand(), newStoreDrainCommand())
	return makeConfigurable(command)
}

func runStore(ctx context.Context, options *storeOptions, configPath string) error {
	credentials, err := options.resolve(options.Resolve)
	if err != nil {
		return err
	}
	if err := config.CheckNodeID(options.nodeID); err != nil {
		return newUsageError("%w", err)
	}
	if err := checkListenAddress("--listen", options.query.Listen); err != nil {
		return err
	}
	hangups := subscribeToHangups()
	protection, err := options.query.LoadAccess()
	if err != nil {
		return newUsageError("%w", err)
	}
	queryBytes := cmp.Or(int64(options.query.MemoryMB)<<20, query.GetDefaultMemoryBytes())
	budgetBytes := int64(options.cacheMB)<<20 + queryBytes
	defer machine.LimitHeap(budgetBytes)()
	options.prepareForQueries(budgetBytes) // before the ports open, so that clients use another store meanwhile
	listener, err := openListener("--internal-listen", cmp.Or(options.internalListen, options.getDefaultListenAddress()), "")
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := options.resolveAddress(listener); err != nil {
		return err
	}
	guard, stopGuard, err := options.startGuard(protection, hangups)
	if err != nil {
		return err
	}
	defer stopGuard()
	return options.run(ctx, func(ctx context.Context) error {
		return store.Run(ctx, store.Options{
			NodeID: options.nodeID, Name: options.name, Directory: options.directory, Listener: listener, Address: options.advertise,
			Zone: options.zone, Coordinators: options.CoordinatorAddresses, Credentials: credentials, Registerer: prometheus.DefaultRegisterer,
			CacheBytes: int64(options.cacheMB) << 20, BucketCacheBytes: int64(options.bucketCacheMB) << 20, ScrubBytesPerSecond: int64(options.scrubMB) << 20,
			BackupLocations: options.query.BackupLocations, RequestMemoryBytes: queryBytes,
			ListenForQueries: func() (net.Listener, error) {
				return openListener("--listen", options.query.Listen, config.DefaultQueryAddress)
			},
			ServeQueries: func(ctx context.Context, queryListener net.Listener, source *reader.Reader, cloneHandler http.Handler) error {
				slog.Info("serving queries", "url", protection.FormatURL(queryListener))
				handler := query.NewHandler(source, query.Options{
					Guard: guard, CloneHandler: cloneHandler, CORSOrigins: protection.CORSOrigins, MemoryBytes: queryBytes,
				})
				identities := listStoreIdentities(options.nodeID, options.directory, configPath)
				instrumented := query.InstrumentHandler(handler, prometheus.DefaultRegisterer)
				return endpoint.Serve(ctx, queryListener, protection.GetCertificate, identities.WrapHandler(instrumented))
			},
		})
	})
}

// startGuard writes the access log and reloads the files of protection, until stop is called.
func (o *storeOptions) startGuard(protection *config.Access, hangups <-chan os.Signal) (guard access.Guard, stop func(), err error) {
	guard.GetTokens = protection.GetTokens
	if guard.Log, err = o.query.OpenAccessLog(o.name); err != nil {
		return guard, nil, newUsageError("%w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go protection.WatchFiles(ctx, hangups, prometheus.DefaultRegisterer)
	stopLog := guard.Log.Start(prometheus.DefaultRegisterer)
	return guard, func() {
		cancel()
		stopLog()
	}, nil
}

// minPreparedHeapBytes is the heap growth below which queries see no stall.
const minPreparedHeapBytes = 128 << 20

// prepareForQueries prepares the process for a store that already has data, whose clients may be waiting.
func (o *storeOptions) prepareForQueries(budgetBytes int64) {
	machine.ReserveDescriptors()
	machine.AddSpareThreads()
	// A full cache and its garbage take about 2.5 times --cache-mb, if the budget allows it. Less data cannot fill it.
	if heapBytes := measureDirectory(o.directory, min(int64(o.cacheMB)<<20*5/2, budgetBytes)); heapBytes >= minPreparedHeapBytes {
		machine.PrepareHeap(heapBytes)
	}
}

// measureDirectory returns the size of the readable files below directory, or limitBytes if that is lower.
func measureDirectory(directory string, limitBytes int64) (sizeBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sizeBytes += info.Size()
		}
		if sizeBytes >= limitBytes {
			return fs.SkipAll
		}
		return nil
	})
	return min(sizeBytes, limitBytes)
}

// getDefaultListenAddress returns loopback for a cluster that no other machine can join.
func (o *storeOptions) getDefaultListenAddress() string {
	host, _, _ := net.SplitHostPort(cmp.Or(o.advertise, o.CoordinatorAddresses[0]))
	return endpoint.DeriveListenAddress(net.JoinHostPort(host, strconv.Itoa(config.DefaultStorePort)))
}

// resolveAddress sets the default advertised address and name.
func (o *storeOptions) resolveAddress(listener net.Listener) (err error) {
	if o.advertise == "" {
		if o.advertise, err = endpoint.DeriveAdvertisedAddress(listener, o.CoordinatorAddresses); err != nil {
			return fmt.Errorf("--advertise is required: %w", err)
		}
	}
	if err := endpoint.CheckAddress(o.advertise); err != nil {
		return newUsageError("--advertise: %w", err)
	}
	if o.name == "" {
		hostname, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("--name is required: %w", err)
		}
		_, port, _ := net.SplitHostPort(o.advertise)
		if o.name, err = config.SelectStoreName(o.storeNames, hostname, port); err != nil {
			return newUsageError("%w", err)
		}
	}
	return nil
}
