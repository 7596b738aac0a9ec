package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// machine is the state of one member's process. Each event is a method that takes the time, and ends with flush.
// The caller then sends the outbox, and saves disk.stored if it has changed. It is not safe for concurrent use.
type machine struct {
	options   Options
	self      peer
	startTime time.Time
	// now is the time of the current event, and heartbeatTime that of the last heartbeat.
	now, heartbeatTime time.Time
	peers              peerTable
	// timeout is the failure timeout for the links of this process.
	timeout time.Duration

	incarnation incarnation
	// sealTime is when the coordinator of incarnation.Seal was last heard.
	sealTime time.Time
	disk     disk
	group    *group // nil while incarnation has no raft node
	// committed is the last State that this process has seen committed, in any group.
	committed *State
	// storeWrite is the latest that this process knows of.
	storeWrite storeWrite
	reads      reads
	trigger    trigger // coordinators only

	// quorumTime is the last tick with a quorum, or the start.
	quorumTime time.Time
	// helloCount selects the next store to greet, and relayCount the next relay to try.
	helloCount, relayCount int
	// toldCause is the last message.Cause, of the time toldTime.
	toldCause string
	toldTime  time.Time

	outbox   []outgoing
	loopback []*message
	// fatalError ends the process.
	fatalError error
}

// OtherNodeError reports that the running members are of another node than this process's directory, although their node_id is equal.
type OtherNodeError struct {
	peer  memberKey
	cause error
}

func (e *OtherNodeError) Error() string {
	return fmt.Sprintf("the directory is of another node than the running %s: %v; use this node's own directory or an empty one",
		e.peer, e.cause)
}

func newMachine(options Options, now time.Time) *machine {
	m := &machine{options: options, startTime: now, now: now, quorumTime: now, peers: peerTable{}, timeout: FailureTimeout}
	m.self.Process = Process{memberKey{options.Role, options.Name}, options.Address, newID(), options.Zone}
	m.disk = disk{stored: &options.State, savedPosition: options.State.Position, continuity: options.Continuity}
	m.recordOwnWrite(&options.State)
	m.trigger.roster = roster{storeNames: options.StoreNames, coordinatorAddresses: options.Coordinators, isSupervised: options.IsSupervised}
	m.replaceIncarnation(ballot{})
	return m
}

// newID returns a random ID that is neither 0 nor one of the highest values, which raft reserves.
func newID() uint64 { return rand.Uint64()>>1 + 1 }

// replaceIncarnation ends the raft node for good.
func (m *machine) replaceIncarnation(seal ballot) {
	m.incarnation = incarnation{RaftID: newID(), Seal: seal}
	m.group = nil
}

// tick must be called every tickInterval.
func (m *machine) tick(now time.Time) {
	m.now = now
	m.timeout = m.peers.getTimeout(now)
	// The cold start has failed, and its seal would keep this process out of a working group.
	if m.incarnation.Seal != (ballot{}) && now.Sub(m.sealTime) > 2*m.timeout {
		m.replaceIncarnation(ballot{})
	}
	if m.group != nil {
		m.tickGroup()
	}
	if m.hasQuorum() {
		m.quorumTime = now
	}
	if now.Sub(m.heartbeatTime) > protocol.HeartbeatInterval-tickInterval/2 {
		m.heartbeatTime = now
		m.peers.deleteAbsent(now)
		m.sendHellos()
		m.greetRelayedPeers()
		m.remeasureDelays()
		m.repeatRead()
		m.repeatColdStart()
	}
	m.flush()
}

// receive handles a message of sender.
func (m *machine) receive(now time.Time, sender Process, received *message) {
	m.now = now
	m.receiveThrough(nil, sender, received)
	if received.Kind == kindRelayed && m.fatalError == nil {
		m.receiveThrough(m.peers[sender.ProcessID], received.Relayed.Process, received.Relayed.Message)
	}
}

// receiveThrough handles a message that relay has passed on, or with nil one from a direct link.
func (m *machine) receiveThrough(relay *peer, sender Process, received *message) {
	// Two configured addresses may lead to this process itself.
	if sender.ProcessID == m.self.ProcessID {
		return
	}
	now := m.now
	wasLive := m.peers[sender.ProcessID] != nil && m.peers[sender.ProcessID].isLive(now)
	p := m.peers.recordHeader(now, sender, received.Header)
	if relay == nil {
		p.directTime = now
	} else {
		p.relayID = relay.ProcessID
	}
	// A message that another link has overtaken measures nothing.
	if received.Recipient == m.self.ProcessID && received.Header.SendTime == p.header.SendTime {
		p.recordRoundTrip(now, now.Sub(m.startTime)-received.Header.EchoTime)
	}
	if received.Cause != "" {
		m.toldCause = received.Cause
		m.toldTime = now
	}
	if received.Header.hasQuorum() {
		m.noteQuorum(p, &received.Header, wasLive)
	}
	if m.fatalError != nil {
		return
	}
	if received.Header.Lineage.checkMatch(m.disk.stored.getLineage()) == nil {
		m.recordStoreWrite(received.Header.StoreWrite)
	}
	m.dispatch(p, received)
	if !wasLive {
		m.probePeer(p)
	}
	m.flush()
}

// noteQuorum reacts to a peer that is in a working group.
func (m *machine) noteQuorum(p *peer, received *header, wasLive bool) {
	if err := received.Lineage.checkMatch(m.disk.stored.getLineage()); err != nil {
		if !m.hasQuorum() {
			m.fatalError = &OtherNodeError{p.memberKey, err}
		}
		return
	}
	// A raft ID belongs to one generation.
	if m.group != nil && received.Position.Generation > m.group.generation {
		m.replaceIncarnation(ballot{})
	}
	if !wasLive && !m.hasQuorum() {
		m.sendToAddress(received.LeaderAddress, &message{Kind: kindHello})
	}
}

func (m *machine) dispatch(p *peer, received *message) {
	switch received.Kind {
	case kindHello:
		m.sendToPeer(p, &message{Kind: kindAnswer, Cause: m.describeRefusal(p)})
		m.reconcile()
		return
	case kindRelay:
		m.receiveRelay(p, received.Relayed)
		return
	case kindProbe:
		m.sendToPeer(p, &message{Kind: kindReport, State: encodeValue(m.disk.stored)})
		return
	case kindReport:
		p.report = decodeValue[State](received.State)
		m.startColdStartIfDue()
		return
	}
	// Only a process of this node may change its state.
	if m.disk.stored.getLineage().checkMatch(received.Header.Lineage) != nil {
		return
	}
	switch received.Kind {
	case kindRaft:
		m.receiveRaft(p, received)
	case kindProposal:
		m.receiveProposal(received)
	case kindSeal:
		m.receiveSeal(p, received)
	case kindSealed:
		m.receiveSealed(p, received)
	case kindCheck:
		m.receiveCheck(p, received)
	case kindChecked:
		m.receiveChecked(p, received)
	case kindInstall:
		m.receiveInstall(received)
	}
}

// disconnect handles the end of the last link to a process.
func (m *machine) disconnect(now time.Time, processID uint64) {
	m.now = now
	p := m.peers[processID]
	// A link that has been silent may end long after a relay has replaced it.
	if p == nil || m.findRelay(p) != nil {
		return
	}
	p.directTime = time.Time{}
	p.relayID = 0
	p.isDisconnected = true
	if m.group != nil {
		if leaderID := m.group.BasicStatus().Lead; leaderID == p.header.Incarnation.RaftID {
			m.forgetLeader(leaderID)
		}
		m.reconcile()
	}
	m.flush()
}

// flush processes what the event has caused within this process.
func (m *machine) flush() {
	for {
		m.drainGroup()
		if len(m.loopback) == 0 {
			return
		}
		next := m.loopback[0]
		m.loopback = m.loopback[1:]
		m.self.header = next.Header
		m.dispatch(&m.self, next)
	}
}

// sendHellos lets the raft leader and the members outside its group find each other. The number of messages does not
// grow with the square of the members: a store greets the coordinators, the last voters, and one other store.
func (m *machine) sendHellos() {
	stored := m.disk.stored
	addresses := slices.Clone(m.options.Coordinators)
	var storeAddresses []string
	for _, store := range stored.Record.Stores {
		if store.State != protocol.MemberRemoved {
			storeAddresses = append(storeAddresses, store.Address)
		}
	}
	switch {
	case m.isEstablishedLeader() && m.hasQuorum():
		nodes := slices.Concat(stored.Voters, stored.Learners)
		addresses = slices.DeleteFunc(append(addresses, storeAddresses...), func(address string) bool {
			return slices.ContainsFunc(nodes, func(node Node) bool { return node.Address == address })
		})
	case m.hasQuorum():
		return
	case m.options.Role == RoleCoordinator:
		addresses = append(addresses, storeAddresses...)
	case len(storeAddresses) > 0:
		m.helloCount++
		addresses = append(addresses, storeAddresses[m.helloCount%len(storeAddresses)])
	}
	if !m.hasQuorum() {
		addresses = append(addresses, m.listLeaderCandidates()...)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	for _, address := range addresses {
		m.sendToAddress(address, &message{Kind: kindHello})
	}
	m.greetThroughRelay(addresses)
}

// remeasureDelays greets the peers whose round trip has just risen. Most pairs of members exchange no messages while the
// group works, so one late message would otherwise slow this process's next election for up to maxFailureTimeout.
func (m *machine) remeasureDelays() {
	for _, p := range m.peers.listLive(m.now) {
		if p.hasUnconfirmedDelay(m.now) {
			m.sendToPeer(p, &message{Kind: kindHello})
		}
	}
}

// listLeaderCandidates returns the addresses of the last voters, and of the raft leaders that peers follow.
func (m *machine) listLeaderCandidates() (addresses []string) {
	for _, voter := range m.disk.stored.Voters {
		addresses = append(addresses, voter.Address)
	}
	for _, p := range m.peers.listLive(m.now) {
		addresses = append(addresses, p.header.LeaderAddress)
	}
	return addresses
}

func (m *machine) sendToAddress(address string, sent *message) {
	if address == "" || address == m.self.Address {
		return
	}
	if p := m.peers.findByAddress(m.now, address); p != nil {
		m.sendToPeer(p, sent)
		return
	}
	m.sendToProcess(Process{Address: address}, sent)
}

func (m *machine) sendToPeer(p *peer, sent *message) { m.sendToProcess(p.Process, sent) }

func (m *machine) sendToProcess(recipient Process, sent *message) {
	if relay := m.findRelay(m.peers[recipient.ProcessID]); relay != nil {
		m.sendThrough(relay, recipient, sent)
		return
	}
	m.sendDirectly(recipient, sent)
}

// sendDirectly adds the header to sent, and queues it.
func (m *machine) sendDirectly(recipient Process, sent *message) {
	m.addHeader(recipient, sent)
	if recipient.ProcessID == m.self.ProcessID {
		m.loopback = append(m.loopback, sent)
		return
	}
	m.outbox = append(m.outbox, outgoing{recipient.Address, recipient.ProcessID, sent})
}

func (m *machine) addHeader(recipient Process, sent *message) {
	sent.Header = header{
		Incarnation: m.incarnation, Position: m.disk.stored.Position, Lineage: m.disk.stored.getLineage(),
		Continuity: m.disk.continuity, Watermark: max(m.disk.stored.Record.Watermark.Ledger, m.options.Committed), StoreWrite: m.storeWrite,
		IsLeadingARound: m.trigger.round != nil, WriteFailure: m.disk.describeFailure(m.now), SendTime: m.now.Sub(m.startTime),
	}
	if m.hasQuorum() {
		sent.Header.LeaderAddress = m.getLeader().Address
	}
	if p := m.peers[recipient.ProcessID]; p != nil {
		sent.Recipient = p.ProcessID
		sent.Header.EchoTime = p.header.SendTime + m.now.Sub(p.heardTime)
	}
}
