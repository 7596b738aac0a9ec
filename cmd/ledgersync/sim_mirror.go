package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

// The default GOMAXPROCS is low, because mirrors share the CPU with the measured
// system. Waking idle threads triples the cost of a request on 32 cores
// (journal/mirror-simulation.md).
const (
	threadsPerSimMirror = 2
	maxSimMirrorThreads = 4
)

type simMirrorOptions struct {
	dataDirectory, scenarioPath, listenAddress   string
	lakeDirectory                                string
	overlayDirectory, upstreamURL, forkDirectory string
	indexes                                      []int
	peerURLs                                     []string
}

func newSimMirrorCommand() *cobra.Command {
	var options simMirrorOptions
	command := &cobra.Command{
		Use:   "mirror --data DIR [--scenario FILE --index N]",
		Short: "Serve an archive over HTTP with the faults of one scenario mirror",
		Long: `Mirror serves an archive until it is interrupted, and prints its URL when it is ready.
Without --scenario it has no faults. With several indexes it serves each mirror on
a free port, and prints their URLs on one line. That takes less CPU time than a
process for each.

  GET  /_mirror/counters               requests, body bytes and the faults that fired
  POST /_mirror/repair                 make every file present and correct
  POST /_mirror/outage?duration_ms=N   reset every request for N ms`,
		Example: `  ledgersync sim mirror --data chain --listen 127.0.0.1:8100
  ledgersync sim mirror --data chain --scenario scenario.json --index 2 --upstream http://127.0.0.1:8000/archive`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimMirror(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.dataDirectory, "data", "", "output `directory` of sim generate, or the root of any archive")
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file` that describes the mirror")
	flags.IntSliceVar(&options.indexes, "index", []int{0}, "zero-based `index` into the scenario's mirrors; repeatable")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "`HOST:PORT` to serve on; port 0 selects a free port")
	flags.StringVar(&options.overlayDirectory, "overlay", "", "--publish `directory` of sim network, to serve as well")
	flags.StringVar(&options.lakeDirectory, "lake", "",
		"`directory` of a data lake, such as that of sim lake, to serve at /lake with the same faults (default DIR/contract-lake)")
	flags.StringVar(&options.upstreamURL, "upstream", "", "archive `URL` that supplies newer checkpoints, such as /archive of sim network")
	flags.StringSliceVar(&options.peerURLs, "peer", nil, "`URL` of this mirror on the machine of each shard, in order, if DIR is from sim generate --shard")
	flags.StringVar(&options.forkDirectory, "fork-data", "", "`directory` that keeps the forks of fork_from mirrors (default DIR/forks)")
	cobra.CheckErr(command.MarkFlagRequired("data"))
	return command
}

func runSimMirror(command *cobra.Command, options simMirrorOptions) error {
	description := &scenario.Scenario{Mirrors: []scenario.Mirror{{}}}
	if options.scenarioPath != "" {
		var err error
		if description, err = scenario.ReadFile(options.scenarioPath); err != nil {
			return newUsageError("%w", err)
		}
	}
	var handlers []http.Handler
	for _, index := range options.indexes {
		server, err := newSimMirrorServer(command, options, description, index)
		if err != nil {
			return err
		}
		defer server.Close()
		handlers = append(handlers, server)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(threadsPerSimMirror*len(handlers), maxSimMirrorThreads)))
	}
	return serveSimulation(command.Context(), command.OutOrStdout(), options.listenAddress, handlers...)
}

func newSimMirrorServer(command *cobra.Command, options simMirrorOptions, description *scenario.Scenario, index int) (*mirrorserver.Server, error) {
	if index < 0 || index >= len(description.Mirrors) {
		return nil, newUsageError("--index=%d is out of range, expected 0 to %d for the mirrors of --scenario=%q", index, len(description.Mirrors)-1, options.scenarioPath)
	}
	archiveDirectory := generator.GetArchiveDirectory(options.dataDirectory)
	if hasRootState(options.dataDirectory) {
		archiveDirectory = options.dataDirectory
	}
	serverOptions := mirrorserver.NewOptions(description, index, archiveDirectory)
	if manifest, err := generator.ReadManifest(options.dataDirectory); err == nil && manifest.Shard.Count > 0 || len(options.peerURLs) > 0 {
		if err == nil {
			err = spanShards(&serverOptions, manifest.Shard, &options)
		}
		if err != nil {
			return nil, newUsageError("--peer: %w", err)
		}
	}
	serverOptions.LakeDirectory = options.lakeDirectory
	if contractLake := generator.GetContractLakeDirectory(options.dataDirectory); options.lakeDirectory == "" && isDirectory(contractLake) {
		serverOptions.LakeDirectory = contractLake
	}
	overlayDirectory := options.overlayDirectory
	if fraction := serverOptions.Mirror.ForkFrom; fraction != nil {
		var err error
		if overlayDirectory, err = prepareSimMirrorFork(command, options, *fraction); err != nil {
			return nil, err
		}
	} else {
		serverOptions.UpstreamURL = options.upstreamURL // a fork does not follow the network
	}
	if overlayDirectory != "" {
		serverOptions.Directories = []string{overlayDirectory, archiveDirectory}
	}
	server, err := mirrorserver.New(serverOptions)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return server, nil
}

// spanShards makes a mirror redirect to the machines of the other shards, which share its bandwidth.
func spanShards(serverOptions *mirrorserver.Options, shard generator.Shard, options *simMirrorOptions) error {
	if len(options.peerURLs) != shard.Count {
		return fmt.Errorf("%d URLs are given, expected one for each of the %d shards of %s", len(options.peerURLs), shard.Count, options.dataDirectory)
	}
	if len(options.indexes) > 1 || serverOptions.Mirror.ForkFrom != nil {
		return errors.New("a mirror on several machines needs one --index for each process, and cannot have fork_from")
	}
	if err := checkPeerURLs(options.peerURLs); err != nil {
		return err
	}
	serverOptions.Mirror.MegabitsPerSecond /= float64(shard.Count)
	serverOptions.FindPeer = func(path string) string {
		if owner := shard.FindOwner(path); owner != shard.Index {
			return options.peerURLs[owner]
		}
		return ""
	}
	return nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func hasRootState(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, archive.RootStatePath))
	return err == nil
}

// prepareSimMirrorFork returns the overlay of a fork, which it generates unless an earlier run did.
func prepareSimMirrorFork(command *cobra.Command, options simMirrorOptions, fraction float64) (string, error) {
	manifest, err := generator.ReadManifest(options.dataDirectory)
	if err != nil {
		return "", newUsageError("--data: fork_from=%v needs a generated chain: %w", fraction, err)
	}
	if options.forkDirectory == "" {
		options.forkDirectory = filepath.Join(options.dataDirectory, "forks")
	}
	directory := filepath.Join(options.forkDirectory, manifest.GenesisHash.String()[:16]+"-"+strconv.FormatFloat(fraction, 'f', -1, 64))
	if hasRootState(directory) {
		return directory, nil
	}
	reporter := progress.Start(command.ErrOrStderr(), "fork", "ledgers")
	defer reporter.Finish()
	return directory, generator.GenerateFork(command.Context(), options.dataDirectory, fraction, directory, generator.ForwardProgress(reporter))
}

// serveSimulation prints the URLs of handlers on one line and serves them by plain HTTP until ctx ends.
func serveSimulation(ctx context.Context, output io.Writer, address string, handlers ...http.Handler) error {
	if _, port, err := net.SplitHostPort(address); err != nil {
		return newUsageError("--listen=%q is invalid, expected HOST:PORT", address)
	} else if len(handlers) > 1 && port != "0" {
		return newUsageError("--listen=%q names one port for %d mirrors, expected port 0", address, len(handlers))
	}
	listeners, urls := make([]net.Listener, len(handlers)), make([]string, len(handlers))
	for index := range handlers {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--listen=%s: %w", address, err)
		}
		defer listener.Close()
		listeners[index], urls[index] = listener, "http://"+listener.Addr().String()
	}
	fmt.Fprintln(output, strings.Join(urls, " "))
	group, ctx := errgroup.WithContext(ctx)
	for index, handler := range handlers {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(ctx, func() { server.Close() })
		group.Go(func() error {
			if err := server.Serve(listeners[index]); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
