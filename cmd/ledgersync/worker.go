package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/worker"
)

// workerTimeSlice is long because a worker has more threads than cores, and each
// switch between them empties a core's cache. See journal/transaction-cost.md.
const workerTimeSlice = 20 * time.Millisecond

type workerOptions struct {
	roleOptions
	name, bucketDirectory   string
	memoryMB, bucketCacheMB uint32
	exitWhenIdle            bool
}

func newWorkerCommand() *cobra.Command {
	var options workerOptions
	command := &cobra.Command{
		Use:   "worker --coordinator-addresses HOST:PORT,... --secret-file FILE",
		Short: "Run a worker, which replays ranges of history",
		Long:  "Workers are disposable and may join or leave at any time. One uses all cores of its machine. On SIGTERM it hands back its chunks.",
		Example: `  ledgersync worker --config ledgersync.toml --secret-file worker-secret --exit-when-idle
  ledgersync worker --coordinator-addresses coordinator:7700 --secret-file worker-secret`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runWorker(command.Context(), &options, nil) },
	}
	options.addWorkerFlags(command.Flags())
	return makeConfigurable(command)
}

func (o *workerOptions) addWorkerFlags(flags *pflag.FlagSet) {
	o.addFlags(flags, "`directory` for spooled segments and buckets (default: a temporary directory, removed on exit)", "127.0.0.1:7712")
	flags.StringVar(&o.name, "name", "", "`name` that is unique among the workers (default: the host name and a random suffix)")
	flags.StringVar(&o.bucketDirectory, "bucket-directory", "", "`directory` of bucket files that the workers of this machine share (default: inside --data)")
	flags.Uint32Var(&o.bucketCacheMB, "bucket-cache-mb", 0, "disk space for bucket files that no worker uses, in `MiB` (default: a quarter of the free space)")
	flags.BoolVar(&o.exitWhenIdle, "exit-when-idle", false, "exit when the coordinator has no work left for this worker, during a halt too")
	addWorkerMemoryFlag(flags, &o.memoryMB)
	config.MarkPaths(flags, "bucket-directory")
}

func addWorkerMemoryFlag(flags *pflag.FlagSet, memoryMB *uint32) {
	flags.Uint32Var(memoryMB, "worker-memory-mb", 0, "memory budget of a worker, in `MiB` (default: a share of the machine)")
}

func checkWorkerMemory(memoryMB uint32) error {
	if memoryMB != 0 && int64(memoryMB)<<20 < worker.MinMemoryBytes {
		return newUsageError("--worker-memory-mb is %d, expected at least %d", memoryMB, worker.MinMemoryBytes>>20)
	}
	return nil
}

// runWorker runs the worker role. wrapEngine is nil except under sim.
func runWorker(ctx context.Context, options *workerOptions, wrapEngine func(engine.Engine, func()) engine.Engine) error {
	if options.directory == "" {
		directory, err := os.MkdirTemp("", "ledgersync-worker-")
		if err != nil {
			return fmt.Errorf("--data is required: %w", err)
		}
		defer os.RemoveAll(directory)
		options.directory = directory
	}
	credentials, err := options.resolve(options.ResolveAnyRole)
	if err != nil {
		return err
	}
	if err := checkWorkerMemory(options.memoryMB); err != nil {
		return err
	}
	if options.name == "" {
		hostname, _ := os.Hostname() // the suffix alone is unique
		options.name = hostname + "-" + strings.ToLower(rand.Text()[:8])
	}
	lock, err := lockDirectory(options.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !credentials.IsWorker() && !cluster.IsSupervised() {
		slog.Warn("--secret-file is the cluster secret, with which this machine could act as any role; " +
			"give a worker's machine only worker-secret, which 'ledgersync secret derive' writes")
	}
	machine.SetBatchScheduling(workerTimeSlice)
	return options.run(ctx, func(ctx context.Context) error {
		return worker.Run(ctx, worker.Options{
			Name: options.name, Zone: options.zone, Directory: options.directory, BucketDirectory: options.bucketDirectory,
			MaxBucketCacheBytes: int64(options.bucketCacheMB) << 20, MemoryBytes: int64(options.memoryMB) << 20,
			Coordinators: options.CoordinatorAddresses, Credentials: credentials.RestrictToWorker(), ExitWhenIdle: options.exitWhenIdle,
			Registerer: prometheus.DefaultRegisterer, WrapEngine: wrapEngine,
		})
	})
}
