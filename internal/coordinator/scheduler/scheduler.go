// Package scheduler decides which worker replays which ledgers. It is a pure
// state machine: callers feed it events with the time, and execute the actions
// that Schedule returns. It is not safe for concurrent use.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// reconnectGrace is how long a disconnected worker keeps its leases.
	reconnectGrace = protocol.HeartbeatInterval * 6 / 5
	// reportGrace is how long the stores may take to report an uploaded segment.
	reportGrace  = stallTimeout / 3
	stallTimeout = protocol.LeaseStallTimeout
	// maxStallDoublings bounds the growth of stallTimeout among the copies of one retry.
	maxStallDoublings = 8
	// joinTimeout is how long work is held back for expected workers that have not connected.
	joinTimeout = stallTimeout / 2
)

// Config is fixed for the life of a Scheduler.
type Config struct {
	SegmentSize chain.SegmentSize
	// FirstLeaseID keeps lease IDs distinct from those of other leaderships.
	FirstLeaseID protocol.LeaseID
	// ExpectedWorkers is the number of workers about to connect, or 0 if unknown.
	ExpectedWorkers int
	// WholeCheckpoints is true if the engine closes only whole checkpoints.
	WholeCheckpoints bool
	// RemoteLevel is protocol.Settings.RemoteLevel.
	RemoteLevel int
	Anchors     *trust.Anchors
}

// Action is a message for one worker: Lease starts or shortens a lease, unless Cancel is set.
type Action struct {
	Worker string
	Lease  protocol.Lease
	Cancel bool
	// IsNew is true if Lease starts a chunk, a walk or a follower.
	IsNew bool
}

// segment is the state of one aligned range.
type segment struct {
	covered  chain.Sequence // last ledger that stores hold without a gap from the start
	anchored chain.Sequence // last ledger that can be replayed; a cache of the anchors
	full     bool           // stores hold the full segment
}

type worker struct {
	name           string
	nameHash       uint32 // orders the workers regardless of their zone or host
	connected      bool
	leaving        bool
	exitsWhenIdle  bool
	disconnectTime time.Time
	leases         []*lease
	slotCount      int // of the chunks that it runs at full speed
	retainedLedger chain.Sequence
	cachedLedger   chain.Sequence // where its last chunk ended; it still has the buckets
	fetchedBytes   uint64         // from all sources, as last reported
	segmentTiming  segmentTiming
	failureCount   int       // consecutive local errors
	retryTime      time.Time // end of its backoff
	failureTime    time.Time // of its latest failed lease or probe
	fault          fault
	// isSuspected is true during a round that its own failure has caused. It gets no lease meanwhile.
	isSuspected bool
	// passedParts holds what its probes have read.
	passedParts map[protocol.Part]bool
	// replacementTime is when its follow lease last failed or was replaced after a stall.
	replacementTime time.Time
}

// rangeReservation keeps aligned ranges from being leased until a time.
type rangeReservation struct {
	first, last int
	until       time.Time
	// uploaded is the last ledger that the stores are expected to report. The reservation ends when they have.
	uploaded chain.Sequence
}

// Scheduler holds the leases and the progress of every aligned range.
type Scheduler struct {
	config   Config
	size     chain.SegmentSize
	walker   *trust.Walker
	estimate Estimate

	segments        []segment
	firstNeeded     int            // every segment below it is full
	reservedThrough chain.Sequence // see ReserveThrough
	tip             chain.Sequence // of the network; 0 if there is none to follow

	workers      []*worker // ascending by name
	reservations []rangeReservation
	orphans      []rangeReservation // ranges of lost leases; until is when a busy worker takes them
	blocks       map[int]*BlockedRange
	starts       map[int]*badStart
	// walkBlock is the lowest block of the header walk, or nil.
	walkBlock *BlockedRange
	rounds    []*round
	// failedStarts holds the aligned ranges whose own snapshot has failed, until they are committed.
	failedStarts map[int]bool
	// rejectionCounts holds how often the segment of an aligned range was deleted as wrong.
	rejectionCounts map[int]int
	retryQueue      trust.RetryQueue
	// isSourceRepaired is true from the end of a block until the others are due.
	isSourceRepaired bool
	// sourceChangeTime is that of the last call of RetryBlocks.
	sourceChangeTime time.Time
	transientTimeout time.Duration

	followStart        int // first index that the followers own; beyond all segments without any
	isNetworkDown      bool
	isFollowingStopped bool
	isSuspended        bool
	isCloning          bool
	verifiedCheckpoint chain.Sequence
	followRetryTime    time.Time // before which no further follower starts

	// activityTime is when a lease last showed progress, apart from retries and followers.
	activityTime time.Time

	startTime    time.Time // of the first Schedule
	workRate     float64   // operations a second of one worker, smoothed
	loads        loadAverage
	mirrorCap    mirrorCap
	counters     Counters
	lostLeases   []protocol.LostLease
	badSnapshots []protocol.LeaseResult
	actions      []Action
	// lastLeaseID is that of the latest lease or probe.
	lastLeaseID protocol.LeaseID
}

// Counters counts events since the Scheduler was created.
type Counters struct {
	Leases, Splits, LeasesLost, SegmentsRedone int
}

// New returns a Scheduler without workers in which no segment is committed.
func New(config Config) *Scheduler {
	return &Scheduler{
		config:          config,
		size:            config.SegmentSize,
		walker:          trust.NewWalker(config.Anchors),
		blocks:          map[int]*BlockedRange{},
		starts:          map[int]*badStart{},
		failedStarts:    map[int]bool{},
		rejectionCounts: map[int]int{},
		lastLeaseID:     config.FirstLeaseID,
		workRate:        initialWorkRate,
		loads:           loadAverage{seconds: initialLoadSeconds, sizeBytes: loadOverheadBytes},
	}
}

// GetWalker returns the walker that extends Config.Anchors.
func (s *Scheduler) GetWalker() *trust.Walker { return s.walker }

// SetCoverage records what the stores hold of the aligned range with the given
// index: the ledgers from its start through covered, as one full segment or not.
func (s *Scheduler) SetCoverage(index int, covered chain.Sequence, full bool) {
	s.growSegments(index)
	s.segments[index].covered = covered
	s.segments[index].full = full
	if !full {
		s.firstNeeded = min(s.firstNeeded, index)
	}
	s.endBlock(index)
}

// SetEstimate sets the work of the chain.
func (s *Scheduler) SetEstimate(estimate Estimate) { s.estimate = estimate }

// SetTip sets the network's latest ledger, and so makes the Scheduler keep a follower.
func (s *Scheduler) SetTip(tip chain.Sequence) { s.tip = max(s.tip, tip) }

// GetTip returns the network's latest ledger, or 0.
func (s *Scheduler) GetTip() chain.Sequence { return s.tip }

// SetFollowing records whether the node has a network that it trusts. Without one, every follower is cancelled.
func (s *Scheduler) SetFollowing(isFollowing bool) { s.isFollowingStopped = !isFollowing }

// SetSuspended records whether the anchors contradict each other. Meanwhile every lease is cancelled.
func (s *Scheduler) SetSuspended(isSuspended bool) { s.isSuspended = isSuspended }

// SetNetworkDown records whether the network endpoint has stopped answering. The follower
// then cannot advance, so chunks replay the anchored ledgers of its range from the mirrors.
func (s *Scheduler) SetNetworkDown(isDown bool) { s.isNetworkDown = isDown }

// SetVerifiedCheckpoint records the highest checkpoint that a mirror has published.
func (s *Scheduler) SetVerifiedCheckpoint(checkpoint chain.Sequence) {
	s.verifiedCheckpoint = checkpoint
}

// SetTransientTimeout sets how long a file may fail without a definite answer before it blocks replay.
func (s *Scheduler) SetTransientTimeout(timeout time.Duration) { s.transientTimeout = timeout }

// ReserveThrough keeps the aligned ranges that end at or below ledger from being
// replayed, because a store that has not reported may hold them.
func (s *Scheduler) ReserveThrough(ledger chain.Sequence) { s.reservedThrough = ledger }

// SetCloning records whether stores are taking ledgers from a clone source. Meanwhile only header walks start.
func (s *Scheduler) SetCloning(isCloning bool) { s.isCloning = isCloning }

// Schedule returns the actions that the events so far and the time call for.
// Call it after events, and about ten times a second without any.
func (s *Scheduler) Schedule(now time.Time) []Action {
	s.growSegments(s.size.Index(max(s.config.Anchors.GetHighest(), s.tip)))
	if s.startTime.IsZero() {
		s.startTime = now
		if slices.ContainsFunc(s.workers, func(w *worker) bool { return w.countChunks() > 0 }) {
			// The earlier leader had leased every range, so a waiting one is that of a worker which has not returned.
			s.orphans = append(s.orphans, rangeReservation{last: len(s.segments)})
		}
	}
	for s.firstNeeded < len(s.segments) && s.segments[s.firstNeeded].full {
		s.firstNeeded++
	}
	s.expireState(now)
	s.cancelUntrustedLeases()
	s.reviseLeases(now)
	if !s.isCloning && !s.isFollowingStopped && !s.isSuspended {
		s.assignFollowers(now)
	}
	if s.isNetworkBehind() || s.isFollowingStopped {
		s.followStart = len(s.segments)
	}
	if !s.isSuspended {
		s.endRounds(now)
		s.probeBlocks(now)
		s.confirmUrgentRetry(now)
		if !s.assignWalks(now) && !s.isCloning {
			s.assignChunks(now)
		}
		s.probeFaultyWorkers(now)
	}
	s.markStragglers(now)
	actions := s.actions
	s.actions = nil
	return actions
}

func (s *Scheduler) growSegments(index int) {
	for len(s.segments) <= index {
		before := s.size.Range(len(s.segments)).First - 1
		s.segments = append(s.segments, segment{covered: before, anchored: before})
	}
}

// getAnchored returns the last ledger of the aligned range that can be replayed.
func (s *Scheduler) getAnchored(index int) chain.Sequence {
	state, aligned := &s.segments[index], s.size.Range(index)
	if state.anchored != aligned.Last {
		state.anchored = s.config.Anchors.GetAnchoredThrough(aligned)
		if s.config.WholeCheckpoints {
			state.anchored = state.anchored.LastCheckpoint()
		}
	}
	return state.anchored
}

// isNeeded reports whether a replay of the aligned range would add to what the stores hold.
func (s *Scheduler) isNeeded(index int) bool {
	if index >= len(s.segments) || s.segments[index].full {
		return false
	}
	anchored, last := s.getAnchored(index), s.size.Range(index).Last
	if last <= s.reservedThrough {
		return false
	}
	return anchored == last || anchored > s.segments[index].covered
}

func (s *Scheduler) findWorker(name string) (int, bool) {
	return slices.BinarySearchFunc(s.workers, name, func(w *worker, name string) int { return cmp.Compare(w.name, name) })
}

func (w *worker) isAvailable(now time.Time) bool {
	if !w.isActive() || w.isSuspected {
		return false
	}
	return !now.Before(w.retryTime)
}

// isActive reports whether w is connected and is not leaving.
func (w *worker) isActive() bool { return w.connected && !w.leaving }

// listActiveWorkers returns the workers that can be given a probe. Some may be in a backoff.
func (s *Scheduler) listActiveWorkers() []*worker {
	return slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return !w.isActive() })
}

// compareHealth orders a worker after the others if it has a stalled lease, local errors or a fault.
func compareHealth(now time.Time, a, b *worker) int {
	isStalled := func(l *lease) bool { return l.isStalled(now) }
	return cmp.Or(a.fault.roundCount-b.fault.roundCount, a.failureCount-b.failureCount, a.countLeases(isStalled)-b.countLeases(isStalled))
}

// countChunks returns the number of the worker's leases that do not follow the tip.
func (w *worker) countChunks() int {
	return w.countLeases(func(l *lease) bool { return !l.Kind.IsOpenEnded() })
}

// countRunningChunks leaves out the chunks that only wait for their uploads.
func (w *worker) countRunningChunks() int { return w.countChunks() - w.countDrainingChunks() }

func (w *worker) countDrainingChunks() int {
	return w.countLeases(func(l *lease) bool { return l.isDraining })
}

func (w *worker) countLeases(matches func(*lease) bool) (count int) {
	for _, l := range w.leases {
		if matches(l) {
			count++
		}
	}
	return count
}

// countFreeSlots returns how many more chunks the cores of w can run. A follower that loads its
// snapshot takes a slot if others can do the work, since the node is not synced without it.
// A retry of the lowest block that only waits takes none, since each worker may have a copy of it.
// Neither does a chunk that waits for its uploads, up to one for each slot, since it keeps its memory.
func (s *Scheduler) countFreeSlots(now time.Time, w *worker) int {
	drainingCount := w.countLeases(func(l *lease) bool { return l.isDraining && !l.isStalled(now) })
	return w.slotCount + min(drainingCount, w.slotCount) - w.countLeases(func(l *lease) bool {
		if l.isRetry && now.Sub(l.activityTime) > stallTimeout && s.size.Index(l.Range.Last) == s.findLowestBlock() {
			return false
		}
		if !l.Kind.IsOpenEnded() {
			return true
		}
		if !l.Loading || l.isStalled(now) {
			return false
		}
		return len(s.workers) > followerCount && s.estimate.getSnapshotSize(l.Range.First).sizeBytes > loadOverheadBytes
	})
}

// listIdleWorkers returns each worker as often as it has free slots, the busiest ones and the follower last.
func (s *Scheduler) listIdleWorkers(now time.Time) []*worker {
	var idle []*worker
	for _, w := range s.workers {
		for range s.countFreeSlots(now, w) {
			if w.isAvailable(now) {
				idle = append(idle, w)
			}
		}
	}
	slices.SortStableFunc(idle, func(a, b *worker) int { return len(a.leases) - len(b.leases) })
	return idle
}

// countSlots returns the number of chunks that all workers run at full speed.
func (s *Scheduler) countSlots() (count int) {
	for _, w := range s.workers {
		count += w.slotCount
	}
	return count
}

// countJoiningSlots returns the slots of the expected workers that may still connect, if they are like the others.
func (s *Scheduler) countJoiningSlots(now time.Time) int {
	if now.Sub(s.startTime) > joinTimeout {
		return 0
	}
	return max(0, s.config.ExpectedWorkers-len(s.workers)) * max(1, s.countSlots()/max(1, len(s.workers)))
}
