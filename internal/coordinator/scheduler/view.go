package scheduler

import (
	"math"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// GetCounters returns the event counts.
func (s *Scheduler) GetCounters() Counters { return s.counters }

// TakeLostLeases returns the leases that were lost since the last call.
func (s *Scheduler) TakeLostLeases() (leases []protocol.LostLease) {
	leases = s.lostLeases
	s.lostLeases = nil
	return leases
}

// ListWorkers returns the connected workers by name.
func (s *Scheduler) ListWorkers() []protocol.WorkerStatus {
	list := []protocol.WorkerStatus{}
	for _, w := range s.workers {
		if !w.connected {
			continue
		}
		status := protocol.WorkerStatus{Name: w.name, Leases: []protocol.LeaseStatus{}}
		for _, l := range w.leases {
			status.Leases = append(status.Leases, protocol.LeaseStatus{Kind: l.Kind, Range: l.Range, Loading: l.Loading, Replayed: l.Replayed, Uploaded: l.Uploaded})
		}
		list = append(list, status)
	}
	return list
}

// HasWork reports whether anything is running or can run, apart from following
// the tip and retrying blocked ranges. Ledgers that closed after a range was
// blocked belong to the tip, so that a halt settles although chunks replay them.
func (s *Scheduler) HasWork(now time.Time) bool {
	if s.isWaitingForOutage(now) {
		return false
	}
	if slices.ContainsFunc(s.listLowestBlocks(), func(block *BlockedRange) bool { return !s.isConfirmed(block) }) {
		return true
	}
	if slices.ContainsFunc(s.rounds, func(r *round) bool { return r.snapshot != nil && !r.snapshot.lease.isRetry }) {
		return true
	}
	failures, last := s.walker.ListFailures(), chain.Sequence(math.MaxUint32)
	for _, block := range s.blocks {
		last = min(last, block.highestAnchor)
	}
	for l := range s.iterateLeases(protocol.LeaseWalk) {
		if !isRetryWalk(l, failures) && l.Range.First <= last {
			return true
		}
	}
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.isRetry && l.Uploaded < last {
			return true
		}
	}
	for _, h := range s.reservations { // If the stores have lost these uploads, they are replayed again.
		if !s.isReported(h) && s.size.Range(h.first).First <= last {
			return true
		}
	}
	return s.isCloning || slices.ContainsFunc(s.listStartableRuns(now, s.listIdleWorkers(now)), func(waiting run) bool {
		return waiting.retryCheckpoint == 0 && s.size.Range(waiting.first).First <= last
	})
}

// isWaitingForOutage reports whether a file has failed for a whole transient timeout, and no other work advances either.
// Each remaining range would otherwise count as work until it had waited for a timeout of its own.
func (s *Scheduler) isWaitingForOutage(now time.Time) bool {
	if s.isCloning || len(s.workers) == 0 {
		return false
	}
	if now.Sub(s.activityTime) <= outageTimeout {
		return false
	}
	return slices.ContainsFunc(s.ListBlocks(), func(block BlockedRange) bool {
		return block.File != nil && block.File.HasAnswer(protocol.AnswerTransient) && now.Sub(block.Since) > outageTimeout
	})
}

// ListSurplusWorkers returns the workers that a node without work can release:
// the idle ones that exit when idle, beyond the two that stay for following and repair.
func (s *Scheduler) ListSurplusWorkers() []string {
	canExit := func(w *worker) bool { return len(w.leases) == 0 && w.exitsWhenIdle }
	var surplus []string
	keptCount := 0
	for _, w := range s.workers {
		if w.isActive() && !canExit(w) {
			keptCount++
		}
	}
	for _, w := range s.workers {
		switch {
		case !w.isActive(), !canExit(w):
		case keptCount < followerCount:
			keptCount++
		default:
			surplus = append(surplus, w.name)
		}
	}
	return surplus
}

// MeasureCommitted returns the number of committed ledgers up to target, and their share of the work.
func (s *Scheduler) MeasureCommitted(target chain.Sequence) (ledgerCount uint64, fraction float64) {
	return s.MeasureCommittedBy(s.estimate, target)
}

// MeasureCommittedBy is MeasureCommitted with another estimate of the work.
func (s *Scheduler) MeasureCommittedBy(estimate Estimate, target chain.Sequence) (ledgerCount uint64, fraction float64) {
	var work float64
	committed := chain.Range{First: 1}
	flush := func() {
		committed.Last = min(committed.Last, target)
		ledgerCount += uint64(committed.Count())
		work += estimate.GetWork(committed)
	}
	for index := s.firstNeeded; index <= len(s.segments); index++ {
		aligned := s.size.Range(index)
		if index == s.firstNeeded {
			committed.Last = aligned.First - 1
		}
		if index == len(s.segments) || s.segments[index].covered < aligned.First {
			continue
		}
		if committed.Last+1 != aligned.First {
			flush()
			committed.First = aligned.First
		}
		committed.Last = s.segments[index].covered
	}
	flush()
	return ledgerCount, work / max(estimate.GetWorkThrough(target), 1)
}

// ListRanges returns the state of ledgers 1 to target in at most
// protocol.MaxStatusRanges runs. Where there are more, neighbouring aligned
// ranges are grouped and shown in the state of the least advanced.
func (s *Scheduler) ListRanges(watermark, target chain.Sequence) []protocol.RangeStatus {
	order := []protocol.RangeState{protocol.RangeCommitted, protocol.RangeRunning, protocol.RangeWaiting, protocol.RangeBlocked}
	const committed, running, waiting, blocked = 0, 1, 2, 3
	list := []protocol.RangeStatus{}
	if watermark > 0 {
		list = append(list, protocol.RangeStatus{Range: chain.Range{First: 1, Last: watermark}, State: protocol.RangeStitched})
	}
	if watermark >= target {
		return list
	}
	first, last := s.size.Index(watermark+1), s.size.Index(target)
	states := slices.Repeat([]uint8{waiting}, last-first+1)
	setStates := func(from, to int, state uint8) {
		for index := max(from, first); index <= min(to, last); index++ {
			states[index-first] = state
		}
	}
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		setStates(s.size.Index(l.Range.First), s.size.Index(l.Range.Last), running)
	}
	for l := range s.iterateLeases(protocol.LeaseFollow) {
		setStates(s.size.Index(l.Range.First), last, running)
	}
	for index := first; index <= min(last, len(s.segments)-1); index++ {
		if s.segments[index].covered >= min(s.size.Range(index).Last, target) {
			states[index-first] = committed
		}
	}
	for index := range s.blocks {
		setStates(index, index, blocked)
	}
	runCount := len(slices.Compact(slices.Clone(states)))
	groupSize := 1
	if runCount >= protocol.MaxStatusRanges {
		groupSize = len(states)/(protocol.MaxStatusRanges-1) + 1
	}
	next := watermark + 1
	for offset := 0; offset < len(states); offset += groupSize {
		end := min(offset+groupSize, len(states))
		state := order[slices.Max(states[offset:end])]
		if len(list) == 0 || list[len(list)-1].State != state {
			list = append(list, protocol.RangeStatus{Range: chain.Range{First: next}, State: state})
		}
		list[len(list)-1].Last = min(s.size.Range(first+end-1).Last, target)
		next = list[len(list)-1].Last + 1
	}
	return list
}

// ListUploads returns the ledgers that active chunks have replayed and are still uploading.
func (s *Scheduler) ListUploads(now time.Time) []chain.Range {
	var uploads []chain.Range
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if l.Replayed > l.Uploaded && l.worker.connected && !l.isStalled(now) {
			uploads = append(uploads, chain.Range{First: l.Uploaded + 1, Last: l.Replayed})
		}
	}
	return uploads
}
