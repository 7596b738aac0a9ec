package scheduler

import (
	"fmt"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A shallow chunk without the anchors of its deep buckets would load a whole snapshot.
func TestShallowChunkStartsOnlyAfterTheWalksBelowIt(t *testing.T) {
	const workerCount = 16
	for slowIndex := range workerCount {
		h := newHarness(255_999, workerCount, 255_999)
		h.remoteLevel = 5
		h.failOver()
		slowWorker := h.workers[fmt.Sprintf("worker-%02d", slowIndex)]
		startTime := h.now
		var first chain.Sequence
		h.runUntil(time.Minute, func() bool {
			slowWorker.isTrickling = h.now.Sub(startTime) < 10*time.Second
			for l := range h.iterateLeases(protocol.LeaseReplay) {
				first = max(first, l.Range.First)
			}
			return first > 0
		})
		if anchored := h.anchors.GetAnchoredThrough(chain.Range{First: 1, Last: h.target}); first == 0 || anchored < first-1 {
			t.Fatalf("slow worker %d: a chunk starts at ledger %d, but the anchors end at %d", slowIndex, first, anchored)
		}
	}
}
