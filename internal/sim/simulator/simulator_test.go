package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"ledgersync/internal/sim/campaign"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/testutil"
)

var (
	seeds = flag.String("seeds", "1", "comma-separated seeds and ranges of seeds, such as 1-200,512")
	kinds = flag.String(
		"kinds",
		strings.Join(campaign.ListSimulatedKinds(), ","),
		"comma-separated kinds of scenario to draw from each seed",
	)
	files       = flag.String("files", "", "comma-separated patterns of scenario files to run too, relative to the module")
	repeatCount = flag.Int("repeat", 1, "runs of each scenario, since a seed does not fix the order of events")
	parallelism = flag.Int("jobs", runtime.GOMAXPROCS(0), "scenarios that run at once")
	output      = flag.String("output", "", "new directory for the failed runs (default: a temporary one, kept after a failure)")
	isStrict    = flag.Bool("strict", false, "also fail for a fault that did not fire, and for the liveness and blame of sources")
)

// childVariable holds the JSON of a childRun in the environment of a child.
const childVariable = "LEDGERSYNC_SIMULATED_RUN"

type childRun struct{ ScenarioPath, ReportPath, WorkDirectory, CacheDirectory string }

// TestCampaign runs each scenario in a child process, so that a panic or a hang fails only that one.
func TestCampaign(t *testing.T) {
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
	options := campaign.Options{
		Scenarios: repeatScenarios(scenarios, *repeatCount), Directory: *output, Parallelism: *parallelism,
		Output: os.Stdout, ReportsOnlyFailures: true, NewCommand: newChildCommand(t.TempDir()), IsTolerated: isTolerated,
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "ledgersync-simulator-"); err != nil {
			t.Fatal(err)
		}
	}
	results, err := campaign.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	failedNames, err := campaign.WriteSummary(os.Stdout, results)
	if err != nil || len(failedNames) > 0 {
		t.Fatalf(
			"%.1000s failed (error %v); the scenarios, logs and histories are in %s",
			strings.Join(failedNames, ", "),
			err,
			options.Directory,
		)
	}
	if *output == "" {
		_ = os.RemoveAll(options.Directory)
	}
}

func isTolerated(violation checker.Violation) bool {
	return !*isStrict && (violation.ConcernsSource || violation.Kind == checker.ViolationFaultNotFired)
}

// repeatScenarios returns count copies of each scenario, with distinct names.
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

func newChildCommand(cacheDirectory string) campaign.CommandFunc {
	return func(ctx context.Context, executable, scenarioPath, reportPath, workDirectory string) *exec.Cmd {
		encoded, _ := json.Marshal(childRun{scenarioPath, reportPath, workDirectory, cacheDirectory})
		command := exec.CommandContext(ctx, executable, "-test.run=^TestChild$", "-test.timeout=0")
		// One thread is the cheapest, and a run is too short for frequent collections to pay.
		command.Env = append([]string{"GOMAXPROCS=1", "GOGC=300", "GODEBUG=tracebacklabels=1"}, os.Environ()...)
		command.Env = append(command.Env, childVariable+"="+string(encoded))
		return command
	}
}

// TestChild is one run of TestCampaign.
func TestChild(t *testing.T) {
	var run childRun
	if json.Unmarshal([]byte(os.Getenv(childVariable)), &run) != nil {
		t.Skip("TestCampaign starts it")
	}
	description, err := scenario.ReadFile(run.ScenarioPath)
	if err != nil {
		t.Fatal(err)
	}
	options := runner.Options{
		Scenario: description, WorkDirectory: run.WorkDirectory, CacheDirectory: run.CacheDirectory,
		FollowLedgers: 2, CompareWithCleanRun: true, RepairAfterHalt: true,
	}
	Run(t, options, os.Stdout, func(report *runner.Report, err error) {
		if err == nil {
			encoded, encodeError := json.Marshal(report)
			err = errors.Join(encodeError, os.WriteFile(run.ReportPath, encoded, 0o644), report.WriteText(os.Stdout))
		}
		if err != nil {
			fmt.Println("ledgersync sim run:", err)
			os.Exit(1)
		}
		os.Exit(0)
	})
}
