package coordinator

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/wire/protocol"
)

const (
	// counterSaveInterval limits how often the counters are saved while the node works.
	counterSaveInterval = 5 * time.Second
	// maxAbsentStats bounds the statistics of workers without a session. A worker's default
	// name changes with each start, and the counters must fit in one catalog transaction.
	maxAbsentStats = 2048
	workerPrefix   = "worker "
	storePrefix    = "store "
)

// auditCounters is the part of status and of the audit report that outlasts a leadership.
type auditCounters struct {
	Since time.Time
	scheduler.Counters
	// LostLeases holds the latest of Counters.LeasesLost, at most maxProblems, oldest first.
	LostLeases []protocol.LostLease
	Mirrors    []protocol.MirrorStats
	// LastStats lets a later leader subtract what a running process has reported before.
	LastStats map[statsKey]protocol.MirrorStats
}

// counterState tracks the catalog's copy of the counters.
type counterState struct {
	// loaded is what the earlier leaderships have saved.
	loaded, saved auditCounters
	// lostLeases is replaced, never modified.
	lostLeases   []protocol.LostLease
	checkTime    time.Time
	checkedState protocol.NodeState
}

func (c *counterState) restore(stored auditCounters, use *mirrorUse) {
	c.loaded, c.saved, c.lostLeases = stored, stored, stored.LostLeases
	use.restoreStats(stored.Mirrors, stored.LastStats)
}

func (c *counterState) addLostLeases(leases []protocol.LostLease) {
	if len(leases) > 0 {
		all := slices.Concat(c.lostLeases, leases)
		c.lostLeases = all[max(0, len(all)-maxProblems):]
	}
}

// sum adds the counters of this leadership, which began at startTime, to those of the earlier ones.
func (c *counterState) sum(startTime time.Time, current scheduler.Counters) auditCounters {
	sum := c.loaded
	sum.Since, sum.LostLeases = cmp.Or(sum.Since, startTime), c.lostLeases
	sum.Leases += current.Leases
	sum.Splits += current.Splits
	sum.LeasesLost += current.LeasesLost
	sum.SegmentsRedone += current.SegmentsRedone
	return sum
}

func (l *leader) sumCounters() auditCounters {
	l.counters.addLostLeases(l.workers.scheduler.TakeLostLeases())
	return l.counters.sum(l.startTime, l.workers.scheduler.GetCounters())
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

// takeUnsavedCounters returns the counters if they have changed: at intervals, at each change of the node's state, and when a lease is lost.
func (l *leader) takeUnsavedCounters(now time.Time) *auditCounters {
	c, sum := &l.counters, l.sumCounters()
	if !l.isWorking || now.Sub(c.checkTime) < counterSaveInterval && c.checkedState == l.condition.state && sum.LeasesLost == c.saved.LeasesLost {
		return nil
	}
	c.checkTime, c.checkedState = now, l.condition.state
	if l.workers.isScheduling { // the running workers have had time to reconnect
		l.mirrorUse.pruneAbsentWorkers(l.workers.sessions)
	}
	if sum.Mirrors, sum.LastStats = l.mirrorUse.copyStats(); reflect.DeepEqual(sum, c.saved) {
		return nil
	}
	c.saved = sum // a failed save ends the leadership
	return &sum
}
