package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestEndOfHistoryMustCoverEveryLedgerThatTheNodeKnew(t *testing.T) {
	newStatus := func(second time.Duration, epoch uint64, watermark, target chain.Sequence) *Operation {
		return &Operation{
			Invoked: second * time.Second, Returned: (second + 1) * time.Second, AtMost: watermark, Target: &LeaderTarget{epoch, target},
		}
	}
	newEnd := func(second time.Duration, atMost chain.Sequence) *Operation {
		return &Operation{Invoked: second * time.Second, Returned: (second + 2) * time.Second, AtMost: atMost, EndsHistory: true}
	}
	// Ledger 101 closes at second 1, and so on up to ledger 150.
	closeTimes := CloseTimes{InitialTip: 100, GetCloseTime: func(sequence chain.Sequence) (time.Time, bool) {
		return clockStart.Add(time.Duration(sequence-100) * time.Second), sequence <= 150
	}}
	later := newStatus(7, 1, 107, 107)
	for name, test := range map[string]struct {
		history              []*Operation
		syncsOnlyCheckpoints bool
		isFalse              bool
	}{
		"below the initial tip":         {history: []*Operation{newEnd(0, 99)}, isFalse: true},
		"next ledger is 15 s old":       {history: []*Operation{newEnd(16, 100)}},
		"next ledger is 16 s old":       {history: []*Operation{newEnd(17, 100)}, isFalse: true},
		"next checkpoint is 15 s old":   {history: []*Operation{newEnd(42, 100)}, syncsOnlyCheckpoints: true},
		"next checkpoint is 16 s old":   {history: []*Operation{newEnd(43, 100)}, syncsOnlyCheckpoints: true, isFalse: true},
		"network has stopped":           {history: []*Operation{newEnd(500, 150)}},
		"no bound":                      {history: []*Operation{newEnd(17, unbounded)}},
		"bound by a later status":       {history: []*Operation{newEnd(17, unbounded), newStatus(20, 1, 100, 100)}, isFalse: true},
		"no bound by a concurrent one":  {history: []*Operation{newEnd(17, unbounded), newStatus(18, 1, 100, 100)}},
		"below an earlier target":       {history: []*Operation{newStatus(2, 1, 101, 102), newEnd(4, 101), later}, isFalse: true},
		"at an earlier target":          {history: []*Operation{newStatus(2, 1, 101, 102), newEnd(4, 102), later}},
		"below a concurrent target":     {history: []*Operation{newStatus(4, 1, 101, 102), newEnd(4, 101), later}},
		"below another leader's target": {history: []*Operation{newStatus(2, 1, 101, 102), newEnd(4, 101), newStatus(7, 2, 107, 107)}},
	} {
		closeTimes.SyncsOnlyCheckpoints = test.syncsOnlyCheckpoints
		var violations violationList
		validateHistoryEnds(test.history, closeTimes, &violations)
		require.Equal(t, test.isFalse, violations.counts[ViolationFalseEnd] == 1, "%s: %v", name, violations.violations)
	}
}
