package campaign

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
)

// stopTimeout is how long an interrupted run has to stop its processes.
const stopTimeout = 20 * time.Second

// Options configures Run.
type Options struct {
	// Scenarios need distinct names, which name their directories.
	Scenarios []*scenario.Scenario
	// Directory receives a directory for each scenario with scenario.json, report.json and
	// output.txt. After a failure it also has the logs and the clients' history.
	Directory   string
	Parallelism int
	// Output receives a line for each finished run.
	Output io.Writer
	// ReportsOnlyFailures leaves no line and no directory for a run without violations.
	ReportsOnlyFailures bool
	// NewCommand defaults to "sim run".
	NewCommand CommandFunc
	// IsTolerated, if set, selects the violations that are listed but do not fail a run.
	IsTolerated func(checker.Violation) bool
}

// CommandFunc returns the child that runs a scenario and writes its report.
type CommandFunc func(ctx context.Context, executable, scenarioPath, reportPath, workDirectory string) *exec.Cmd

func newSimRunCommand(ctx context.Context, executable, scenarioPath, reportPath, workDirectory string) *exec.Cmd {
	return exec.CommandContext(
		ctx,
		executable,
		"sim",
		"run",
		"--scenario",
		scenarioPath,
		"--report",
		reportPath,
		"--keep",
		workDirectory,
		"--repair",
	)
}

// Result is the end of one run.
type Result struct {
	Name   string
	Report *runner.Report // nil if the run could not be carried out
	Err    error          // nil if the run passed
}

// Run runs each scenario as a child of this executable. After an expected
// halt a mirror is repaired. The results are in the order of the scenarios.
func Run(ctx context.Context, options Options) ([]Result, error) {
	if options.NewCommand == nil {
		options.NewCommand = newSimRunCommand
	}
	results := make([]Result, len(options.Scenarios))
	var outputMutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(options.Parallelism)
	for index, description := range options.Scenarios {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			start, directory := time.Now(), filepath.Join(options.Directory, description.Name)
			report, err := options.runScenario(ctx, description, directory)
			results[index] = Result{Name: description.Name, Report: report, Err: err}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if ctx.Err() == nil {
				options.reportResult(results[index], directory, time.Since(start))
			}
			return nil
		})
	}
	_ = group.Wait() // failures are in the results
	return results, ctx.Err()
}

func (o *Options) reportResult(result Result, directory string, duration time.Duration) {
	report, seconds := result.Report, duration.Seconds()
	switch {
	case result.Err != nil:
		fmt.Fprintf(o.Output, "FAILED  %s in %.0fs: %.600s\n", result.Name, seconds, statustext.Sanitize(result.Err.Error()))
	case len(report.Violations) > 0:
		fmt.Fprintf(
			o.Output,
			"noted   %s in %.0fs: %.300s\n",
			result.Name,
			seconds,
			statustext.Sanitize(describeViolations(report.Violations).Error()),
		)
	case o.ReportsOnlyFailures:
		_ = os.RemoveAll(directory) // It only takes space.
	default:
		fmt.Fprintf(o.Output, "passed  %s in %.0fs: %s at ledger %d\n", result.Name, seconds, report.Outcome, report.Watermark)
	}
}

func describeViolations(violations []checker.Violation) error {
	return fmt.Errorf("%d violations, first %s: %s", len(violations), violations[0].Kind, violations[0].Message)
}

// crashPattern matches the line in which a child gives the reason for its end.
var crashPattern = regexp.MustCompile(`(?m)^(panic:|fatal error:|hang:|ledgersync sim run:|WARNING: DATA RACE).*`)

func (o *Options) runScenario(ctx context.Context, description *scenario.Scenario, directory string) (*runner.Report, error) {
	scenarioPath, reportPath, workDirectory := filepath.Join(
		directory,
		"scenario.json",
	), filepath.Join(
		directory,
		"report.json",
	), filepath.Join(
		directory,
		"work",
	)
	content, encodeError := json.MarshalIndent(description, "", "  ")
	executable, executableError := os.Executable()
	if err := errors.Join(
		encodeError,
		executableError,
		os.MkdirAll(directory, 0o755),
		os.WriteFile(scenarioPath, content, 0o644),
	); err != nil {
		return nil, err
	}
	output, err := os.Create(filepath.Join(directory, "output.txt"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := o.NewCommand(ctx, executable, scenarioPath, reportPath, workDirectory)
	command.Stdout, command.Stderr, command.WaitDelay = output, output, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	runError := command.Run()
	report := &runner.Report{}
	if content, err = os.ReadFile(reportPath); err == nil {
		err = json.Unmarshal(content, report)
	}
	runner.RemoveWorkDirectory(workDirectory, runError != nil || len(report.Violations) > 0)
	report.QueryReport = runner.QueryReport{} // A long campaign keeps every report in memory.
	violations := slices.DeleteFunc(slices.Clone(report.Violations), func(violation checker.Violation) bool {
		return o.IsTolerated != nil && o.IsTolerated(violation)
	})
	if len(violations) > 0 {
		return report, describeViolations(violations)
	}
	if err == nil && runError == nil {
		return report, nil
	}
	content, _ = os.ReadFile(output.Name())
	return nil, fmt.Errorf("%w: %s; see %s", cmp.Or(runError, err), crashPattern.Find(content), output.Name())
}
