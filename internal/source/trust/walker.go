package trust

import (
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	minWalkFiles = 16
	maxWalkFiles = 2048
)

// Walk is a run of header files for one worker.
type Walk struct {
	Range chain.Range
	// Anchors holds the hash of Range.Last if that is known.
	Anchors      []chain.Anchor
	AvoidMirrors []string
}

// FailedWalk is an anchored header file without a good copy.
type FailedWalk struct {
	// Anchor is the last needed ledger of the file.
	Anchor  chain.Anchor
	File    *protocol.FileFailure
	Message string
	Since   time.Time
}

// Walker fills the gaps of an anchor set. Each gap is cut into walks that run in
// parallel. Only the top one starts from a proven hash; the result of each other
// walk is held until the walk above it proves or refutes its last hash.
type Walker struct {
	anchors   *Anchors
	unproven  map[chain.Sequence]*protocol.WalkResult // by last ledger
	retryTime map[chain.Sequence]time.Time            // by last ledger of a failed file
	failed    map[chain.Sequence]*FailedWalk
	refuted   map[string]bool // mirrors that served a refuted chain
	proven    [][]chain.Anchor
	// See SetCeiling.
	ceiling        chain.Sequence
	allowsAnchored bool
	retries        RetryQueue
	// After failureCount consecutive walks without a good file, none starts without an anchor before unanchoredTime.
	failureCount   int
	unanchoredTime time.Time
}

// NewWalker returns a Walker that adds to anchors.
func NewWalker(anchors *Anchors) *Walker {
	return &Walker{
		anchors:   anchors,
		ceiling:   MaxLedger,
		unproven:  map[chain.Sequence]*protocol.WalkResult{},
		retryTime: map[chain.Sequence]time.Time{},
		failed:    map[chain.Sequence]*FailedWalk{},
		refuted:   map[string]bool{},
	}
}

// SetCeiling limits the walks to the header files that end at or below ledger. With allowsAnchored, a
// walk may still start at an anchored file above it, whose absence is then a failure.
func (w *Walker) SetCeiling(ledger chain.Sequence, allowsAnchored bool) {
	w.ceiling, w.allowsAnchored = ledger, allowsAnchored
}

// PlanWalks returns at most limit walks that anchor checkpoints from ledger
// lowest on, highest first. running holds the walks in progress, and
// workerCount is the number of workers that share the job.
func (w *Walker) PlanWalks(now time.Time, lowest chain.Sequence, running []chain.Range, workerCount, limit int) []Walk {
	// The header file with index i proves the hash of checkpoint i-1.
	top := w.anchors.GetHighest().CheckpointIndex()
	bottom := lowest.CheckpointIndex() + 1
	unknownCount := 0
	for file := bottom; file <= top; file++ {
		if w.isFileUseful(file) {
			unknownCount++
		}
	}
	if unknownCount == 0 {
		return nil
	}
	taken := make([]bool, top+1)
	markTaken := func(ledgers chain.Range) {
		for file := ledgers.First.CheckpointIndex(); file <= min(top, ledgers.Last.CheckpointIndex()); file++ {
			taken[file] = true
		}
	}
	for _, ledgers := range running {
		markTaken(ledgers)
	}
	for last, result := range w.unproven {
		markTaken(chain.Range{First: result.First, Last: last})
	}
	for last, retryTime := range w.retryTime {
		if now.Before(retryTime) {
			markTaken(chain.Range{First: last, Last: last})
		}
	}
	walkFiles := min(max((unknownCount+workerCount-1)/max(workerCount, 1), minWalkFiles), maxWalkFiles)
	avoidedMirrors := slices.Sorted(maps.Keys(w.refuted))
	var walks []Walk
	for file := top; file >= bottom && len(walks) < limit; file-- {
		if taken[file] || !w.isFileUseful(file) {
			continue
		}
		if last := getFileRange(file).Last; last > w.ceiling {
			if _, isAnchored := w.anchors.GetHighestInCheckpoint(last); !isAnchored || !w.allowsAnchored {
				continue
			}
		}
		walk := Walk{Range: getFileRange(file), AvoidMirrors: avoidedMirrors}
		// A higher anchor may be of another chain, whose hashes must not pass below the lowest.
		if anchor, found := w.anchors.getLowestInCheckpoint(walk.Range.Last); found {
			walk.Range.Last, walk.Anchors = anchor.Ledger, []chain.Anchor{anchor}
		} else if now.Before(w.unanchoredTime) {
			continue
		}
		for count := 1; count < walkFiles && file > bottom && !taken[file-1] && w.isFileUseful(file-1); count++ {
			if _, anchored := w.anchors.GetHighestInCheckpoint(getFileRange(file - 1).Last); anchored {
				break // an anchored file starts its own walk, which a bad file above cannot stop
			}
			file--
		}
		walk.Range.First = getFileRange(file).First
		walks = append(walks, walk)
	}
	return walks
}

// ResumeWalk forgets failure, whose file has a good copy again, and returns the walk of that file.
func (w *Walker) ResumeWalk(failure *FailedWalk) Walk {
	last := failure.Anchor.Ledger
	w.endFailure(last)
	return Walk{
		Range:   chain.Range{First: last.CheckpointRange().First, Last: last},
		Anchors: []chain.Anchor{failure.Anchor}, AvoidMirrors: slices.Sorted(maps.Keys(w.refuted)),
	}
}

// endFailure makes every retry due, since the repair of a source rarely concerns one file.
func (w *Walker) endFailure(last chain.Sequence) {
	delete(w.failed, last)
	clear(w.retryTime)
	w.retries = RetryQueue{}
}

// isFileUseful reports whether the header file with the given index can prove
// an unknown checkpoint hash: its own, by way of the file above, or the one below.
func (w *Walker) isFileUseful(file int) bool {
	_, known := w.anchors.GetHash(getFileRange(file - 1).Last)
	return !known
}

func getFileRange(index int) chain.Range {
	return chain.SegmentSize(chain.CheckpointLedgers).Range(index)
}

// ApplyResult records the end of a walk and links what it can. The error is a
// ConflictError if proven hashes contradict a trusted one.
func (w *Walker) ApplyResult(now time.Time, result *protocol.LeaseResult) error {
	failedLast := result.Range.Last
	if walk := result.Walk; walk != nil && len(walk.Hashes) > 0 {
		w.unproven[result.Range.Last] = walk
		failedLast, w.failureCount, w.unanchoredTime = walk.First-1, 0, time.Time{}
	} else if result.Outcome == protocol.OutcomeNoGoodCopy {
		w.failureCount++
		w.unanchoredTime = now.Add(wait.ComputeBackoff(retrySpacing/16, RetryInterval, w.failureCount))
	}
	err := w.linkResults()
	if result.Outcome == protocol.OutcomeNoGoodCopy && result.File != nil {
		w.retryTime[failedLast] = now.Add(RetryInterval)
		// A walk along a fork may fail at a file of which the true chain has a good copy.
		if hash, anchored := w.anchors.GetHash(failedLast); anchored && (failedLast == result.Range.Last || result.Walk.PreviousHash == hash) {
			failure := &FailedWalk{Anchor: chain.Anchor{Ledger: failedLast, Hash: hash}, File: result.File, Message: result.Message, Since: now}
			if previous := w.failed[failedLast]; previous != nil {
				failure.Since = previous.Since
			}
			w.failed[failedLast] = failure
			w.retryTime[failedLast] = w.retries.ReserveTime(now, failedLast == slices.Min(slices.Collect(maps.Keys(w.failed))))
		}
	}
	return err
}

func (w *Walker) linkResults() error {
	for _, last := range slices.Backward(slices.Sorted(maps.Keys(w.unproven))) {
		result := w.unproven[last]
		expected, known := w.anchors.GetHash(last)
		if result == nil || !known {
			continue
		}
		if getLastHash(result) != expected {
			w.refuteChain(last)
			continue
		}
		delete(w.unproven, last)
		anchors := append([]chain.Anchor{{Ledger: result.First - 1, Hash: result.PreviousHash}}, result.Hashes...)
		if err := w.anchors.Add(anchors...); err != nil {
			return err
		}
		w.proven = append(w.proven, anchors)
		delete(w.retryTime, result.First-1) // it can now be tried with an anchor
	}
	for last := range w.failed {
		if !w.isFileUseful(last.CheckpointIndex()) {
			w.endFailure(last)
		}
	}
	return nil
}

// refuteChain discards the result that ends at last and those that link to it,
// so that a fork is walked again in parallel and not one walk at a time.
func (w *Walker) refuteChain(last chain.Sequence) {
	for _, url := range w.unproven[last].Mirrors {
		w.refuted[url] = true
	}
	for {
		result := w.unproven[last]
		delete(w.unproven, last)
		last = result.First - 1
		below := w.unproven[last]
		if below == nil || getLastHash(below) != result.PreviousHash {
			return
		}
	}
}

func getLastHash(result *protocol.WalkResult) chain.Hash {
	return result.Hashes[len(result.Hashes)-1].Hash
}

// TakeProven returns the anchors that walks have proven since the last call.
func (w *Walker) TakeProven() [][]chain.Anchor {
	proven := w.proven
	w.proven = nil
	return proven
}

// ForgetFailures drops the failures of the header files that end at or below ledger.
func (w *Walker) ForgetFailures(ledger chain.Sequence) {
	maps.DeleteFunc(w.failed, func(last chain.Sequence, _ *FailedWalk) bool { return last <= ledger })
}

// ListFailures returns the header files without a good copy, in ascending order.
func (w *Walker) ListFailures() []*FailedWalk {
	var failures []*FailedWalk
	for _, last := range slices.Sorted(maps.Keys(w.failed)) {
		failures = append(failures, w.failed[last])
	}
	return failures
}
