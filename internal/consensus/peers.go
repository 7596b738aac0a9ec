package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// roundTripFactor is the failure timeout in round trips. An election takes two.
const roundTripFactor = 4

// peer is what this process last heard from another.
type peer struct {
	Process
	header    header
	heardTime time.Time
	roundTrip time.Duration
	// riseTime is when roundTrip last doubled, or came into effect again after a silence.
	riseTime time.Time
	// replyTime is when it last answered a raft message.
	replyTime time.Time
	// isDisconnected is true from the end of its last link until its next message. A killed process needs no timeout.
	isDisconnected bool
	// directTime is when it was last heard on a direct link that has not ended. relayID is the process that last relayed for it.
	directTime time.Time
	relayID    uint64
	// report is its State as of its last kindReport.
	report *State
}

func (p *peer) getNode() Node { return Node{p.Process, p.header.Incarnation.RaftID} }

// buildReport returns the report of p with its State, as of the header received.
func (p *peer) buildReport(received *header) report {
	return report{
		Node: Node{p.Process, received.Incarnation.RaftID}, state: p.report, isWritable: received.WriteFailure == "",
		continuity: received.Continuity, watermark: received.Watermark,
	}
}

func (p *peer) getTimeout() time.Duration {
	return min(max(FailureTimeout, roundTripFactor*p.roundTrip), maxFailureTimeout)
}

func (p *peer) recordRoundTrip(now time.Time, sample time.Duration) {
	if sample > 2*p.roundTrip {
		p.riseTime = now
	}
	p.roundTrip = sample
}

// hasUnconfirmedDelay reports whether the timeout is extended by a round trip that no later one has repeated.
// A message that has waited out a pause or a partition measures that fault, and not the link.
func (p *peer) hasUnconfirmedDelay(now time.Time) bool {
	return p.getTimeout() > FailureTimeout && now.Sub(p.riseTime) < p.roundTrip
}

func (p *peer) isLive(now time.Time) bool {
	return !p.isDisconnected && now.Sub(p.heardTime) < p.getTimeout()
}

func (p *peer) hasDirectLink(now time.Time) bool { return now.Sub(p.directTime) < p.getTimeout() }

// peerTable holds the peers by process ID.
type peerTable map[uint64]*peer

// recordHeader returns the peer of sender, with the later of its header and received.
func (t peerTable) recordHeader(now time.Time, sender Process, received header) *peer {
	p := t[sender.ProcessID]
	if p == nil {
		p = &peer{Process: sender}
		t[sender.ProcessID] = p
	}
	if !p.isLive(now) {
		p.riseTime = now
	}
	if received.SendTime >= p.header.SendTime {
		p.header = received
		p.heardTime = now
		p.isDisconnected = false
	}
	return p
}

// listLive returns the live peers, ordered by member.
func (t peerTable) listLive(now time.Time) []*peer {
	var live []*peer
	for _, p := range t {
		if p.isLive(now) {
			live = append(live, p)
		}
	}
	slices.SortFunc(live, func(a, b *peer) int { return cmp.Or(a.compare(b.memberKey), cmp.Compare(a.ProcessID, b.ProcessID)) })
	return live
}

// findByAddress returns the live peer that was last heard from address, or nil.
func (t peerTable) findByAddress(now time.Time, address string) (found *peer) {
	for _, p := range t {
		if p.Address != address || !p.isLive(now) {
			continue
		}
		if found == nil || p.heardTime.After(found.heardTime) {
			found = p
		}
	}
	return found
}

// getTimeout returns the failure timeout that suits the slowest live peer.
func (t peerTable) getTimeout(now time.Time) time.Duration {
	timeout := FailureTimeout
	for _, p := range t {
		if p.isLive(now) {
			timeout = max(timeout, p.getTimeout())
		}
	}
	return timeout
}

func (t peerTable) deleteAbsent(now time.Time) {
	maps.DeleteFunc(t, func(_ uint64, p *peer) bool { return now.Sub(p.heardTime) > absenceTimeout })
}
