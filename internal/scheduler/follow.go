package scheduler

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
)

// maxFollowerBacklog is the most aligned ranges below the tip that a new
// follower takes over from the previous one. More go to parallel chunks.
const maxFollowerBacklog = 4

// assignFollower keeps exactly one follow lease while there is a tip, and a standby for it.
func (s *Scheduler) assignFollower(now time.Time) {
	s.followStart = len(s.segments)
	followers := slices.SortedFunc(s.iterateLeases(protocol.LeaseFollow), func(a, b *lease) int {
		return cmp.Or(cmp.Compare(b.Uploaded, a.Uploaded), a.startTime.Compare(b.startTime))
	})
	active := s.tip > 0 && s.getStopIndex() >= s.size.Index(s.tip)
	var kept *lease
	if len(followers) > 0 && (active || s.tip == 0) && !s.hasLostUploads(followers[0]) {
		kept, followers = followers[0], followers[1:]
	}
	for _, l := range followers {
		s.cancelLease(l)
	}
	if kept == nil && active {
		kept = s.promoteStandby(now)
	}
	if kept != nil {
		s.followStart = s.size.Index(kept.settled + 1)
	}
	if s.tip > 0 {
		s.reviseStandby(now, kept)
	}
	if kept == nil && active {
		s.startFollower(now)
	}
}

func (s *Scheduler) startFollower(now time.Time) {
	index := s.chooseFollowStart()
	s.followStart = index
	for blocked, block := range s.blocks {
		if blocked >= index && now.Before(block.retryTime) {
			return
		}
	}
	available := slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return !w.isAvailable(now) })
	if w := s.chooseTipWorker(available, index); w != nil {
		s.startLease(now, w, protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: s.size.Range(index).First}})
	}
}

// chooseTipWorker returns the one of available, which it may modify, that should
// follow from the aligned range with the given index. It returns nil if there is none.
func (s *Scheduler) chooseTipWorker(available []*worker, index int) *worker {
	if len(available) == 0 {
		return nil
	}
	// The lease never ends, so it goes to a worker that stays anyway if there is one.
	if slices.ContainsFunc(available, func(w *worker) bool { return !w.exitsWhenIdle }) {
		available = slices.DeleteFunc(available, func(w *worker) bool { return w.exitsWhenIdle })
	}
	if position := s.findRetainingWorker(available, index); position >= 0 {
		return available[position]
	}
	// The latest cached snapshot shares the most buckets with the tip.
	return slices.MinFunc(available, func(a, b *worker) int {
		return cmp.Or(len(a.leases)-len(b.leases), cmp.Compare(b.cachedLedger, a.cachedLedger))
	})
}

// hasLostUploads reports whether the stores lack ledgers that the follower
// uploaded for its current range. Only a new follower uploads them again.
func (s *Scheduler) hasLostUploads(l *lease) bool {
	index := s.size.Index(l.Uploaded + 1)
	return s.heldThrough == 0 && index < len(s.segments) && s.segments[index].covered < l.settled
}

// chooseFollowStart returns the aligned range of the tip, or an earlier one if
// the previous follower left it unfinished or the later snapshots are missing.
func (s *Scheduler) chooseFollowStart() int {
	index := s.size.Index(s.tip)
	for s.followedIndex >= 0 && index > max(s.followedIndex, s.size.Index(s.tip)-maxFollowerBacklog) && !s.segments[index-1].full {
		index--
	}
	for s.starts[index] != nil && s.findRetainingWorker(s.workers, index) < 0 {
		index--
	}
	return index
}
