package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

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
)

// Block is a point that replay cannot pass.
type Block struct {
	Cause protocol.Outcome
	// Boundary is the last ledger that can be committed before it.
	Boundary chain.Sequence
	Message  string
	File     *protocol.FileFailure
	Since    time.Time

	retryTime time.Time
	// highestAnchor is the highest anchored ledger at Since.
	highestAnchor chain.Sequence
}

// badStart marks a segment boundary at which no chunk should start.
type badStart struct {
	until time.Time
	span  int
}

func (s *Scheduler) addBlock(now time.Time, result *protocol.LeaseResult) {
	index := s.size.Index(result.Uploaded + 1)
	s.growSegments(index)
	block := &Block{Cause: result.Outcome, Boundary: result.Uploaded, Message: result.Message, File: result.File, Since: now, highestAnchor: s.config.Anchors.GetHighest()}
	if result.File != nil && result.File.Range.First > 0 && s.size.Index(result.File.Range.First) == index {
		block.Boundary = max(block.Boundary, result.File.Range.First-1) // a retry fails before it uploads
	}
	if s.segments[index].covered > block.Boundary {
		return // another worker passed it
	}
	if previous := s.blocks[index]; previous != nil && previous.Boundary == block.Boundary {
		block.Since, block.highestAnchor = previous.Since, previous.highestAnchor
	}
	block.retryTime = now.Add(engineRetryInterval)
	if block.Cause == protocol.OutcomeNoGoodCopy {
		block.retryTime = now.Add(trust.RetryInterval)
	}
	s.blocks[index] = block
	if file := block.File; file != nil && !file.HasAnswer(protocol.AnswerTransient) && file.VerifiedCheckpoint <= file.Range.Last && file.Range.Last < s.verifiedCheckpoint {
		// Only the next attempt can show that the file is due, so it must not wait for an idle worker.
		s.orphans = append(s.orphans, hold{first: index, last: index, until: block.retryTime.Add(orphanDelay)})
	}
}

// repeatsFailure reports whether the chunk l needs a snapshot or a file at which another lease has failed.
// Beside a mirror that fails transiently, it would wait for a whole transient timeout of its own.
func (s *Scheduler) repeatsFailure(l *lease) bool {
	index := s.size.Index(l.Replayed + 1)
	block := s.blocks[index]
	return !l.isRetry && (l.Loading && s.starts[index] != nil || block != nil && block.Cause == protocol.OutcomeNoGoodCopy && l.Replayed <= block.Boundary)
}

// ListBlocks returns the blocked points in ascending order, those of the header walk included.
func (s *Scheduler) ListBlocks() []Block {
	var blocks []Block
	for _, block := range s.blocks {
		blocks = append(blocks, *block)
	}
	for _, failure := range s.walker.ListFailures() {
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
		if block.Cause != protocol.OutcomeNoGoodCopy {
			stop = min(stop, index)
		}
	}
	return stop
}

// markBadStart rules out the snapshot before the aligned range with the given
// index. A deep bucket belongs to many snapshots, so each failure next to an
// earlier one rules out twice as many neighbours.
func (s *Scheduler) markBadStart(now time.Time, index int) {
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

// expireBadStarts keeps a start bad for as long as its header file fails transiently, since each attempt takes a whole timeout.
func (s *Scheduler) expireBadStarts(now time.Time) {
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
	for _, block := range s.blocks {
		keepBadStart(block.File)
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
