package coordinator

import (
	"fmt"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/wait"
)

// A leader that lacks stores or workers cannot tell whether they are down or reach only another coordinator.
// So it resigns, which interrupts status briefly, and waits four times as long before each further resignation.
const maxResignationDelay = 10 * time.Minute

// checkReachability returns an error that ends the term if another coordinator should try to lead.
func (l *leader) checkReachability(now time.Time) error {
	shortage := l.describeShortage()
	if shortage == "" && l.workers.IsScheduling {
		l.resignationCount = 0
	}
	if status, _ := l.member.GetStatus(); shortage == "" || len(status.Coordinators) <= 1 {
		l.shortageTime = time.Time{}
		return nil
	}
	if l.shortageTime.IsZero() {
		l.shortageTime = now
	}
	delay := wait.ComputeBackoff(timers.FailoverDelay, maxResignationDelay, 2*l.resignationCount+1)
	if now.Sub(l.shortageTime) < delay {
		return nil
	}
	l.resignationCount++
	return fmt.Errorf("%s for %v, so another coordinator may lead", shortage, delay)
}

// describeShortage returns which absent processes keep the watermark from advancing, or "".
func (l *leader) describeShortage() string {
	connectedCount, memberCount := l.stores.CountConnected(), l.stores.CountMembers()
	// An absent store matters if new segments cannot get their replicas, or if it may hold the only copies of stitched ones.
	// Once it is lost, this leader replays those, and a resignation would only interrupt that.
	lacksReplicas := connectedCount < min(l.nodeSettings.Replicas, memberCount)
	awaitsCopies := !l.prefix.IsAvailable() && l.stores.CountAwaited() > 0
	if lacksReplicas || awaitsCopies {
		return fmt.Sprintf("only %d of the %d stores have reached this leader", connectedCount, memberCount)
	}
	needsWorker := l.network != nil || l.condition.HasWork
	if needsWorker && l.workers.CountConnected() == 0 {
		return "no worker has reached this leader"
	}
	return ""
}
