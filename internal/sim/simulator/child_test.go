package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/sim/campaign"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/sim/simulator/replayable"
	"ledgersync/internal/stellar/chain"
)

const (
	// childVariable holds the JSON of a child's parameters.
	childVariable = "LEDGERSYNC_SIMULATED_RUN"
	// sharedLink, in the directory of a child, leads to the cache or the chain. So no path within a run depends on the machine.
	sharedLink = "shared"
)

// inheritedVariables pass from this process to its children.
var inheritedVariables = []string{"LEDGERSYNC_LOG_LEVEL", "LEDGERSYNC_TRACE_TRAFFIC", "GORACE"}

// sessionDirectory holds the binary of the children and their cache.
var sessionDirectory string

func TestMain(m *testing.M) {
	m.Run()
	if sessionDirectory != "" {
		_ = os.RemoveAll(sessionDirectory)
	}
}

var buildChildBinary = sync.OnceValues(func() (_ string, err error) {
	if sessionDirectory, err = os.MkdirTemp("", "ledgersync-simulator-cache-"); err != nil {
		return "", err
	}
	return replayable.Build(context.Background(), sessionDirectory)
})

func getChildBinary(t *testing.T) string {
	path, err := buildChildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func getCacheDirectory(t *testing.T) string { return filepath.Dir(getChildBinary(t)) }

// child is a process that runs one test of the replayable binary.
type child struct {
	binaryPath, testName string
	// name determines the order of events.
	name                       string
	directory, sharedDirectory string
	parameters                 any
}

func (c child) newCommand(ctx context.Context) *exec.Cmd {
	command := replayable.NewCommand(ctx, c.binaryPath, c.testName, c.directory, xxhash.Sum64String(c.name))
	encoded, err := json.Marshal(c.parameters)
	linkPath := filepath.Join(c.directory, sharedLink)
	_ = os.Remove(linkPath) // of an earlier run with this -output
	command.Err = errors.Join(command.Err, err, os.Symlink(c.sharedDirectory, linkPath))
	// A run is too short for frequent collections to pay.
	command.Env = append(command.Env, "GOGC=300", "GODEBUG=tracebacklabels=1", childVariable+"="+string(encoded))
	for _, name := range inheritedVariables {
		command.Env = append(command.Env, name+"="+os.Getenv(name))
	}
	return command
}

// readChildParameters skips the test unless this process is a child.
func readChildParameters(t *testing.T, parameters any) {
	if json.Unmarshal([]byte(os.Getenv(childVariable)), parameters) != nil {
		t.Skip("another test starts it")
	}
}

func exitChild(err error) {
	if err != nil {
		fmt.Println("ledgersync sim run:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// scenarioRun has the names of the files of TestScenarioChild, which are in its directory.
type scenarioRun struct{ ScenarioPath, ReportPath, WorkDirectory string }

// newScenarioCommand returns the commands of TestScenarioChild, with variables added to their environment.
func newScenarioCommand(t *testing.T, cacheDirectory string, variables ...string) campaign.CommandFunc {
	binaryPath := getChildBinary(t)
	return func(ctx context.Context, _, scenarioPath, reportPath, workDirectory string) *exec.Cmd {
		directory := filepath.Dir(scenarioPath)
		command := child{
			binaryPath: binaryPath, testName: "TestScenarioChild", name: filepath.Base(directory),
			directory: directory, sharedDirectory: cacheDirectory,
			parameters: scenarioRun{filepath.Base(scenarioPath), filepath.Base(reportPath), filepath.Base(workDirectory)},
		}.newCommand(ctx)
		command.Env = append(command.Env, variables...)
		isLogBlocked := func(fault scenario.ProcessFault) bool { return fault.Action == scenario.ActionBlockLog }
		// The child reports a file that it cannot read.
		if description, err := scenario.ReadFile(scenarioPath); err == nil && slices.ContainsFunc(description.ProcessFaults, isLogBlocked) {
			command.Env = append(command.Env, replayable.DurableMutexVariable)
		}
		return command
	}
}

// TestScenarioChild is one run of TestCampaign.
func TestScenarioChild(t *testing.T) {
	var run scenarioRun
	readChildParameters(t, &run)
	description, err := scenario.ReadFile(run.ScenarioPath)
	if err != nil {
		t.Fatal(err)
	}
	options := runner.Options{
		Scenario: description, WorkDirectory: getAbsolutePath(run.WorkDirectory), CacheDirectory: getAbsolutePath(sharedLink),
		FollowLedgers: 2, CompareWithCleanRun: true, RepairAfterHalt: true,
		// A run must not depend on whether it has filled the cache.
		OnInputGenerated: func() {
			exitChild(errors.Join(os.RemoveAll(run.WorkDirectory), syscall.Exec(os.Args[0], os.Args, os.Environ())))
		},
		SyncCleanly: func(clean runner.CleanRun) (chain.Hash, error) { return runCleanChild(clean, run.WorkDirectory) },
	}
	Run(t, options, os.Stdout, func(ctx context.Context, options runner.Options) {
		report, err := runner.Run(ctx, options)
		if err == nil {
			report.RunHash = GetRunHash()
			encoded, encodeError := json.Marshal(report)
			err = errors.Join(encodeError, os.WriteFile(run.ReportPath, encoded, 0o644), report.WriteText(os.Stdout))
		}
		fmt.Println("The hash of the run is", GetRunHash())
		exitChild(err)
	})
}

func getAbsolutePath(path string) string {
	path, _ = filepath.Abs(path) // The directory of a child exists.
	return path
}

const cleanDigestPath = "content-digest"

// runCleanChild makes a clean run independent of the run that is the first to need it.
func runCleanChild(clean runner.CleanRun, workDirectory string) (digest chain.Hash, err error) {
	directory := filepath.Join(workDirectory, "clean")
	cacheDirectory, err := os.Readlink(sharedLink)
	if err := errors.Join(err, os.MkdirAll(directory, 0o755)); err != nil {
		return digest, err
	}
	command := child{
		binaryPath: os.Args[0], testName: "TestCleanChild", directory: directory, sharedDirectory: cacheDirectory, parameters: clean,
	}.newCommand(context.Background())
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	fmt.Println("Syncing again without faults, to compare the content digests.")
	if err := command.Run(); err != nil {
		return digest, err
	}
	text, err := os.ReadFile(filepath.Join(directory, cleanDigestPath))
	return digest, errors.Join(err, digest.UnmarshalText(text))
}

// TestCleanChild is the process of runCleanChild.
func TestCleanChild(t *testing.T) {
	var clean runner.CleanRun
	readChildParameters(t, &clean)
	clean.ChainDirectory = getAbsolutePath(filepath.Join(sharedLink, filepath.Base(clean.ChainDirectory)))
	options := runner.Options{Scenario: &scenario.Scenario{Name: "clean", Chain: clean.Chain}, WorkDirectory: getAbsolutePath(".")}
	Run(t, options, os.Stdout, func(ctx context.Context, options runner.Options) {
		digest, err := clean.ComputeDigest(ctx, options)
		exitChild(errors.Join(err, os.WriteFile(cleanDigestPath, []byte(digest.String()), 0o644)))
	})
}
