package simulator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/command/config"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// maxHaltSeconds is the guaranteed time from the last mirror's answer to the state halted.
const maxHaltSeconds = 30

// cappedWorkerCount is far more than mirrorChain can keep busy.
const cappedWorkerCount = 24

var (
	trustModes = []string{scenario.TrustCheckpoints, scenario.TrustOneHash, scenario.TrustNetwork}
	// mirrorChain has enough work for three chunks, and each snapshot of its second half has a bucket that reset_large_bucket affects.
	mirrorChain = scenario.Chain{Seed: 3, Ledgers: 4095, Accounts: 4000, Zipf: 1.1, FailedTxFraction: 0.1, Load: []scenario.LoadPoint{{0, 3}}}
	// slowerMirror is correct, and slow enough for a faulty mirror to get most first attempts.
	slowerMirror = scenario.Mirror{LatencyMilliseconds: 30}
)

type faultFractions = map[scenario.FaultKind]float64

// mirrorCase is a scenario on mirrorChain and what status must say about its mirrors.
type mirrorCase struct {
	mirrors          []scenario.Mirror
	noGoodCopy       string // the category of the file at the middle of the chain
	transientTimeout time.Duration
	// maxMbitPerSecond, unless it is 0, caps the mirror for cappedWorkerCount workers. They must use most of it, and no more.
	maxMbitPerSecond float64
	// maxClusterConcurrency, unless it is 0, caps the requests of cappedWorkerCount workers. The mirror must refuse none.
	maxClusterConcurrency int

	expectedFaults []scenario.FaultKind // each must fire
	// rejecting and failing are the indexes of the mirrors for which status must name a
	// rejected file, or the file of a transient error. No other mirror may have a rejected file.
	rejecting, failing []int
	// maxNetworkSeconds, unless it is 0, replaces rejecting under scenario.TrustNetwork. The network retains
	// the ledgers of the bad files, so the node syncs in that time, before a repeated request can blame a mirror.
	maxNetworkSeconds float64
}

func listMirrorCases() map[string]mirrorCase {
	forked, limited := scenario.Mirror{ForkFrom: new(0.3)}, scenario.Mirror{MaxConcurrentRequests: 4, LatencyMilliseconds: 20}
	limitedWithoutHeader, down := limited, scenario.Mirror{
		Outages:             []scenario.Outage{{StartMilliseconds: 100, DurationMilliseconds: 60_000}},
		LatencyMilliseconds: 50,
	}
	limitedWithoutHeader.OmitRetryAfter = true
	cached := scenario.Mirror{Cached404Milliseconds: 45_000}
	cases := map[string]mirrorCase{
		"five_fast_forks": {mirrors: []scenario.Mirror{forked, forked, forked, forked, forked, slowerMirror}, rejecting: []int{0, 1, 2, 3, 4}},
		"no_complete_mirror": {
			mirrors:        []scenario.Mirror{{MissingShard: []int{0, 3}}, {MissingShard: []int{1, 3}}, {MissingShard: []int{2, 3}}},
			expectedFaults: []scenario.FaultKind{mirrorserver.CounterMissingShard}, rejecting: []int{0, 1, 2},
		},
		"lag": {
			mirrors:        []scenario.Mirror{{LagCheckpoints: 20}, slowerMirror},
			expectedFaults: []scenario.FaultKind{mirrorserver.CounterLag},
		},
		"frozen_root_state":      {mirrors: []scenario.Mirror{{RootState: scenario.RootStateFrozen}}},
		"alternating_root_state": {mirrors: []scenario.Mirror{{RootState: scenario.RootStateAlternating}}},
		"concurrency_limit": {
			mirrors:        []scenario.Mirror{limited},
			expectedFaults: []scenario.FaultKind{mirrorserver.CounterConcurrencyLimit},
			failing:        []int{0},
		},
		"concurrency_limit_without_retry_after": {
			mirrors: []scenario.Mirror{
				limitedWithoutHeader,
			},
			expectedFaults: []scenario.FaultKind{mirrorserver.CounterConcurrencyLimit},
			failing:        []int{0},
		},
		"bandwidth_cap":    {mirrors: []scenario.Mirror{{}}, maxMbitPerSecond: 2},
		"request_cap":      {mirrors: []scenario.Mirror{{LatencyMilliseconds: 50, MaxConcurrentRequests: 6}}, maxClusterConcurrency: 6},
		"all_down_for_60s": {mirrors: []scenario.Mirror{down, down}, failing: []int{0, 1}},
		"cached_404_of_the_newest_checkpoint": {
			mirrors: []scenario.Mirror{cached, cached}, rejecting: []int{0, 1}, expectedFaults: []scenario.FaultKind{mirrorserver.CounterCached404},
			maxNetworkSeconds: 20,
		},
		"reset_large_bucket": {
			mirrors:        []scenario.Mirror{{Faults: faultFractions{scenario.FaultResetLargeBucket: 1}}},
			expectedFaults: []scenario.FaultKind{scenario.FaultResetLargeBucket},
		},
	}
	for _, kind := range slices.Concat(scenario.PermanentFaults, scenario.RequestFaults) {
		test := mirrorCase{
			mirrors:        []scenario.Mirror{{Faults: faultFractions{kind: 0.5}}, slowerMirror},
			expectedFaults: []scenario.FaultKind{kind},
		}
		switch {
		case kind == scenario.FaultResetLargeBucket:
			continue
		case kind.IsHarmless():
			test.mirrors = test.mirrors[:1]
		case kind == scenario.FaultReset: // Resumed transfers are no errors.
		case kind == scenario.FaultHTML403 || kind == scenario.FaultHTML500 || slices.Contains(scenario.RequestFaults, kind):
			test.failing = []int{0}
		default:
			test.rejecting = []int{0}
		}
		cases[string(kind)] = test
	}
	for _, category := range []string{scenario.CategoryLedger, scenario.CategoryTransactions} {
		cases["no_good_"+category] = mirrorCase{mirrors: make([]scenario.Mirror, 5), noGoodCopy: category, rejecting: []int{0, 1, 2, 3, 4}}
		cases["no_good_"+category+"_beside_a_failing_mirror"] = mirrorCase{
			mirrors: []scenario.Mirror{
				{},
				{Faults: faultFractions{scenario.FaultHTTP503: 1}},
			},
			noGoodCopy:       category,
			transientTimeout: 10 * time.Second,
			rejecting:        []int{0},
			failing:          []int{1},
		}
	}
	return cases
}

// mirrorRun names a case of listMirrorCases. An empty name selects one mirror without faults.
type mirrorRun struct{ Name, Trust string }

// TestMirrorScenarios runs every mirror fault under each source of trust.
func TestMirrorScenarios(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, mirrorChain)
	expectedDigest := runMirrorChild(t, mirrorRun{Trust: scenario.TrustCheckpoints}, source.Directory)
	for name := range listMirrorCases() {
		for _, trust := range trustModes {
			t.Run(name+"/"+trust, func(t *testing.T) {
				t.Parallel()
				if actual := runMirrorChild(t, mirrorRun{Name: name, Trust: trust}, source.Directory); actual != expectedDigest {
					t.Errorf("content digest: expected %s, actual %s", expectedDigest, actual)
				}
			})
		}
	}
}

// runMirrorChild runs a case in a process of its own, as [Run] requires, and returns its final content digest.
func runMirrorChild(t *testing.T, run mirrorRun, chainDirectory string) string {
	command := child{
		binaryPath: getChildBinary(t), testName: "TestMirrorChild", name: run.Name + "/" + run.Trust,
		directory: t.TempDir(), sharedDirectory: chainDirectory, parameters: run,
	}.newCommand(t.Context())
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %s\n%s", err, output, log.Bytes()[max(0, log.Len()-20_000):])
	}
	return string(output)
}

// TestMirrorChild is one run of TestMirrorScenarios. It prints the content digest, or else the failed checks.
func TestMirrorChild(t *testing.T) {
	var run mirrorRun
	readChildParameters(t, &run)
	test := mirrorCase{mirrors: []scenario.Mirror{{}}}
	if run.Name != "" {
		test = listMirrorCases()[run.Name]
	}
	if run.Trust != scenario.TrustNetwork {
		test.maxNetworkSeconds = 0
	}
	var status *protocol.Status
	options := runner.Options{
		Scenario: test.buildScenario(run.Trust), WorkDirectory: getAbsolutePath("work"), ChainDirectory: getAbsolutePath(sharedLink),
		Node: config.Node{TransientTimeout: test.transientTimeout}, RepairAfterHalt: true, SkipDataCheck: true,
		Inspect: func(ctx context.Context, nodeURL string) (err error) {
			status, err = getNodeStatus(ctx, nodeURL)
			return err
		},
	}
	if test.maxMbitPerSecond > 0 {
		options.MirrorOptions = fmt.Sprint("#max_mbit_s=", test.maxMbitPerSecond)
		options.Scenario.Cluster.Workers = cappedWorkerCount
	}
	if test.maxClusterConcurrency > 0 {
		options.MirrorOptions = fmt.Sprint("#max_cluster_concurrency=", test.maxClusterConcurrency)
		options.Scenario.Cluster.Workers = cappedWorkerCount
	}
	log := &haltDetector{Writer: os.Stderr}
	Run(t, options, log, func(ctx context.Context, options runner.Options) {
		report, err := runner.Run(ctx, options)
		if err == nil {
			err = test.checkRun(report, status, log.hasHalted.Load())
		}
		if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		fmt.Print(report.ComparedContentDigest)
		os.Exit(0)
	})
}

// haltDetector passes the log through, and notes whether a coordinator has logged a halt, however short.
type haltDetector struct {
	io.Writer
	hasHalted atomic.Bool
}

func (d *haltDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("state=halted")) {
		d.hasHalted.Store(true)
	}
	return d.Writer.Write(line)
}

func (c mirrorCase) buildScenario(trust string) *scenario.Scenario {
	description := &scenario.Scenario{
		Chain: mirrorChain, Trust: trust, Mirrors: c.mirrors, Cluster: scenario.Cluster{Coordinators: 1, Stores: 1, Workers: 3},
		Expected: scenario.Expected{Outcome: scenario.OutcomeSynced},
	}
	if c.noGoodCopy != "" {
		description.NoGoodCopy = []scenario.NoGoodCopy{{Category: c.noGoodCopy, At: 0.5}}
		description.Expected.Outcome = scenario.OutcomeHalted
	}
	return description
}

func (c mirrorCase) checkRun(report *runner.Report, status *protocol.Status, hasHalted bool) error {
	if len(report.Violations) > 0 {
		return fmt.Errorf("expected no violation, actual %+v", report.Violations)
	}
	var failures []error
	if c.maxNetworkSeconds == 0 {
		failures = c.checkBlame(status)
	} else if seconds := *report.SecondsToSynced; seconds > c.maxNetworkSeconds {
		failures = append(failures, fmt.Errorf("seconds to synced: expected at most %.0f, actual %.1f", c.maxNetworkSeconds, seconds))
	}
	for _, kind := range c.expectedFaults {
		if !slices.ContainsFunc(report.FaultsFired, func(fault runner.FiredFault) bool { return fault.Action == string(kind) }) {
			failures = append(failures, fmt.Errorf("expected the fault %s, actual %+v", kind, report.FaultsFired))
		}
	}
	if c.maxClusterConcurrency > 0 && status.Mirrors[0].TransientErrors > 0 {
		failures = append(failures, fmt.Errorf("expected no refusal by the mirror, actual %+v", status.Mirrors[0]))
	}
	if c.maxMbitPerSecond > 0 {
		share := 8e-6 * float64(status.Mirrors[0].BytesFetched) / *report.SecondsToSynced / c.maxMbitPerSecond
		if share < 0.85 || share > 1.05 {
			seconds := *report.SecondsToSynced
			failures = append(failures, fmt.Errorf("expected a use of 85%% to 105%% of the cap, actual %.0f%% in %.1f s", 100*share, seconds))
		}
	}
	if expected := c.noGoodCopy != ""; hasHalted != expected {
		failures = append(failures, fmt.Errorf("a halt is in the log: expected %t, actual %t", expected, hasHalted))
	}
	if c.noGoodCopy != "" {
		failures = append(failures, c.checkHalt(report, status)...)
	}
	return errors.Join(failures...)
}

func getNodeStatus(ctx context.Context, nodeURL string) (*protocol.Status, error) {
	client, err := nodeclient.New(nodeURL, "")
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.GetStatus(ctx)
}

func (c mirrorCase) checkBlame(status *protocol.Status) (failures []error) {
	for index, mirror := range status.Mirrors {
		if expected := slices.Contains(c.rejecting, index); expected != (len(mirror.RejectedFiles) > 0) {
			failures = append(failures, fmt.Errorf("mirror %d has rejected files: expected %t, actual %+v", index, expected, mirror))
		}
		path, _, _ := strings.Cut(mirror.LastError, ": ")
		if _, isFile := archive.ParsePath(path); slices.Contains(c.failing, index) && !isFile && path != archive.RootStatePath {
			failures = append(failures, fmt.Errorf("mirror %d: expected a transient error that names a file, actual %+v", index, mirror))
		}
	}
	return failures
}

// checkHalt adds to the runner's checks of the watermark, the file and the resumption.
func (c mirrorCase) checkHalt(report *runner.Report, status *protocol.Status) (failures []error) {
	if earliest := c.transientTimeout.Seconds(); report.SecondsToHalted < earliest || report.SecondsToHalted > earliest+maxHaltSeconds {
		failures = append(
			failures,
			fmt.Errorf("expected a halt after %.0f to %.0f s, actual %.1f s", earliest, earliest+maxHaltSeconds, report.SecondsToHalted),
		)
	}
	checkpoint := mirrorChain.GetCheckpointAt(0.5)
	expectedTexts := []string{archive.GetCheckpointPath(archive.Category(c.noGoodCopy), checkpoint), fmt.Sprint(checkpoint.CheckpointRange())}
	for _, mirror := range status.Mirrors {
		expectedTexts = append(expectedTexts, mirror.URL+": ")
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(report.Halt, expected) {
			failures = append(failures, fmt.Errorf("expected %q in the halt message %q", expected, report.Halt))
		}
	}
	return failures
}
