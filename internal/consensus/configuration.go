package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"ledgersync/internal/wire/protocol"
)

// The number of voters. The larger one applies once that many healthy stores can fill it.
const (
	smallVoterCount = 3
	largeVoterCount = 5
)

// candidate is a live raft node of an admitted member, or a silent voter.
type candidate struct {
	Node
	// isSilent is true for a voter that does not answer. It keeps its vote until another can take it, since it may return.
	isSilent   bool
	isWritable bool
	// isCaughtUp is true if it has acknowledged the log. No other node gains a vote.
	isCaughtUp bool
}

// voterClass ranks the candidates for a vote. The lowest class is the best.
type voterClass int

const (
	// Stores come first, so that the loss of every coordinator leaves a quorum.
	classStore voterClass = iota
	classCoordinator
	classDraining
	classUnwritable
	classSilent
	classRemoved
)

func (c *candidate) getClass(state *State) voterClass {
	switch {
	case !state.admits(c.memberKey):
		return classRemoved
	case c.isSilent:
		return classSilent
	case !c.isWritable:
		return classUnwritable
	case c.Role == RoleCoordinator:
		return classCoordinator
	case state.Record.FindStore(c.Name).State == protocol.MemberDraining:
		return classDraining
	}
	return classStore
}

// planConfiguration returns a copy of state whose raft nodes are taken from candidates, and whose record agrees with them.
// leaderID, unless it is 0, keeps its vote. The voters are ordered from the best.
func planConfiguration(state *State, candidates []candidate, leaderID uint64) *State {
	next := *state
	next.Voters = selectVoters(state, candidates, leaderID)
	next.Learners = nil
	next.Record.Stores = slices.Clone(state.Record.Stores)
	next.Coordinators = slices.Clone(state.Coordinators)
	next.ForgottenStores = slices.Clone(state.ForgottenStores)
	hasCoordinator, hasScheduler := false, false
	for _, c := range candidates {
		if c.isSilent {
			continue
		}
		if !hasNode(next.Voters, c.RaftID) {
			next.Learners = append(next.Learners, c.Node)
		}
		if c.Role == RoleStore {
			next.Record.FindStore(c.Name).Address = c.Address
			// The entry that admits it names it again, so that no cold start overlooks its disk.
			next.ForgottenStores = slices.DeleteFunc(next.ForgottenStores, func(name string) bool { return name == c.Name })
			continue
		}
		next.addCoordinator(protocol.Member{Name: c.Name, Address: c.Address})
		hasCoordinator = true
		hasScheduler = hasScheduler || c.ProcessID == state.Record.Leader.ProcessID
	}
	// An absent leader keeps its epoch until another coordinator can take over, so a pause of the only one ends nothing.
	if hasCoordinator && !hasScheduler {
		next.Record.Leader = protocol.Leader{}
	}
	return &next
}

// addCoordinator lists a coordinator in the entry that admits it, so that no cold start overlooks its disk.
func (s *State) addCoordinator(added protocol.Member) {
	index := slices.IndexFunc(s.Coordinators, func(listed protocol.Member) bool { return listed.Name == added.Name })
	if index < 0 {
		s.Coordinators = append(s.Coordinators, added)
		return
	}
	s.Coordinators[index] = added
}

// selectVoters prefers a lower class, and within a class the present holders, so that equal nodes exchange no votes.
func selectVoters(state *State, candidates []candidate, leaderID uint64) []Node {
	eligible := slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return !c.isCaughtUp && !state.isVoter(c.RaftID) })
	getTenure := func(c candidate) int {
		switch {
		case c.RaftID == leaderID:
			return 0
		case state.isVoter(c.RaftID):
			return 1
		}
		return 2
	}
	slices.SortFunc(eligible, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.getClass(state), b.getClass(state)), cmp.Compare(getTenure(a), getTenure(b)), a.compare(b.memberKey))
	})
	selected := spreadOverZones(state, eligible, largeVoterCount)
	if len(selected) < largeVoterCount || slices.ContainsFunc(selected, func(c candidate) bool { return c.getClass(state) != classStore }) {
		selected = spreadOverZones(state, eligible, smallVoterCount)
	}
	var voters []Node
	for _, c := range eligible {
		if findCandidate(selected, c.RaftID) != nil || c.RaftID == leaderID {
			voters = append(voters, c.Node)
		}
	}
	return voters
}

// spreadOverZones returns the first count of ranked. If working candidates are in three zones, it skips those that would give one
// zone a majority (invariant 12). It then returns fewer than count if too few are left.
func spreadOverZones(state *State, ranked []candidate, count int) (selected []candidate) {
	working := slices.DeleteFunc(slices.Clone(ranked), func(c candidate) bool { return c.getClass(state) >= classUnwritable })
	if len(limitZones(working, 1)) < smallVoterCount {
		return ranked[:min(count, len(ranked))]
	}
	selected = limitZones(working, count/2)
	return selected[:min(count, len(selected))]
}

// limitZones returns the first limit candidates of each zone. One without a zone shares none.
func limitZones(ranked []candidate, limit int) (limited []candidate) {
	counts := map[string]int{}
	for _, c := range ranked {
		counts[c.Zone]++
		if c.Zone == "" || counts[c.Zone] <= limit {
			limited = append(limited, c)
		}
	}
	return limited
}

// listChanges returns the raft changes that turn the nodes of current into those of next.
func listChanges(current, next *State) (changes []*pb.ConfChangeSingle) {
	add := func(changeType pb.ConfChangeType, node Node) {
		changes = append(changes, &pb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(node.RaftID)})
	}
	for _, voter := range next.Voters {
		if !hasNode(current.Voters, voter.RaftID) {
			add(pb.ConfChangeAddNode, voter)
		}
	}
	for _, learner := range next.Learners {
		if !hasNode(current.Learners, learner.RaftID) {
			add(pb.ConfChangeAddLearnerNode, learner)
		}
	}
	for _, node := range slices.Concat(current.Voters, current.Learners) {
		if next.findNode(node.RaftID) == nil {
			add(pb.ConfChangeRemoveNode, node)
		}
	}
	return changes
}
