//go:build !race

package consensus

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// defect is a planted error, which the search must find.
type defect string

const (
	defectNone             defect = ""
	defectMajority         defect = "a cold start from only a majority"
	defectNoCheck          defect = "no check round"
	defectConfiguredOnly   defect = "a cold start that hears only the configured members"
	defectSkipsRemoved     defect = "a cold start that does not hear a removed store with a vote"
	defectRestartKeepsVote defect = "a restart that keeps the raft ID"
	defectAlwaysUnsafe     defect = "the removal of a running majority without --unsafe"
)

// search visits every reachable world depth first, until one breaks an invariant.
// It stores 64-bit hashes of the worlds, so for 10 million the chance that it misses one is below 1 in 100,000.
type search struct {
	*model
	defect  defect
	seed    maphash.Seed
	visited map[uint64]struct{}
	// violation is the first broken invariant, and trace the steps to it, from the last.
	violation error
	trace     []string
	// generationCount is the highest number of groups that committed in one history.
	generationCount int
}

func (s *search) visit(w world, step string, subject int) {
	if s.violation != nil {
		return
	}
	hash := maphash.Comparable(s.seed, w)
	if _, isVisited := s.visited[hash]; isVisited {
		return
	}
	s.visited[hash] = struct{}{}
	s.violation = s.checkReads(&w)
	for index := range s.keys {
		if !w.members[index].isDestroyed {
			s.stepRound(w, index)
			s.stepSeals(w, index)
			s.stepGroups(w, index)
			s.stepFaults(w, index)
		}
	}
	for groupIndex := range w.groups {
		s.stepCommit(w, groupIndex)
	}
	if s.violation != nil {
		s.trace = append(s.trace, fmt.Sprint(step, " ", subject))
	}
}

func (s *search) visitIfAssumed(w world, step string, subject int) {
	if s.holdsAssumption(&w) {
		s.visit(w, step, subject)
	}
}

func (w *world) replaceIncarnation(index int, seal uint8) {
	member := &w.members[index]
	member.incarnation++
	if member.incarnation == maxIncarnations {
		panic("the budget allows more incarnations than maxIncarnations")
	}
	member.seal = seal
	member.group = 0
}

// stepFaults restarts a member with its own disk, any earlier one or an empty one, or destroys it.
func (s *search) stepFaults(w world, index int) {
	if w.remaining.restarts+w.remaining.destructions == 0 {
		return
	}
	if s.defect != defectRestartKeepsVote {
		w.replaceIncarnation(index, 0)
	}
	w.members[index].round = 0
	if w.remaining.destructions > 0 {
		next := w
		next.remaining.destructions--
		next.members[index] = modelMember{incarnation: w.members[index].incarnation, isDestroyed: true}
		s.visitIfAssumed(next, "destroy member", index)
	}
	if w.remaining.restarts == 0 {
		return
	}
	w.remaining.restarts--
	s.visit(w, "restart member", index)
	if w.remaining.rollbacks == 0 {
		return
	}
	w.remaining.rollbacks--
	for w.members[index].disk != 0 {
		w.members[index].disk = s.entries[w.members[index].disk].parent
		s.visitIfAssumed(w, "restart with an older disk member", index)
	}
}

// stepRound lets a coordinator begin a cold start at any time, and continue its own.
func (s *search) stepRound(w world, index int) {
	if s.keys[index].Role != RoleCoordinator {
		return
	}
	s.beginRounds(w, index)
	r := s.rounds[w.members[index].round]
	if r == nil || !r.isChecking {
		return
	}
	// A member never regains a seal with the same raft ID, so checks that pass at different times would all have passed at the first.
	for _, sealed := range r.sealed {
		answer := w.getIncarnation(getMemberIndex(sealed.RaftID))
		if s.defect == defectNoCheck {
			answer = incarnation{RaftID: sealed.RaftID, Seal: r.ballot}
		}
		w.members[index].round = s.deriveRound(w.members[index].round, "check",
			[3]uint64{answer.RaftID, answer.Seal.Generation, answer.Seal.ProcessID},
			func(r *round) bool { return r.addConfirmation(sealed.memberKey, answer) })
		if w.members[index].round == 0 {
			return
		}
	}
	if s.rounds[w.members[index].round].isComplete() {
		s.installState(w, index)
	}
}

// beginRounds tries the lowest generation that the coordinator's disk allows and a higher one than any, with each set of lost members.
func (s *search) beginRounds(w world, index int) {
	if w.remaining.rounds == 0 {
		return
	}
	w.remaining.rounds--
	slot := slices.Index(w.ballots[:], modelBallot{})
	lowest := uint8(s.getDisk(&w, index).Position.Generation) + 1
	highest := max(lowest, w.ballots[0].generation+1, uint8(s.entries[w.groups[0].last].Position.Generation)+1)
	// A process does not repeat a ballot, and after a restart it has another ID.
	for _, generation := range []uint8{lowest, highest} {
		w.ballots[slot] = modelBallot{generation: generation, coordinator: uint8(index*maxRounds + slot + 1)}
		for lost := range uint8(1) << len(s.keys) {
			if lost&(1<<index) == 0 && bits.OnesCount8(lost) <= int(w.remaining.declarations) {
				s.beginRound(w, index, w.getBallot(uint8(slot+1)), lost)
			}
		}
	}
}

func (s *search) beginRound(w world, index int, proposed ballot, lost uint8) {
	w.remaining.declarations -= uint8(bits.OnesCount8(lost))
	w.lostMembers |= lost
	// An operator gives --unsafe only if it is true.
	var running uint64
	for other := range s.keys {
		if lost&(1<<other) != 0 && !w.members[other].isDestroyed && s.defect != defectAlwaysUnsafe {
			running++
		}
	}
	key := memoKey{"begin", uint32(lost), [3]uint64{proposed.Generation, proposed.ProcessID, running}}
	w.members[index].round = roundID(s.memoize(key, func() uint32 {
		r := &round{ballot: proposed, roster: s.newRoster()}
		r.roster.isUnsafe = running == 0
		for other, key := range s.keys {
			if lost&(1<<other) != 0 {
				r.roster.lost = append(r.roster.lost, key)
			}
		}
		return s.internRound(r)
	}))
	s.visitIfAssumed(w, "begin a cold start with the lost members", int(lost))
}

// stepSeals delivers the seal message of any ballot so far to a member. The reply arrives at once: its content no longer
// changes, and to a round whose reply is lost the member is like one that has restarted.
func (s *search) stepSeals(w world, index int) {
	for slot, issued := range w.ballots {
		seal := uint8(slot + 1)
		if issued == (modelBallot{}) || !w.getIncarnation(index).acceptsSeal(w.getBallot(seal), s.getDisk(&w, index)) {
			continue
		}
		next := w
		next.replaceIncarnation(index, seal)
		coordinator := &next.members[int(issued.coordinator-1)/maxRounds]
		if r := s.rounds[coordinator.round]; r != nil && r.ballot == w.getBallot(seal) {
			arguments := [3]uint64{next.getRaftID(index), uint64(w.members[index].disk)}
			coordinator.round = s.deriveRound(coordinator.round, "seal", arguments, func(r *round) bool {
				// No member notices that its disk is old.
				r.addSeal(report{Node: s.getNode(&next, index), state: s.getDisk(&next, index), isWritable: true, continuity: ContinuityMount})
				r.isChecking = r.isChecking || s.endsSealEarly(r)
				return true
			})
		}
		s.visit(next, "seal member", index)
	}
}

// endsSealEarly reports whether the planted defect would proceed from the replies so far.
func (s *search) endsSealEarly(r *round) bool {
	unheard := r.roster.listUnheard(r.sealed)
	switch s.defect {
	case defectMajority:
		return 2*len(r.sealed) > len(s.keys)
	case defectConfiguredOnly:
		return !slices.ContainsFunc(unheard, func(key memberKey) bool { return key.Role == RoleCoordinator || s.isNamed(key, 0) })
	case defectSkipsRemoved:
		return !slices.ContainsFunc(unheard, findNewest(r.sealed).admits)
	}
	return false
}

func (s *search) installState(w world, index int) {
	id := w.members[index].round
	first := entryID(s.memoize(memoKey{operation: "install", subject: uint32(id)}, func() uint32 {
		r := *s.rounds[id]
		if s.defect != defectNone {
			r.roster.lost = nil
		}
		newest := findNewest(r.sealed)
		parent := slices.IndexFunc(s.entries, func(e entry) bool { return e.State == newest })
		return uint32(s.internEntry(r.buildState("instance"), entryID(parent)))
	}))
	w.members[index].round = 0
	w.groups[slices.Index(w.groups[:], modelGroup{})] = modelGroup{committed: first, last: first}
	s.visit(w, "check and install by member", index)
}

// stepGroups lets a member receive the last entry of a group, and as a voter stand for election or propose.
func (s *search) stepGroups(w world, index int) {
	for groupIndex, g := range w.groups {
		if g.last == 0 {
			return
		}
		s.replicateEntry(w, index, groupIndex)
		if !w.isRunning(s.getNode(&w, index), groupIndex) || !s.entries[g.committed].isVoter(w.getRaftID(index)) {
			continue
		}
		s.electLeader(w, index, groupIndex)
		// Any voter with the last entry may be the leader, and need not know whether it still has a quorum.
		if g.last == g.committed && w.members[index].disk == g.last && s.entries[g.last].Position.Term > firstTerm {
			s.proposeEntries(w, index, groupIndex)
		}
	}
}

func (s *search) replicateEntry(w world, index, groupIndex int) {
	g := &w.groups[groupIndex]
	member := &w.members[index]
	last := s.entries[g.last]
	raftID := w.getRaftID(index)
	if s.entries[g.committed].findNode(raftID) == nil {
		return
	}
	if member.group == 0 && w.getIncarnation(index).acceptsGeneration(last.Position.Generation, s.getDisk(&w, index)) {
		member.group = uint8(groupIndex + 1)
		member.seal = 0
	}
	if int(member.group) != groupIndex+1 {
		return
	}
	stored := disk{stored: s.getDisk(&w, index)}
	if stored.advance(last.State); stored.stored == last.State {
		member.disk = g.last
	}
	if g.last != g.committed && s.entries[g.committed].isVoter(raftID) {
		g.acknowledged |= 1 << raftID
	}
	s.visit(w, "replicate to member", index)
}

// electLeader needs the votes of a quorum whose logs are not ahead. It keeps or discards an uncommitted entry.
func (s *search) electLeader(w world, index, groupIndex int) {
	g := w.groups[groupIndex]
	term := s.entries[g.last].Position.Term
	if term > firstTerm {
		if w.remaining.elections == 0 {
			return
		}
		w.remaining.elections--
	}
	position := s.getDisk(&w, index).Position
	if !s.entries[g.committed].isQuorum(func(voter Node) bool {
		return w.isRunning(voter, groupIndex) && s.getDisk(&w, getMemberIndex(voter.RaftID)).Position.compare(position) <= 0
	}) {
		return
	}
	elected := s.deriveEntry(w.members[index].disk, "elect", [3]uint64{term}, func(next *State) bool {
		next.Position.Term = term + 1
		return true
	})
	s.appendEntry(w, index, groupIndex, elected, "elect member")
}

func (s *search) appendEntry(w world, index, groupIndex int, appended entryID, step string) {
	if appended != 0 {
		w.groups[groupIndex].last = appended
		w.groups[groupIndex].acknowledged = 1 << w.getRaftID(index)
		w.members[index].disk = appended
		s.visit(w, step, index)
	}
}

func (s *search) proposeEntries(w world, index, groupIndex int) {
	last := w.groups[groupIndex].last
	propose := func(counter func(*budget) *uint8, step string, arguments [3]uint64, change func(*State) bool) {
		next := w
		if remaining := counter(&next.remaining); *remaining > 0 {
			*remaining--
			s.appendEntry(next, index, groupIndex, s.deriveEntry(last, step, arguments, change), step)
		}
	}
	propose(func(b *budget) *uint8 { return &b.watermarks }, "raise the watermark at member", [3]uint64{}, func(next *State) bool {
		next.Record.Watermark.Ledger++
		return true
	})
	propose(func(b *budget) *uint8 { return &b.additions }, "add the spare stores at member", [3]uint64{}, s.addSpareStores)
	for removed := range uint64(1) << len(s.keys) {
		if count := bits.OnesCount64(removed); count > 0 && count <= 2 {
			propose(func(b *budget) *uint8 { return &b.removals }, "remove members at member", [3]uint64{removed}, func(next *State) bool {
				return s.removeMembers(next, removed)
			})
			propose(func(b *budget) *uint8 { return &b.replacements }, "forget stores at member", [3]uint64{removed}, func(next *State) bool {
				return s.forgetStores(next, removed)
			})
		}
	}
	if len(s.entries[last].PreviousVoters) > 0 {
		s.appendEntry(w, index, groupIndex, s.deriveEntry(last, "leave", [3]uint64{}, func(next *State) bool {
			next.PreviousVoters = nil
			return true
		}), "end the joint configuration at member")
		return
	}
	// The leader hears all members, or all but one.
	for silent := range s.keys {
		var raftIDs uint64
		for other := range s.keys {
			if !w.members[other].isDestroyed && (other != silent || other == index) {
				raftIDs |= 1 << w.getRaftID(other)
			}
		}
		propose(func(b *budget) *uint8 { return &b.reconfigurations }, "change the voters at member", [3]uint64{raftIDs, uint64(index)},
			func(next *State) bool { return s.changeVoters(&w, next, raftIDs, index) })
	}
}

func (s *search) addSpareStores(next *State) (isChanged bool) {
	for _, key := range s.keys {
		if key.Role == RoleStore && next.Record.FindStore(key.Name) == nil {
			next.Record.Stores = append(
				next.Record.Stores,
				protocol.StoreMember{Member: protocol.Member{Name: key.Name}, State: protocol.MemberActive},
			)
			isChanged = true
		}
	}
	return isChanged
}

// removeMembers drains stores, of which one must stay, and forgets coordinators that have no raft node.
func (s *search) removeMembers(next *State, removed uint64) bool {
	for index, key := range s.keys {
		hasNode := slices.Contains(listKeys(slices.Concat(next.Voters, next.PreviousVoters, next.Learners)), key)
		switch {
		case removed&(1<<index) == 0:
		case key.Role == RoleStore && next.Record.IsMember(key.Name):
			next.Record.FindStore(key.Name).State = protocol.MemberRemoved
		case key.Role == RoleCoordinator && !hasNode:
			next.Coordinators = slices.DeleteFunc(next.Coordinators, func(listed protocol.Member) bool { return listed.Name == key.Name })
		default:
			return false
		}
	}
	return slices.ContainsFunc(next.Record.Stores, func(store protocol.StoreMember) bool { return store.State != protocol.MemberRemoved })
}

// forgetStores forgets stores that have no raft node, while another store has one.
func (s *search) forgetStores(next *State, forgotten uint64) bool {
	keys := listKeys(slices.Concat(next.Voters, next.PreviousVoters, next.Learners))
	for index, key := range s.keys {
		if forgotten&(1<<index) == 0 {
			continue
		}
		if key.Role != RoleStore || slices.Contains(keys, key) || slices.Contains(next.ForgottenStores, key.Name) {
			return false
		}
		next.ForgottenStores = append(slices.Clone(next.ForgottenStores), key.Name)
	}
	return slices.ContainsFunc(keys, func(key memberKey) bool { return key.Role == RoleStore })
}

func (s *search) changeVoters(w *world, next *State, raftIDs uint64, leader int) bool {
	var candidates []candidate
	for index, key := range s.keys {
		if raftIDs&(1<<w.getRaftID(index)) != 0 && (next.admits(key) || index == leader) {
			candidates = append(candidates, candidate{Node: s.getNode(w, index), isWritable: true, isCaughtUp: true})
		}
	}
	planned := planConfiguration(next, candidates, w.getRaftID(leader))
	if len(listChanges(next, planned)) == 0 {
		return false
	}
	planned.PreviousVoters = next.Voters
	// The order of the voters has no meaning here, and would multiply the worlds.
	slices.SortFunc(planned.Voters, func(a, b Node) int { return a.compare(b.memberKey) })
	*next = *planned
	return true
}

// stepCommit commits the last entry once a quorum of the applied configuration has acknowledged it, however long ago.
func (s *search) stepCommit(w world, groupIndex int) {
	g := &w.groups[groupIndex]
	if g.last == g.committed || !s.entries[g.committed].isQuorum(func(voter Node) bool { return g.acknowledged&(1<<voter.RaftID) != 0 }) {
		return
	}
	*g = modelGroup{committed: g.last, last: g.last}
	s.generationCount = max(s.generationCount, groupIndex+1)
	if s.descendsFrom(w.lastCommitted, g.committed) {
		s.visit(w, "commit late in group", groupIndex)
		return
	}
	previous := w.lastCommitted
	w.lastCommitted = g.committed
	if s.descendsFrom(g.committed, previous) {
		s.visitIfAssumed(w, "commit in group", groupIndex)
		return
	}
	// A late commit of a record whose copies are all gone is outside the assumption too.
	if s.violation == nil && s.holdsAssumption(&w) {
		s.violation = fmt.Errorf("the committed records %+v and %+v diverge", s.entries[previous].Position, s.entries[g.committed].Position)
	}
}
