package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// followerCount is the number of equal followers once history is committed. Both upload every
// ledger, so the loss of one costs no time. See journal/scheduler.md.
const followerCount = 2

// deepChangeLeadLedgers is how long before a change of the deep levels a whole follower starts to load. That is ten minutes.
const deepChangeLeadLedgers = 2 * chain.CheckpointLedgers

// assignFollowers keeps followerCount current followers. One that is stalled or
// falls behind does not count, so it is copied, and the ranges ahead of it are offered as chunks.
func (s *Scheduler) assignFollowers(now time.Time) {
	s.followStart = len(s.segments)
	current, overdueCount := s.reviseFollowers(now)
	for _, l := range current {
		s.followStart = min(s.followStart, s.size.Index(l.settled+1))
	}
	if s.tip == 0 || s.getStopIndex() < s.size.Index(s.tip) {
		return
	}
	index := s.chooseFollowStart()
	if len(current) == 0 {
		s.followStart = index
	} else if len(current) == followerCount || current[0].Loading || !s.needsSecondFollower(current[0]) {
		return
	}
	if len(current)+overdueCount > 0 && now.Before(s.followRetryTime) {
		return
	}
	if s.isStartProbed(index) {
		return
	}
	for blocked, block := range s.blocks {
		// The network may have the ledgers that a chunk lacks.
		stopsFollower := block.followerNext != 0 || block.Cause != protocol.OutcomeNoGoodCopy
		if blocked >= index && stopsFollower && now.Before(block.retryTime) {
			return
		}
	}
	if w := s.chooseTipWorker(now, index); w != nil {
		// The only follower starts without the deep levels if a second can load them meanwhile.
		mayBeShallow := len(current) == 0 && len(s.workers) > 1 && s.config.RemoteLevel > 0
		l := s.startLease(now, w, protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: s.size.Range(index).First}, MayBeShallow: mayBeShallow})
		l.startsAtTip = index >= s.size.Index(s.tip)-1
		l.stallTimeout <<= overdueCount // if the stores are at fault, every copy stalls
	}
}

// needsSecondFollower is false during a sync, which it would delay, unless first would soon have to stop and load a whole snapshot.
func (s *Scheduler) needsSecondFollower(first *lease) bool {
	if s.firstNeeded >= s.size.Index(s.tip) {
		return true
	}
	return first.IsShallow && s.tip+deepChangeLeadLedgers >= bucketlist.GetNextDeepChange(first.Range.First-1, s.config.RemoteLevel)
}

// reviseFollowers cancels the followers that are not needed. It returns the
// current ones, the most advanced first, and the number of those that are stalled or behind.
func (s *Scheduler) reviseFollowers(now time.Time) (current []*lease, overdueCount int) {
	var overdue []*lease
	for _, l := range slices.SortedFunc(s.iterateLeases(protocol.LeaseFollow), func(a, b *lease) int {
		return cmp.Or(cmp.Compare(b.Uploaded, a.Uploaded), a.startTime.Compare(b.startTime))
	}) {
		if l.Uploaded >= s.tip || s.isNetworkDown {
			l.activityTime = now // it has nothing to do
		}
		if !l.Loading && s.tip > 0 {
			l.minLag = min(l.minLag, s.getLag(l))
		}
		switch {
		case s.tip > 0 && s.getStopIndex() < s.size.Index(s.tip), s.startsAboveTip(l), s.hasLostUploads(l), len(current) == followerCount && !l.isStalled(now) && !s.isBehind(l):
			s.cancelLease(l)
		case l.isStalled(now) || s.isBehind(l):
			overdue = append(overdue, l)
		default:
			current = append(current, l)
		}
	}
	// A shallow follower would stop at the next change of the deep levels, so it makes room for a whole one.
	if index := slices.IndexFunc(current, func(l *lease) bool { return l.IsShallow }); index >= 0 && len(current) == followerCount {
		if other := current[1-index]; !other.Loading && other.Uploaded >= current[index].Uploaded {
			s.cancelLease(current[index])
			current = slices.Delete(current, index, index+1)
		}
	}
	// The lease never ends, so it must not keep a worker from exiting if a permanent one can take it.
	if index := slices.IndexFunc(current, func(l *lease) bool { return l.worker.exitsWhenIdle }); index >= 0 && len(current) == followerCount && !current[1-index].Loading {
		if w := s.chooseTipWorker(now, 0); w != nil && !w.exitsWhenIdle && w.replacementTime.IsZero() {
			s.cancelLease(current[index])
			current = slices.Delete(current, index, index+1)
		}
	}
	for _, l := range overdue {
		switch {
		case l.isStalled(now) && s.isPassed(l, current):
			l.worker.replacementTime = now
			s.loseLease(now, l)
			s.cancelLease(l)
		case !l.isStalled(now) && s.isOvertaken(now, l):
			s.releaseLease(now, l)
			s.cancelLease(l)
		default:
			overdueCount++
		}
	}
	return current, overdueCount
}

// startsAboveTip reports whether the follower l was started for a tip that the network has withdrawn, by an earlier leader.
func (s *Scheduler) startsAboveTip(l *lease) bool {
	return s.tip > 0 && s.size.Index(l.Range.First) > max(s.size.Index(max(s.tip, s.config.Anchors.GetHighest())+1), s.firstNeeded)
}

// isNetworkBehind reports whether anchored ledgers must come from the mirrors, since followers cannot get them.
func (s *Scheduler) isNetworkBehind() bool {
	if s.isNetworkDown {
		return true
	}
	return s.tip > 0 && s.tip < s.config.Anchors.GetHighest()
}

func (s *Scheduler) getLag(l *lease) chain.Sequence { return s.tip - min(s.tip, l.Replayed) }

// isBehind reports whether the follower l has lost a checkpoint to the tip, which is in a later aligned range.
// A follower that catches up after a long load is not behind. One that started far below the
// tip for want of a snapshot is, once the tip's may be tried again, since it would replay the history alone.
func (s *Scheduler) isBehind(l *lease) bool {
	tipIndex, index := s.size.Index(s.tip), s.size.Index(l.Replayed+1)
	replaysHistory := !l.startsAtTip && !l.Loading
	canRestartAtTip := s.starts[tipIndex] == nil && tipIndex > max(index, s.firstNeeded)+1
	if replaysHistory && canRestartAtTip {
		return true
	}
	hasLostCheckpoint := l.minLag != math.MaxUint32 && s.getLag(l) >= l.minLag+chain.CheckpointLedgers
	return hasLostCheckpoint && tipIndex > index
}

// isPassed reports whether the stores hold the range of the stalled follower l, or enough
// others have uploaded more. An earlier end would only return the lease to the same worker.
func (s *Scheduler) isPassed(l *lease, current []*lease) bool {
	if s.segments[s.size.Index(l.Uploaded+1)].full {
		return true
	}
	return len(current) == followerCount && current[followerCount-1].Uploaded > l.Uploaded
}

// isOvertaken reports whether the follower l, which is behind, has only an aligned
// range in progress that the stores hold, or in which another lease is further ahead.
func (s *Scheduler) isOvertaken(now time.Time, l *lease) bool {
	index := s.size.Index(l.Replayed + 1)
	isOvertaken := s.segments[index].full
	for _, w := range s.workers {
		for _, other := range w.leases {
			isAhead := cmp.Or(cmp.Compare(other.Replayed, l.Replayed), cmp.Compare(l.ID, other.ID)) > 0
			if !isAhead {
				continue
			}
			if other.isReplaying(now) && s.size.Index(other.Replayed+1) == index {
				isOvertaken = true
			}
		}
	}
	return isOvertaken && s.size.Index(l.Uploaded+1) == index
}

// hasOtherFollower reports whether another follower than the failed one is loaded and not stalled. After a file without a
// good copy it must also be ahead, since two that wait for the same file would each hide the failure of the other.
func (s *Scheduler) hasOtherFollower(now time.Time, failed *failure) bool {
	for other := range s.iterateLeases(protocol.LeaseFollow) {
		isAhead := failed.Outcome != protocol.OutcomeNoGoodCopy || other.Replayed > failed.Replayed
		if isAhead && other != failed.lease && other.isAdvancing(now) {
			return true
		}
	}
	return false
}

// chooseTipWorker returns the worker that should follow from the aligned range with the given index, or nil.
func (s *Scheduler) chooseTipWorker(now time.Time, index int) *worker {
	free := slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return !w.isAvailable(now) || len(w.leases) > w.countChunks() })
	if len(free) == 0 {
		return nil
	}
	before := s.size.Range(index).First - 1
	return slices.MinFunc(free, func(a, b *worker) int {
		return cmp.Or(
			compareHealth(now, a, b), a.replacementTime.Compare(b.replacementTime), compareBools(a.exitsWhenIdle, b.exitsWhenIdle),
			compareBools(a.retainedLedger != before, b.retainedLedger != before), len(a.leases)-len(b.leases),
			cmp.Compare(b.cachedLedger, a.cachedLedger), // the latest cached snapshot shares the most buckets with the tip
		)
	})
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// hasLostUploads reports whether the stores lack ledgers that the follower
// uploaded for its current range. Only a new follower uploads them again.
func (s *Scheduler) hasLostUploads(l *lease) bool {
	index := s.size.Index(l.Uploaded + 1)
	return s.reservedThrough == 0 && index < len(s.segments) && s.segments[index].covered < l.settled
}

// chooseFollowStart returns the aligned range of the tip, or an earlier one if a lost follower
// left it unfinished, since the mirrors may not have it yet, or if the later snapshots are missing.
func (s *Scheduler) chooseFollowStart() int {
	index := s.size.Index(s.tip)
	if previous := index - 1; s.firstNeeded == previous && s.segments[previous].covered >= s.size.Range(previous).First {
		isRunning := slices.ContainsFunc(s.workers, func(w *worker) bool {
			return slices.ContainsFunc(w.leases, func(l *lease) bool { return l.Kind == protocol.LeaseReplay || s.isBehind(l) })
		})
		if !isRunning {
			index = previous
		}
	}
	for s.starts[index] != nil && s.findRetainingWorker(s.workers, index) < 0 {
		index--
	}
	return index
}
