package scheduler

import (
	"os"
	"time"

	"ledgersync/internal/protocol"
)

// shouldSpeculate replaces splits by speculative copies.
var shouldSpeculate = os.Getenv("EXPERIMENT_SPECULATE") != ""

// assignCopies gives each idle worker a copy of the rest of the lease that would
// finish last, among those without a copy that an average worker could overtake.
// reviseLeases cancels the slower of the two once the range is committed.
func (s *Scheduler) assignCopies(now time.Time, idle []*worker) {
	for _, w := range idle {
		var slowest *lease
		var slowestSeconds float64
		for l := range s.iterateLeases(protocol.LeaseReplay) {
			work := s.estimate.GetWork(l.getRemaining())
			if l.hasCopy || l.rate == 0 || s.size.Index(l.Replayed+1) >= s.size.Index(l.Range.Last) {
				continue
			}
			if seconds := work / l.rate; seconds > slowestSeconds && seconds > work/s.workRate+s.loadSeconds {
				slowest, slowestSeconds = l, seconds
			}
		}
		if slowest == nil {
			return
		}
		s.startChunk(now, w, run{first: s.size.Index(slowest.Replayed+1) + 1, last: s.size.Index(slowest.Range.Last)})
		slowest.hasCopy, w.leases[len(w.leases)-1].hasCopy = true, true
	}
}
