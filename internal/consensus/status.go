package consensus

import (
	"fmt"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Status is a member's view of the group. It may be stale, and its slices must not be modified.
type Status struct {
	// Record is the last one that this process has seen committed, or nil before the first.
	Record *protocol.Record
	// SavedLedger is the end of the stitched ledgers of Record that a store has saved as such. No higher watermark may be proposed.
	SavedLedger chain.Sequence

	HasQuorum bool
	// Cause tells an operator why there is no quorum. It is empty with one.
	Cause string

	Generation, RaftTerm uint64
	// RaftLeader and Voters name members with their roles, such as "store s1".
	RaftLeader string
	Voters     []string
	// RemovedVoters names the stores that Record has removed, but that have not given up their votes yet.
	RemovedVoters []string
	// Coordinators lists those that have a raft node.
	Coordinators []protocol.Member
	// Problems names processes of another node, and members that cannot write their record, as far as this process hears them.
	Problems []string
}

func (m *machine) buildStatus() Status {
	status := Status{HasQuorum: m.hasQuorum(), Problems: m.listProblems()}
	if status.HasQuorum {
		status.RaftLeader = m.getLeader().String()
	} else {
		status.Cause = m.describeCause()
	}
	state := m.committed
	if state == nil {
		return status
	}
	status.Record = &state.Record
	status.SavedLedger = m.getSavedCommit().Settled
	status.Generation = state.Position.Generation
	status.RaftTerm = state.Position.Term
	status.Voters = formatMembers(listKeys(state.Voters))
	status.RemovedVoters = state.listRemovedVoters()
	for _, node := range slices.Concat(state.Voters, state.Learners) {
		if node.Role == RoleCoordinator {
			status.Coordinators = append(status.Coordinators, protocol.Member{Name: node.Name, Address: node.Address})
		}
	}
	return status
}

func listKeys(nodes []Node) []memberKey {
	keys := make([]memberKey, len(nodes))
	for index, node := range nodes {
		keys[index] = node.memberKey
	}
	slices.SortFunc(keys, memberKey.compare)
	return keys
}

func (m *machine) listProblems() (problems []string) {
	if failure := m.disk.describeFailure(m.now); failure != "" {
		problems = append(problems, describeWriteFailure(m.self.memberKey, failure))
	}
	for _, p := range m.peers.listLive(m.now) {
		if p.header.WriteFailure != "" {
			problems = append(problems, describeWriteFailure(p.memberKey, p.header.WriteFailure))
		}
		if err := m.disk.stored.getLineage().checkMatch(p.header.Lineage); err != nil {
			problems = append(problems, fmt.Sprintf("%s at %s has the directory of another node: %v", p.memberKey, p.Address, err))
		}
	}
	return problems
}

func describeWriteFailure(key memberKey, failure string) string {
	return fmt.Sprintf("%s cannot write its record: %s", key, failure)
}

// describeCause returns why this process has no quorum.
func (m *machine) describeCause() string {
	if m.trigger.round != nil {
		return "a cold start is in progress"
	}
	// Members with a quorum hear only the raft leader, so their silence means nothing yet.
	if m.now.Sub(m.quorumTime) < 2*protocol.HeartbeatInterval {
		return errElectionPending.Error()
	}
	live := m.peers.listLive(m.now)
	isGroupWorking := slices.ContainsFunc(live, func(p *peer) bool { return p.header.hasQuorum() })
	// A coordinator hears every member, so it knows better than another one's probe. Only the raft leader knows its refusal.
	knowsBest := m.options.Role == RoleCoordinator && !isGroupWorking
	if !knowsBest && m.now.Sub(m.toldTime) < m.timeout {
		return m.toldCause
	}
	if m.options.Role == RoleCoordinator {
		if err := m.checkMembers(); err != nil {
			return err.Error()
		}
		return errElectionPending.Error()
	}
	if isGroupWorking {
		return fmt.Sprintf("%s has not joined the raft leader", m.self.memberKey)
	}
	silent := slices.DeleteFunc(listKeys(m.disk.stored.Voters), func(key memberKey) bool {
		return key == m.self.memberKey || slices.ContainsFunc(live, func(p *peer) bool { return p.memberKey == key })
	})
	cause := "the voters have no leader"
	if len(silent) > 0 {
		cause = fmt.Sprintf("%s does not hear the voters %s", m.self.memberKey, joinMembers(silent))
	}
	if !slices.ContainsFunc(live, func(p *peer) bool { return p.Role == RoleCoordinator }) {
		cause += fmt.Sprintf(", and no coordinator answers at %v", m.options.Coordinators)
	}
	return cause
}
