package storeset

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// MaxDirectDigests is the longest backlog of digests that the leader sends to every store. Most stores fetch a longer
// one from their peers, so that the leader's traffic does not grow as stores times checkpoints.
const MaxDirectDigests = 256

// prefixChecksum is the chain.ComputeDigestChecksum of the first count settled digests. The stores connect
// with nearly equal counts, so each comparison reads only the difference from the last one.
type prefixChecksum struct {
	count int
	sum   uint64
}

// computeChecksum returns that of digests[:count]. digests and those of each earlier call must be prefixes of one list.
func (c *prefixChecksum) computeChecksum(digests []chain.Hash, count int) uint64 {
	if c.count > len(digests) {
		*c = prefixChecksum{}
	}
	if count >= c.count {
		c.sum += chain.ComputeDigestChecksum(digests[c.count:count])
	} else {
		c.sum -= chain.ComputeDigestChecksum(digests[count:c.count])
	}
	c.count = count
	return c.sum
}

// digestSender makes the checkpoint digests of one store equal to the stitched ones.
type digestSender struct {
	stitchedChecksum *prefixChecksum // shared by all senders
	// isReceiver is true if the store is sent a backlog of any length. See selectDigestReceivers.
	isReceiver bool
	// cutOffTime is since when the store has had a long backlog and reached no receiver, or zero.
	cutOffTime time.Time
	// initialCount is the number of digests with which the store connected.
	initialCount int
	// uncompared describes digests that this session has not sent: the initial ones, and later those fetched from peers. It may be nil.
	uncompared *prefixChecksum
	// hasCompared is true once the initial digests have been compared.
	hasCompared bool

	reportedCount, sentCount int
}

func (d *digestSender) applyReport(report *protocol.StoreReport) {
	if report.Hello != nil {
		d.initialCount = report.DigestCount
	}
	hasFetched := report.DigestCount > max(d.reportedCount, d.sentCount)
	if report.Hello != nil || hasFetched || d.uncompared != nil {
		d.uncompared = &prefixChecksum{report.DigestCount, report.DigestChecksum}
	}
	if report.DigestCount < d.reportedCount {
		d.sentCount = min(d.sentCount, report.DigestCount)
	}
	d.reportedCount = report.DigestCount
}

// isLeftToPeers reports whether a store with count of digests fetches the others from its peers.
func (d *digestSender) isLeftToPeers(count int, digests []chain.Hash) bool {
	return !d.isReceiver && len(digests)-count > MaxDirectDigests
}

// fillCommand adds the next batch of digests to command, and reports whether it has more to send. Unless isComplete,
// the leader has yet to stitch reported ledgers again, so the store may know more and keeps what it has.
func (d *digestSender) fillCommand(command *protocol.StoreCommand, digests []chain.Hash, isComplete bool) (hasMore bool) {
	if held := d.uncompared; held != nil {
		if held.count > len(digests) && !isComplete {
			return false
		}
		if d.hasCompared && d.isLeftToPeers(held.count, digests) {
			return false
		}
		d.uncompared = nil
		d.hasCompared = true
		d.sentCount = 0
		if held.count <= len(digests) && d.stitchedChecksum.computeChecksum(digests, held.count) == held.sum {
			d.sentCount = held.count
		}
	}
	start, limit := d.sentCount, protocol.MaxBatchItems
	if d.isLeftToPeers(start, digests) {
		// The first digests replace wrong ones, and let the store refuse a peer with those of another chain.
		limit = max(MaxDirectDigests-start, 0)
	}
	if end := min(len(digests), start+limit); start < end {
		d.sentCount = end
		command.State.DigestStart = start
		command.State.Digests = digests[start:end]
	}
	return d.sentCount < len(digests) && !d.isLeftToPeers(d.sentCount, digests)
}

// selectDigestReceivers selects the session.ReceiverStoreCount working stores with the most digests, so the choice is stable.
// It adds each store that cannot fetch its backlog from those.
func (s *Set) selectDigestReceivers(now time.Time) {
	var sessions []*Session
	for name := range s.members {
		if session := s.getSession(name); session != nil {
			sessions = append(sessions, session)
		}
	}
	computeRank := func(session *Session) int {
		if !session.member.isWorking() {
			return -1
		}
		return max(session.digests.sentCount, session.digests.reportedCount, MaxDirectDigests) // Every store is sent that many.
	}
	slices.SortFunc(sessions, func(a, b *Session) int {
		return cmp.Or(cmp.Compare(computeRank(b), computeRank(a)), cmp.Compare(a.address.Name, b.address.Name))
	})
	for index, candidate := range sessions {
		isReceiver := index < session.ReceiverStoreCount
		if !isReceiver && computeRank(sessions[0])-computeRank(candidate) > MaxDirectDigests {
			isReceiver = candidate.updateCutOff(now, sessions[:session.ReceiverStoreCount])
		}
		if isReceiver && !candidate.digests.isReceiver {
			candidate.Wake.Notify()
		}
		candidate.digests.isReceiver = isReceiver
	}
}

// updateCutOff reports whether the store has reached none of receivers for longer than a new session takes to probe them.
func (s *Session) updateCutOff(now time.Time, receivers []*Session) bool {
	isReached := func(receiver *Session) bool {
		return s.peers == nil || slices.Contains(s.peers.Reached, receiver.address)
	}
	if slices.ContainsFunc(receivers, isReached) {
		s.digests.cutOffTime = time.Time{}
		return false
	}
	if s.digests.cutOffTime.IsZero() {
		s.digests.cutOffTime = now
	}
	return now.Sub(s.digests.cutOffTime) >= timers.FailoverDelay
}
