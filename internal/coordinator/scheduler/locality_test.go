package scheduler

import (
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

func TestChooseWorkerPrefersTheNearestCachedSnapshot(t *testing.T) {
	s := &Scheduler{size: 256}
	follower := &worker{cachedLedger: 25_599, leases: []*lease{{}}}
	idle := []*worker{{cachedLedger: 255}, {cachedLedger: 30_719}, {cachedLedger: 900_095}, follower}
	for index, expected := range map[int]int{2: 0, 100: 1, 3000: 2} {
		if actual := s.chooseWorker(time.Time{}, idle, index); actual != expected {
			t.Errorf("range %d: expected worker %d, actual %d", index, expected, actual)
		}
	}
}

func TestDivideWorkFollowsTheLoad(t *testing.T) {
	estimate := NewEstimate([]LoadSample{{Ledger: 6399}, {Ledger: 12_799, Operations: 1e9}})
	expected := []chain.Sequence{7999, 9599, 11_199}
	if actual := estimate.DivideWork(12_799, 4); !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
