package scheduler

import (
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// standbyRetryInterval is the pause after a standby has failed. Its failure
// blocks nothing: the follower reports any that concerns the chain.
const standbyRetryInterval = 10 * time.Second

// reviseStandby keeps at most one standby, beside follower, which is nil if there is none.
// A standby starts only once the history before the follower is committed, so it never delays a sync.
func (s *Scheduler) reviseStandby(now time.Time, follower *lease) {
	var others []*worker
	if follower != nil {
		others = slices.DeleteFunc(s.listIdleWorkers(now), func(w *worker) bool { return w == follower.worker })
	}
	// The lease never ends, so it must not keep a worker from exiting if a permanent one can take it.
	hasStandby, hasPermanentWorker := false, slices.ContainsFunc(others, func(w *worker) bool { return !w.exitsWhenIdle })
	for l := range s.iterateLeases(protocol.LeaseStandby) {
		if hasStandby || follower == nil || l.worker == follower.worker || l.worker.exitsWhenIdle && hasPermanentWorker {
			s.cancelLease(l)
		} else {
			hasStandby = true
		}
	}
	if hasStandby || follower == nil || s.firstNeeded < s.followStart || now.Before(s.standbyRetryTime) {
		return
	}
	if follower.Loading && now.Sub(follower.startTime) < s.getHangTimeout(follower) {
		return
	}
	index := s.size.Index(follower.Uploaded + 1)
	if w := s.chooseTipWorker(others, index); w != nil && s.starts[index] == nil {
		s.startLease(now, w, protocol.Lease{Kind: protocol.LeaseStandby, Range: chain.Range{First: s.size.Range(index).First}})
	}
}

// promoteStandby turns a standby into the follower and returns it, or nil if none is available.
func (s *Scheduler) promoteStandby(now time.Time) *lease {
	l := s.findAvailableLease(now, protocol.LeaseStandby)
	if l != nil {
		l.Kind = protocol.LeaseFollow
		s.restateLease(l)
	}
	return l
}
