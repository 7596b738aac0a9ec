package scheduler

import (
	"math"
	"testing"
	"time"
)

func TestBacklogCountsSegmentsBehindASlowUploadOnce(t *testing.T) {
	h := newHarness(51_199, 1)
	h.workers["worker-00"].hasHungUploads = true
	h.runFor(5*time.Second, 0)
	replayed := h.workers["worker-00"].leases[0].Replayed
	expected := ledgerWork * float64(h.target-replayed)
	for index := range testSize.Index(replayed) {
		if index > 0 { // The first segment is still uploading.
			h.SetCoverage(index, testSize.Range(index).Last, true)
		}
		backlog := h.MeasureBacklog(h.now, Estimate{}, h.target)
		if len(backlog.Chunks) != 1 || backlog.IdleSlotCount != 0 || math.Abs(backlog.Work-expected)+math.Abs(backlog.Chunks[0].Work-expected) > 0.01 ||
			math.Abs(backlog.Chunks[0].SegmentWork-ledgerWork*float64(testSize)) > 0.01 {
			t.Fatalf("%d segments committed: expected one chunk with work %v, actual %+v", index, expected, backlog)
		}
	}
	if replayed < 1000 {
		t.Fatalf("expected at least 1000 replayed ledgers, actual %d", replayed)
	}
}
