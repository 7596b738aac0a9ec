package scheduler

import (
	"math"
	"slices"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
)

const (
	// initialWorkRate and initialLoadSeconds apply until leases have been measured.
	initialWorkRate    = 25000
	initialLoadSeconds = 0.05
	// A further worker on a range must save at least this much: an absolute time,
	// a share of a snapshot load, and a share of the time since the start. Each
	// extra snapshot costs mirror bytes.
	minGainSeconds   = 0.05
	minGainLoadShare = 0.5
	minGainAgeShare  = 0.002
	// minLoadShare is the expected time of a load in an idle cluster, as a share of the measured time.
	minLoadShare = 0.15
	// orphanDelay is how long the range of a lost lease waits for an idle worker
	// before a busy one runs it beside its own.
	orphanDelay = 900 * time.Millisecond
)

// candidate is a waiting run or a running lease that idle workers could share.
type candidate struct {
	run
	lease *lease // nil for a waiting run
	// work is what the candidate's workers must replay, a second lease's included.
	work, rate float64
	// delaySeconds is how long the lease's own worker will still be loading.
	delaySeconds float64
	// maxAdded is the number of boundaries at which a chunk can start.
	added, maxAdded int
}

// getSeconds returns the time to finish with addedCount further workers.
func (c *candidate) getSeconds(addedCount int, loadSeconds float64) float64 {
	if c.lease != nil {
		return (c.work/c.rate + c.delaySeconds + float64(addedCount)*loadSeconds) / float64(addedCount+1)
	}
	if addedCount == 0 {
		return math.Inf(1)
	}
	return c.work/c.rate/float64(addedCount) + loadSeconds
}

// assignChunks gives idle workers to the ranges that would finish last, and cuts
// each of those so that its parts finish together.
func (s *Scheduler) assignChunks(now time.Time) {
	idle := s.takeOverLoadingLeases(now, s.listIdleWorkers(now))
	if len(idle) == 0 && !slices.ContainsFunc(s.orphans, func(h hold) bool { return now.After(h.until) }) {
		return
	}
	runs := s.listStartableRuns(now, idle)
	if len(idle) == 0 {
		s.assignOrphans(now, runs)
		return
	}
	candidates := s.listCandidates(now, runs)
	// Loads were measured while every worker loaded or uploaded. They are several
	// times faster once most workers are idle, and a slow one is taken over.
	loadSeconds := s.loadSeconds * min(max(2*(1-float64(len(idle))/float64(len(s.workers))), minLoadShare), 1)
	s.distributeWorkers(now, candidates, len(idle)+s.countJoiningWorkers(now), loadSeconds)
	for _, c := range candidates {
		idle = s.cutCandidate(now, c, idle, loadSeconds)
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
		if position := s.findRetainingWorker(idle, chunk.first); position >= 0 {
			s.recordLoadTime(max(now.Sub(l.startTime).Seconds(), s.loadSeconds))
			s.cancelLease(l)
			s.startChunk(now, idle[position], chunk)
			idle = slices.Delete(idle, position, position+1)
		}
	}
	return idle
}

func (s *Scheduler) recordLoadTime(seconds float64) { s.loadSeconds += (seconds - s.loadSeconds) / 4 }

// listStartableRuns returns the waiting runs, each moved to a usable snapshot.
// The part of a run before its first usable snapshot is replayed through from
// an earlier one, or left to the chunk that precedes it.
func (s *Scheduler) listStartableRuns(now time.Time, idle []*worker) []run {
	var runs []run
	for _, waiting := range s.listWaitingRuns(now) {
		start, found := s.findStart(idle, waiting.first)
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

func (s *Scheduler) listCandidates(now time.Time, runs []run) []*candidate {
	estimate := s.estimate
	var candidates []*candidate
	for _, waiting := range runs {
		candidates = append(candidates, &candidate{
			run: waiting, work: estimate.GetWork(s.getLedgers(waiting.first, waiting.last)), rate: s.workRate, maxAdded: waiting.last - waiting.first + 1,
		})
	}
	for _, w := range s.workers {
		var c candidate
		var longest float64
		for _, l := range w.leases {
			if l.Kind != protocol.LeaseReplay || l.isStalled(now) || l.isRetry {
				continue
			}
			work := estimate.GetWork(l.getRemaining())
			c.work, c.rate = c.work+work, c.rate+l.rate
			if work > longest {
				c.lease, longest = l, work
			}
		}
		if c.lease == nil || !w.connected {
			continue
		}
		if c.lease.rate == 0 {
			c.rate = max(c.rate, s.workRate)
		}
		if c.lease.Loading {
			c.delaySeconds = max(0, s.loadSeconds-now.Sub(c.lease.startTime).Seconds())
		}
		c.first, c.last = s.size.Index(c.lease.Replayed+1)+1, s.size.Index(c.lease.Range.Last)
		c.maxAdded = c.last - c.first + 1
		candidates = append(candidates, &c)
	}
	return candidates
}

// distributeWorkers adds workers, one at a time, to the candidate that finishes last.
func (s *Scheduler) distributeWorkers(now time.Time, candidates []*candidate, workerCount int, loadSeconds float64) {
	minGain := max(minGainSeconds, minGainLoadShare*loadSeconds, minGainAgeShare*min(now.Sub(s.startTime), 4*time.Hour).Seconds())
	for ; workerCount > 0; workerCount-- {
		var best *candidate
		var bestSeconds float64
		for _, c := range candidates {
			seconds := c.getSeconds(c.added, loadSeconds)
			if c.added >= c.maxAdded || seconds-c.getSeconds(c.added+1, loadSeconds) < minGain {
				continue
			}
			if best == nil || seconds > bestSeconds || (seconds == bestSeconds && c.work > best.work) {
				best, bestSeconds = c, seconds
			}
		}
		if best == nil {
			return
		}
		best.added++
	}
}

// cutCandidate leases the parts of c to idle workers and returns those that stay
// idle. Parts without a worker stay waiting for the workers that are joining.
func (s *Scheduler) cutCandidate(now time.Time, c *candidate, idle []*worker, loadSeconds float64) []*worker {
	if c.added == 0 {
		return idle
	}
	estimate := s.estimate
	partWork := (c.getSeconds(c.added, loadSeconds) - loadSeconds) * c.rate
	endWork := estimate.GetWorkThrough(s.getAnchored(c.last))
	// Parts are cut from the end. The lease, or the last part of a run, keeps the rest.
	last := c.last
	for part := 1; part <= c.added && len(idle) > 0 && last >= c.first; part++ {
		first := c.first
		if c.lease != nil || part < c.added {
			lowest := c.first
			if c.lease == nil {
				lowest++
			}
			first = min(estimate.findBoundary(s.size, lowest, last, endWork-float64(part)*partWork), last)
			if first = s.findUsableStart(first, last); first > last || !s.isNeeded(first) {
				continue
			}
		}
		position := s.chooseWorker(idle, first)
		s.startChunk(now, idle[position], run{first: first, last: last, retryCheckpoint: c.retryCheckpoint})
		idle = slices.Delete(idle, position, position+1)
		last = first - 1
	}
	if c.lease != nil && last < c.last {
		s.counters.Splits++
		s.shortenLease(c.lease, s.size.Range(last).Last)
	}
	return idle
}

// chooseWorker returns the position in idle of the worker that can start soonest
// at the aligned range with the given index. Nearby snapshots share their deep
// buckets, so that is the worker whose last chunk ended nearest.
func (s *Scheduler) chooseWorker(idle []*worker, index int) int {
	if position := s.findRetainingWorker(idle, index); position >= 0 {
		return position
	}
	start := s.size.Range(index).First
	getDistance := func(w *worker) chain.Sequence { return max(start, w.cachedLedger) - min(start, w.cachedLedger) }
	best := 0
	for position, w := range idle {
		if len(w.leases) == len(idle[0].leases) && getDistance(w) < getDistance(idle[best]) {
			best = position
		}
	}
	return best
}

func (s *Scheduler) startChunk(now time.Time, w *worker, chunk run) {
	ledgers := s.getLedgers(chunk.first, chunk.last)
	message := protocol.Lease{Kind: protocol.LeaseReplay, Range: ledgers}
	if block := s.blocks[chunk.last]; block != nil && block.Cause == protocol.OutcomeNoGoodCopy {
		message.RetryCheckpoint = chunk.retryCheckpoint
	}
	s.startLease(now, w, message).isRetry = chunk.retryCheckpoint != 0
}

// assignOrphans runs the ranges of lost leases on the busy workers with the least left to do.
func (s *Scheduler) assignOrphans(now time.Time, runs []run) {
	s.orphans = slices.DeleteFunc(s.orphans, func(orphan hold) bool {
		if !now.After(orphan.until) {
			return false
		}
		for position, waiting := range runs {
			if waiting.first > orphan.last || waiting.last < orphan.first {
				continue
			}
			w := s.findLeastBusyWorker(now)
			if w == nil {
				return false
			}
			s.startChunk(now, w, waiting)
			runs = slices.Delete(runs, position, position+1)
			break
		}
		return true
	})
}

func (s *Scheduler) findLeastBusyWorker(now time.Time) *worker {
	var least *worker
	leastWork := math.Inf(1)
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		work := s.estimate.GetWork(l.getRemaining())
		if l.worker.isAvailable(now) && l.worker.countChunks() == 1 && !l.isStalled(now) && work < leastWork {
			least, leastWork = l.worker, work
		}
	}
	return least
}
