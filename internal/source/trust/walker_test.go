package trust

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const forkLedger = 3000

func newAnchor(ledger chain.Sequence, forked bool) chain.Anchor {
	anchor := chain.Anchor{Ledger: ledger, Hash: chain.Hash{1, byte(ledger), byte(ledger >> 8)}}
	if forked && ledger >= forkLedger {
		anchor.Hash[0] = 2
	}
	return anchor
}

// runWalk answers from a forked mirror unless the walk has an anchor or avoids it.
func runWalk(walk Walk) *protocol.LeaseResult {
	forked := len(walk.Anchors) == 0 && !slices.Contains(walk.AvoidMirrors, "fork")
	result := &protocol.WalkResult{First: walk.Range.First, PreviousHash: newAnchor(walk.Range.First-1, forked).Hash}
	if forked {
		result.Mirrors = []string{"fork"}
	}
	for ledger := walk.Range.First; ledger <= walk.Range.Last; ledger = ledger.Checkpoint() + 1 {
		result.Hashes = append(result.Hashes, newAnchor(min(ledger.Checkpoint(), walk.Range.Last), forked))
	}
	return &protocol.LeaseResult{LeaseProgress: protocol.LeaseProgress{Range: walk.Range}, Outcome: protocol.OutcomeDone, Walk: result}
}

func runWalks(walker *Walker) (roundCount int, err error) {
	for ; ; roundCount++ {
		walks := walker.PlanWalks(time.Time{}, 0, nil, 8, 8)
		if len(walks) == 0 {
			return roundCount, nil
		}
		for _, walk := range slices.Backward(walks) {
			if err := walker.ApplyResult(time.Time{}, runWalk(walk)); err != nil {
				return roundCount, err
			}
		}
	}
}

func TestForkIsRefutedAndWalkedAgainInParallel(t *testing.T) {
	anchors := new(Anchors)
	if err := anchors.Add(newAnchor(20_000, false)); err != nil {
		t.Fatal(err)
	}
	if roundCount, err := runWalks(NewWalker(anchors)); err != nil || roundCount != 2 {
		t.Fatalf("expected 2 rounds, actual %d, error %v", roundCount, err)
	}
	list := anchors.List(chain.Range{First: 1, Last: 20_000})
	if len(list) != 20_000/64+1 {
		t.Fatalf("expected an anchor for each checkpoint and the target, actual %d", len(list))
	}
	for _, actual := range list {
		if expected := newAnchor(actual.Ledger, false); actual != expected {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	}
}

func TestWalkStartsAtTheLowestAnchorOfACheckpoint(t *testing.T) {
	anchors, trusted := new(Anchors), newAnchor(4080, false)
	if err := anchors.Add(trusted, newAnchor(4090, true), newAnchor(4095, true)); err != nil {
		t.Fatal(err)
	}
	if walk := NewWalker(anchors).PlanWalks(time.Time{}, 0, nil, 1, 1)[0]; walk.Range.Last != trusted.Ledger || !slices.Equal(walk.Anchors, []chain.Anchor{trusted}) {
		t.Errorf("expected a walk from %v, actual %+v", trusted, walk)
	}
}

func TestContradictingAnchorsAreNotAdded(t *testing.T) {
	anchors := new(Anchors)
	err := errors.Join(anchors.Add(newAnchor(6399, false)), anchors.Add(newAnchor(20_000, true), newAnchor(6399, true)))
	if conflict, ok := errors.AsType[*ConflictError](err); !ok || conflict.Ledger != 6399 || anchors.GetHighest() != 6399 {
		t.Fatalf("expected a conflict at ledger 6399 and no new anchor, actual %v and ledger %d", err, anchors.GetHighest())
	}
}

func TestLedgerAboveTheLimitIsRefused(t *testing.T) {
	if err := new(Anchors).Add(newAnchor(MaxLedger+63, false)); err == nil {
		t.Fatal("expected an error")
	}
}

func TestFailureOnAForkIsNotListed(t *testing.T) {
	anchors := new(Anchors)
	if err := anchors.Add(newAnchor(6399, false), newAnchor(20_000, false)); err != nil {
		t.Fatal(err)
	}
	walker, result := NewWalker(anchors), runWalk(Walk{Range: chain.Range{First: 6400, Last: 7039}})
	result.Outcome, result.File = protocol.OutcomeNoGoodCopy, &protocol.FileFailure{}
	if err := walker.ApplyResult(time.Time{}, result); err != nil || len(walker.ListFailures()) > 0 {
		t.Fatalf("expected no failure, actual %v, error %v", walker.ListFailures(), err)
	}
}
