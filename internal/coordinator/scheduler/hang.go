package scheduler

import (
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A lease is hung if it does not advance although its worker reports no error. It may even
// report activity, which the worker infers from the whole process. A long load or merge looks
// the same, so a chunk is only copied, and a follower only yields to a standby that is ahead.
const (
	// hangTimeout is the first timeout where no other lease shows that progress is possible.
	hangTimeout = time.Minute
	// maxTimeoutDoublings limits the growth of a progressTimer's timeout.
	maxTimeoutDoublings = 6
)

// progressTimer measures how long a ledger has been awaited without advancing. Its timeout
// doubles at each expiry until the ledger advances, so that a slow operation can finish.
type progressTimer struct {
	ledger      chain.Sequence
	startTime   time.Time
	expiryCount int
}

// checkExpiry records a sample. It reports whether the timer has expired, and then restarts it.
func (t *progressTimer) checkExpiry(now time.Time, ledger chain.Sequence, isAwaited bool, timeout time.Duration) bool {
	if ledger != t.ledger {
		*t = progressTimer{ledger: ledger}
	}
	switch {
	case !isAwaited:
		t.startTime = time.Time{}
	case t.startTime.IsZero():
		t.startTime = now
	case now.Sub(t.startTime) > timeout<<min(t.expiryCount, maxTimeoutDoublings):
		t.startTime = time.Time{}
		t.expiryCount++
		return true
	}
	return false
}

// getHangTimeout returns hangTimeout, or more while l loads a large snapshot.
func (s *Scheduler) getHangTimeout(l *lease) time.Duration {
	if !l.Loading {
		return hangTimeout
	}
	return max(hangTimeout, time.Duration(2*s.getLoadSeconds(s.size.Index(l.Range.First))*float64(time.Second)))
}

// markHungChunk makes the lowest chunk count as stalled once no chunk has advanced
// for its timeout while a worker is idle.
func (s *Scheduler) markHungChunk(now time.Time) {
	var lowest *lease
	isAdvancing, timeout := false, hangTimeout
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		isAdvancing = isAdvancing || l.isAdvancing(now)
		if !l.isStalled(now) && !l.isRetry && (lowest == nil || l.Uploaded < lowest.Uploaded) {
			lowest, timeout = l, s.getHangTimeout(l)
		}
	}
	isAwaited := lowest != nil && !isAdvancing && len(s.listIdleWorkers(now)) > 0
	if s.chunkTimer.checkExpiry(now, s.size.Range(s.firstNeeded).First, isAwaited, timeout) {
		lowest.isHung = true
	}
}

// revokeHungLeases ends the follow lease if the stores lack ledgers that the standby has closed,
// and the standby lease if neither advances and a third worker can take it.
func (s *Scheduler) revokeHungLeases(now time.Time) {
	follower, standby := s.findAvailableLease(now, protocol.LeaseFollow), s.findAvailableLease(now, protocol.LeaseStandby)
	if follower == nil || standby == nil || s.tip == 0 || s.writableStoreCount == 0 {
		s.followerTimer.startTime, s.standbyTimer.startTime = time.Time{}, time.Time{}
		return
	}
	stored := max(follower.Uploaded, s.segments[s.size.Index(s.tip)].covered)
	if s.followerTimer.checkExpiry(now, stored, !standby.Loading && standby.Replayed > stored, stallTimeout) {
		s.revokeLease(now, follower)
		return
	}
	isAwaited := stored < s.tip && !s.isNetworkDown && !follower.isAdvancing(now) && !standby.isAdvancing(now) && len(s.listAvailableWorkers(now)) > 2
	if s.standbyTimer.checkExpiry(now, stored, isAwaited, s.getHangTimeout(standby)) {
		s.revokeLease(now, standby)
	}
}
