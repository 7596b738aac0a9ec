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
	if p.ApplyResult(p.now, assignment.Store, &result); len(result.Segments) > 0 {
		p.SetCoverage(testSize.Index(result.Range.First), result.Range.Last)
	}
}

var stored = protocol.CloneResult{Segments: []chain.Range{{}}}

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
	p.DisconnectStore(p.last[0].Store)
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
	if p.last[0].Store == first.Store {
		t.Errorf("expected the retry at another store than %s", first.Store)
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
		attempts = append(attempts, fmt.Sprint(p.last[0].Store, " ", p.last[0].Request.Sources[0].Name))
		p.finish(p.last[0], protocol.CloneResult{})
	}
	p.requirePlan(true, "1..127")
	if slices.Sort(attempts); !slices.Equal(attempts, []string{"a data directory", "b data directory"}) || p.last[0].Request.Sources[0].Name != "source" {
		t.Errorf("expected both directories and then the source, actual %v and %+v", attempts, p.last)
	}
}

func TestRangesWithDeepSpillsAreRequestedFirst(t *testing.T) {
	p := newTestPlanner(t, chain.Anchor{}, 127, 8191, 8319, 16511)
	p.SetSources([]protocol.CloneSource{{URL: "source"}}, 16511)
	p.requirePlan(true, "16384..16511", "8192..8319", "1..127", "8064..8191")
}
