package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
)

// comparisonRounds maps each value of --compare to the function that runs one of its rounds.
var comparisonRounds = map[string]func(*comparison, context.Context) error{
	"queue":     (*comparison).runQueueRound,
	"archivist": (*comparison).runArchivistRound,
	"commands":  (*comparison).runCommandsRound,
}

// comparison times named steps against the scenario's mirrors, without their faults.
type comparison struct {
	*options
	description *scenario.Scenario
	manifest    *generator.Manifest
	binaryPath  string
	mirrorURLs  []string
	steps       []*timedStep
	gains       []gain
}

// timedStep holds one value of each figure for each round.
type timedStep struct {
	name                                  string
	seconds, coreSeconds, mirrorMegabytes []float64
}

// gain is the time of the steps in slower over that of the steps in faster.
type gain struct {
	name           string
	slower, faster []string
}

func runComparison(ctx context.Context, o *options, description *scenario.Scenario) (err error) {
	runRound := comparisonRounds[o.comparisonName]
	if runRound == nil {
		return fmt.Errorf("--compare is %q, expected queue, archivist or commands", o.comparisonName)
	}
	ctx, cancel := context.WithCancel(ctx) // ends every child
	defer cancel()
	c := &comparison{options: o, description: description}
	planned, err := planSeries(ctx, o)
	if err != nil {
		return err
	}
	c.binaryPath = planned[0].binaryPath
	if c.manifest, err = prepareChain(ctx, o, description); err != nil {
		return err
	}
	stopMirrors, err := c.startMirrors(ctx)
	defer stopMirrors()
	if err != nil {
		return err
	}
	for round := 1; round <= o.roundCount; round++ {
		if err := runRound(c, ctx); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return c.writeText(os.Stdout)
}

func (c *comparison) startMirrors(ctx context.Context) (stop func(), err error) {
	var servers []*server
	stop = func() {
		for _, running := range servers {
			running.stop()
		}
	}
	faultless := scenario.Scenario{Chain: c.description.Chain, Cluster: c.description.Cluster, Expected: scenario.Expected{Outcome: scenario.OutcomeSynced}}
	for _, mirror := range c.description.Mirrors {
		faultless.Mirrors = append(faultless.Mirrors, scenario.Mirror{MegabitsPerSecond: mirror.MegabitsPerSecond, LatencyMilliseconds: mirror.LatencyMilliseconds})
	}
	path := filepath.Join(c.workDirectory, "mirrors.json")
	content, err := json.Marshal(faultless)
	if err == nil {
		err = os.WriteFile(path, content, 0o644)
	}
	for index := 0; index < len(faultless.Mirrors) && err == nil; index++ {
		var running *server
		if running, err = c.startServer(ctx, "sim", "mirror", "--data", c.chainDirectory, "--scenario", path, "--index", strconv.Itoa(index)); err == nil {
			var address string
			address, err = running.readAfter("http://")
			servers, c.mirrorURLs = append(servers, running), append(c.mirrorURLs, "http://"+address)
		}
	}
	return stop, err
}

// server is a ledgersync command that runs until it is stopped.
type server struct {
	command *exec.Cmd
	lines   *bufio.Scanner // standard output and standard error
}

func (c *comparison) startServer(ctx context.Context, arguments ...string) (*server, error) {
	command := exec.CommandContext(ctx, c.binaryPath, arguments...)
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &server{command, bufio.NewScanner(output)}, nil
}

// readAfter returns the rest of the next line of output that contains marker.
func (s *server) readAfter(marker string) (string, error) {
	var skipped []string
	for s.lines.Scan() {
		if _, rest, isFound := strings.Cut(s.lines.Text(), marker); isFound {
			return rest, nil
		}
		skipped = append(skipped, s.lines.Text())
	}
	return "", fmt.Errorf("%v ended before it printed %q:\n%s", s.command.Args, marker, strings.Join(skipped, "\n"))
}

// stop waits for the end of the command. A nil s is allowed.
func (s *server) stop() {
	if s == nil {
		return
	}
	_ = s.command.Process.Signal(os.Interrupt) // fails only if it has ended
	_ = s.command.Wait()
}

// runCommand returns the output of a command that exits with status 0.
func runCommand(ctx context.Context, path string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, path, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %v: %w:\n%s", path, arguments, err, output[max(0, len(output)-2000):])
	}
	return string(output), nil
}

// measureStep runs work and records its figures under name.
func (c *comparison) measureStep(name string, work func() error) error {
	bytesBefore, bytesErr := c.readMirrorBytes()
	start, busyBefore := time.Now(), readBusySeconds()
	if err := work(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	seconds, coreSeconds := time.Since(start).Seconds(), readBusySeconds()-busyBefore
	bytesAfter, err := c.readMirrorBytes()
	measured := c.getStep(name)
	measured.seconds, measured.coreSeconds = append(measured.seconds, seconds), append(measured.coreSeconds, coreSeconds)
	measured.mirrorMegabytes = append(measured.mirrorMegabytes, float64(bytesAfter-bytesBefore)/1e6)
	fmt.Fprintf(os.Stderr, "%s: %.2f s, %.0f core-seconds\n", name, seconds, coreSeconds)
	return errors.Join(bytesErr, err)
}

func (c *comparison) measureCommand(ctx context.Context, name, path string, arguments ...string) error {
	return c.measureStep(name, func() error {
		_, err := runCommand(ctx, path, arguments...)
		return err
	})
}

func (c *comparison) getStep(name string) *timedStep {
	if index := slices.IndexFunc(c.steps, func(s *timedStep) bool { return s.name == name }); index >= 0 {
		return c.steps[index]
	}
	c.steps = append(c.steps, &timedStep{name: name})
	return c.steps[len(c.steps)-1]
}

func (c *comparison) addGain(name string, slower []string, faster ...string) {
	if !slices.ContainsFunc(c.gains, func(known gain) bool { return known.name == name }) {
		c.gains = append(c.gains, gain{name, slower, faster})
	}
}

// makeEmptyDirectory deletes what the previous step left, and waits until the disk is idle.
func (c *comparison) makeEmptyDirectory() (string, error) {
	directory := filepath.Join(c.workDirectory, "run")
	err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755))
	syscall.Sync()
	return directory, err
}

func (c *comparison) readMirrorBytes() (totalBytes int64, err error) {
	for _, url := range c.mirrorURLs {
		var counters mirrorserver.Counters
		response, err := http.Get(url + mirrorserver.ControlPrefix + "counters")
		if err == nil {
			err = errors.Join(json.NewDecoder(response.Body).Decode(&counters), response.Body.Close())
		}
		if err != nil {
			return 0, fmt.Errorf("read the counters of %s: %w", url, err)
		}
		totalBytes += counters.BodyBytes
	}
	return totalBytes, nil
}

// readBusySeconds returns the CPU time of the whole machine, so that it includes
// the mirrors and a running node. It returns 0 without /proc/stat.
func readBusySeconds() float64 {
	const ticksPerSecond = 100
	content, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, waiting, interrupts, softInterrupts float64
	_, _ = fmt.Fscan(bytes.NewReader(content), new(string), &user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts)
	return (user + nice + system + interrupts + softInterrupts) / ticksPerSecond
}

func (c *comparison) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "median (range)\tseconds\tcore-seconds\tmirror MB")
	for _, measured := range c.steps {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\n", measured.name, computeSpread(measured.seconds).format(2),
			computeSpread(measured.coreSeconds).format(0), computeSpread(measured.mirrorMegabytes).median)
	}
	sumSeconds := func(names []string, round int) (seconds float64) {
		for _, name := range names {
			seconds += c.getStep(name).seconds[round]
		}
		return seconds
	}
	for _, current := range c.gains {
		ratios := make([]float64, c.roundCount)
		for round := range ratios {
			ratios[round] = sumSeconds(current.slower, round) / sumSeconds(current.faster, round)
		}
		fmt.Fprintf(table, "%s: %s times\n", current.name, computeSpread(ratios).format(2))
	}
	return table.Flush()
}

// listSyncArguments returns the arguments that sync a node in directory from mirrorURLs.
func (c *comparison) listSyncArguments(directory string, mirrorURLs []string, extra ...string) []string {
	arguments := []string{"sync", "--data", filepath.Join(directory, "node"), "--listen", "127.0.0.1:0",
		"--trusted-hashes", generator.GetTrustedHashesPath(c.chainDirectory), "--workers", strconv.Itoa(c.description.Cluster.Workers)}
	for _, url := range mirrorURLs {
		arguments = append(arguments, "--mirror", url)
	}
	return append(arguments, extra...)
}
