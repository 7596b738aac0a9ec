package cloning

import (
	"fmt"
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
	p := &testPlanner{Planner: New(testSize, new(trust.Anchors), contentDigest), t: t, now: time.Unix(1000, 0)}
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
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 330)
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
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 255)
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

func TestNothingIsRequestedBeforeTheDigestsAreProven(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{Ledger: 200, Hash: chain.Hash{1}}, 127, 255, 383)
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 383)
	p.requirePlan(false)
	p.SetDigests([]chain.Hash{{1}, {2}, {3}, {4}})
	p.requirePlan(true, "1..127", "128..255", "256..383")
	expected := []chain.Anchor{{Ledger: 191, Hash: chain.Hash{3}}, {Ledger: 200, Hash: chain.Hash{4}}}
	if !slices.Equal(p.last[1].Request.Digests, expected) || len(p.last[2].Request.Digests) > 0 {
		t.Errorf("expected the digests %v and none, actual %+v", expected, p.last)
	}
}

func TestFoundSegmentsAreTriedOnEachHolderAndThenFromTheSource(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127)
	p.SetSources([]protocol.CloneSource{{URL: "source", Name: "source"}}, 127)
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
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 98431)
	p.requirePlan(true, "98304..98431", "32768..32895", "6144..6271", "2048..2175", "1..127")
	if p.last[0].Worker == p.last[1].Worker {
		t.Errorf("expected the two buckets of level 8 on different workers, actual %+v", p.last[:2])
	}
	p.finish(p.last[0], stored)
	p.requirePlan(true, "24576..24703")
}

func TestRequestsOfAStalledWorkerGoToAnotherAndANewLeaderAdoptsThem(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127)
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 127)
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
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 255)
	p.requirePlan(true, "128..255")
	p.finish(p.last[0], protocol.CloneResult{NeedsAnchors: true})
	p.requirePlan(true)
	p.SetCoverage(0, 127) // The node's own segments need no anchor.
	p.requirePlan(true, "128..255")
}

func TestRequestsOfAWorkerGrowWithItsSuccesses(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 255, 383, 511, 639, 767)
	p.DisconnectWorker("worker-b")
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 767)
	p.requirePlan(true, "1..127", "128..255", "256..383")
	p.finish(p.last[0], stored)
	p.requirePlan(true, "384..511", "512..639")
}
