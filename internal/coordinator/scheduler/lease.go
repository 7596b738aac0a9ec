package scheduler

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// lease is a running lease as last reported.
type lease struct {
	protocol.LeaseProgress
	worker *worker
	// isRetry is true if the lease only tries a blocked range again.
	isRetry bool
	// loadsSnapshot is true if the load time says how long snapshots take.
	loadsSnapshot bool
	// verifiedCheckpoint is the Scheduler's at the start of the lease, or 0 for an adopted one.
	verifiedCheckpoint chain.Sequence
	startTime          time.Time
	activityTime       time.Time
	stallTimeout       time.Duration
	// resultTime is that of the start or of the last upload. isStraggler is true if the next upload is overdue.
	resultTime  time.Time
	isStraggler bool
	// replayTime is when Replayed last changed. isDraining is true once a chunk has waited drainDelay for its last uploads.
	replayTime time.Time
	isDraining bool
	// startFetchedBytes is worker.fetchedBytes at the start.
	startFetchedBytes uint64
	// startsAtTip is true for a follower that this Scheduler has started at the newest snapshot.
	startsAtTip bool
	// minLag is the least distance of a loaded follower from the tip, or math.MaxUint32.
	minLag chain.Sequence

	// Uploaded was settled at least reportGrace ago, and settling at settlingTime.
	settled, settling chain.Sequence
	settlingTime      time.Time

	rate       float64 // operations a second, smoothed; 0 until measured
	rateLedger chain.Sequence
	rateTime   time.Time
}

// isStalled reports whether the work of l is offered to other workers.
func (l *lease) isStalled(now time.Time) bool {
	return l.isStraggler || now.Sub(l.activityTime) > l.stallTimeout
}

// getRemaining returns the ledgers that the lease has not replayed.
func (l *lease) getRemaining() chain.Range {
	return chain.Range{First: l.Replayed + 1, Last: l.Range.Last}
}

// iterateLeases yields the leases of one kind. The loop body may remove the yielded lease.
func (s *Scheduler) iterateLeases(kind protocol.LeaseKind) iter.Seq[*lease] {
	return func(yield func(*lease) bool) {
		for _, w := range s.workers {
			for _, l := range slices.Backward(w.leases) {
				if l.Kind == kind && !yield(l) {
					return
				}
			}
		}
	}
}

func (w *worker) addLease(now time.Time, progress protocol.LeaseProgress) *lease {
	l := &lease{
		LeaseProgress: progress, worker: w, startTime: now, activityTime: now, stallTimeout: stallTimeout, minLag: math.MaxUint32,
		settled: progress.Range.First - 1, settling: progress.Uploaded, settlingTime: now,
		rateLedger: progress.Replayed, rateTime: now, resultTime: now, replayTime: now, startFetchedBytes: w.fetchedBytes,
	}
	w.leases = append(w.leases, l)
	return l
}

func (s *Scheduler) newLeaseID() protocol.LeaseID {
	s.lastLeaseID++
	return s.lastLeaseID
}

func (s *Scheduler) startLease(now time.Time, w *worker, message protocol.Lease) *lease {
	s.counters.Leases++
	message.ID = s.newLeaseID()
	switch message.Kind {
	case protocol.LeaseReplay:
		message.Anchors = s.config.Anchors.List(message.Range)
	case protocol.LeaseFollow:
		first := message.Range.First
		message.Anchors = s.config.Anchors.List(chain.Range{First: first, Last: s.size.Range(s.size.Index(first) + 1).Last})
	}
	if message.Kind != protocol.LeaseWalk {
		checkpoints := bucketlist.ListProofCheckpoints(message.Range.First - 1)
		if first := message.Range.First; s.config.RemoteLevel > 0 && first > 1 {
			checkpoints = append(checkpoints, bucketlist.ListDeepCheckpoints(chain.Range{First: first, Last: max(message.Range.Last, first)}, s.config.RemoteLevel)...)
		}
		message.MergeAnchors = s.config.Anchors.Select(checkpoints)
	}
	before := message.Range.First - 1
	l := w.addLease(now, protocol.LeaseProgress{
		ID: message.ID, Kind: message.Kind, Range: message.Range, Loading: true, Replayed: before, Uploaded: before,
	})
	l.verifiedCheckpoint = s.verifiedCheckpoint
	l.loadsSnapshot = message.Kind == protocol.LeaseReplay && before != w.retainedLedger && before > 0
	if message.Kind != protocol.LeaseWalk {
		w.retainedLedger = 0
	}
	s.actions = append(s.actions, Action{Worker: w.name, Lease: message, IsNew: true})
	return l
}

func (s *Scheduler) shortenLease(l *lease, last chain.Sequence) {
	if last < l.Range.First {
		s.cancelLease(l)
		return
	}
	l.Range.Last = last
	s.restateLease(l)
}

// restateLease tells the worker the present end of a lease that it runs.
func (s *Scheduler) restateLease(l *lease) {
	s.actions = append(s.actions, Action{Worker: l.worker.name, Lease: protocol.Lease{ID: l.ID, Kind: l.Kind, Range: l.Range}})
}

func (s *Scheduler) cancelLease(l *lease) {
	l.worker.leases = slices.DeleteFunc(l.worker.leases, func(other *lease) bool { return other == l })
	s.actions = append(s.actions, Action{Worker: l.worker.name, Lease: protocol.Lease{ID: l.ID}, Cancel: true})
}

// cancelUntrustedLeases cancels the leases, adopted ones too, whose source of trust is removed or in doubt.
func (s *Scheduler) cancelUntrustedLeases() {
	for _, w := range s.workers {
		for _, l := range slices.Backward(w.leases) {
			if s.isSuspended || s.isFollowingStopped && l.Kind == protocol.LeaseFollow {
				s.cancelLease(l)
			}
		}
	}
}

// releaseLease forgets a lease. What it uploaded last is held until the stores can have reported it.
func (s *Scheduler) releaseLease(now time.Time, l *lease) {
	l.worker.leases = slices.DeleteFunc(l.worker.leases, func(other *lease) bool { return other == l })
	if l.Kind == protocol.LeaseWalk {
		return
	}
	l.worker.cachedLedger = l.Replayed
	last := s.size.Index(l.Uploaded+1) - 1
	if l.Kind != protocol.LeaseFollow && l.Uploaded >= l.Range.Last {
		last = s.size.Index(l.Uploaded)
	}
	s.reservations = append(s.reservations, rangeReservation{
		first: s.size.Index(l.settled + 1), last: last, until: now.Add(reportGrace), uploaded: l.Uploaded,
	})
}

// loseLease releases a lease whose worker cannot finish it.
func (s *Scheduler) loseLease(now time.Time, l *lease) {
	s.releaseLease(now, l)
	if !l.worker.leaving { // a lease that is handed back is not a failure
		s.counters.LeasesLost++
		s.lostLeases = append(s.lostLeases, protocol.LostLease{Worker: l.worker.name, Kind: l.Kind, Range: l.Range, Time: now})
	}
	if l.Kind == protocol.LeaseWalk {
		return
	}
	started := l.Replayed // ledgers are reported by the batch, so a chunk has also begun the next one
	if l.Kind == protocol.LeaseReplay && !l.Loading {
		started = min(started+1, l.Range.Last)
	}
	for index := s.size.Index(l.Uploaded + 1); started > l.Uploaded && index <= s.size.Index(started); index++ {
		if index < len(s.segments) && !s.segments[index].full {
			s.counters.SegmentsRedone++
		}
	}
	if l.Kind == protocol.LeaseReplay {
		s.orphans = append(s.orphans, rangeReservation{
			first: s.size.Index(l.Uploaded + 1), last: s.size.Index(l.Range.Last), until: now.Add(orphanDelay),
		})
	}
}

// expireState drops disconnected workers and everything else that has timed out.
func (s *Scheduler) expireState(now time.Time) {
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool {
		if w.connected || (!w.leaving && now.Sub(w.disconnectTime) < reconnectGrace) {
			return false
		}
		for _, l := range slices.Backward(w.leases) {
			s.loseLease(now, l)
		}
		return true
	})
	s.reservations = slices.DeleteFunc(s.reservations, func(h rangeReservation) bool { return now.After(h.until) || s.isReported(h) })
	s.expireBadStarts(now)
	s.expireBlocks(now)
	s.advanceRetries(now)
}

// isReported reports whether the stores hold everything that the lease of h uploaded.
func (s *Scheduler) isReported(h rangeReservation) bool {
	for index := h.first; index <= h.last; index++ {
		if index >= len(s.segments) || s.segments[index].covered < min(s.size.Range(index).Last, h.uploaded) {
			return false
		}
	}
	return true
}

// reviseLeases shortens or cancels replay leases whose ledgers are committed, are
// replayed by a lease that is further ahead, or lie above a ledger that the
// engine cannot close or a file that has failed. Overlaps arise when a stalled or cut-off worker resumes.
func (s *Scheduler) reviseLeases(now time.Time) {
	stop := s.getStopIndex()
	leases := slices.SortedFunc(s.iterateLeases(protocol.LeaseReplay), func(a, b *lease) int {
		return cmp.Compare(b.Replayed, a.Replayed)
	})
	nextIndex := stop + 1 // aligned range of the nearest active lease ahead
	// An equal lease displaces none. Beside a source that answers after stallTimeout, each copy would otherwise cancel the one before it.
	equalIndex := nextIndex
	for position, l := range leases {
		if position > 0 && l.Replayed < leases[position-1].Replayed {
			nextIndex = equalIndex
		}
		current, last := s.size.Index(l.Replayed+1), s.size.Index(l.Range.Last)
		stalled := l.isStalled(now)
		if l.Replayed >= l.Range.Last {
			if stalled && !s.isNeeded(last) {
				s.cancelLease(l)
			}
			continue
		}
		newLast := min(last, nextIndex-1)
		if stalled {
			newLast = min(last, stop) // it keeps the range that its copy also replays
		}
		for newLast >= current && !s.isNeeded(newLast) {
			newLast--
		}
		hasUploadsLeft := l.isAdvancing(now) && l.Uploaded < l.Replayed
		switch {
		case newLast < current && !hasUploadsLeft, stalled && s.repeatsFailure(l):
			s.cancelLease(l)
			continue
		case max(newLast, current) < last:
			s.shortenLease(l, s.size.Range(max(newLast, current)).Last)
		}
		isLoadingRetry := l.isRetry && l.Loading // It displaces no other lease.
		isActive := !stalled && newLast >= current
		if isActive && !isLoadingRetry {
			equalIndex = current
		}
	}
}

// isAdvancing reports whether l has loaded its snapshot, and is not stalled.
func (l *lease) isAdvancing(now time.Time) bool { return !l.Loading && !l.isStalled(now) }

// isFirstAttempt reports whether l is a chunk that does not retry a blocked range.
func (l *lease) isFirstAttempt() bool { return l.Kind == protocol.LeaseReplay && !l.isRetry }

// isReplaying reports whether l is a chunk or a follower that advances.
func (l *lease) isReplaying(now time.Time) bool {
	return l.Kind != protocol.LeaseWalk && l.isAdvancing(now)
}
