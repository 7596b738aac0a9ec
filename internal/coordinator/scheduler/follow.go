package scheduler

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// maxFollowerBacklog is the most aligned ranges below the tip that a new
// follower takes over from the previous one. More go to parallel chunks.
const maxFollowerBacklog = 4

// assignFollower keeps exactly one follow lease while there is a tip, and a standby for it.
func (s *Scheduler) assignFollower(now time.Time) {
	s.followStart = len(s.segments)
	s.revokeDisconnectedLeases(now)
	s.revokeHungLeases(now)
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

// isDisconnected reports whether l is delayed because its worker cannot reach the network or the stores, although the coordinator can.
func (s *Scheduler) isDisconnected(l *lease) bool {
	return l.worker.hasNetworkError && !s.isNetworkDown && l.Replayed < s.tip ||
		l.worker.hasUploadError && s.writableStoreCount > 0 && l.Kind == protocol.LeaseFollow && l.Uploaded < l.Replayed
}

// revokeDisconnectedLeases ends a follow or standby lease that has been disconnected for stallTimeout, if another worker can take it.
func (s *Scheduler) revokeDisconnectedLeases(now time.Time) {
	for position, kind := range []protocol.LeaseKind{protocol.LeaseFollow, protocol.LeaseStandby} {
		for l := range s.iterateLeases(kind) {
			switch {
			case !s.isDisconnected(l):
				l.disconnectedTime = time.Time{}
			case l.disconnectedTime.IsZero():
				l.disconnectedTime = now
			case now.Sub(l.disconnectedTime) > stallTimeout && len(s.listAvailableWorkers(now)) > position+1: // a standby cannot move to the follower's worker
				s.revokeLease(now, l)
			}
		}
	}
}

// revokeLease ends a follow or standby lease, and makes its worker the last choice for the next.
func (s *Scheduler) revokeLease(now time.Time, l *lease) {
	l.worker.revocationTime = now
	s.loseLease(now, l)
	s.cancelLease(l)
}

func (s *Scheduler) listAvailableWorkers(now time.Time) []*worker {
	return slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return !w.isAvailable(now) })
}

// filterByRevocation reduces workers to those that never had a lease revoked, or else to those with the earliest revocationTime.
func filterByRevocation(workers []*worker) []*worker {
	if len(workers) == 0 {
		return nil
	}
	earliest := slices.MinFunc(workers, func(a, b *worker) int { return a.revocationTime.Compare(b.revocationTime) }).revocationTime
	return slices.DeleteFunc(workers, func(w *worker) bool { return w.revocationTime.After(earliest) })
}

func (s *Scheduler) startFollower(now time.Time) {
	index := s.chooseFollowStart()
	s.followStart = index
	for blocked, block := range s.blocks {
		if blocked >= index && now.Before(block.retryTime) {
			return
		}
	}
	if w := s.chooseTipWorker(filterByRevocation(s.listAvailableWorkers(now)), index); w != nil {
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
	available = filterByRevocation(available)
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
