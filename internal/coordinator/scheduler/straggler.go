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
	// sharedLimitFactor multiplies that time while the sources seem to limit every worker, since a copy then only takes bandwidth.
	sharedLimitFactor = 16
	// walkSecondsPerFile is the expected time of a header walk for each file.
	walkSecondsPerFile = 0.01
)

// segmentTiming is whether the last segment of a worker's chunks was overdue. It is 0 before the first.
type segmentTiming uint8

const (
	timingOnTime segmentTiming = iota + 1
	timingOverdue
)

func (s *Scheduler) getStragglerSeconds(l *lease) float64 {
	return max(minStragglerTime.Seconds(), stragglerFactor*s.estimateCopySeconds(l))
}

func (s *Scheduler) isOverdueChunk(now time.Time, l *lease) bool {
	return l.Kind == protocol.LeaseReplay && now.Sub(l.resultTime).Seconds() > s.getStragglerSeconds(l)
}

func (s *Scheduler) recordSegmentTiming(now time.Time, l *lease) {
	if s.isOverdueChunk(now, l) {
		l.worker.segmentTiming = timingOverdue
	} else if l.Kind == protocol.LeaseReplay {
		l.worker.segmentTiming = timingOnTime
	}
}

// isLimitShared reports whether the segments of several workers are overdue, and those of none are on time.
func (s *Scheduler) isLimitShared(now time.Time) bool {
	overdueCount := 0
	for _, w := range s.workers {
		switch {
		case !w.connected:
		case w.segmentTiming == timingOverdue || slices.ContainsFunc(w.leases, func(l *lease) bool { return s.isOverdueChunk(now, l) }):
			overdueCount++
		case w.segmentTiming == timingOnTime:
			return false
		}
	}
	return overdueCount > 1
}

// markStragglers offers the work of leases that advance too slowly to the workers that have nothing else to do, lowest first.
func (s *Scheduler) markStragglers(now time.Time) {
	idle := s.listIdleWorkers(now)
	for _, kind := range []protocol.LeaseKind{protocol.LeaseWalk, protocol.LeaseReplay} {
		if len(idle) == 0 {
			return
		}
		leases := slices.SortedFunc(s.iterateLeases(kind), func(a, b *lease) int { return cmp.Compare(a.Uploaded, b.Uploaded) })
		isLimitShared := kind == protocol.LeaseReplay && s.isLimitShared(now)
		for _, l := range leases {
			timeoutSeconds, elapsedSeconds := s.getStragglerSeconds(l), now.Sub(l.resultTime).Seconds()
			if elapsedSeconds <= timeoutSeconds || l.isStraggler {
				continue
			}
			if l.Loading && kind == protocol.LeaseReplay && !s.isFetchingSnapshot(l) {
				continue
			}
			if isLimitShared {
				timeoutSeconds *= sharedLimitFactor
			}
			var owners []*worker
			for _, other := range leases {
				isOverlapping := other.Uploaded < l.Range.Last && l.Uploaded < other.Range.Last
				if other == l || isOverlapping {
					owners = append(owners, other.worker)
					if other.isStraggler {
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
