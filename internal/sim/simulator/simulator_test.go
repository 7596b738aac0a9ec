package simulator

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/sim/campaign"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/testutil"
)

var (
	seeds = flag.String("seeds", "1", "comma-separated seeds and ranges of seeds, such as 1-200,512")
	kinds = flag.String(
		"kinds",
		strings.Join(slices.DeleteFunc(campaign.ListSimulatedKinds(), func(kind string) bool { return kind == campaign.KindObjects }), ","),
		"comma-separated kinds of scenario to draw from each seed",
	)
	files          = flag.String("files", "", "comma-separated patterns of scenario files to run too, relative to the module")
	repeatCount    = flag.Int("repeat", 1, "runs of each scenario, each with another order of events")
	onlyName       = flag.String("only", "", "name of the one run to keep of those that the other flags select, such as members-17.3")
	parallelism    = flag.Int("jobs", runtime.GOMAXPROCS(0), "scenarios that run at once")
	output         = flag.String("output", "", "new directory for all runs (default: a temporary one, for the failed runs)")
	replayInterval = flag.Int("replay-every", 5, "replay every Nth run under other conditions, and require the same hash; 0 replays none")
	isStrict       = flag.Bool("strict", false, "also fail for a fault that did not fire")
)

// TestCampaign runs each scenario in a child process, so that a panic or a hang fails only that one.
func TestCampaign(t *testing.T) {
	// An interrupted campaign still removes its chains.
	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options := campaign.Options{
		Scenarios: collectScenarios(t), Directory: *output, Parallelism: *parallelism, Output: os.Stdout,
		ReportsOnlyFailures: *output == "", NewCommand: newScenarioCommand(t, getCacheDirectory(t)), IsTolerated: isTolerated,
	}
	if options.Directory == "" {
		options.Directory = makeOutputDirectory(t)
	}
	results, err := campaign.Run(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	failedNames, err := campaign.WriteSummary(os.Stdout, results)
	fmt.Printf("The hash of all runs is %016x.\n", hashResults(results))
	if err != nil || len(failedNames) > 0 {
		t.Fatalf("%.1000s failed (error %v); the scenarios, logs and histories are in %s. Add -only NAME to replay one exactly",
			strings.Join(failedNames, ", "), err, options.Directory)
	}
	if *replayInterval > 0 {
		checkReplays(ctx, t, options, results)
	}
}

// makeOutputDirectory returns a directory that is kept if the test fails.
func makeOutputDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "ledgersync-simulator-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			_ = os.RemoveAll(directory)
		}
	})
	return directory
}

func hashResults(results []campaign.Result) uint64 {
	digest := xxhash.New()
	for _, result := range results {
		if result.Report != nil {
			fmt.Fprintln(digest, result.Name, result.Report.RunHash)
		}
	}
	return digest.Sum64()
}

// checkReplays runs some scenarios again: in another directory, with a full cache, other collections and the debug log.
func checkReplays(ctx context.Context, t *testing.T, options campaign.Options, results []campaign.Result) {
	scenarios := options.Scenarios
	var expected []campaign.Result
	options.Scenarios = nil
	for index := 0; index < len(results); index += *replayInterval {
		options.Scenarios = append(options.Scenarios, scenarios[index])
		expected = append(expected, results[index])
	}
	options.Directory = t.TempDir()
	options.Output = io.Discard
	options.NewCommand = newScenarioCommand(t, getCacheDirectory(t), "GOGC=70", "LEDGERSYNC_LOG_LEVEL=debug")
	replays, err := campaign.Run(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	for index, replay := range replays {
		if replay.Err != nil {
			t.Errorf("the replay of %s failed: %v", replay.Name, replay.Err)
		} else if actual := replay.Report.RunHash; actual != expected[index].Report.RunHash {
			t.Errorf("hash of the replay of %s: expected %s, actual %s; see \"Replays\" in docs/simulation.md",
				replay.Name, expected[index].Report.RunHash, actual)
		}
	}
}

func collectScenarios(t *testing.T) []*scenario.Scenario {
	var paths []string
	for pattern := range strings.FieldsFuncSeq(*files, func(character rune) bool { return character == ',' }) {
		if !filepath.IsAbs(pattern) {
			pattern = filepath.Join(testutil.GetModuleDirectory(), pattern)
		}
		matches, _ := filepath.Glob(pattern)
		if len(matches) == 0 {
			t.Fatalf("-files: %s matches no file", pattern)
		}
		paths = append(paths, matches...)
	}
	scenarios, err := campaign.CollectScenarios(*seeds, strings.Split(*kinds, ","), paths, campaign.DrawSimulatedScenario)
	if err != nil {
		t.Fatal(err)
	}
	scenarios = repeatScenarios(scenarios, *repeatCount)
	if *onlyName == "" {
		return scenarios
	}
	index := slices.IndexFunc(scenarios, func(description *scenario.Scenario) bool { return description.Name == *onlyName })
	if index < 0 {
		t.Fatalf("-only: the other flags select no run named %q", *onlyName)
	}
	return scenarios[index:][:1]
}

func isTolerated(violation checker.Violation) bool {
	return !*isStrict && violation.Kind == checker.ViolationFaultNotFired
}

// repeatScenarios returns count copies of each scenario, with distinct names. The name determines the order of events.
func repeatScenarios(scenarios []*scenario.Scenario, count int) (repeated []*scenario.Scenario) {
	for index := range count {
		for _, original := range scenarios {
			description := *original
			if index > 0 {
				description.Name = fmt.Sprint(original.Name, ".", index)
			}
			repeated = append(repeated, &description)
		}
	}
	return repeated
}
