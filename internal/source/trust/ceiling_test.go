package trust

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

func TestNoUnanchoredWalkStartsAboveTheCeiling(t *testing.T) {
	anchors := new(Anchors)
	if err := anchors.Add(chain.Anchor{Ledger: 64_000 - 1, Hash: chain.Hash{1}}); err != nil {
		t.Fatal(err)
	}
	for allowsAnchored, expected := range map[bool][]chain.Sequence{false: {1023}, true: {64_000 - 1, 1023}} {
		walker := NewWalker(anchors)
		walker.SetCeiling(1050, allowsAnchored)
		var actual []chain.Sequence
		for _, walk := range walker.PlanWalks(time.Time{}, 0, nil, 100, 100) {
			actual = append(actual, walk.Range.Last)
		}
		if !slices.Equal(expected, actual) {
			t.Errorf("last ledgers of the walks with allowsAnchored=%v: expected %v, actual %v", allowsAnchored, expected, actual)
		}
	}
}
