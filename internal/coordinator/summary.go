package coordinator

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/replication"
	"ledgersync/internal/wire/protocol"
)

const (
	// summaryInterval limits how often the summary is saved while the node works. After an event it is saved
	// within a heartbeat, and after a halt at once.
	summaryInterval = 20 * protocol.HeartbeatInterval
	// maxAbsentStats bounds the statistics of workers without a session. A worker's default name changes with each start.
	maxAbsentStats = 2048
	workerPrefix   = "worker "
	storePrefix    = "store "
)

// summaryState tracks the members' copies of the summary.
type summaryState struct {
	// restored is what the earlier leaderships have saved, and saved the last summary of this one.
	restored, saved replication.Summary
	// lostLeases is replaced, never modified.
	lostLeases []protocol.LostLease

	checkTime     time.Time
	checkedEvents summaryEvents
}

// summaryEvents changes with each event that the summary should have at once.
type summaryEvents struct {
	state                           protocol.NodeState
	halt                            savedHalt
	lostLeaseCount, problemRevision int
}

// RestoreSummary implements replication.Restorer.
func (l *leader) RestoreSummary(summary replication.Summary) {
	l.summary.restored = summary
	l.summary.lostLeases = summary.Counters.LostLeases
	l.mirrorUse.restoreStats(summary.Counters.Mirrors, summary.Counters.LastStats)
	if l.isFirstOfProcess {
		l.mirrorUse.forgetProcess(l.getProcessName())
	}
	l.condition.lastHalt = savedHalt(summary.LastHalt)
	l.condition.caughtUpLedger = summary.CaughtUpLedger
	l.condition.caughtUpTime = summary.CaughtUpTime
	l.problems.restoreEntries(summary.Problems, l.prefix.unavailable.IsEmpty)
	names := maps.Clone(l.replicas.coordinatorNames)
	maps.Copy(l.replicas.coordinatorNames, summary.CoordinatorNames)
	maps.Copy(l.replicas.coordinatorNames, names)
}

// sumCounters adds the counters of this leadership to those of the earlier ones. It omits the mirrors.
func (l *leader) sumCounters() replication.Counters {
	if leases := l.workers.scheduler.TakeLostLeases(); len(leases) > 0 {
		all := slices.Concat(l.summary.lostLeases, leases)
		l.summary.lostLeases = all[max(0, len(all)-maxProblems):]
	}
	earlier, current := &l.summary.restored.Counters, l.workers.scheduler.GetCounters()
	return replication.Counters{
		Since: cmp.Or(earlier.Since, l.startTime), LostLeases: l.summary.lostLeases,
		Leases: earlier.Leases + current.Leases, Splits: earlier.Splits + current.Splits,
		LeasesLost: earlier.LeasesLost + current.LeasesLost, SegmentsRedone: earlier.SegmentsRedone + current.SegmentsRedone,
	}
}

// updateSummary saves the summary at intervals and after events.
func (l *leader) updateSummary(now time.Time) {
	events := summaryEvents{
		state: l.condition.state, halt: l.condition.lastHalt,
		lostLeaseCount: l.workers.scheduler.GetCounters().LeasesLost, problemRevision: l.problems.revision,
	}
	interval := summaryInterval
	if events != l.summary.checkedEvents {
		interval = protocol.HeartbeatInterval
	}
	// Status shows a halt from this step on, so a restart must find it.
	if events.halt != l.summary.checkedEvents.halt {
		interval = 0
	}
	if now.Sub(l.summary.checkTime) >= interval {
		l.summary.checkTime = now
		l.summary.checkedEvents = events
		l.saveSummary()
	}
}

// saveSummary sends the summary to the members if it has changed.
func (l *leader) saveSummary() {
	if !l.isWorking {
		return // A member may still bring a newer one.
	}
	if l.workers.isScheduling { // The running workers have had time to reconnect.
		l.mirrorUse.pruneAbsentWorkers(l.workers.sessions)
	}
	summary := replication.Summary{
		Counters: l.sumCounters(), LastHalt: replication.Halt(l.condition.lastHalt),
		CaughtUpLedger: l.condition.caughtUpLedger, CaughtUpTime: l.condition.caughtUpTime,
		CommittedFraction: l.getCommittedFraction(l.getTarget()), Problems: l.problems.copyEntries(),
		CoordinatorNames: maps.Clone(l.replicas.coordinatorNames),
	}
	summary.Counters.Mirrors, summary.Counters.LastStats = l.mirrorUse.copyStats()
	if !reflect.DeepEqual(summary, l.summary.saved) {
		l.summary.saved = summary
		l.replicas.source.SetSummary(summary)
		l.replicas.wakeSessions()
	}
}

// pruneAbsentWorkers forgets the last statistics of the workers without a session, if they
// exceed maxAbsentStats. The totals stay, and count such a worker again if it reconnects.
func (u *mirrorUse) pruneAbsentWorkers(sessions map[string]*workerSession) {
	present := maps.Clone(u.last)
	maps.DeleteFunc(present, func(key statsKey, _ protocol.MirrorStats) bool {
		name, isWorker := strings.CutPrefix(key[0], workerPrefix)
		return isWorker && sessions[name] == nil
	})
	if len(u.last)-len(present) > maxAbsentStats {
		u.last = present
	}
}
