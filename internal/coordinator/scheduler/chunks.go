package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// initialWorkRate, in operations a second, applies until leases have been measured.
	initialWorkRate = 25000
	// minLoadShare is the expected time of a load in an idle cluster, as a share of the measured time.
	minLoadShare = 0.15
	// orphanDelay is how long the range of a lost lease waits for an idle worker
	// before a busy one runs it beside its own.
	orphanDelay = 3 * reconnectGrace
)

// assignChunks gives idle workers to the ranges that would finish last, and cuts
// each of those so that its parts finish together.
func (s *Scheduler) assignChunks(now time.Time) {
	s.startUrgentRetry(now)
	idle := s.takeOverRepeatingLeases(now, s.takeOverLoadingLeases(now, s.listIdleWorkers(now)))
	if len(idle) == 0 && !slices.ContainsFunc(s.orphans, func(h rangeReservation) bool { return now.After(h.until) }) {
		return
	}
	urgent := s.findUrgentRetry()
	runs := slices.DeleteFunc(s.listStartableRuns(now, idle), func(waiting run) bool { return urgent != nil && waiting.last == urgent.index })
	if len(idle) == 0 {
		s.assignOrphans(now, runs)
		return
	}
	// Every waiting run gets a worker, whatever the mirrors' cap.
	addedCount := min(len(idle)+s.countJoiningSlots(now), max(len(runs), s.countAllowedChunks(now)))
	candidates := s.listRunCandidates(runs)
	var floorSeconds float64
	if addedCount <= len(idle) || len(runs) == 0 { // joining workers get the rest of the waiting runs
		// Loads were measured while every worker loaded or uploaded. They are several
		// times faster once most workers are idle, and a slow one is taken over.
		loadShare := min(max(2*(1-float64(min(len(idle), addedCount))/float64(s.countSlots())), minLoadShare), 1)
		for _, c := range s.listLeaseCandidates(now, loadShare) {
			floorSeconds = max(floorSeconds, criticalShare*s.getKeptSeconds(c, c.first))
			candidates = append(candidates, c)
		}
	}
	s.distributeWorkers(candidates, addedCount, floorSeconds)
	for _, c := range candidates {
		idle = s.cutCandidate(now, c, idle, floorSeconds)
	}
	if len(idle) > 0 {
		s.orphans = nil // every startable run has a worker
	}
}

// takeOverLoadingLeases moves each lease that is still loading its snapshot to the
// idle worker that has just replayed up to its start, so that a slow load never
// makes a split a loss. It returns the workers that stay idle.
func (s *Scheduler) takeOverLoadingLeases(now time.Time, idle []*worker) []*worker {
	if len(idle) == 0 {
		return idle
	}
	for _, l := range slices.Collect(s.iterateLeases(protocol.LeaseReplay)) {
		if !l.Loading || !l.loadsSnapshot || l.isRetry {
			continue
		}
		chunk := run{first: s.size.Index(l.Range.First), last: s.size.Index(l.Range.Last)}
		if workerIndex := s.findRetainingWorker(idle, chunk.first); workerIndex >= 0 {
			s.recordLoadTime(chunk.first, max(now.Sub(l.startTime).Seconds(), s.getLoadSeconds(chunk.first)))
			s.cancelLease(l)
			s.startChunk(now, idle[workerIndex], chunk)
			idle = slices.Delete(idle, workerIndex, workerIndex+1)
		}
	}
	return idle
}

// takeOverRepeatingLeases moves each lease that is still replaying committed segments, to get past a bad snapshot, to the
// idle worker that has just replayed up to its first needed range. It returns the workers that stay idle.
func (s *Scheduler) takeOverRepeatingLeases(now time.Time, idle []*worker) []*worker {
	if len(idle) == 0 {
		return idle
	}
	for _, l := range slices.Collect(s.iterateLeases(protocol.LeaseReplay)) {
		current := s.size.Index(l.Replayed + 1)
		chunk := run{first: max(current, s.firstNeeded), last: s.size.Index(l.Range.Last)}
		for chunk.first <= chunk.last && !s.isNeeded(chunk.first) {
			chunk.first++
		}
		if isRepeating := current < chunk.first && chunk.first <= chunk.last; !isRepeating || l.isRetry {
			continue
		}
		if workerIndex := s.findRetainingWorker(idle, chunk.first); workerIndex >= 0 {
			s.cancelLease(l)
			s.startChunk(now, idle[workerIndex], chunk)
			idle = slices.Delete(idle, workerIndex, workerIndex+1)
		}
	}
	return idle
}

// listStartableRuns returns the waiting runs, each moved to a usable snapshot.
// The part of a run before its first usable snapshot is replayed through from
// an earlier one, or left to the chunk that precedes it.
func (s *Scheduler) listStartableRuns(now time.Time, idle []*worker) []run {
	var runs []run
	for _, waiting := range s.listWaitingRuns(now) {
		start, found := s.findStart(idle, waiting.first)
		if found && s.isStartProbed(start) {
			continue
		}
		if found && start == waiting.first {
			runs = append(runs, waiting)
			continue
		}
		next := s.findUsableStart(waiting.first, waiting.last)
		if found {
			runs = append(runs, run{first: start, last: next - 1, retryCheckpoint: waiting.retryCheckpoint})
		}
		if next <= waiting.last {
			runs = append(runs, run{first: next, last: waiting.last})
		}
	}
	return runs
}

// findUsableStart returns the first index from first to last that is not a bad start, or last+1.
func (s *Scheduler) findUsableStart(first, last int) int {
	for first <= last && s.starts[first] != nil {
		first++
	}
	return first
}

func (s *Scheduler) listRunCandidates(runs []run) []*candidate {
	var candidates []*candidate
	for _, waiting := range runs {
		ledgers := s.getLedgers(waiting.first, waiting.last)
		c := &candidate{run: waiting, work: s.estimate.GetWork(ledgers), rate: s.workRate, loadShare: 1, minGainSeconds: minChunkSeconds}
		c.meanLoadSeconds = s.getLoadSeconds(s.estimate.findBoundary(s.size, c.first, c.last, s.estimate.GetWorkThrough(ledgers.Last)-c.work/2))
		candidates = append(candidates, c)
	}
	return candidates
}

// listLeaseCandidates returns the running chunks. Those of a worker that has more than its slots count as one.
func (s *Scheduler) listLeaseCandidates(now time.Time, loadShare float64) []*candidate {
	var candidates []*candidate
	minGain := s.getMinSplitGain(now)
	for _, w := range s.workers {
		if !w.connected {
			continue
		}
		groupSize := 1
		if w.countRunningChunks() > w.slotCount {
			groupSize = len(w.leases)
		}
		for leases := range slices.Chunk(w.leases, groupSize) {
			if c := s.newLeaseCandidate(now, leases, loadShare, minGain); c != nil {
				candidates = append(candidates, c)
			}
		}
	}
	return candidates
}

// newLeaseCandidate returns the candidate of the longest among leases, which share their cores, or nil if none can be cut.
func (s *Scheduler) newLeaseCandidate(now time.Time, leases []*lease, loadShare, minGain float64) *candidate {
	c := &candidate{loadShare: loadShare, minGainSeconds: minGain}
	var longest float64
	for _, l := range leases {
		if !l.isFirstAttempt() {
			continue
		}
		if l.isStalled(now) || l.isDraining {
			continue
		}
		// The lease has advanced since its last report.
		work := max(0, s.estimate.GetWork(l.getRemaining())-l.rate*min(now.Sub(l.activityTime), protocol.HeartbeatInterval).Seconds())
		c.work += work
		c.rate += l.rate
		if work > longest {
			c.lease = l
			longest = work
		}
	}
	l := c.lease
	if l == nil {
		return nil
	}
	if l.rate == 0 {
		c.rate = max(c.rate, s.workRate)
	}
	if l.Loading && l.loadsSnapshot {
		c.delaySeconds = max(0, s.getLoadSeconds(s.size.Index(l.Range.First))-now.Sub(l.startTime).Seconds())
	}
	c.first, c.last = s.size.Index(l.Replayed+1)+1, s.size.Index(l.Range.Last)
	for c.first <= c.last && s.estimate.GetWork(s.getLedgers(c.first, c.last)) >= longest {
		c.first++
	}
	c.meanLoadSeconds = loadShare * s.getLoadSeconds(c.last)
	return c
}

// distributeWorkers adds workers, one at a time, to the candidate that finishes last.
func (s *Scheduler) distributeWorkers(candidates []*candidate, workerCount int, floorSeconds float64) {
	open := slices.Clone(candidates)
	for workerCount > 0 && len(open) > 0 {
		best := slices.MaxFunc(open, func(a, b *candidate) int {
			return cmp.Or(cmp.Compare(a.getSeconds(a.addedCount), b.getSeconds(b.addedCount)), cmp.Compare(a.work, b.work))
		})
		if s.canAddWorker(best, floorSeconds) {
			best.addedCount++
			workerCount--
		} else {
			open = slices.DeleteFunc(open, func(c *candidate) bool { return c == best })
		}
	}
}

func (s *Scheduler) canAddWorker(c *candidate, floorSeconds float64) bool {
	if c.lease == nil && c.addedCount == 0 {
		return true
	}
	hasGain := c.getSeconds(c.addedCount) > floorSeconds && c.getSeconds(c.addedCount+1)-c.meanLoadSeconds >= c.getMinGain(c.meanLoadSeconds)
	if !hasGain || c.addedCount > c.last-c.first {
		return false
	}
	return c.addedCount > 0 || len(s.findBestPlan(c, floorSeconds, 1).cuts) > 0
}

// cutCandidate leases the parts of c to idle workers and returns those that stay
// idle. Parts without a worker stay waiting for the workers that are joining.
func (s *Scheduler) cutCandidate(now time.Time, c *candidate, idle []*worker, floorSeconds float64) []*worker {
	if c.addedCount == 0 || len(idle) == 0 {
		return idle
	}
	var starts []int
	if c.lease == nil {
		starts = slices.Concat(s.findBestPlan(c, floorSeconds, c.addedCount-1).cuts, []int{c.first})
	} else {
		starts = s.findBestPlan(c, floorSeconds, c.addedCount).cuts
	}
	last := c.last
	for _, first := range starts[:min(len(starts), len(idle))] {
		workerIndex := s.chooseWorker(now, idle, first)
		s.startChunk(now, idle[workerIndex], run{first: first, last: last, retryCheckpoint: c.retryCheckpoint})
		idle = slices.Delete(idle, workerIndex, workerIndex+1)
		last = first - 1
	}
	if c.lease != nil && last < c.last {
		s.counters.Splits++
		s.shortenLease(c.lease, s.size.Range(last).Last)
	}
	return idle
}

// chooseWorker returns the index in idle of the worker that can start soonest
// at the aligned range with the given index. Nearby snapshots share their deep
// buckets, so that is the worker whose last chunk ended nearest. One that may be faulty comes last.
func (s *Scheduler) chooseWorker(now time.Time, idle []*worker, index int) int {
	start := s.size.Range(index).First
	getDistance := func(w *worker) chain.Sequence { return max(start, w.cachedLedger) - min(start, w.cachedLedger) }
	needsLoad := func(w *worker) bool { return start == 1 || w.retainedLedger != start-1 }
	return slices.Index(idle, slices.MinFunc(idle, func(a, b *worker) int {
		return cmp.Or(
			compareHealth(now, a, b), compareBools(needsLoad(a), needsLoad(b)),
			compareBools(len(a.leases) != len(idle[0].leases), len(b.leases) != len(idle[0].leases)), cmp.Compare(getDistance(a), getDistance(b)),
		)
	}))
}

func (s *Scheduler) startChunk(now time.Time, w *worker, chunk run) *lease {
	ledgers := s.getLedgers(chunk.first, chunk.last)
	// An engine without state adds only the new checkpoints to an unfinished range, and
	// then replays it once for the full segment, which the watermark does not wait for.
	if s.config.WholeCheckpoints && chunk.first == chunk.last {
		if covered := s.segments[chunk.first].covered; covered < ledgers.Last && covered.IsCheckpoint() {
			ledgers.First = covered + 1
		}
	}
	message := protocol.Lease{Kind: protocol.LeaseReplay, Range: ledgers}
	if s.blocks[chunk.last].lacksFile() {
		message.RetryCheckpoint = chunk.retryCheckpoint
	}
	l := s.startLease(now, w, message)
	l.isRetry = chunk.retryCheckpoint != 0
	return l
}

// startChunkAt leases to w, which may be busy, the waiting run with the aligned range of the given index.
// It returns nil if that cannot start.
func (s *Scheduler) startChunkAt(now time.Time, w *worker, index int) *lease {
	if s.isCloning || !w.isAvailable(now) || s.countFreeSlots(now, w) < 0 {
		return nil
	}
	for _, waiting := range s.listStartableRuns(now, []*worker{w}) {
		if waiting.first <= index && index <= waiting.last {
			return s.startChunk(now, w, waiting)
		}
	}
	return nil
}

// assignOrphans runs the ranges of lost leases on the busy workers with the least left to do.
func (s *Scheduler) assignOrphans(now time.Time, runs []run) {
	s.orphans = slices.DeleteFunc(s.orphans, func(orphan rangeReservation) bool {
		if !now.After(orphan.until) {
			return false
		}
		for runIndex := 0; runIndex < len(runs); {
			if runs[runIndex].first > orphan.last || runs[runIndex].last < orphan.first {
				runIndex++
				continue
			}
			w := s.findLeastBusyWorker(now)
			if w == nil {
				return false
			}
			s.startChunk(now, w, runs[runIndex])
			runs = slices.Delete(runs, runIndex, runIndex+1)
		}
		return true
	})
}

func (s *Scheduler) findLeastBusyWorker(now time.Time) *worker {
	var least *worker
	leastWork := math.Inf(1)
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.worker.isAvailable(now) || l.worker.countChunks() != l.worker.slotCount {
			continue
		}
		work := s.estimate.GetWork(l.getRemaining())
		if !l.isStalled(now) && work < leastWork {
			least = l.worker
			leastWork = work
		}
	}
	return least
}
