package cloning

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const testSize chain.SegmentSize = 128

type testPlanner struct {
	*Planner
	t      *testing.T
	now    time.Time
	stores []protocol.StoreInfo
	last   []Assignment
}

func newTestPlanner(t *testing.T, contentDigest chain.Anchor, anchored ...chain.Sequence) *testPlanner {
	p := &testPlanner{Planner: New(testSize, new(trust.Anchors), contentDigest, contentDigest.Ledger > 0), t: t, now: time.Unix(1000, 0)}
	for _, name := range []string{"a", "b"} {
		p.stores = append(p.stores, protocol.StoreInfo{Member: protocol.Member{Name: name}, Connected: true, Writable: true})
		p.ApplyReport(p.now, "worker-"+name, &protocol.CloneReport{Cores: 2})
	}
	p.addAnchors(anchored...)
	return p
}

func (p *testPlanner) addAnchors(ledgers ...chain.Sequence) {
	for _, ledger := range ledgers {
		if err := p.anchors.Add(chain.Anchor{Ledger: ledger, Hash: chain.Hash{1}}); err != nil {
			p.t.Fatal(err)
		}
	}
}

func (p *testPlanner) requirePlan(isActiveExpected bool, expected ...string) {
	p.t.Helper()
	assignments, isActive := p.Plan(p.now, p.stores, 0, p.anchors.GetHighest(), true)
	var actual []string
	for _, assignment := range assignments {
		actual = append(actual, assignment.Request.Range.String())
	}
	if p.last = assignments; isActive != isActiveExpected || !slices.Equal(expected, actual) {
		p.t.Fatalf("expected %v with isActive=%v, actual %v with %v", expected, isActiveExpected, actual, isActive)
	}
}

func (p *testPlanner) finish(assignment Assignment, result protocol.CloneResult) {
	result.Range = assignment.Request.Range
	if p.ApplyReport(p.now, assignment.Worker, &protocol.CloneReport{Cores: 2, Results: []protocol.CloneResult{result}}); result.IsStored {
		p.SetCoverage(testSize.Index(result.Range.First), result.Range.Last)
	}
}

var stored = protocol.CloneResult{IsStored: true}

func TestOnlyAnchoredLedgersOfTheSourceAreRequested(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 1000)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 330}}, nil)
	p.requirePlan(true)
	p.addAnchors(127, 255, 319, 383)
	p.requirePlan(true, "1..127", "128..255", "256..319")
	for _, assignment := range p.last {
		p.finish(assignment, stored)
	}
	p.requirePlan(false)
	p.SetCoverage(0, 0) // its only store has lost it
	p.requirePlan(true, "1..127")
	p.DisconnectWorker(p.last[0].Worker)
	p.requirePlan(true, "1..127")
	p.RejectRange(p.last[0].Request.Range)
	p.requirePlan(false)
}

func TestReplayWaitsForAnOutageOnlyUntilTheTimeout(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 255)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 255}}, nil)
	p.requirePlan(true, "1..127", "128..255")
	first := p.last[0]
	p.finish(first, protocol.CloneResult{IsTransient: true})
	p.finish(p.last[1], protocol.CloneResult{})
	p.requirePlan(true)
	p.now = p.now.Add(SourceTimeout + time.Second)
	p.requirePlan(false, "1..127", "128..255")
	if p.last[0].Worker == first.Worker {
		t.Errorf("expected the retry at another worker than %s", first.Worker)
	}
}

func TestTimeWithoutBytesBeforeAFailureCountsTowardTheTimeout(t *testing.T) {
	for fetchedBytes, isActive := range map[uint64]bool{0: false, 1: true} {
		p := newTestPlanner(t, chain.Anchor{}, 127)
		p.SetSources([]protocol.CloneSource{{URL: "source", End: 127}}, nil)
		p.requirePlan(true, "1..127")
		p.now = p.now.Add(SourceTimeout + time.Second)
		results := []protocol.CloneResult{{Range: p.last[0].Request.Range, IsTransient: true}}
		p.ApplyReport(p.now, p.last[0].Worker, &protocol.CloneReport{Cores: 2, Results: results, FetchedBytes: fetchedBytes})
		p.requirePlan(isActive)
	}
}

func TestFoundSegmentsAreTriedOnEachHolderAndThenFromTheSource(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127)
	p.SetSources([]protocol.CloneSource{{URL: "source", Name: "source", End: 127}}, nil)
	p.AddFound("a", []chain.Receipt{{Range: chain.Range{First: 1, Last: 127}}})
	p.AddFound("b", []chain.Receipt{{Range: chain.Range{First: 1, Last: 50}}, {Range: chain.Range{First: 51, Last: 127}}})
	var attempts []string
	for range 2 {
		p.requirePlan(true, "1..127")
		attempts = append(attempts, fmt.Sprint(p.last[0].Request.Sources[0].Store, " ", p.last[0].Request.Sources[0].Name))
		p.finish(p.last[0], protocol.CloneResult{})
	}
	p.requirePlan(true, "1..127")
	if slices.Sort(attempts); !slices.Equal(attempts, []string{"a data directory", "b data directory"}) || p.last[0].Request.Sources[0].Name != "source" {
		t.Errorf("expected both directories and then the source, actual %v and %+v", attempts, p.last)
	}
}

func TestLargestObjectsComeFirstAndGoToDifferentWorkers(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 2175, 6271, 8319, 24703, 32895, 98431)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 98431}}, nil)
	p.requirePlan(true, "98304..98431", "32768..32895", "6144..6271", "2048..2175", "1..127")
	if p.last[0].Worker == p.last[1].Worker {
		t.Errorf("expected the two buckets of level 8 on different workers, actual %+v", p.last[:2])
	}
	p.finish(p.last[0], stored)
	p.requirePlan(true, "24576..24703")
}

func TestRequestsOfAStalledWorkerGoToAnotherAndANewLeaderAdoptsThem(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 127}}, nil)
	report := &protocol.CloneReport{Cores: 2, Running: []chain.Range{{First: 1, Last: 127}}}
	for _, isAdvancing := range []bool{true, true, false} {
		if p.now = p.now.Add(stallTimeout + time.Second); isAdvancing {
			report.Activity++
		}
		p.ApplyReport(p.now, "worker-a", report)
		p.ApplyReport(p.now, "worker-b", &protocol.CloneReport{Cores: 2})
		if isAdvancing {
			p.requirePlan(true)
		}
	}
	if p.requirePlan(true, "1..127"); p.last[0].Worker != "worker-b" {
		t.Errorf("expected worker-b, actual %s", p.last[0].Worker)
	}
}

func TestRangeWaitsForTheAnchorsOfItsHistory(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 255)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 255}}, nil)
	p.requirePlan(true, "128..255")
	p.finish(p.last[0], protocol.CloneResult{NeedsAnchors: true})
	p.requirePlan(true)
	p.SetCoverage(0, 127) // The node's own segments need no anchor.
	p.requirePlan(true, "128..255")
}

func TestRequestsOfAWorkerGrowWithItsSuccesses(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 255, 383, 511, 639, 767)
	p.DisconnectWorker("worker-b")
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 767}}, nil)
	p.requirePlan(true, "1..127", "128..255", "256..383")
	p.finish(p.last[0], stored)
	p.requirePlan(true, "384..511", "512..639")
}

// testDigests holds the running digests of the checkpoints 63 to 319.
var testDigests = []chain.Hash{{1}, {2}, {3}, {4}, {5}}

func computeDigests(ledger chain.Sequence) ContentDigests {
	return extendDigests(nil, testDigests[:ledger.CheckpointIndex()+1], ledger)
}

func TestOnlyLedgersWithAProvenDigestAreRequested(t *testing.T) {
	p := newTestPlanner(t, computeDigests(200).End, 127, 191, 255, 383)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 383}}, nil)
	p.requirePlan(false)
	p.SetDigests(testDigests[:4])
	p.requirePlan(true, "1..127", "128..191")
	expected := []chain.Anchor{computeDigests(191).End}
	if request := p.last[1].Request; !slices.Equal(request.Digests, expected) || request.PreviousDigest != computeDigests(127).End.Hash {
		t.Errorf("expected the digests %v after that of ledger 127, actual %+v", expected, request)
	}
	p.finish(p.last[0], stored)
	p.finish(p.last[1], protocol.CloneResult{NeedsReplay: true})
	p.requirePlan(false)
}

func TestRepairHasTheStitchedDigests(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 200, 255, 383)
	p.hasMeta = true
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 383}}, nil)
	p.requirePlan(false)
	p.SetStitched(computeDigests(200))
	p.SetCoverage(0, 127)
	p.requirePlan(true, "128..200")
	if expected, actual := []chain.Anchor{computeDigests(200).End}, p.last[0].Request.Digests; !slices.Equal(expected, actual) {
		t.Errorf("digests of the request: expected %v, actual %v", expected, actual)
	}
	expected := map[chain.Sequence]chain.Hash{127: computeDigests(127).End.Hash, 191: computeDigests(191).End.Hash, 200: computeDigests(200).End.Hash}
	if actual := p.SelectInputDigests(chain.Range{First: 128}); actual.Last != 200 || !maps.Equal(expected, actual.ByLedger) {
		t.Errorf("digests of a lease: expected %v up to ledger 200, actual %+v", expected, actual)
	}
}

func TestFoundSegmentsContinueTheStitchedDigestsToALedgerWithinACheckpoint(t *testing.T) {
	p := newTestPlanner(t, computeDigests(200).End, 127, 200)
	p.SetCoverage(0, 127)
	p.AddFound("a", []chain.Receipt{{Range: chain.Range{First: 128, Last: 255}, CheckpointDigests: []chain.Hash{testDigests[2], {9}}}})
	if !p.NeedsFoundDigest(p.stores) {
		t.Fatal("expected a request for the running digest of ledger 200")
	}
	if p.AddFoundDigest(testDigests[3]); p.CheckFoundDigests() == nil {
		t.Fatal("expected an error while the first segment is neither found nor stitched")
	}
	p.requirePlan(false)
	p.SetStitched(computeDigests(127))
	if err := p.CheckFoundDigests(); err != nil {
		t.Fatal(err)
	}
	p.requirePlan(true, "128..200")
}

func TestReplayWaitsForADisconnectedHolderOnlyUntilTheTimeout(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127)
	p.AddFound("a", []chain.Receipt{{Range: chain.Range{First: 1, Last: 127}}})
	if p.DisconnectStore("b"); p.AwaitsHolder(p.now) {
		t.Error("expected no wait for a store without found segments")
	}
	if p.DisconnectStore("a"); !p.AwaitsHolder(p.now) || p.AwaitsHolder(p.now.Add(SourceTimeout)) {
		t.Errorf("expected a wait of %s", SourceTimeout)
	}
}

func TestReplayDoesNotPreferARejectedFoundSegment(t *testing.T) {
	const size chain.SegmentSize = 64
	p := New(size, new(trust.Anchors), chain.Anchor{}, true)
	p.AddFound("store", []chain.Receipt{{Range: size.Range(0)}, {Range: size.Range(1)}})
	p.RejectRange(size.Range(1))
	for index, expected := range []chain.Sequence{127, 0} {
		if actual := p.ListInputSources(size.Range(index))[0].End; actual != expected {
			t.Errorf("end of the source for %s: expected %d, actual %d", size.Range(index), expected, actual)
		}
	}
}

func TestOnlyTheLowestFailedRangePollsForARepair(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 255)
	p.SetSources([]protocol.CloneSource{{URL: "source", End: 255}}, nil)
	for attemptIndex := range 4 {
		p.now = p.now.Add(maxRetryDelay)
		p.ApplyReport(p.now, "worker-a", &protocol.CloneReport{Cores: 2})
		p.requirePlan(attemptIndex == 0, "1..127", "128..255")
		for _, assignment := range p.last {
			p.finish(assignment, protocol.CloneResult{})
		}
	}
	for _, result := range []protocol.CloneResult{{}, stored} {
		p.requirePlan(false)
		p.now = p.now.Add(2 * time.Second)
		p.requirePlan(false, "1..127")
		p.finish(p.last[0], result)
	}
	p.requirePlan(false, "128..255")
}

// A follower starts at the first ledger of the unfinished segment.
func TestSourcesAreKeptWhileTheyHaveLedgersOfTheUnfinishedSegment(t *testing.T) {
	for stitched, expected := range map[chain.Sequence]chain.Sequence{100: 200, 200: 200, 201: 200, 254: 200, 255: 0} {
		p := newTestPlanner(t, chain.Anchor{})
		p.SetSources([]protocol.CloneSource{{URL: "file:///backup", End: 200}}, nil)
		if p.ReleaseSources(stitched, false); p.GetInputEnd() != expected {
			t.Errorf("stitched ledger %d: expected the input to end at %d, actual %d", stitched, expected, p.GetInputEnd())
		}
		if p.ReleaseSources(stitched, true); (p.GetInputEnd() > 0) != (stitched <= 200) {
			t.Errorf("stitched ledger %d, with another mirror: expected a source only until a later ledger is stitched, actual end %d", stitched, p.GetInputEnd())
		}
	}
}
