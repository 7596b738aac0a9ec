package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"ledgersync/internal/sim/runner"
)

const currentBinaryName = "current"

// variantFlags holds the flags of sim run for the predefined variants.
var variantFlags = map[string]string{
	"clean":   "--no-process-faults --no-mirror-faults",
	"crashes": "--no-mirror-faults",
	"faults":  "",
}

// report holds all figures of a benchmark.
type report struct {
	Floor  *floor
	Series []*series
}

// series is the runs of one variant with one binary.
type series struct {
	Binary, Variant string
	Flags           []string
	Runs            []runner.Report
	binaryPath      string
}

// planSeries resolves the binaries and variants, and builds this checkout if it is among them.
func planSeries(ctx context.Context, o *options) (planned []*series, err error) {
	if len(o.binaries) == 0 {
		o.binaries = []string{currentBinaryName}
	}
	for _, binary := range o.binaries {
		binaryName, path, hasPath := strings.Cut(binary, "=")
		if binary == currentBinaryName {
			path = filepath.Join(o.workDirectory, "ledgersync")
			if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "ledgersync/cmd/ledgersync").CombinedOutput(); err != nil {
				return nil, fmt.Errorf("build ledgersync; run the benchmark inside the repository: %w: %s", err, output)
			}
		} else if _, err := exec.LookPath(path); !hasPath || err != nil {
			return nil, fmt.Errorf("--binary is %q, expected %s or NAME=PATH of an executable", binary, currentBinaryName)
		}
		for _, variant := range o.variants {
			variantName, flags, isKnown := strings.Cut(variant, "=")
			if !isKnown {
				if flags, isKnown = variantFlags[variant]; !isKnown {
					return nil, fmt.Errorf("--variant is %q, expected clean, crashes, faults or NAME=FLAGS", variant)
				}
			}
			planned = append(planned, &series{Binary: binaryName, Variant: variantName, Flags: strings.Fields(flags), binaryPath: path})
		}
	}
	return planned, nil
}

// runRounds runs every series once in each round. It fails at the first wrong result.
func runRounds(ctx context.Context, o *options, planned []*series) error {
	for round := 1; round <= o.roundCount; round++ {
		for _, current := range planned {
			result, err := current.runOnce(ctx, o)
			if err != nil {
				return fmt.Errorf("%s %s, round %d: %w", current.Binary, current.Variant, round, err)
			}
			current.Runs = append(current.Runs, *result)
			fmt.Fprintf(os.Stderr, "round %d, %s %s: %.2f s, %.0f core-seconds, content digest %.16s\n",
				round, current.Binary, current.Variant, *result.SecondsToSynced, result.CoreSeconds, result.ComparedContentDigest.String())
		}
	}
	return nil
}

// runOnce syncs a new node. While o.expectedDigest is empty, it compares all data with the archive and sets the digest.
func (s *series) runOnce(ctx context.Context, o *options) (*runner.Report, error) {
	reportPath, nodeDirectory := filepath.Join(o.workDirectory, "report.json"), filepath.Join(o.workDirectory, "run")
	defer os.RemoveAll(nodeDirectory)
	arguments := []string{"sim", "run", "--scenario", o.scenarioPath, "--chain", o.chainDirectory, "--report", reportPath, "--keep", nodeDirectory, "--clean-run=false", "--follow-ledgers=0"}
	if o.expectedDigest != "" {
		arguments = append(arguments, "--no-data-check")
	}
	syscall.Sync() // The previous node's deletion must not be written during this run.
	if output, err := exec.CommandContext(ctx, s.binaryPath, append(arguments, s.Flags...)...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w:\n%s", err, output)
	}
	var result runner.Report
	content, err := os.ReadFile(reportPath)
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		return nil, err
	}
	if result.SecondsToSynced == nil {
		return nil, fmt.Errorf("outcome: expected synced, actual %s", result.Outcome)
	}
	if actual := result.ComparedContentDigest.String(); o.expectedDigest == "" {
		o.expectedDigest = actual
	} else if !strings.HasPrefix(actual, o.expectedDigest) {
		return nil, fmt.Errorf("content digest: expected %s, actual %s", o.expectedDigest, actual)
	}
	return &result, nil
}

// spread is the median and the range of a figure.
type spread struct{ median, lowest, highest float64 }

func (s *series) computeSpread(getFigure func(*runner.Report) float64) spread {
	values := make([]float64, len(s.Runs))
	for index := range s.Runs {
		values[index] = getFigure(&s.Runs[index])
	}
	return computeSpread(values)
}

func computeSpread(values []float64) spread {
	values = slices.Sorted(slices.Values(values))
	return spread{(values[len(values)/2] + values[(len(values)-1)/2]) / 2, values[0], values[len(values)-1]}
}

func (s spread) format(digitCount int) string {
	return fmt.Sprintf("%.*f (%.*f-%.*f)", digitCount, s.median, digitCount, s.lowest, digitCount, s.highest)
}

func (r *report) writeSeries(output io.Writer) error {
	getSeconds := func(run *runner.Report) float64 { return *run.SecondsToSynced }
	firstSeconds := r.Series[0].computeSpread(getSeconds).median
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "median (range)\tseconds\t/floor\t/first\tcore-seconds\tfetched/needed\tworker MB")
	for _, current := range r.Series {
		seconds := current.computeSpread(getSeconds)
		fmt.Fprintf(table, "%s %s\t%s\t%.2f\t%.2f\t%s\t%s\t%.0f\n", current.Binary, current.Variant, seconds.format(1),
			seconds.median/r.Floor.Seconds, seconds.median/firstSeconds,
			current.computeSpread(func(run *runner.Report) float64 { return run.CoreSeconds }).format(0),
			current.computeSpread(func(run *runner.Report) float64 {
				return float64(run.MirrorBytesFetched) / float64(run.MirrorBytesNeeded)
			}).format(2),
			current.computeSpread(func(run *runner.Report) float64 { return float64(run.PeakAnonymousBytes["worker"]) / 1e6 }).highest)
	}
	return table.Flush()
}

// save writes r as JSON, unless path is empty.
func (r *report) save(path string) error {
	if path == "" {
		return nil
	}
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
