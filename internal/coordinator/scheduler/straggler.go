package scheduler

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// A lease is a straggler once its next result has taken stragglerFactor times as long as
	// another worker would need, and at least minStragglerTime. Each copy multiplies that time by the factor.
	stragglerFactor  = 4
	minStragglerTime = 3 * stallTimeout
	// walkSecondsPerFile is the expected time of a header walk for each file.
	walkSecondsPerFile = 0.01
)

// markStragglers offers the work of leases that advance too slowly to the workers that have nothing else to do, lowest first.
func (s *Scheduler) markStragglers(now time.Time) {
	idle := s.listIdleWorkers(now)
	for _, kind := range []protocol.LeaseKind{protocol.LeaseWalk, protocol.LeaseReplay} {
		if len(idle) == 0 {
			return
		}
		leases := slices.SortedFunc(s.iterateLeases(kind), func(a, b *lease) int { return cmp.Compare(a.Uploaded, b.Uploaded) })
		for _, l := range leases {
			timeoutSeconds, elapsedSeconds := max(minStragglerTime.Seconds(), stragglerFactor*s.estimateCopySeconds(l)), now.Sub(l.resultTime).Seconds()
			if elapsedSeconds <= timeoutSeconds || l.isStraggler || l.Loading && kind == protocol.LeaseReplay && !s.isFetchingSnapshot(l) {
				continue
			}
			var owners []*worker
			for _, other := range leases {
				if other == l || other.Uploaded < l.Range.Last && l.Uploaded < other.Range.Last {
					if owners = append(owners, other.worker); other.isStraggler {
						timeoutSeconds *= stragglerFactor
					}
				}
			}
			index := slices.IndexFunc(idle, func(w *worker) bool { return !slices.Contains(owners, w) })
			// A lease that has a copy because it paused must not displace that copy with its next byte.
			if hasCopy := l.isStalled(now) && len(owners) > 1; hasCopy {
				l.isStraggler = true
			} else if index >= 0 && elapsedSeconds > timeoutSeconds {
				l.isStraggler, idle = true, slices.Delete(idle, index, index+1)
			}
		}
	}
}

// estimateCopySeconds returns the time that another worker needs for the next result of l: its walk, or its next segment.
func (s *Scheduler) estimateCopySeconds(l *lease) float64 {
	if l.Kind == protocol.LeaseWalk {
		return walkSecondsPerFile * float64(l.Range.Count()) / chain.CheckpointLedgers
	}
	index := s.size.Index(l.Uploaded + 1)
	return s.getLoadSeconds(index) + s.estimate.GetWork(s.size.Range(index))/s.workRate
}

// isFetchingSnapshot reports whether the worker of l has received a part of the expected bytes of its snapshot.
// Otherwise its link does not explain a long load, which would take as long elsewhere.
func (s *Scheduler) isFetchingSnapshot(l *lease) bool {
	receivedBytes := float64(l.worker.fetchedBytes) - float64(l.startFetchedBytes)
	return receivedBytes > 0 && receivedBytes < s.getLoadBytes(s.size.Index(l.Range.First))
}
