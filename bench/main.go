// Command bench compares the time to synced of a scenario with the floor that
// this machine's hardware sets. It counts the scenario's minimum work, measures
// the fastest library's rate for each kind of work with all cores busy, runs the
// variants alternately through "sim run", and checks every result.
//
//	go run ./bench --scenario scenarios/standard.json --chain chain
//
// docs/performance.md gives the formula of the floor.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"syscall"

	"github.com/spf13/pflag"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
)

type options struct {
	scenarioPath, chainDirectory, workDirectory string
	expectedDigest, reportPath                  string
	binaries, variants                          []string
	roundCount                                  int
	isFloorOnly                                 bool
	comparisonName                              string
	chunkCounts, concurrencies                  []int
}

func main() {
	if os.Getenv(queueWorkerVariable) != "" {
		exitOnError(runQueueWorker(context.Background(), os.Stdin, os.Stdout))
		return
	}
	var o options
	pflag.StringVar(&o.scenarioPath, "scenario", "", "scenario `file` (required)")
	pflag.StringVar(&o.chainDirectory, "chain", "", "`directory` of the scenario's chain; generated if absent (default: a temporary directory)")
	pflag.StringVar(&o.workDirectory, "work-directory", os.TempDir(), "`directory` on the disk to measure; it holds one node at a time")
	pflag.StringArrayVar(&o.binaries, "binary", nil, "`NAME=PATH` of a ledgersync binary to time; repeatable. The name "+currentBinaryName+" alone builds this checkout (the default)")
	pflag.StringArrayVar(&o.variants, "variant", []string{"clean", "crashes", "faults"}, "clean, crashes, faults, or `NAME=FLAGS` with flags of sim run; repeatable")
	pflag.IntVar(&o.roundCount, "rounds", 3, "timed runs of each variant and binary")
	pflag.StringVar(&o.expectedDigest, "expected-digest", "", "`prefix` of the content digest that every run must give (default: the first run reads all data back and supplies it)")
	pflag.BoolVar(&o.isFloorOnly, "floor-only", false, "print the rates, the minimum work and the floor, and start no node")
	pflag.StringVar(&o.reportPath, "report", "", "`file` to write all figures to, as JSON")
	pflag.StringVar(&o.comparisonName, "compare", "", "run a `comparison` instead: queue (equal chunks and a serial merge), archivist (stellar-archivist) or commands (generate, restart, verify, export)")
	pflag.IntSliceVar(&o.chunkCounts, "chunks", []int{1500, 480, 120}, "chunk `counts` of --compare queue")
	pflag.IntSliceVar(&o.concurrencies, "concurrency", []int{32, 128, 512}, "`values` of stellar-archivist's --concurrency for --compare archivist")
	pflag.Parse()
	if o.scenarioPath == "" || o.roundCount < 1 || pflag.NArg() > 0 {
		pflag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, &o)
	stop()
	exitOnError(err)
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o *options) error {
	description, err := scenario.ReadFile(o.scenarioPath)
	if err != nil {
		return err
	}
	if o.workDirectory, err = os.MkdirTemp(o.workDirectory, "ledgersync-bench-"); err != nil {
		return fmt.Errorf("--work-directory: %w", err)
	}
	defer os.RemoveAll(o.workDirectory)
	if o.comparisonName != "" {
		return runComparison(ctx, o, description)
	}
	var result report
	if !o.isFloorOnly {
		if result.Series, err = planSeries(ctx, o); err != nil {
			return err
		}
	}
	manifest, err := prepareChain(ctx, o, description)
	if err != nil {
		return err
	}
	work, inputs, err := countWork(ctx, o, description, manifest)
	if err != nil {
		return fmt.Errorf("count the minimum work: %w", err)
	}
	rates, err := measureRates(ctx, o.workDirectory, description, work, inputs)
	if err != nil {
		return fmt.Errorf("measure the rates: %w", err)
	}
	result.Floor = computeFloor(description, work, rates)
	if err := result.Floor.writeText(os.Stdout); err != nil {
		return err
	}
	if !o.isFloorOnly {
		if err := runRounds(ctx, o, result.Series); err != nil {
			return err
		}
		if err := result.writeSeries(os.Stdout); err != nil {
			return err
		}
	}
	return result.save(o.reportPath)
}

// prepareChain generates the chain unless o.chainDirectory exists.
func prepareChain(ctx context.Context, o *options, description *scenario.Scenario) (*generator.Manifest, error) {
	if o.chainDirectory == "" {
		o.chainDirectory = filepath.Join(o.workDirectory, "chain")
	}
	if _, err := os.Stat(o.chainDirectory); errors.Is(err, os.ErrNotExist) {
		fmt.Fprintf(os.Stderr, "Generating the chain in %s.\n", o.chainDirectory)
		return generator.Generate(ctx, description.Chain, o.chainDirectory, func(generator.Progress) {})
	}
	manifest, err := generator.ReadManifest(o.chainDirectory)
	if err == nil && !reflect.DeepEqual(manifest.Chain, description.Chain) {
		err = fmt.Errorf("--chain %s holds the chain %+v, expected %+v", o.chainDirectory, manifest.Chain, description.Chain)
	}
	return manifest, err
}
