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
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/statustext"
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
}

// Result is the end of one run.
type Result struct {
	Name   string
	Report *runner.Report // nil if the run could not be carried out
	Err    error          // nil if the run passed
}

// Run runs each scenario as a "sim run" child of this executable. After an expected
// halt a mirror is repaired. The results are in the order of the scenarios.
func Run(ctx context.Context, options Options) ([]Result, error) {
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
			report, err := runScenario(ctx, description, directory)
			results[index] = Result{Name: description.Name, Report: report, Err: err}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if err == nil {
				fmt.Fprintf(options.Output, "passed  %s in %.0fs: %s at ledger %d\n", description.Name, time.Since(start).Seconds(), report.Outcome, report.Watermark)
			} else if ctx.Err() == nil {
				fmt.Fprintf(options.Output, "FAILED  %s in %.0fs: %.600s\n", description.Name, time.Since(start).Seconds(), statustext.Sanitize(err.Error()))
			}
			return nil
		})
	}
	_ = group.Wait() // failures are in the results
	return results, ctx.Err()
}

func runScenario(ctx context.Context, description *scenario.Scenario, directory string) (*runner.Report, error) {
	scenarioPath, reportPath, workDirectory := filepath.Join(directory, "scenario.json"), filepath.Join(directory, "report.json"), filepath.Join(directory, "work")
	content, encodeError := json.MarshalIndent(description, "", "  ")
	executable, executableError := os.Executable()
	if err := errors.Join(encodeError, executableError, os.MkdirAll(directory, 0o755), os.WriteFile(scenarioPath, content, 0o644)); err != nil {
		return nil, err
	}
	output, err := os.Create(filepath.Join(directory, "output.txt"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, executable, "sim", "run", "--scenario", scenarioPath, "--report", reportPath, "--keep", workDirectory, "--repair")
	command.Stdout, command.Stderr, command.WaitDelay = output, output, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	runError := command.Run()
	runner.RemoveWorkDirectory(workDirectory, runError != nil)

	report := &runner.Report{}
	if content, err = os.ReadFile(reportPath); err == nil {
		err = json.Unmarshal(content, report)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("no report: %w; see %s", cmp.Or(runError, err), output.Name())
	case len(report.Violations) > 0:
		return report, fmt.Errorf("%d violations, first %s: %s", len(report.Violations), report.Violations[0].Kind, report.Violations[0].Message)
	}
	return report, runError
}
