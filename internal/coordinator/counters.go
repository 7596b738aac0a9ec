package coordinator

import (
	"maps"
	"reflect"
	"strings"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// counterSaveInterval limits how often the counters are saved while the node works.
	counterSaveInterval = 5 * time.Second
	// maxAbsentStats bounds the statistics of workers without a session. A worker's default
	// name changes with each start, and the counters must fit in one catalog transaction.
	maxAbsentStats = 2048
	workerPrefix   = "worker "
)

// auditCounters is the part of the audit report that outlasts a leadership.
type auditCounters struct {
	Since                      time.Time
	LeasesLost, SegmentsRedone int
	Mirrors                    []protocol.MirrorStats
	// LastStats lets a later leader subtract what a running process has reported before.
	LastStats map[statsKey]protocol.MirrorStats
}

// counterState tracks the catalog's copy of the counters.
type counterState struct {
	// loaded is what the earlier leaderships have saved.
	loaded, saved auditCounters
	checkTime     time.Time
	checkedState  protocol.NodeState
}

func (l *leader) restoreCounters(stored auditCounters) error {
	l.counters.loaded, l.counters.saved = stored, stored
	l.mirrorUse.restoreStats(stored.Mirrors, stored.LastStats)
	if l.term.IsColdStart() {
		l.mirrorUse.forgetProcess(l.getProcessName())
	}
	return nil
}

// getProcessName names the leader's own use of the mirrors.
func (l *leader) getProcessName() string { return "coordinator " + l.options.Name }

// sumCounters adds the counters of this leadership to those of the earlier ones.
func (l *leader) sumCounters() auditCounters {
	sum, current := l.counters.loaded, l.scheduler.GetCounters()
	if sum.Since.IsZero() {
		sum.Since = l.startTime
	}
	sum.LeasesLost += current.LeasesLost
	sum.SegmentsRedone += current.SegmentsRedone
	sum.Mirrors, sum.LastStats = l.mirrorUse.copyStats()
	return sum
}

// pruneAbsentWorkers forgets the last statistics of the workers without a session, if they
// exceed maxAbsentStats. The totals stay, and count such a worker again if it reconnects.
func (l *leader) pruneAbsentWorkers() {
	present := maps.Clone(l.mirrorUse.last)
	maps.DeleteFunc(present, func(key statsKey, _ protocol.MirrorStats) bool {
		name, isWorker := strings.CutPrefix(key[0], workerPrefix)
		return isWorker && l.workers[name] == nil
	})
	if len(l.mirrorUse.last)-len(present) > maxAbsentStats {
		l.mirrorUse.last = present
	}
}

// takeUnsavedCounters returns the counters if they have changed, at intervals and at each change of the node's state.
func (l *leader) takeUnsavedCounters(now time.Time) *auditCounters {
	c := &l.counters
	if !l.hasEpoch || now.Sub(c.checkTime) < counterSaveInterval && c.checkedState == l.condition.state {
		return nil
	}
	c.checkTime, c.checkedState = now, l.condition.state
	if l.isScheduling { // the running workers have had time to reconnect
		l.pruneAbsentWorkers()
	}
	sum := l.sumCounters()
	if reflect.DeepEqual(sum, c.saved) {
		return nil
	}
	c.saved = sum // a failed save ends the leadership
	return &sum
}
