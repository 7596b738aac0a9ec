package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ledgersync/internal/wire/protocol"
)

// leadership is what a raft leader observes during one term, to keep the configuration equal to the live members.
type leadership struct {
	term uint64
	// activeTimes holds when each node last answered, or was added.
	activeTimes map[uint64]time.Time
	// presentTimes holds when each member last had a node.
	presentTimes map[memberKey]time.Time
	// isIsolated is true while no quorum answers. Raft notices that only at its next timeout.
	isIsolated bool
	// progressTime is when the group last applied progressIndex, or had no reason to replace its voters for their disks.
	progressTime  time.Time
	progressIndex uint64
	// isChanging is true from a change of the configuration until nothing is left to change.
	isChanging bool
}

// stallTimeout is how long the voters' disks may block every commit while other members could write.
const stallTimeout = 4 * FailureTimeout

// hasFailed reports whether the group cannot repair itself, since a change of the voters needs a commit too. The leader
// then tells the members that it has no quorum, so that a cold start selects other voters. It still confirms reads.
func (l *leadership) hasFailed(now time.Time) bool {
	return l.isIsolated || now.Sub(l.progressTime) > stallTimeout
}

func (l *leadership) recordActivity(raftID uint64, now time.Time) {
	if _, isNode := l.activeTimes[raftID]; isNode {
		l.activeTimes[raftID] = now
	}
}

// propose asks the raft leader to replace the record of base by the encoded record. The request may be lost or refused.
func (m *machine) propose(now time.Time, base *State, record []byte) {
	m.now = now
	if m.hasQuorum() {
		m.sendToProcess(m.getLeader(), &message{Kind: kindProposal, Generation: base.Position.Generation, Version: base.Version, Record: record})
		m.flush()
	}
}

// receiveProposal appends a record only if it was computed from the last one, so every entry is valid, committed or not.
func (m *machine) receiveProposal(received *message) {
	g := m.group
	if !m.isEstablishedLeader() || received.Generation != g.generation || received.Version != g.last.Version {
		return
	}
	next := *g.last
	next.Version++
	next.Record = *decodeValue[protocol.Record](received.Record)
	addPendingStores(g.last, &next)
	_ = g.Propose(encodeValue(&next)) // dropped during a transfer of the leadership; the proposer repeats it
	m.drainGroup()
}

// continueReconciliation takes the next step of a change without waiting for a tick.
func (m *machine) continueReconciliation() {
	if m.group != nil && m.group.leadership.isChanging {
		m.reconcile()
	}
}

// reconcile makes a raft leader take one step toward the configuration that suits the live members.
func (m *machine) reconcile() {
	if !m.isEstablishedLeader() {
		return
	}
	g := m.group
	if term := g.applied.Position.Term; g.leadership.term != term {
		g.leadership = leadership{term: term, activeTimes: map[uint64]time.Time{}, presentTimes: map[memberKey]time.Time{}}
	}
	candidates := m.listCandidates()
	g.leadership.isIsolated = !g.applied.isQuorum(m.isActive)
	m.recordProgress(candidates)
	// A leader that hears no quorum may itself be cut off, and must not judge the others.
	if g.leadership.isIsolated {
		return
	}
	// Raft allows one uncommitted change.
	if g.configurationIndex > g.applied.Position.Index {
		return
	}
	if len(g.last.PreviousVoters) > 0 {
		next := *g.last
		next.PreviousVoters = nil
		m.proposeChange(&pb.ConfChangeV2{Context: encodeValue(&next)})
		return
	}
	g.leadership.isChanging = false
	next := planConfiguration(g.last, candidates, g.raftID)
	if successor := m.findSuccessor(next, candidates); successor != nil {
		g.TransferLeader(successor.RaftID)
		m.drainGroup()
		return
	}
	m.forgetAbsentMembers(next)
	m.releasePendingStores(next)
	// The entry that admits a process replaces its State, so it must keep its watermark.
	next.Record.RaiseMinWatermark(m.findMissedWatermark())
	m.proposeConfiguration(next)
}

func (m *machine) recordProgress(candidates []candidate) {
	g := m.group
	writable := slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return c.isSilent || !c.isWritable })
	isStalled := g.leadership.progressIndex == g.applied.Position.Index && !m.canCommit()
	// Two writable members are a quorum of three voters. With fewer, a cold start would only end the reads as well.
	if !isStalled || len(writable) < smallVoterCount/2+1 {
		g.leadership.progressTime = m.now
		g.leadership.progressIndex = g.applied.Position.Index
	}
}

// canCommit reports whether a quorum of the voters answers and can write.
func (m *machine) canCommit() bool {
	return m.group.applied.isQuorum(func(voter Node) bool { return m.isActive(voter) && m.isWritable(voter) })
}

// proposeConfiguration appends next if it differs from the last State.
func (m *machine) proposeConfiguration(next *State) {
	g := m.group
	changes := listChanges(g.last, next)
	hasNewRecord := next.Record.Leader != g.last.Record.Leader || next.Record.MinWatermark != g.last.Record.MinWatermark ||
		!slices.Equal(next.Record.Stores, g.last.Record.Stores)
	if hasNewRecord {
		next.Version++
	}
	switch {
	case len(changes) > 0:
		next.PreviousVoters = g.last.Voters
		m.proposeChange(&pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes, Context: encodeValue(next)})
	case hasNewRecord, !slices.Equal(next.Coordinators, g.last.Coordinators), !slices.Equal(next.ForgottenStores, g.last.ForgottenStores),
		!slices.Equal(next.PendingStores, g.last.PendingStores):
		_ = g.Propose(encodeValue(next)) // If it is dropped, the next tick repeats it.
		m.drainGroup()
	}
}

func (m *machine) proposeChange(change *pb.ConfChangeV2) {
	m.group.leadership.isChanging = true
	_ = m.group.ProposeConfChange(change) // If it is dropped, the next tick repeats it.
	m.drainGroup()
}

// listCandidates returns the leader, the nodes that answer it, the live peers that may join, and the silent voters.
func (m *machine) listCandidates() []candidate {
	g := m.group
	isCaughtUp := map[uint64]bool{}
	g.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		isCaughtUp[raftID] = progress.State == tracker.StateReplicate
	})
	maps.DeleteFunc(g.leadership.activeTimes, func(raftID uint64, _ time.Time) bool {
		_, isNode := isCaughtUp[raftID]
		return !isNode
	})
	self := Node{m.self.Process, g.raftID}
	candidates := []candidate{{Node: self, isWritable: m.isWritable(self), isCaughtUp: true}}
	hasCandidate := map[memberKey]bool{self.memberKey: true}
	add := func(node Node, isSilent bool) {
		// A member has one node, so a second process with its name waits until the first has failed.
		if hasCandidate[node.memberKey] || !g.last.admits(node.memberKey) {
			return
		}
		hasCandidate[node.memberKey] = true
		candidates = append(
			candidates,
			candidate{Node: node, isSilent: isSilent, isWritable: m.isWritable(node), isCaughtUp: isCaughtUp[node.RaftID]},
		)
	}
	for _, node := range slices.Concat(g.last.Voters, slices.DeleteFunc(slices.Clone(g.last.Learners), m.hasNewRaftID)) {
		if m.isActive(node) {
			add(node, false)
		}
	}
	for _, p := range m.peers.listLive(m.now) {
		// A node that the leader hears, but that does not answer it, leaves the configuration before it can join again.
		if _, isNode := isCaughtUp[p.header.Incarnation.RaftID]; !isNode && m.checkAdmission(p) == nil {
			add(p.getNode(), false)
		}
	}
	for _, voter := range g.last.Voters {
		add(voter, true)
	}
	return candidates
}

func (m *machine) isWritable(node Node) bool {
	if node.ProcessID == m.self.ProcessID {
		return m.disk.describeFailure(m.now) == ""
	}
	p := m.peers[node.ProcessID]
	return p == nil || p.header.WriteFailure == ""
}

func findCandidate(candidates []candidate, raftID uint64) *candidate {
	index := slices.IndexFunc(candidates, func(c candidate) bool { return c.RaftID == raftID })
	if index < 0 {
		return nil
	}
	return &candidates[index]
}

// isActive reports whether node has answered the leader within its failure timeout.
func (m *machine) isActive(node Node) bool {
	if node.RaftID == m.group.raftID {
		return true
	}
	activeTimes := m.group.leadership.activeTimes
	if _, isObserved := activeTimes[node.RaftID]; !isObserved {
		activeTimes[node.RaftID] = m.now
	}
	silence := m.now.Sub(activeTimes[node.RaftID])
	p := m.peers[node.ProcessID]
	if p == nil {
		return silence < FailureTimeout
	}
	return !p.isDisconnected && silence < p.getTimeout()
}

// hasNewRaftID reports whether the process of node has stated another raft ID since node last answered or was added.
// An earlier header may predate the ID of node.
func (m *machine) hasNewRaftID(node Node) bool {
	activeTime, isObserved := m.group.leadership.activeTimes[node.RaftID]
	if !isObserved {
		return false
	}
	p := m.peers[node.ProcessID]
	if p == nil {
		return false
	}
	return p.header.Incarnation.RaftID != node.RaftID && p.heardTime.After(activeTime)
}

// checkAdmission returns why the raft leader gives p no node, apart from a name in use.
func (m *machine) checkAdmission(p *peer) error {
	last := m.group.last
	if err := last.getLineage().checkMatch(p.header.Lineage); err != nil {
		return fmt.Errorf("%s at %s has the directory of another node: %w", p.memberKey, p.Address, err)
	}
	if !last.admits(p.memberKey) {
		return fmt.Errorf("%s is not a member; run 'ledgersync store add %s' to make it one", p.memberKey, p.Name)
	}
	// Otherwise the loss of the coordinators' disks would leave stores that do not know each other.
	if p.Role == RoleStore && slices.Contains(last.PendingStores, p.Name) {
		return fmt.Errorf("%s joins once another store has saved its addition. If none can, add it to store_names, and restart "+
			"all coordinators together", p.memberKey)
	}
	if p.header.Position.Generation > last.Position.Generation {
		return fmt.Errorf("%s has a record of generation %d, but the running members have only %d. Restart them, or start it on an "+
			"empty directory", p.memberKey, p.header.Position.Generation, last.Position.Generation)
	}
	return nil
}

// describeRefusal returns why this raft leader keeps p out of the group, or "".
func (m *machine) describeRefusal(p *peer) string {
	if !m.isEstablishedLeader() {
		return ""
	}
	if err := m.checkAdmission(p); err != nil {
		return err.Error()
	}
	for _, node := range slices.Concat(m.group.last.Voters, m.group.last.Learners) {
		if node.memberKey == p.memberKey && node.Address != p.Address {
			return fmt.Sprintf("%s at %s cannot join while the process at %s has its name", p.memberKey, p.Address, node.Address)
		}
	}
	return ""
}

// findSuccessor returns a present voter that is of a better class than the leader, or nil.
func (m *machine) findSuccessor(next *State, candidates []candidate) *candidate {
	g := m.group
	// A new leader answers no read until it has committed an entry.
	if !m.canCommit() {
		return nil
	}
	ownClass := findCandidate(candidates, g.raftID).getClass(g.last)
	for _, voter := range next.Voters {
		c := findCandidate(candidates, voter.RaftID)
		if !c.isCaughtUp || c.isSilent {
			continue
		}
		if g.last.isVoter(c.RaftID) && c.getClass(g.last) < ownClass {
			return c
		}
	}
	return nil
}

// forgetAbsentMembers lets cold starts from next proceed without the members that have had no node for absenceTimeout, and so cannot
// hold a later State. A store must also have been replaced: the stores that hold a segment's copies are often rolled back together.
func (m *machine) forgetAbsentMembers(next *State) {
	presentTimes := m.group.leadership.presentTimes
	nodes := slices.Concat(next.Voters, next.Learners)
	for _, node := range nodes {
		presentTimes[node.memberKey] = m.now
	}
	isAbsent := func(key memberKey) bool {
		presentTimes[key] = cmp.Or(presentTimes[key], m.now)
		return m.now.Sub(presentTimes[key]) > absenceTimeout
	}
	next.Coordinators = slices.DeleteFunc(next.Coordinators, func(coordinator protocol.Member) bool {
		return isAbsent(memberKey{RoleCoordinator, coordinator.Name})
	})
	// Any two cold starts must seal a common store.
	if !slices.ContainsFunc(nodes, func(node Node) bool { return node.Role == RoleStore && next.admits(node.memberKey) }) {
		return
	}
	for _, store := range next.Record.Stores {
		if isAbsent(memberKey{RoleStore, store.Name}) && store.IsReplaced && next.mayHoldLaterState(store) {
			next.ForgottenStores = append(next.ForgottenStores, store.Name)
		}
	}
}
