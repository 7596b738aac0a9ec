package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgersync/internal/command/config"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// maxHaltSeconds is the guaranteed time from the last mirror's answer to the state halted.
const maxHaltSeconds = 30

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
	// isMostlyIdle exempts a case that waits for a timer from the limit on concurrent runs.
	isMostlyIdle bool

	expectedFaults []scenario.FaultKind // each must fire
	// rejecting and failing are the indexes of the mirrors for which status must name a
	// rejected file, or the file of a transient error. No other mirror may have a rejected file.
	rejecting, failing []int
}

func listMirrorCases() map[string]mirrorCase {
	forked, limited := scenario.Mirror{ForkFrom: new(0.3)}, scenario.Mirror{MaxConcurrentRequests: 4, LatencyMilliseconds: 20}
	limitedWithoutHeader, down := limited, scenario.Mirror{Outages: []scenario.Outage{{StartMilliseconds: 100, DurationMilliseconds: 60_000}}, LatencyMilliseconds: 50}
	limitedWithoutHeader.OmitRetryAfter = true
	cached := scenario.Mirror{Cached404Milliseconds: 45_000}
	cases := map[string]mirrorCase{
		"five_fast_forks": {mirrors: []scenario.Mirror{forked, forked, forked, forked, forked, slowerMirror}, rejecting: []int{0, 1, 2, 3, 4}},
		"no_complete_mirror": {
			mirrors:        []scenario.Mirror{{MissingShard: []int{0, 3}}, {MissingShard: []int{1, 3}}, {MissingShard: []int{2, 3}}},
			expectedFaults: []scenario.FaultKind{mirrorserver.CounterMissingShard}, rejecting: []int{0, 1, 2},
		},
		"lag":                    {mirrors: []scenario.Mirror{{LagCheckpoints: 20}, slowerMirror}, expectedFaults: []scenario.FaultKind{mirrorserver.CounterLag}},
		"frozen_root_state":      {mirrors: []scenario.Mirror{{RootState: scenario.RootStateFrozen}}},
		"alternating_root_state": {mirrors: []scenario.Mirror{{RootState: scenario.RootStateAlternating}}},
		"concurrency_limit":      {mirrors: []scenario.Mirror{limited}, expectedFaults: []scenario.FaultKind{mirrorserver.CounterConcurrencyLimit}, failing: []int{0}},
		"concurrency_limit_without_retry_after": {
			mirrors: []scenario.Mirror{limitedWithoutHeader}, expectedFaults: []scenario.FaultKind{mirrorserver.CounterConcurrencyLimit}, failing: []int{0},
		},
		"all_down_for_60s": {mirrors: []scenario.Mirror{down, down}, isMostlyIdle: true, failing: []int{0, 1}},
		"cached_404_of_the_newest_checkpoint": {
			mirrors: []scenario.Mirror{cached, cached}, isMostlyIdle: true, rejecting: []int{0, 1}, expectedFaults: []scenario.FaultKind{mirrorserver.CounterCached404},
		},
		"reset_large_bucket": {
			mirrors:        []scenario.Mirror{{Faults: faultFractions{scenario.FaultResetLargeBucket: 1}}},
			expectedFaults: []scenario.FaultKind{scenario.FaultResetLargeBucket},
		},
	}
	for _, kind := range slices.Concat(scenario.PermanentFaults, scenario.RequestFaults) {
		test := mirrorCase{mirrors: []scenario.Mirror{{Faults: faultFractions{kind: 0.5}}, slowerMirror}, expectedFaults: []scenario.FaultKind{kind}}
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
		cases["no_good_"+category] = mirrorCase{mirrors: make([]scenario.Mirror, 5), noGoodCopy: category, rejecting: []int{0, 1, 2, 3, 4}, isMostlyIdle: true}
		cases["no_good_"+category+"_beside_a_failing_mirror"] = mirrorCase{
			mirrors: []scenario.Mirror{{}, {Faults: faultFractions{scenario.FaultHTTP503: 1}}}, noGoodCopy: category, transientTimeout: 10 * time.Second,
			rejecting: []int{0}, failing: []int{1}, isMostlyIdle: true,
		}
	}
	return cases
}

// TestMirrorScenarios runs every mirror fault with real processes under each source of trust.
func TestMirrorScenarios(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, mirrorChain)
	expectedDigest := mirrorCase{mirrors: []scenario.Mirror{{}}}.runScenario(t, source, scenario.TrustCheckpoints)
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	var group sync.WaitGroup
	for name, test := range listMirrorCases() {
		for _, trust := range trustModes {
			group.Go(func() {
				t.Run(name+"/"+trust, func(t *testing.T) {
					slots <- struct{}{}
					releaseSlot := sync.OnceFunc(func() { <-slots })
					defer releaseSlot()
					if test.isMostlyIdle {
						time.AfterFunc(2*time.Second, releaseSlot)
					}
					if actual := test.runScenario(t, source, trust); actual != expectedDigest {
						t.Errorf("content digest: expected %s, actual %s", expectedDigest, actual)
					}
				})
			})
		}
	}
	group.Wait()
}

// runScenario checks a run of c and returns its final content digest.
func (c mirrorCase) runScenario(t *testing.T, source *generatortest.Chain, trust string) chain.Hash {
	description := &scenario.Scenario{
		Chain: mirrorChain, Trust: trust, Mirrors: c.mirrors, Cluster: scenario.Cluster{Coordinators: 1, Stores: 1, Workers: 3},
		Expected: scenario.Expected{Outcome: scenario.OutcomeSynced},
	}
	if c.noGoodCopy != "" {
		description.NoGoodCopy, description.Expected.Outcome = []scenario.NoGoodCopy{{Category: c.noGoodCopy, At: 0.5}}, scenario.OutcomeHalted
	}
	var diagnostics lockedBuffer
	var status *protocol.Status
	directory := t.TempDir()
	report, err := runner.Run(t.Context(), runner.Options{
		Scenario: description, WorkDirectory: directory, ChainDirectory: source.Directory, Diagnostics: &diagnostics,
		Node: config.Node{TransientTimeout: c.transientTimeout}, RepairAfterHalt: true, SkipDataCheck: true,
		Inspect: func(ctx context.Context, nodeURL string) (err error) {
			status, err = getNodeStatus(ctx, nodeURL)
			return err
		},
	})
	coordinatorLog, _ := os.ReadFile(filepath.Join(directory, "node", "logs", "coordinator-0.log"))
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("expected no error or violation, actual %v and %+v\n%s\n%s", err, report, diagnostics.String(), coordinatorLog)
	}
	t.Logf("%s after %.1f s, with %.2f times the needed bytes", report.Outcome,
		report.SecondsToHalted+*cmp.Or(report.SecondsToSynced, new(0.0)), float64(report.MirrorBytesFetched)/float64(report.MirrorBytesNeeded))
	for _, kind := range c.expectedFaults {
		if !slices.ContainsFunc(report.FaultsFired, func(fault runner.FiredFault) bool { return fault.Action == string(kind) }) {
			t.Errorf("expected the fault %s, actual %+v", kind, report.FaultsFired)
		}
	}
	c.checkBlame(t, status)
	if c.noGoodCopy != "" {
		c.checkHalt(t, report, status)
	} else if bytes.Contains(coordinatorLog, []byte("state=halted")) {
		t.Errorf("expected no halt, actual\n%s", coordinatorLog)
	}
	return report.ComparedContentDigest
}

func getNodeStatus(ctx context.Context, nodeURL string) (*protocol.Status, error) {
	client, err := nodeclient.New(nodeURL, "")
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.GetStatus(ctx)
}

func (c mirrorCase) checkBlame(t *testing.T, status *protocol.Status) {
	for index, mirror := range status.Mirrors {
		if expected := slices.Contains(c.rejecting, index); expected != (len(mirror.RejectedFiles) > 0) {
			t.Errorf("mirror %d has rejected files: expected %t, actual %+v", index, expected, mirror)
		}
		path, _, _ := strings.Cut(mirror.LastError, ": ")
		if _, isFile := archive.ParsePath(path); slices.Contains(c.failing, index) && !isFile && path != archive.RootStatePath {
			t.Errorf("mirror %d: expected a transient error that names a file, actual %+v", index, mirror)
		}
	}
}

// checkHalt adds to the runner's checks of the watermark, the file and the resumption.
func (c mirrorCase) checkHalt(t *testing.T, report *runner.Report, status *protocol.Status) {
	if earliest := c.transientTimeout.Seconds(); report.SecondsToHalted < earliest || report.SecondsToHalted > earliest+maxHaltSeconds {
		t.Errorf("expected a halt after %.0f to %.0f s, actual %.1f s", earliest, earliest+maxHaltSeconds, report.SecondsToHalted)
	}
	checkpoint := mirrorChain.GetCheckpointAt(0.5)
	expectedTexts := []string{archive.GetCheckpointPath(archive.Category(c.noGoodCopy), checkpoint), fmt.Sprint(checkpoint.CheckpointRange())}
	for _, mirror := range status.Mirrors {
		expectedTexts = append(expectedTexts, mirror.URL+": ")
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(report.Halt, expected) {
			t.Errorf("expected %q in the halt message %q", expected, report.Halt)
		}
	}
}
