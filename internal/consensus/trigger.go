package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
)

// electionAllowance is how many failure timeouts a group whose voters all run has for an election, before a cold start replaces it.
const electionAllowance = 6

// trigger decides when a coordinator leads a cold start, and carries that of cold_start.go over the network.
// A needless one is safe, but it ends the group, and the node then waits for any member that fails meanwhile.
type trigger struct {
	roster roster
	round  *round // nil unless this process leads a cold start
	// lastGeneration is that of its last ballot.
	lastGeneration uint64
	// completeTime is since when every member has answered and none has had a quorum, or zero.
	completeTime time.Time
}

// ErrHasQuorum is returned by Member.DeclareLost while the group works. An ordinary update can then remove a store.
var ErrHasQuorum = errors.New("the members have a quorum")

var errElectionPending = errors.New("the voters are electing a leader")

func (m *machine) mayLeadColdStart() bool { return m.options.Role == RoleCoordinator && !m.hasQuorum() }

// repeatColdStart sends again what may have been lost, at each heartbeat.
func (m *machine) repeatColdStart() {
	t := &m.trigger
	if !m.mayLeadColdStart() {
		t.round = nil
		t.completeTime = time.Time{}
		t.roster.lost = nil
		t.roster.stopped = nil
		t.roster.isUnsafe = false
		return
	}
	if t.round != nil && !m.canFinishRound() {
		t.round = nil
	}
	if t.round != nil {
		m.sendRound()
		return
	}
	cause := m.describeCause()
	for _, p := range m.peers.listLive(m.now) {
		m.sendProbe(p, cause)
	}
	m.startColdStartIfDue()
}

// probePeer asks a peer that has just appeared for its State, without waiting for the next heartbeat.
func (m *machine) probePeer(p *peer) {
	if m.mayLeadColdStart() {
		m.sendProbe(p, "")
	}
}

func (m *machine) sendProbe(p *peer, cause string) {
	if !p.header.hasQuorum() {
		m.sendToPeer(p, &message{Kind: kindProbe, Cause: cause})
	}
}

// listReports returns the latest answers of this process and the live peers to the probes.
func (m *machine) listReports() []report {
	reports := []report{{Node: Node{m.self.Process, m.incarnation.RaftID}, state: m.disk.stored, continuity: m.disk.continuity}}
	for _, p := range m.peers.listLive(m.now) {
		if p.report != nil {
			reports = append(reports, p.buildReport(&p.header))
		}
	}
	return reports
}

// checkMembers returns nil if every member answers, and none has a quorum or leads a cold start.
func (m *machine) checkMembers() error {
	for _, p := range m.peers.listLive(m.now) {
		if p.header.hasQuorum() {
			return fmt.Errorf("%s has not joined the raft leader at %s, which %s follows", m.self.memberKey, p.header.LeaderAddress, p.memberKey)
		}
		if p.header.IsLeadingARound {
			return fmt.Errorf("%s leads a cold start", p.memberKey)
		}
		// Its report predates a cold start whose group may be about to elect a leader.
		if p.report != nil && p.report.Position.Generation != p.header.Position.Generation {
			return errElectionPending
		}
	}
	return m.trigger.roster.checkReports(m.listReports())
}

func (m *machine) startColdStartIfDue() {
	t := &m.trigger
	if !m.mayLeadColdStart() || t.round != nil {
		return
	}
	if m.checkMembers() != nil {
		t.completeTime = time.Time{}
		return
	}
	if t.completeTime.IsZero() {
		t.completeTime = m.now
	}
	reports := m.listReports()
	if canElectLeader(reports) && m.now.Sub(t.completeTime) < electionAllowance*m.timeout {
		return
	}
	// If every other disk is old, a forgotten member may have returned since. One that runs gets the time to contribute its
	// commands. The watermark does not depend on that: planRecovery withholds it.
	if t.roster.hasForgottenMember(findNewest(reports)) && m.now.Sub(t.completeTime) < m.timeout {
		return
	}
	// The clock is no part of the proof. It makes this generation exceed those of removed members as well, so that they can return.
	generation := max(uint64(max(0, m.now.UnixMilli())), findNewest(reports).Position.Generation+1, t.lastGeneration+1)
	for _, p := range m.peers {
		generation = max(generation, p.header.Incarnation.Seal.Generation+1)
	}
	t.lastGeneration = generation
	t.completeTime = time.Time{}
	t.round = &round{ballot: ballot{Generation: generation, ProcessID: m.self.ProcessID}, roster: t.roster}
	t.round.probed = findNewest(reports).Position
	m.sendRound()
}

// canElectLeader reports whether a quorum of the last voters still has its raft nodes.
func canElectLeader(reports []report) bool {
	return findNewest(reports).isQuorum(func(voter Node) bool {
		return slices.ContainsFunc(reports, func(heard report) bool { return heard.RaftID == voter.RaftID })
	})
}

// canFinishRound reports whether the members that the round waits for are still there.
func (m *machine) canFinishRound() bool {
	r := m.trigger.round
	if m.incarnation.Seal != r.ballot {
		return false
	}
	for _, sealed := range r.sealed {
		if p := m.peers[sealed.ProcessID]; p != nil && !p.isLive(m.now) {
			return false
		}
	}
	return r.isSufficient(m.listReports())
}

func (m *machine) sendRound() {
	r := m.trigger.round
	if r.isChecking {
		for _, sealed := range r.sealed {
			m.sendToProcess(sealed.Process, &message{Kind: kindCheck, Ballot: r.ballot})
		}
		return
	}
	for _, p := range append(m.peers.listLive(m.now), &m.self) {
		m.sendToPeer(p, &message{Kind: kindSeal, Ballot: r.ballot})
	}
}

func (m *machine) receiveSeal(p *peer, received *message) {
	if m.incarnation.acceptsSeal(received.Ballot, m.disk.stored) {
		m.replaceIncarnation(received.Ballot)
	}
	m.renewSeal(received.Ballot)
	m.sendToPeer(p, &message{Kind: kindSealed, Ballot: received.Ballot, State: encodeValue(m.disk.stored)})
}

func (m *machine) receiveCheck(p *peer, received *message) {
	m.renewSeal(received.Ballot)
	m.sendToPeer(p, &message{Kind: kindChecked, Ballot: received.Ballot})
}

func (m *machine) renewSeal(renewed ballot) {
	if m.incarnation.Seal == renewed {
		m.sealTime = m.now
	}
}

// findRound returns the round that a reply belongs to, or nil if that has ended.
func (m *machine) findRound(received *message) *round {
	if r := m.trigger.round; r != nil && r.ballot == received.Ballot {
		return r
	}
	return nil
}

func (m *machine) receiveSealed(p *peer, received *message) {
	r := m.findRound(received)
	if r == nil || r.isChecking {
		return
	}
	answer := received.Header.Incarnation
	if answer.Seal != r.ballot {
		m.trigger.round = nil
		return
	}
	p.report = decodeValue[State](received.State)
	r.addSeal(p.buildReport(&received.Header))
	if r.isChecking {
		m.sendRound()
	}
}

func (m *machine) receiveChecked(p *peer, received *message) {
	r := m.findRound(received)
	if r == nil {
		return
	}
	if !r.addConfirmation(p.memberKey, received.Header.Incarnation) {
		m.trigger.round = nil
		return
	}
	if !r.isComplete() {
		return
	}
	first := r.buildState(rand.Text())
	install := message{Kind: kindInstall, Ballot: r.ballot, State: encodeValue(first)}
	// The others hear that the round has ended only from a process that has the new generation.
	m.receiveInstall(&install)
	m.trigger.round = nil
	for _, node := range slices.Concat(first.Learners, first.Voters) {
		m.sendToProcess(node.Process, new(install))
	}
}

// receiveInstall starts the raft node. If the message is lost, the first raft message does that.
func (m *machine) receiveInstall(received *message) {
	first := decodeValue[State](received.State)
	// The new group counts on the incarnation that was checked.
	if m.incarnation.Seal != received.Ballot || first.findNode(m.incarnation.RaftID) == nil {
		return
	}
	m.openGroup(first.Position.Generation, first)
	if first.Voters[0].RaftID == m.incarnation.RaftID {
		_ = m.group.Campaign() // The election timeout is the fallback.
	}
}

// declareLost lets the next cold start proceed without the absent member name.
func (m *machine) declareLost(now time.Time, name string, isUnsafe bool) (err error) {
	m.now = now
	if m.hasQuorum() {
		return ErrHasQuorum
	}
	m.trigger.roster, err = m.trigger.roster.declareLost(m.listReports(), name, isUnsafe)
	m.startColdStartIfDue()
	m.flush()
	return err
}
