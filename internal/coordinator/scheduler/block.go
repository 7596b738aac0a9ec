package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// engineRetryInterval is the time between attempts at a ledger that the
	// engine failed on, in case the worker's hardware was at fault.
	engineRetryInterval = 10 * stallTimeout
	// minBackoff is the first delay after a failure of a worker, and after a repeated rejection of a range.
	minBackoff = 4 * protocol.HeartbeatInterval
	// probeInterval is the time between the rounds of a block.
	probeInterval = trust.RetryInterval
	// outageTimeout is how long no lease may advance after a transient timeout before the halt is settled.
	outageTimeout = 2 * stallTimeout
)

// BlockedRange is a point that replay cannot pass.
type BlockedRange struct {
	Cause protocol.Outcome
	// Boundary is the last ledger that can be committed before it.
	Boundary chain.Sequence
	Message  string
	File     *protocol.FileFailure
	Since    time.Time
	// IsUnconfirmed is true if only the failure of a lease shows the block, or the sources have changed since, so that it is no halt.
	IsUnconfirmed bool

	// part is what a round probes. It is nil if only a replay repeats the failure. failedWorkers then names those that have tried.
	part          *protocol.Part
	failedWorkers []string
	// reporter is the worker of the failed lease, until the first round.
	reporter *worker
	// probeTime is when the next round is due. It is zero until the block has had one as the lowest.
	probeTime time.Time
	isProbed  bool // while a round runs
	// definiteTime is when the answers were last definite. It is zero if the failed lease has waited for a whole transient timeout.
	definiteTime time.Time
	isConfirmed  bool

	// walk is set for a block of the header walk, and index for that of an aligned range.
	walk  *trust.FailedWalk
	index int
	// attemptTime is the start of the lease or round that has last failed at it.
	attemptTime time.Time
	retryTime   time.Time
	// highestAnchor is the highest anchored ledger at Since.
	highestAnchor chain.Sequence
	// checkpoint has the input that failed. It is below Boundary if that input is committed, but must be replayed again to get past Boundary.
	checkpoint chain.Sequence
	// isPassed is true if short segments hold the whole aligned range, so that only their replacement by a full one fails.
	isPassed bool
	// followerNext is the first ledger that the failed lease did not upload if that was a follower, and otherwise 0.
	followerNext chain.Sequence
}

// lacksFile reports whether b, which may be nil, is at a file without a good copy.
func (b *BlockedRange) lacksFile() bool { return b != nil && b.Cause == protocol.OutcomeNoGoodCopy }

// failure is the result of a lease that has failed.
type failure struct {
	protocol.LeaseResult
	lease *lease
}

func (s *Scheduler) addBlock(now time.Time, failed *failure) {
	ledger := failed.Uploaded + 1
	if failed.File != nil {
		ledger = max(ledger, failed.File.Range.First) // a retry fails before it uploads
	}
	s.growSegments(s.size.Index(ledger))
	index, isBlocked := s.findBlockedRange(now, ledger)
	if !isBlocked {
		return
	}
	block := newBlock(now, failed)
	block.index, block.checkpoint = index, ledger.Checkpoint()
	block.Boundary = max(ledger-1, s.segments[index].covered)
	block.isPassed = block.Boundary == s.size.Range(index).Last
	block.highestAnchor = s.config.Anchors.GetHighest()
	if previous := s.blocks[index]; previous != nil {
		block = s.mergeBlocks(previous, block)
	}
	s.blocks[index] = block
	block.followerNext = 0
	if failed.Kind == protocol.LeaseFollow {
		block.followerNext = failed.Uploaded + 1
	}
	s.planRetry(now, block, failed.lease.worker)
}

func newBlock(now time.Time, failed *failure) *BlockedRange {
	block := &BlockedRange{
		Cause: failed.Outcome, Message: failed.Message, File: failed.File, Since: now,
		part: failed.Part, reporter: failed.lease.worker, attemptTime: failed.lease.startTime,
	}
	if block.Cause == protocol.OutcomeBadSnapshot {
		block.Cause = protocol.OutcomeNoGoodCopy
	}
	if block.part != nil && block.reporter.passedParts[*block.part] {
		block.part = nil // The lease needs more than its probe has read.
	}
	if block.File != nil && !block.File.HasAnswer(protocol.AnswerTransient) {
		block.definiteTime = now
	}
	return block
}

// mergeBlocks returns the block of an aligned range in which a second lease has failed.
func (s *Scheduler) mergeBlocks(previous, next *BlockedRange) *BlockedRange {
	// Only a round ends or changes a block that rounds observe, unless the lease has found an earlier
	// obstacle, or has started in the range itself where previous is in a committed one before it.
	first := s.size.Range(next.index).First
	isNowWithinRange := previous.checkpoint < first && next.checkpoint >= first
	isEarlier := next.Boundary < previous.Boundary || isNowWithinRange
	isObserved := previous.isProbed || !previous.probeTime.IsZero()
	if isObserved && next.Cause == previous.Cause && !isEarlier {
		return previous
	}
	if previous.Boundary != next.Boundary {
		return next
	}
	next.Since = previous.Since
	next.highestAnchor = previous.highestAnchor
	if previous.part != nil && next.part != nil && *previous.part == *next.part {
		next.reporter = previous.reporter // The part has had its round, or is about to.
	}
	if previous.part == nil && haveSamePath(previous.File, next.File) {
		next.part = nil
		next.failedWorkers = previous.failedWorkers
		next.isConfirmed = previous.isConfirmed
	}
	return next
}

// haveSamePath reports whether a and b, which may be nil, are failures of one file.
func haveSamePath(a, b *protocol.FileFailure) bool {
	if a == nil || b == nil {
		return false
	}
	return a.Path == b.Path
}

// planRetry sets when a lease tries block again, after a failure of w.
func (s *Scheduler) planRetry(now time.Time, block *BlockedRange, w *worker) {
	if block.Cause != protocol.OutcomeNoGoodCopy {
		block.isConfirmed = true
		block.retryTime = now.Add(engineRetryInterval)
		return
	}
	isLowest := block.index == s.findLowestBlock()
	block.retryTime = s.retryQueue.ReserveTime(now, isLowest)
	if block.part != nil {
		return
	}
	// Only a replay repeats the failure, so workers try it in turn.
	if len(block.failedWorkers) < probeCount && !slices.Contains(block.failedWorkers, w.name) {
		block.failedWorkers = append(block.failedWorkers, w.name)
		if isLowest {
			block.retryTime = now
		}
	}
}

// confirmUrgentRetry confirms the block of findUrgentRetry once probeCount workers, or all, have failed at it or hung in a retry of it.
// A retry that meets transient answers hangs, so no second transient timeout is awaited.
func (s *Scheduler) confirmUrgentRetry(now time.Time) {
	if block := s.findUrgentRetry(); block != nil && !block.isConfirmed {
		untriedCount := len(s.listUntriedWorkers(now, block))
		triedCount := max(len(s.listActiveWorkers())-untriedCount, len(block.failedWorkers))
		block.isConfirmed = triedCount >= probeCount || untriedCount == 0
	}
}

// listUntriedWorkers returns the workers that have neither failed at block nor hung in a retry of it.
func (s *Scheduler) listUntriedWorkers(now time.Time, block *BlockedRange) []*worker {
	retries := s.listRetries(block.index)
	for l := range s.iterateLeases(protocol.LeaseFollow) { // No chunk retries the followers' range.
		if l.Replayed <= block.Boundary {
			retries = append(retries, l)
		}
	}
	return slices.DeleteFunc(s.listActiveWorkers(), func(w *worker) bool {
		isHung := func(l *lease) bool { return l.worker == w && now.Sub(l.activityTime) > probeTimeout }
		return slices.Contains(block.failedWorkers, w.name) || slices.ContainsFunc(retries, isHung)
	})
}

// applyFailedRound follows the round r, in which no worker got a good copy. That
// confirms the block if the answers are definite, or have not been for transientTimeout.
func (b *BlockedRange) applyFailedRound(now time.Time, r *round, transientTimeout time.Duration) {
	b.attemptTime = r.startTime
	result, isDefinite := r.selectFailure()
	if isDefinite {
		b.definiteTime = now
	} else if now.Sub(b.definiteTime) < transientTimeout {
		return
	}
	if result != nil {
		b.File = result.File
		b.Message = result.Message
	}
	b.File.VerifiedCheckpoint = r.verifiedCheckpoint
	b.isConfirmed = true
}

// findBlockedRange returns the index of the aligned range that cannot be completed while replay fails at
// the ledger failed. If that ledger is committed, it is the next range to be replayed, unless there is another way into it.
func (s *Scheduler) findBlockedRange(now time.Time, failed chain.Sequence) (index int, isBlocked bool) {
	index = s.size.Index(failed)
	if s.segments[index].covered < failed {
		return index, true
	}
	if s.segments[index].full {
		for index < len(s.segments) && s.segments[index].full {
			index++
		}
		if index == len(s.segments) || !s.failedStarts[index] {
			delete(s.starts, index) // it was only near a bad snapshot, so its own is tried next
			return index, false
		}
	}
	for _, w := range s.workers {
		for _, l := range w.leases {
			if !l.isReplaying(now) || l.Replayed < failed {
				continue
			}
			if s.size.Index(l.Uploaded+1) <= index && s.size.Index(l.Replayed+1) >= index {
				return index, false // another worker has passed it
			}
		}
	}
	return index, true
}

// findLowestBlock returns the index of the first aligned range that the watermark cannot pass.
func (s *Scheduler) findLowestBlock() int {
	lowest := len(s.segments)
	for index, block := range s.blocks {
		if !block.isPassed {
			lowest = min(lowest, index)
		}
	}
	return lowest
}

// listLowestBlocks returns the first block of replay and that of the header walk, as far as they exist.
func (s *Scheduler) listLowestBlocks() []*BlockedRange {
	return slices.DeleteFunc([]*BlockedRange{s.blocks[s.findLowestBlock()], s.walkBlock},
		func(block *BlockedRange) bool { return block == nil })
}

// endBlock forgets the failures in the aligned range with the given index that the stores have now passed.
func (s *Scheduler) endBlock(index int) {
	state := s.segments[index]
	if state.full {
		delete(s.failedStarts, index)
	}
	if block := s.blocks[index]; block != nil && (state.covered > block.Boundary || state.full) {
		s.removeBlock(block)
	}
}

func (s *Scheduler) removeBlock(block *BlockedRange) {
	delete(s.blocks, block.index)
	s.isSourceRepaired = s.isSourceRepaired || block.Cause == protocol.OutcomeNoGoodCopy
}

// isObsolete reports whether no ledger after the block with the given index is known, so that nothing would retry it.
func (s *Scheduler) isObsolete(index int) bool {
	if s.isNeeded(index) {
		return false
	}
	return s.isFollowingStopped || s.tip <= s.blocks[index].Boundary
}

// expireBlocks forgets the failures that no needed ledger depends on. The tip that a follower has failed at may be reported a little later.
func (s *Scheduler) expireBlocks(now time.Time) {
	maps.DeleteFunc(s.blocks, func(index int, block *BlockedRange) bool {
		return s.isObsolete(index) && now.Sub(block.Since) > stallTimeout
	})
	if !s.failedStarts[s.firstNeeded] {
		s.walker.ForgetFailures(s.findWalkFloor())
	}
	s.updateWalkBlock(nil)
}

// advanceRetries makes the blocks due whose last attempt lacked the present sources. The lowest and those of the engine
// are due at once. The others leave the queue, also after the end of one, since the repair of a source rarely concerns one file.
func (s *Scheduler) advanceRetries(now time.Time) {
	lowest := s.listLowestBlocks()
	for _, block := range append(slices.Collect(maps.Values(s.blocks)), lowest...) {
		isQueued := block.lacksFile() && !slices.Contains(lowest, block)
		if s.isStale(block) && !isQueued {
			block.makeDue(now)
		}
	}
	if !s.isSourceRepaired {
		return
	}
	s.isSourceRepaired = false
	s.retryQueue = trust.RetryQueue{}
	for _, block := range s.blocks {
		if limit := now.Add(trust.RetryInterval); block.Cause == protocol.OutcomeNoGoodCopy && block.retryTime.After(limit) {
			block.retryTime = limit
		}
	}
}

// isStale reports whether the last attempt at block began before the sources changed.
func (s *Scheduler) isStale(block *BlockedRange) bool {
	return block.attemptTime.Before(s.sourceChangeTime)
}

func (s *Scheduler) isConfirmed(block *BlockedRange) bool {
	return block.isConfirmed && !s.isStale(block)
}

// recordAttempt notes that l has failed to pass the blocks in its way.
func (s *Scheduler) recordAttempt(l *lease) {
	for _, block := range s.blocks {
		next := block.Boundary + 1
		reachesBlock := l.Kind == protocol.LeaseFollow || next <= l.Range.Last
		if l.Range.First <= next && reachesBlock {
			block.attemptTime = l.startTime
		}
	}
}

// makeDue lets a lease or a round try b at once.
func (b *BlockedRange) makeDue(now time.Time) {
	b.retryTime = now
	if b.probeTime.After(now) {
		b.probeTime = now
	}
}

// RetryBlocks records that the sources have changed. No earlier attempt confirms a block, whether it has failed yet or not.
func (s *Scheduler) RetryBlocks(now time.Time) {
	s.sourceChangeTime = now
	s.isSourceRepaired = true
}

// HasBlocks reports whether replay has failed somewhere, even if ListBlocks omits that as unconfirmed.
func (s *Scheduler) HasBlocks() bool { return len(s.listLowestBlocks()) > 0 }

// listRetries returns the running retries of the aligned range with the given index.
func (s *Scheduler) listRetries(index int) []*lease {
	return slices.DeleteFunc(slices.Collect(s.iterateLeases(protocol.LeaseReplay)), func(l *lease) bool {
		return !l.isRetry || s.size.Index(l.Range.Last) != index
	})
}

// findUrgentRetry returns the lowest block if no round can observe it, and otherwise nil.
func (s *Scheduler) findUrgentRetry() *BlockedRange {
	if block := s.blocks[s.findLowestBlock()]; block != nil && block.part == nil {
		return block
	}
	return nil
}

// startUrgentRetry gives the block of findUrgentRetry to the worker whose last failure is the oldest, unless a retry of it makes progress.
func (s *Scheduler) startUrgentRetry(now time.Time) {
	block := s.findUrgentRetry()
	if block == nil || now.Before(block.retryTime) {
		return
	}
	running := s.listRetries(block.index)
	if slices.ContainsFunc(running, func(l *lease) bool { return !l.isStalled(now) }) {
		return
	}
	workers := s.listUntriedWorkers(now, block)
	if block.isConfirmed || len(workers) == 0 {
		workers = s.listActiveWorkers()
	}
	workers = slices.DeleteFunc(workers, func(w *worker) bool {
		if block.Cause != protocol.OutcomeNoGoodCopy && s.countFreeSlots(now, w) <= 0 {
			return true // The workers above an engine failure are idle, so no chunk below it is slowed.
		}
		return slices.ContainsFunc(running, func(l *lease) bool { return l.worker == w })
	})
	slices.SortStableFunc(workers, func(a, b *worker) int {
		return cmp.Or(a.failureTime.Compare(b.failureTime), len(a.leases)-len(b.leases))
	})
	for _, w := range workers {
		if l := s.startChunkAt(now, w, block.index); l != nil {
			l.stallTimeout <<= min(len(running), maxStallDoublings) // while a mirror fails transiently, every copy stalls
			return
		}
	}
}

// RejectRange records that the segment of the aligned range with the given index was deleted because it
// contradicts another. The first replay starts at once, and each further one after a longer backoff.
func (s *Scheduler) RejectRange(now time.Time, index int) {
	count := s.rejectionCounts[index]
	s.rejectionCounts[index]++
	if count > 0 {
		until := now.Add(wait.ComputeBackoff(minBackoff, engineRetryInterval, count))
		s.reservations = append(s.reservations, rangeReservation{first: index, last: index, until: until, uploaded: s.size.Range(index).Last})
	}
}

// repeatsFailure reports whether the chunk l needs a snapshot or a file at which another lease has failed.
// Beside a mirror that fails transiently, it would wait for a whole transient timeout of its own.
func (s *Scheduler) repeatsFailure(l *lease) bool {
	if l.isRetry {
		return false
	}
	index := s.size.Index(l.Replayed + 1)
	if l.Loading && s.starts[index] != nil {
		return true
	}
	block := s.blocks[index]
	return block.lacksFile() && l.Replayed <= block.Boundary
}

// getReachableBoundary returns the ledger at which the watermark stops before block. A follower walks the headers
// before it replays, so it may fail far above its last upload, and no chunk replays the ranges from followStart on.
func (s *Scheduler) getReachableBoundary(block *BlockedRange) chain.Sequence {
	index := max(s.size.Index(block.followerNext), s.firstNeeded)
	if block.followerNext == 0 || index < s.followStart {
		return block.Boundary
	}
	return min(block.Boundary, max(block.followerNext-1, s.segments[index].covered))
}

// ListBlocks returns the blocked points in ascending order, those of the header walk included, from the lowest confirmed one on.
func (s *Scheduler) ListBlocks() []BlockedRange {
	blocks := s.listWalkBlocks()
	for index, block := range s.blocks {
		isInFirstRound := block.isProbed && block.probeTime.IsZero() // Its reporter may be at fault.
		if !block.isPassed && !s.isObsolete(index) && !isInFirstRound {
			listed := *block
			listed.Boundary = s.getReachableBoundary(block)
			blocks = append(blocks, listed)
		}
	}
	for index := range blocks {
		blocks[index].IsUnconfirmed = !s.isConfirmed(&blocks[index])
	}
	slices.SortStableFunc(blocks, func(a, b BlockedRange) int {
		order := cmp.Or(cmp.Compare(a.Boundary, b.Boundary), compareBools(a.IsUnconfirmed, b.IsUnconfirmed))
		return cmp.Or(order, compareBools(a.walk != nil, b.walk != nil))
	})
	for len(blocks) > 0 && blocks[0].IsUnconfirmed {
		blocks = blocks[1:]
	}
	return blocks
}

// getStopIndex returns the lowest aligned range with a ledger that the engine
// cannot close. Nothing above it is replayed, since the cause is rarely unique
// to that ledger and nothing above could be stitched.
func (s *Scheduler) getStopIndex() int {
	stop := len(s.segments)
	for index, block := range s.blocks {
		if block.Cause != protocol.OutcomeNoGoodCopy && !block.isPassed {
			stop = min(stop, index)
		}
	}
	return stop
}
