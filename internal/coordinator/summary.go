package coordinator

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/condition"
	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/survival"
	"ledgersync/internal/replication"
	"ledgersync/internal/wire/protocol"
)

// summaryInterval limits how often the summary is saved while the node works. After an event it is saved
// within a heartbeat, and after a halt at once.
const summaryInterval = 20 * protocol.HeartbeatInterval

// summaryState tracks the members' copies of the summary.
type summaryState struct {
	// restored is what the earlier leaderships have saved, and saved the last summary of this one.
	restored, saved replication.Summary
	// lostLeases is replaced, never modified.
	lostLeases []protocol.LostLease
	// tipAdvance lets the next leader doubt an endpoint that has stopped under this one.
	tipAdvance networktip.Advance

	checkTime     time.Time
	checkedEvents summaryEvents
}

// summaryEvents changes with each event that the summary should have at once.
type summaryEvents struct {
	state                           protocol.NodeState
	halt                            condition.SavedHalt
	lostLeaseCount, problemRevision int
}

// RestoreSummary implements replication.Restorer.
func (l *leader) RestoreSummary(summary replication.Summary) {
	l.summary.restored = summary
	l.summary.tipAdvance = networktip.Advance(summary.TipAdvance)
	l.summary.lostLeases = summary.Counters.LostLeases
	l.sourceUse.RestoreStats(summary.Counters.Mirrors, summary.Counters.LastStats)
	if l.isFirstOfProcess {
		l.sourceUse.ForgetProcess(l.getProcessName())
	}
	l.condition.LastHalt = condition.SavedHalt(summary.LastHalt)
	l.condition.CaughtUpLedger = summary.CaughtUpLedger
	l.condition.CaughtUpTime = summary.CaughtUpTime
	l.problems.RestoreEntries(summary.Problems, l.prefix.IsAvailable)
	addMissing(l.replicas.CoordinatorNames, summary.CoordinatorNames)
	addMissing(l.replicas.Zones, summary.Zones)
}

// addMissing adds the entries of earlier whose keys current lacks.
func addMissing(current, earlier map[string]string) {
	for key, value := range earlier {
		if _, isPresent := current[key]; !isPresent {
			current[key] = value
		}
	}
}

// sumCounters adds the counters of this leadership to those of the earlier ones. It omits the mirrors.
func (l *leader) sumCounters() replication.Counters {
	if leases := l.workers.Scheduler.TakeLostLeases(); len(leases) > 0 {
		all := slices.Concat(l.summary.lostLeases, leases)
		l.summary.lostLeases = all[max(0, len(all)-problemlog.MaxEntries):]
	}
	earlier, current := &l.summary.restored.Counters, l.workers.Scheduler.GetCounters()
	return replication.Counters{
		Since: cmp.Or(earlier.Since, l.startTime), LostLeases: l.summary.lostLeases,
		Leases: earlier.Leases + current.Leases, Splits: earlier.Splits + current.Splits,
		LeasesLost: earlier.LeasesLost + current.LeasesLost, SegmentsRedone: earlier.SegmentsRedone + current.SegmentsRedone,
	}
}

// updateSummary saves the summary at intervals and after events.
func (l *leader) updateSummary(now time.Time) {
	events := summaryEvents{
		state: l.condition.State, halt: l.condition.LastHalt,
		lostLeaseCount: l.workers.Scheduler.GetCounters().LeasesLost, problemRevision: l.problems.GetRevision(),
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
	if l.workers.IsScheduling { // The running workers have had time to reconnect.
		l.sourceUse.PruneAbsentWorkers(l.workers.IsConnected)
	}
	l.replicas.RecordZone(survival.Member{Name: l.options.Name, Zone: l.options.Zone})
	summary := replication.Summary{
		Counters: l.sumCounters(), LastHalt: replication.Halt(l.condition.LastHalt),
		CaughtUpLedger: l.condition.CaughtUpLedger, CaughtUpTime: l.condition.CaughtUpTime,
		TipAdvance:        replication.TipAdvance(l.summary.tipAdvance),
		CommittedFraction: l.getCommittedFraction(l.getTarget()), Problems: l.problems.CopyEntries(),
		CoordinatorNames: maps.Clone(l.replicas.CoordinatorNames), Zones: maps.Clone(l.replicas.Zones),
	}
	summary.Counters.Mirrors, summary.Counters.LastStats = l.sourceUse.CopyStats()
	if !reflect.DeepEqual(summary, l.summary.saved) {
		l.summary.saved = summary
		l.replicas.Source.SetSummary(summary)
		l.replicas.WakeSessions()
	}
}
