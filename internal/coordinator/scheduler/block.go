package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// engineRetryInterval is the time between attempts at a ledger that the
	// engine failed on, in case the worker's hardware was at fault.
	engineRetryInterval = time.Minute
	// badStartTimeout is how long a snapshot without a good copy is avoided.
	badStartTimeout = 20 * time.Second
	// outageTimeout is how long no lease may advance after a transient timeout before the halt is settled.
	outageTimeout = 2 * stallTimeout
)

// Block is a point that replay cannot pass.
type Block struct {
	Cause protocol.Outcome
	// Boundary is the last ledger that can be committed before it.
	Boundary chain.Sequence
	Message  string
	File     *protocol.FileFailure
	Since    time.Time
	// IsProvisional is true while the clone sources may have input that the failed lease lacked, so that the block is no halt yet.
	IsProvisional bool

	// cloneInput is that of the failed lease.
	cloneInput CloneInput
	retryTime  time.Time
	// highestAnchor is the highest anchored ledger at Since.
	highestAnchor chain.Sequence
	// checkpoint has the input that failed. It is below Boundary if that input is committed, but must be replayed again to get past Boundary.
	checkpoint chain.Sequence
	// isPassed is true if short segments hold the whole aligned range, so that only their replacement by a full one fails.
	isPassed bool
	// followerNext is the first ledger that the failed lease did not upload if that was a follower, and otherwise 0.
	followerNext chain.Sequence
}

// CloneInput is what a lease is told about the clone sources.
type CloneInput struct {
	// End is the last ledger that a source is known to have, or 0.
	End chain.Sequence
	// HasDigests is true if the digests that prove their meta are known.
	HasDigests bool
}

// badStart marks a segment boundary at which no chunk should start.
type badStart struct {
	until time.Time
	span  int
}

// retryState is what keeps failing work from being leased again at once, beside the blocks.
type retryState struct {
	queue trust.RetryQueue
	// failedStarts holds the aligned ranges whose own snapshot has failed, until they are committed.
	failedStarts map[int]bool
	// rejectionCounts holds how often the segment of an aligned range was deleted as wrong.
	rejectionCounts map[int]int
	// failureTimes holds when each worker, by name, last failed at a task that is not finished.
	failureTimes map[task]map[string]time.Time
	// confirmations holds the state of the failed tasks that are, or were, the lowest.
	confirmations map[task]confirmation
	// isSourceRepaired is true from the end of a block until the others are due.
	isSourceRepaired bool
}

func newRetryState() retryState {
	return retryState{failedStarts: map[int]bool{}, rejectionCounts: map[int]int{}, failureTimes: map[task]map[string]time.Time{}, confirmations: map[task]confirmation{}}
}

func (s *Scheduler) addBlock(now time.Time, l *lease, result *protocol.LeaseResult) {
	failed := result.Uploaded + 1
	if result.File != nil && result.File.Range.First > 0 {
		failed = max(failed, result.File.Range.First) // a retry fails before it uploads
	}
	s.growSegments(s.size.Index(failed))
	index, isBlocked := s.findBlockedRange(now, failed)
	if !isBlocked {
		return
	}
	block := &Block{
		Cause: result.Outcome, Boundary: max(failed-1, s.segments[index].covered), Message: result.Message, File: result.File, Since: now,
		retryTime: now.Add(engineRetryInterval), highestAnchor: s.config.Anchors.GetHighest(), checkpoint: failed.Checkpoint(), cloneInput: l.cloneInput,
	}
	block.isPassed = block.Boundary == s.size.Range(index).Last
	if l.Kind == protocol.LeaseFollow {
		block.followerNext = result.Uploaded + 1
	}
	if previous := s.blocks[index]; previous != nil && previous.Boundary == block.Boundary {
		block.Since, block.highestAnchor = previous.Since, previous.highestAnchor
	} else {
		delete(s.retries.confirmations, newReplayTask(index))
	}
	s.blocks[index] = block
	s.recordFailure(now, newReplayTask(index), l.worker)
	if block.Cause == protocol.OutcomeNoGoodCopy {
		block.retryTime = s.retries.queue.ReserveTime(now, index == s.findLowestBlock(), block.Since.Equal(now))
	}
	if file := block.File; file != nil && !file.HasAnswer(protocol.AnswerTransient) && file.VerifiedCheckpoint <= file.Range.Last && file.Range.Last < s.verifiedCheckpoint {
		// Only the next attempt can show that the file is due, so it must not wait for an idle worker.
		s.orphans = append(s.orphans, hold{first: index, last: index, until: block.retryTime.Add(orphanDelay)})
	}
}

// isOutageAtStart reports whether a lease has waited a whole transient timeout for the header file
// before its range. That file is committed, so no earlier chunk reports it, and none can replay through it.
func (s *Scheduler) isOutageAtStart(result *protocol.LeaseResult) bool {
	before := result.Range.First - 1
	index := s.size.Index(before)
	return isHeaderOutage(result) && index < len(s.segments) && s.segments[index].covered >= before
}

// isHeaderOutage is isOutageAtStart for a header file that need not be committed.
func isHeaderOutage(result *protocol.LeaseResult) bool {
	return result.File != nil && result.File.HasAnswer(protocol.AnswerTransient) && result.File.Path == archive.GetCheckpointPath(archive.CategoryLedger, result.Range.First-1)
}

// isBlockedAtStart reports whether the block with the given index is that of a chunk at the header file before its aligned range.
// Its retry keeps that start, since an earlier one needs the same file. A follower may get those ledgers from the network instead.
func (s *Scheduler) isBlockedAtStart(index int) bool {
	block := s.blocks[index]
	return block != nil && block.followerNext == 0 && block.File != nil && block.File.Path == archive.GetCheckpointPath(archive.CategoryLedger, s.size.Range(index).First-1)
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
		if index == len(s.segments) || !s.retries.failedStarts[index] {
			delete(s.starts, index) // it was only near a bad snapshot, so its own is tried next
			return index, false
		}
	}
	for _, w := range s.workers {
		for _, l := range w.leases {
			if l.Kind != protocol.LeaseWalk && !l.Loading && !l.isStalled(now) && l.Replayed >= failed && s.size.Index(l.Uploaded+1) <= index && s.size.Index(l.Replayed+1) >= index {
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

// endBlock forgets the failures in the aligned range with the given index that the stores have now passed.
func (s *Scheduler) endBlock(index int) {
	state := s.segments[index]
	if state.full {
		delete(s.retries.failedStarts, index)
		delete(s.retries.failureTimes, newReplayTask(index))
	}
	if block := s.blocks[index]; block != nil && (state.covered > block.Boundary || state.full) {
		delete(s.blocks, index)
		delete(s.retries.confirmations, newReplayTask(index))
		s.retries.isSourceRepaired = s.retries.isSourceRepaired || block.Cause == protocol.OutcomeNoGoodCopy
	}
}

// isObsolete reports whether no ledger after the block with the given index is known, so that nothing would retry it.
func (s *Scheduler) isObsolete(index int) bool {
	return !s.isNeeded(index) && (s.isFollowingStopped || s.tip <= s.blocks[index].Boundary)
}

// needsHeaders reports whether the watermark can depend on the header file of ledgers. Followers need no anchors.
func (s *Scheduler) needsHeaders(ledgers chain.Range) bool {
	return s.lacksLedgers() && (s.followStart > s.firstNeeded || s.segments[s.firstNeeded].covered < ledgers.Last)
}

// expireBlocks forgets the failures that no needed ledger depends on. The tip that a follower has failed at may be reported a little later.
func (s *Scheduler) expireBlocks(now time.Time) {
	maps.DeleteFunc(s.blocks, func(index int, block *Block) bool { return s.isObsolete(index) && now.Sub(block.Since) > stallTimeout })
	if !s.retries.failedStarts[s.firstNeeded] {
		s.walker.ForgetFailures(s.findWalkFloor())
	}
}

// advanceRetries lets no block wait in the queue once a source was repaired, since the repair rarely concerns one file.
func (s *Scheduler) advanceRetries(now time.Time) {
	if !s.retries.isSourceRepaired {
		return
	}
	s.retries.isSourceRepaired, s.retries.queue = false, trust.RetryQueue{}
	for _, block := range s.blocks {
		if limit := now.Add(trust.RetryInterval); block.Cause == protocol.OutcomeNoGoodCopy && block.retryTime.After(limit) {
			block.retryTime = limit
		}
	}
}

// isOutdated reports whether a new lease would have input that the failed one lacked, for the failed checkpoint or the ledger after block.
// A lease may need the whole checkpoint of that ledger. Other growth of the sources is ignored, so that a halt beside a following source settles.
func (s *Scheduler) isOutdated(block *Block) bool {
	current, previous, next := s.cloneInput, block.cloneInput, block.Boundary+1
	isNew := func(ledger chain.Sequence) bool { return previous.End < ledger && ledger <= current.End }
	first := min(next, block.checkpoint)
	return isNew(first) || isNew(next) || isNew(next.Checkpoint()) || current.End >= first && current.HasDigests && !previous.HasDigests
}

// recordCloneInput notes that l, with its input, has failed to pass the blocks in its way.
func (s *Scheduler) recordCloneInput(l *lease) {
	for _, block := range s.blocks {
		if next := block.Boundary + 1; l.Range.First <= next && (l.Kind == protocol.LeaseFollow || next <= l.Range.Last) {
			block.cloneInput = l.cloneInput
		}
	}
}

// advanceOutdatedRetries makes each outdated block due, whether its lease failed before or after the input became known.
func (s *Scheduler) advanceOutdatedRetries(now time.Time) {
	for _, block := range s.blocks {
		if s.isOutdated(block) && block.retryTime.After(now) {
			block.retryTime = now
		}
	}
}

// RetryBlocks makes the lowest block due at once, and the others soon, because the sources have changed.
func (s *Scheduler) RetryBlocks(now time.Time) {
	s.retries.isSourceRepaired = true
	lowest := s.findLowestBlock()
	for index, block := range s.blocks {
		if index == lowest || block.Cause != protocol.OutcomeNoGoodCopy {
			block.retryTime = now
		}
	}
}

// RejectRange records that the segment of the aligned range with the given index was deleted because it
// contradicts another. The first replay starts at once, and each further one after a longer backoff.
func (s *Scheduler) RejectRange(now time.Time, index int) {
	count := s.retries.rejectionCounts[index]
	if s.retries.rejectionCounts[index]++; count > 0 {
		until := now.Add(wait.ComputeBackoff(time.Second, engineRetryInterval, count))
		s.holds = append(s.holds, hold{first: index, last: index, until: until, uploaded: s.size.Range(index).Last})
	}
}

// repeatsFailure reports whether the chunk l needs a snapshot or a file at which another lease has failed.
// Beside a mirror that fails transiently, it would wait for a whole transient timeout of its own.
func (s *Scheduler) repeatsFailure(l *lease) bool {
	index := s.size.Index(l.Replayed + 1)
	block := s.blocks[index]
	return !l.isRetry && (l.Loading && s.starts[index] != nil || block != nil && block.Cause == protocol.OutcomeNoGoodCopy && l.Replayed <= block.Boundary)
}

// getReachableBoundary returns the ledger at which the watermark stops before block. A follower walks the headers
// before it replays, so it may fail far above its last upload, and no chunk replays the ranges from followStart on.
func (s *Scheduler) getReachableBoundary(block *Block) chain.Sequence {
	index := max(s.size.Index(block.followerNext), s.firstNeeded)
	if block.followerNext == 0 || index < s.followStart {
		return block.Boundary
	}
	return min(block.Boundary, max(block.followerNext-1, s.segments[index].covered))
}

// ListBlocks returns the blocked points in ascending order, those of the header walk included.
// While the lowest failure of a kind is unconfirmed, it omits every unconfirmed one.
func (s *Scheduler) ListBlocks() []Block {
	var blocks []Block
	isConfirming := s.isUnconfirmed(newReplayTask(s.findLowestBlock()))
	for index, block := range s.blocks {
		if !block.isPassed && !s.isObsolete(index) && (!isConfirming || !s.isUnconfirmed(newReplayTask(index))) {
			listed := *block
			listed.Boundary, listed.IsProvisional = s.getReachableBoundary(block), s.isOutdated(block)
			blocks = append(blocks, listed)
		}
	}
	failures := s.walker.ListFailures()
	for _, failure := range failures {
		if s.isUnconfirmed(newWalkTask(failures[0])) && s.isUnconfirmed(newWalkTask(failure)) || !s.needsHeaders(failure.File.Range) {
			continue
		}
		// The ledgers below the file are proven only up to the next trusted hash.
		boundary := failure.File.Range.First - 1
		for boundary > 0 && (s.size.Index(boundary) >= len(s.segments) || s.getAnchored(s.size.Index(boundary)) < s.size.Range(s.size.Index(boundary)).First) {
			boundary = s.size.Range(s.size.Index(boundary)).First - 1
		}
		if boundary > 0 {
			boundary = min(boundary, s.getAnchored(s.size.Index(boundary)))
		}
		blocks = append(blocks, Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: boundary, Message: failure.Message, File: failure.File, Since: failure.Since})
	}
	slices.SortStableFunc(blocks, func(a, b Block) int { return cmp.Compare(a.Boundary, b.Boundary) })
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

// markBadStart rules out the snapshot before the aligned range with the given
// index. A deep bucket belongs to many snapshots, so each failure next to an
// earlier one rules out twice as many neighbours.
func (s *Scheduler) markBadStart(now time.Time, index int) {
	s.retries.failedStarts[index] = true
	span := 1
	for _, neighbour := range []int{index - 1, index + 1} {
		if start := s.starts[neighbour]; start != nil {
			span = max(span, min(2*start.span, len(s.segments)))
		}
	}
	for marked := max(1, index-span+1); marked < index+span; marked++ {
		s.starts[marked] = &badStart{until: now.Add(badStartTimeout), span: span}
	}
}

// expireBadStarts keeps a start bad for as long as its header file fails transiently, or a chunk that
// would replay through it waits for its own snapshot, since each attempt takes a whole timeout.
func (s *Scheduler) expireBadStarts(now time.Time) {
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		for index := s.size.Index(l.Range.First) + 1; l.Loading && l.isStalled(now) && index <= s.size.Index(l.Range.Last) && s.starts[index] != nil; index++ {
			s.starts[index].until = now.Add(badStartTimeout)
		}
	}
	maps.DeleteFunc(s.starts, func(_ int, start *badStart) bool { return now.After(start.until) })
	keepBadStart := func(file *protocol.FileFailure) {
		if file == nil || !file.HasAnswer(protocol.AnswerTransient) {
			return
		}
		index := s.size.Index(file.Range.Last)
		if s.starts[index+1] == nil && file.Path == archive.GetCheckpointPath(archive.CategoryLedger, s.size.Range(index).Last) {
			s.starts[index+1] = &badStart{until: now, span: 1}
		}
	}
	for index, block := range s.blocks {
		if !s.isBlockedAtStart(index) {
			keepBadStart(block.File)
		}
	}
	for _, failure := range s.walker.ListFailures() {
		keepBadStart(failure.File)
	}
}

// findRetainingWorker returns the index in workers of one whose open engine
// session ends just before the aligned range with the given index, or -1.
func (s *Scheduler) findRetainingWorker(workers []*worker, index int) int {
	before := s.size.Range(index).First - 1
	return slices.IndexFunc(workers, func(w *worker) bool { return before > 0 && w.retainedLedger == before })
}

// findStart returns where a chunk must start to reach the aligned range with
// the given index: there, or at an earlier boundary from which it replays
// committed segments again. It returns false if the chunk before will arrive at
// index by itself, or if nothing can.
func (s *Scheduler) findStart(idle []*worker, index int) (int, bool) {
	for s.starts[index] != nil && s.findRetainingWorker(idle, index) < 0 {
		index--
		if !s.segments[index].full || s.getAnchored(index) != s.size.Range(index).Last {
			return 0, false
		}
	}
	return index, true
}
