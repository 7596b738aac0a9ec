package runner

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestOnlyALostLeaseCountsAsReassigned(t *testing.T) {
	ledgers := chain.Range{First: 1, Last: 63}
	newStatus := func(workerName string) *protocol.Status {
		return &protocol.Status{
			Identity: protocol.Identity{SegmentSize: 64},
			Workers:  []protocol.WorkerStatus{{Name: workerName, Leases: []protocol.LeaseStatus{{Kind: protocol.LeaseReplay, Range: ledgers}}}},
		}
	}
	for nextHolder, expected := range map[string]bool{"target": false, "other": true} {
		fault := &plannedFault{
			before: newStatus("target"), firedAt: time.Now().Add(-time.Minute), returnedAt: time.Now().Add(-time.Minute),
			report: FiredFault{Targets: []string{"target"}, ProcessFaultResult: &ProcessFaultResult{}},
		}
		fault.measureRecovery(newStatus(nextHolder))
		fault.measureRecovery(newStatus("other"))
		if actual := fault.report.ReassignmentSeconds > 0; actual != expected {
			t.Errorf("lease held by %s counts as reassigned: expected %t, actual %t", nextHolder, expected, actual)
		}
	}
}

func TestCopyOfDisksOutdatesOnlyANewStatus(t *testing.T) {
	invokedAt := time.Unix(100, 0)
	before, after := invokedAt.Add(-time.Second), invokedAt.Add(time.Second)
	for name, test := range map[string]struct {
		injector injector
		expected bool
	}{
		"new status":                   {injector{lastEventAt: before, lastCopyAt: before}, false},
		"new status before a copy":     {injector{lastEventAt: before, lastCopyAt: after}, true},
		"new status before a fault":    {injector{lastEventAt: after, lastCopyAt: before}, true},
		"reapplied status after copy":  {injector{lastEventAt: before, lastCopyAt: after, arrivals: &segmentArrivals{}}, false},
		"reapplied status after fault": {injector{lastEventAt: after, lastCopyAt: before, arrivals: &segmentArrivals{}}, true},
	} {
		if actual := test.injector.isOutdated(invokedAt); actual != test.expected {
			t.Errorf("%s: isOutdated: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
