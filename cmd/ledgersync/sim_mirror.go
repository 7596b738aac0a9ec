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
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/archive"
	"ledgersync/internal/progress"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
)

func init() { simCommands = append(simCommands, newSimMirrorCommand) }

// simMirrorThreadCount is the default GOMAXPROCS of a mirror, which shares the
// CPU with the measured system. Waking idle threads triples the cost of a request
// on 32 cores (journal/mirror-simulation.md).
const simMirrorThreadCount = 2

type simMirrorOptions struct {
	dataDirectory, scenarioPath, listenAddress   string
	overlayDirectory, upstreamURL, forkDirectory string
	index                                        int
}

func newSimMirrorCommand() *cobra.Command {
	var options simMirrorOptions
	command := &cobra.Command{
		Use:   "mirror --data DIR [--scenario FILE --index N]",
		Short: "Serve an archive over HTTP with the faults of one scenario mirror",
		Long: `Mirror serves an archive until it is interrupted, and prints its URL when it is ready.
Without --scenario it has no faults.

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
	flags.IntVar(&options.index, "index", 0, "zero-based `index` into the scenario's mirrors")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "`HOST:PORT` to serve on; port 0 selects a free port")
	flags.StringVar(&options.overlayDirectory, "overlay", "", "--publish `directory` of sim network, to serve as well")
	flags.StringVar(&options.upstreamURL, "upstream", "", "archive `URL` that supplies newer checkpoints, such as /archive of sim network")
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
	if options.index < 0 || options.index >= len(description.Mirrors) {
		return newUsageError("--index=%d is out of range, expected 0 to %d for the mirrors of --scenario=%q", options.index, len(description.Mirrors)-1, options.scenarioPath)
	}
	archiveDirectory := generator.GetArchiveDirectory(options.dataDirectory)
	if hasRootState(options.dataDirectory) {
		archiveDirectory = options.dataDirectory
	}
	serverOptions := mirrorserver.NewOptions(description, options.index, archiveDirectory)
	overlayDirectory := options.overlayDirectory
	if fraction := serverOptions.Mirror.ForkFrom; fraction != nil {
		var err error
		if overlayDirectory, err = prepareSimMirrorFork(command, options, *fraction); err != nil {
			return err
		}
	} else {
		serverOptions.UpstreamURL = options.upstreamURL // a fork does not follow the network
	}
	if overlayDirectory != "" {
		serverOptions.Directories = []string{overlayDirectory, archiveDirectory}
	}
	server, err := mirrorserver.New(serverOptions)
	if err != nil {
		return newUsageError("%w", err)
	}
	defer server.Close()
	if os.Getenv("GOMAXPROCS") == "" {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(simMirrorThreadCount))
	}
	return serveSimulation(command.Context(), command.OutOrStdout(), options.listenAddress, server)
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

// serveSimulation prints the URL of handler and serves it by plain HTTP until ctx ends.
func serveSimulation(ctx context.Context, output io.Writer, address string, handler http.Handler) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return newUsageError("--listen=%q is invalid, expected HOST:PORT", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--listen=%s: %w", address, err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	fmt.Fprintf(output, "http://%s\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
