//go:build !race

package consensus

import (
	"fmt"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// The model of search_test.go. The cold start, the roster and the choice of voters are the product's code.
// Raft is trusted, and reduced to its rules for elections, replication, commits and reads, with one uncommitted entry at a time.
// Any step may be delayed forever, which covers frozen processes, partitions, and lost or late messages.

const (
	maxMembers      = 5
	maxRounds       = 2
	maxIncarnations = 12
)

// world is one state of the model. It is comparable, so entries and rounds are indexes into the tables of model.
type world struct {
	members [maxMembers]modelMember
	groups  [maxRounds + 1]modelGroup
	// ballots holds every ballot so far, since its seal messages can arrive at any time.
	ballots [maxRounds]modelBallot
	// lastCommitted is the latest entry that any group has committed.
	lastCommitted entryID
	// lostMembers has a bit for each member that an operator has declared lost.
	lostMembers uint8
	remaining   budget
}

// budget bounds the faults and the work of one history.
type budget struct {
	restarts, rollbacks, rounds, elections uint8
	watermarks, reconfigurations           uint8
	additions, removals, replacements      uint8
	declarations, destructions             uint8
}

type modelMember struct {
	disk        entryID
	round       roundID
	incarnation uint8
	// seal and group are 1 plus an index into ballots and groups, or 0.
	seal, group uint8
	isDestroyed bool
}

type modelGroup struct {
	committed, last entryID
	// acknowledged has a bit for each raft ID that has acknowledged last. An acknowledgement outlives its sender.
	acknowledged uint64
}

type modelBallot struct{ generation, coordinator uint8 }

// The zero entryID is an empty disk, and the zero roundID no round.
type (
	entryID uint32
	roundID uint32
)

// entry is a State and the one that it was derived from.
type entry struct {
	*State
	parent entryID
}

// memoKey identifies a call of the product's code, whose result the model computes once.
type memoKey struct {
	operation string
	subject   uint32
	arguments [3]uint64
}

type model struct {
	keys       []memberKey
	storeNames []string
	entries    []entry
	rounds     []*round
	interned   map[string]uint32
	memos      map[memoKey]uint32
}

// newModel has stores s0, s1, ..., of which the last spareCount are not members at first, and then coordinators.
func newModel(storeCount, spareCount, coordinatorCount int) *model {
	m := &model{entries: []entry{{State: &State{}}}, rounds: []*round{nil}, interned: map[string]uint32{}, memos: map[memoKey]uint32{}}
	for index := range storeCount {
		m.keys = append(m.keys, memberKey{RoleStore, fmt.Sprint("s", index)})
		if index < storeCount-spareCount {
			m.storeNames = append(m.storeNames, m.keys[index].Name)
		}
	}
	for index := range coordinatorCount {
		m.keys = append(m.keys, memberKey{RoleCoordinator, fmt.Sprint("c", index)})
	}
	return m
}

func (m *model) newRoster() roster {
	r := roster{storeNames: m.storeNames}
	for _, key := range m.keys {
		if key.Role == RoleCoordinator {
			r.coordinatorAddresses = append(r.coordinatorAddresses, key.Name)
		}
	}
	return r
}

// newRunningWorld returns a world in which every member has the committed first entry of generation 1.
func (m *model) newRunningWorld() (w world) {
	formation := round{ballot: ballot{Generation: 1}, roster: m.newRoster()}
	for index := range m.keys {
		formation.sealed = append(formation.sealed, report{Node: m.getNode(&w, index), state: &State{}, isWritable: true})
	}
	first := formation.buildState("instance")
	first.Position.Term++
	w.lastCommitted = m.internEntry(first, 0)
	w.groups[0] = modelGroup{committed: w.lastCommitted, last: w.lastCommitted}
	for index, key := range m.keys {
		if first.admits(key) {
			w.members[index] = modelMember{disk: w.lastCommitted, group: 1}
		}
	}
	return w
}

func (w *world) getRaftID(index int) uint64 {
	return uint64(1 + index*maxIncarnations + int(w.members[index].incarnation))
}

func getMemberIndex(raftID uint64) int { return int(raftID-1) / maxIncarnations }

func (w *world) getBallot(seal uint8) ballot {
	if seal == 0 {
		return ballot{}
	}
	return ballot{Generation: uint64(w.ballots[seal-1].generation), ProcessID: uint64(w.ballots[seal-1].coordinator)}
}

func (w *world) getIncarnation(index int) incarnation {
	return incarnation{RaftID: w.getRaftID(index), Seal: w.getBallot(w.members[index].seal)}
}

// isRunning reports whether node still has its raft node in the group with the given index.
func (w *world) isRunning(node Node, groupIndex int) bool {
	index := getMemberIndex(node.RaftID)
	return w.getRaftID(index) == node.RaftID && int(w.members[index].group) == groupIndex+1
}

func (m *model) getNode(w *world, index int) Node {
	return Node{Process{memberKey: m.keys[index], Address: m.keys[index].Name}, w.getRaftID(index)}
}

func (m *model) getDisk(w *world, index int) *State { return m.entries[w.members[index].disk].State }

// memoize returns the result of compute, which must depend on key alone.
func (m *model) memoize(key memoKey, compute func() uint32) uint32 {
	result, isKnown := m.memos[key]
	if !isKnown {
		result = compute()
		m.memos[key] = result
	}
	return result
}

func (m *model) internEntry(state *State, parent entryID) entryID {
	key := fmt.Sprint("entry ", parent, " ", string(encodeValue(state)))
	if m.interned[key] == 0 {
		m.interned[key] = uint32(len(m.entries))
		m.entries = append(m.entries, entry{state, parent})
	}
	return entryID(m.interned[key])
}

// deriveEntry returns the entry after parent that change produces, or 0 if change returns false.
func (m *model) deriveEntry(parent entryID, operation string, arguments [3]uint64, change func(*State) bool) entryID {
	return entryID(m.memoize(memoKey{operation, uint32(parent), arguments}, func() uint32 {
		next := decodeValue[State](encodeValue(m.entries[parent].State))
		next.Position.Index++
		if !change(next) {
			return 0
		}
		return uint32(m.internEntry(next, parent))
	}))
}

// internRound ignores the order of the replies.
func (m *model) internRound(r *round) uint32 {
	slices.SortFunc(r.sealed, func(a, b report) int { return a.compare(b.memberKey) })
	slices.Sort(r.confirmed)
	key := fmt.Sprint("round ", r.ballot, r.roster, r.isChecking, r.confirmed)
	for _, sealed := range r.sealed {
		key += fmt.Sprintf(" %d %p", sealed.RaftID, sealed.state)
	}
	if m.interned[key] == 0 {
		m.interned[key] = uint32(len(m.rounds))
		m.rounds = append(m.rounds, r)
	}
	return m.interned[key]
}

// deriveRound returns the round that change makes of a copy of previous, or 0 if change returns false.
func (m *model) deriveRound(previous roundID, operation string, arguments [3]uint64, change func(*round) bool) roundID {
	return roundID(m.memoize(memoKey{operation, uint32(previous), arguments}, func() uint32 {
		next := *m.rounds[previous]
		next.sealed = slices.Clone(next.sealed)
		next.confirmed = slices.Clone(next.confirmed)
		if !change(&next) {
			return 0
		}
		return m.internRound(&next)
	}))
}

func (m *model) descendsFrom(descendant, ancestor entryID) bool {
	for ; descendant != ancestor && descendant != 0; descendant = m.entries[descendant].parent {
	}
	return descendant == ancestor
}

// holdsAssumption reports whether each committed record, or a later one, survives on a member that the record before it names.
// Nothing can detect the loss of all those copies, so the search leaves such histories out.
func (m *model) holdsAssumption(w *world) bool {
	for committed := w.lastCommitted; committed != 0; committed = m.entries[committed].parent {
		hasCopy := false
		for index, key := range m.keys {
			isCounted := w.lostMembers&(1<<index) == 0 && m.isNamed(key, m.entries[committed].parent)
			hasCopy = hasCopy || isCounted && m.descendsFrom(w.members[index].disk, committed)
		}
		if !hasCopy {
			return false
		}
	}
	return true
}

func (m *model) isNamed(key memberKey, naming entryID) bool {
	state := m.entries[naming].State
	if key.Role == RoleCoordinator {
		return slices.ContainsFunc(state.Coordinators, func(listed protocol.Member) bool { return listed.Name == key.Name })
	}
	isMember := state.Record.IsMember(key.Name) && !slices.Contains(state.ForgottenStores, key.Name)
	return isMember || naming == 0 && slices.Contains(m.storeNames, key.Name)
}

// checkReads returns an error if a group that can confirm a read lacks a committed record.
func (m *model) checkReads(w *world) error {
	for groupIndex, g := range w.groups {
		committed := m.entries[g.committed]
		if committed.Position.Term <= firstTerm || !committed.isQuorum(func(voter Node) bool { return w.isRunning(voter, groupIndex) }) {
			continue
		}
		latest := m.entries[w.lastCommitted]
		if committed.Record.Watermark.Ledger < latest.Record.Watermark.Ledger {
			return fmt.Errorf("the watermark %d is read after %d", committed.Record.Watermark.Ledger, latest.Record.Watermark.Ledger)
		}
		if g.committed != w.lastCommitted {
			return fmt.Errorf("the record %+v is read after %+v was committed", committed.Position, latest.Position)
		}
	}
	return nil
}
