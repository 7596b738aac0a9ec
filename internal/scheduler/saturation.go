package scheduler

import (
	"math"
	"time"

	"ledgersync/internal/protocol"
)

const (
	// mirrorWaitWindow is the time constant of lease.mirrorWaitShare.
	mirrorWaitWindow = 4 * time.Second
	// The mirrors count as saturated while minWaitingWorkers, and one worker in
	// waitingWorkerRatio, mostly wait for them. If the limit is in fact per worker, that many stay busy.
	minWaitingWorkers  = 4
	waitingWorkerRatio = 6
)

func (l *lease) recordMirrorWait(now time.Time, isWaiting bool) {
	sample := 0.0
	if isWaiting {
		sample = 1
	}
	l.mirrorWaitShare += (sample - l.mirrorWaitShare) * (1 - math.Exp(-now.Sub(l.reportTime).Seconds()/mirrorWaitWindow.Seconds()))
	l.reportTime = now
}

// areMirrorsSaturated reports whether a split would only add a snapshot to
// the bytes that the mirrors are too slow to send. See journal/mirror-bound.md.
func (s *Scheduler) areMirrorsSaturated(now time.Time) bool {
	waitingCount := 0
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if l.mirrorWaitShare > 0.5 && !l.isStalled(now) {
			waitingCount++
		}
	}
	return waitingCount >= max(minWaitingWorkers, len(s.workers)/waitingWorkerRatio)
}
