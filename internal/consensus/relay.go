package consensus

import (
	"slices"

	"ledgersync/internal/wire/protocol"
)

// Raft needs a link from its leader to every node, and a cold start one from its coordinator to every member. Where that link is
// cut, a third member relays the messages. A process without a quorum tries its peers as relays, and each process answers by the
// route on which it has heard the other. A route has one relay at most. No decision depends on it, as a message may always be late.

// relayed is the content of a kindRelay, in which Process is the recipient, or of a kindRelayed, in which it is the sender.
type relayed struct {
	Process Process
	Message *message
}

// findRelay returns the peer that carries the messages to p, or nil if they take a direct link.
func (m *machine) findRelay(p *peer) *peer {
	if p == nil || p.hasDirectLink(m.now) || !p.isLive(m.now) {
		return nil
	}
	return m.peers[p.relayID]
}

// sendThrough asks relay to pass sent to recipient.
func (m *machine) sendThrough(relay *peer, recipient Process, sent *message) {
	m.addHeader(recipient, sent)
	m.sendDirectly(relay.Process, &message{Kind: kindRelay, Relayed: &relayed{recipient, sent}})
}

// receiveRelay passes on the message of sender. A recipient without a process ID is whichever has its address.
func (m *machine) receiveRelay(sender *peer, request *relayed) {
	recipient := request.Process
	if p := m.peers.findByAddress(m.now, recipient.Address); p != nil && recipient.ProcessID == 0 {
		recipient = p.Process
	}
	if recipient.Address != m.self.Address {
		m.sendDirectly(recipient, &message{Kind: kindRelayed, Relayed: &relayed{sender.Process, request.Message}})
	}
}

// greetThroughRelay greets the silent ones of addresses through one peer, which is another at each heartbeat.
func (m *machine) greetThroughRelay(addresses []string) {
	// An election is over by then, unless a link is cut.
	if m.now.Sub(m.quorumTime) < 2*protocol.HeartbeatInterval {
		return
	}
	relays := slices.DeleteFunc(m.peers.listLive(m.now), func(p *peer) bool { return !p.hasDirectLink(m.now) })
	if len(relays) == 0 {
		return
	}
	m.relayCount++
	relay := relays[m.relayCount%len(relays)]
	for _, address := range addresses {
		if address != "" && address != m.self.Address && m.peers.findByAddress(m.now, address) == nil {
			m.sendThrough(relay, Process{Address: address}, &message{Kind: kindHello})
		}
	}
}

// greetRelayedPeers tries their direct links, so that a route through a relay ends once the link is back.
func (m *machine) greetRelayedPeers() {
	for _, p := range m.peers.listLive(m.now) {
		if m.findRelay(p) != nil {
			m.sendDirectly(p.Process, &message{Kind: kindAnswer})
		}
	}
}
