package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgersync/internal/wire/protocol"
)

// group is a machine's membership in one raft group. It ends with the incarnation.
type group struct {
	*replica
	// senders holds the process of each raft ID that was heard, for replies to nodes outside the known configuration.
	senders map[uint64]Process
	// heldAcknowledgements wait for the disk, in order.
	heldAcknowledgements []heldAcknowledgement
	// confirmedReads wait for their entries, in order.
	confirmedReads []confirmedRead

	// leaderID is the leader that this node last heard. leaderTime is when, or zero if that leader had no quorum.
	leaderID   uint64
	leaderTime time.Time
	tickTime   time.Time
	// campaignTime, unless it is zero, is when this voter stands for election without waiting for its timeout.
	campaignTime time.Time
	preVotes     preVoteFilter
	leadership   leadership
}

type heldAcknowledgement struct {
	position Position
	message  *pb.Message
}

func (m *machine) openGroup(generation uint64, first *State) {
	m.incarnation.Seal = ballot{}
	m.group = &group{replica: newReplica(m.incarnation.RaftID, generation, first), senders: map[uint64]Process{}, tickTime: m.now}
	if first != nil {
		m.disk.advance(first)
	}
}

func (m *machine) isEstablishedLeader() bool { return m.group != nil && m.group.isEstablishedLeader() }

// hasQuorum reports whether this process recently heard a leader that had a quorum. No reply relies on that.
func (m *machine) hasQuorum() bool {
	g := m.group
	if g == nil || !g.hasCommitted() {
		return false
	}
	if g.isEstablishedLeader() {
		return g.leadership.term != g.applied.Position.Term || !g.leadership.hasFailed(m.now)
	}
	return g.leaderID == g.BasicStatus().Lead && g.findNode(g.leaderID) != nil && m.now.Sub(g.leaderTime) < m.timeout
}

// getLeader requires hasQuorum.
func (m *machine) getLeader() Process {
	if m.group.isEstablishedLeader() {
		return m.self.Process
	}
	return m.group.findNode(m.group.leaderID).Process
}

func (m *machine) tickGroup() {
	g := m.group
	m.forgetSilentLeader()
	// An election must outlast its round trips, so raft's clock slows down on slow links.
	// A leader's does not, because its heartbeats need not wait for their replies.
	// It also stops for a voter that awaits its turn, so that its random timeout cannot split the votes of an earlier turn.
	isDue := m.now.Sub(g.tickTime) > m.timeout/electionTicks-tickInterval/2 && g.campaignTime.IsZero()
	if isLeader := g.BasicStatus().RaftState == raft.StateLeader; isDue || isLeader {
		if isLeader {
			m.excuseSlowVoters()
		}
		g.tickTime = m.now
		g.Tick()
		m.drainReady(causeTick)
	}
	if !g.campaignTime.IsZero() && !m.now.Before(g.campaignTime) {
		g.campaignTime = time.Time{}
		if g.BasicStatus().Lead == raft.None {
			_ = g.Campaign() // The election timeout is the fallback.
		}
	}
	m.reconcile()
}

// excuseSlowVoters keeps raft's quorum check, whose period is fixed, from deposing a leader whose voters are slower but within
// their failure timeouts. A reply without a context marks its sender as active, and confirms neither a read nor an entry.
func (m *machine) excuseSlowVoters() {
	g := m.group
	if m.timeout == FailureTimeout || !m.heartbeatTime.Equal(g.tickTime) {
		return
	}
	term := g.BasicStatus().GetTerm()
	for _, voter := range slices.Concat(g.last.Voters, g.last.PreviousVoters) {
		if p := m.peers[voter.ProcessID]; p != nil && m.now.Sub(p.replyTime) < p.getTimeout() && !p.isDisconnected {
			_ = g.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(voter.RaftID), To: new(g.raftID), Term: new(term)})
		}
	}
}

// forgetSilentLeader treats a frozen or cut off leader like a killed one. With raft's random timeouts
// alone, one election in twenty is split and takes another timeout. On slow links the turns would overlap.
func (m *machine) forgetSilentLeader() {
	g := m.group
	p := m.peers[g.senders[g.leaderID].ProcessID]
	if p == nil || p.isLive(m.now) || m.timeout > FailureTimeout {
		return
	}
	// A voter whose random timeout came first has no leader, and still gets its turn.
	if current := g.BasicStatus().Lead; current == g.leaderID || current == raft.None {
		m.forgetLeader(g.leaderID)
	}
}

// forgetLeader starts an election without raft's timeout. The voters stand one after another.
func (m *machine) forgetLeader(leaderID uint64) {
	g := m.group
	if g.applied == nil {
		return
	}
	g.leaderID = raft.None
	_ = g.ForgetLeader()
	others := slices.DeleteFunc(slices.Clone(g.applied.Voters), func(voter Node) bool { return voter.RaftID == leaderID })
	if rank := indexNode(others, g.raftID); rank >= 0 {
		g.campaignTime = m.now.Add(tickInterval/2 + time.Duration(rank)*protocol.HeartbeatInterval)
	}
}

func (m *machine) receiveRaft(p *peer, received *message) {
	decoded := &pb.Message{}
	mustNotFail(proto.Unmarshal(received.Raft, decoded))
	// A message to an earlier incarnation may rely on votes and entries that this one does not have.
	if decoded.GetTo() != m.incarnation.RaftID {
		return
	}
	if m.group == nil && m.incarnation.acceptsGeneration(received.Generation, m.disk.stored) {
		m.openGroup(received.Generation, nil)
	}
	g := m.group
	if g == nil || g.generation != received.Generation {
		return
	}
	hadQuorum := m.hasQuorum()
	g.senders[decoded.GetFrom()] = p.Process
	g.leadership.recordActivity(decoded.GetFrom(), m.now)
	if raft.IsResponseMsg(decoded.GetType()) {
		p.replyTime = m.now
	}
	if g.preVotes.acceptsMessage(decoded) {
		_ = g.Step(decoded) // fails for a reply from a removed node
	}
	// Raft answers the reads of a removed node too, which gets no entries.
	if g.BasicStatus().Lead == decoded.GetFrom() && decoded.GetType() != pb.MsgReadIndexResp {
		g.leaderID = decoded.GetFrom()
		g.leaderTime = time.Time{}
		if received.Header.hasQuorum() {
			g.leaderTime = m.now
		}
	}
	if received.IsToLearner {
		m.drainReady(causeLearnerMessage)
	}
	m.drainGroup()
	if !hadQuorum && m.hasQuorum() {
		m.repeatRead()
	}
	if decoded.GetType() == pb.MsgAppResp {
		m.continueReconciliation()
	}
}

func (m *machine) drainGroup() {
	if m.group != nil {
		m.drainReady(causeOther)
	}
}

// outputCause is the input that made the raft node produce its pending output.
type outputCause int

const (
	causeOther outputCause = iota
	causeTick
	causeLearnerMessage
)

// drainReady processes all output of the raft node.
func (m *machine) drainReady(cause outputCause) {
	g := m.group
	for m.releaseAcknowledgements(); g.HasReady(); m.releaseAcknowledgements() {
		messages, readStates := g.processReady()
		if g.applied != nil {
			m.disk.advance(g.last)
		}
		if g.hasCommitted() {
			m.committed = g.applied
		}
		for _, produced := range messages {
			m.routeRaft(produced, cause)
		}
		m.confirmReads(readStates)
	}
}

func (m *machine) routeRaft(produced *pb.Message, cause outputCause) {
	g := m.group
	g.preVotes.recordSent(produced, g.BasicStatus())
	switch produced.GetType() {
	case pb.MsgAppResp:
		// An entry commits only when it is on the disks of a quorum.
		if !produced.GetReject() && cause != causeLearnerMessage {
			g.holdAcknowledgement(heldAcknowledgement{m.disk.stored.Position, produced})
			return
		}
	case pb.MsgHeartbeat:
		// Raft confirms a read with a heartbeat to every node. Only the voters' replies count, so the cost need not grow with the learners.
		if cause != causeTick && g.isLearner(produced.GetTo()) {
			return
		}
	}
	m.deliverRaft(produced)
}

// holdAcknowledgement replaces a repeated acknowledgement, so that a blocked disk accumulates none.
func (g *group) holdAcknowledgement(held heldAcknowledgement) {
	g.heldAcknowledgements = append(slices.DeleteFunc(g.heldAcknowledgements, func(earlier heldAcknowledgement) bool {
		return earlier.position == held.position && proto.Equal(earlier.message, held.message)
	}), held)
}

// releaseAcknowledgements sends those whose entries are durable.
func (m *machine) releaseAcknowledgements() {
	g := m.group
	for len(g.heldAcknowledgements) > 0 {
		held := g.heldAcknowledgements[0]
		if held.position.compare(m.disk.savedPosition) > 0 {
			return
		}
		g.heldAcknowledgements = g.heldAcknowledgements[1:]
		m.deliverRaft(held.message)
	}
}

func (m *machine) deliverRaft(produced *pb.Message) {
	g := m.group
	if produced.GetTo() == g.raftID {
		_ = g.Step(produced) // fails once this node is removed
		return
	}
	recipient, isKnown := g.senders[produced.GetTo()]
	if node := g.findNode(produced.GetTo()); node != nil {
		recipient = node.Process
		isKnown = true
	}
	if isKnown {
		m.sendToProcess(recipient, &message{
			Kind: kindRaft, Generation: g.generation, Raft: mustSucceed(proto.Marshal(produced)), IsToLearner: g.isLearner(produced.GetTo()),
		})
	}
	// If the snapshot is lost, the node rejects the next entry and gets another one.
	if produced.GetType() == pb.MsgSnap {
		g.ReportSnapshot(produced.GetTo(), raft.SnapshotFinish)
	}
}

// endWrite handles the result of Options.Save.
func (m *machine) endWrite(now time.Time, written *State, err error) {
	m.now = now
	m.disk.endWrite(now, written, err)
	if err == nil {
		m.recordOwnWrite(written)
		m.announceOwnWrite(written)
	}
	m.drainGroup()
	m.continueReconciliation()
	m.flush()
}
