package consensus

import (
	"cmp"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A cold start forms a new raft group from the members' disks. A coordinator leads it in three rounds:
//
//  1. Seal. Each member ends its raft node, takes a new raft ID, remembers the ballot in memory, and returns its newest
//     State. The round ends when roster.checkReports accepts the replies, so no member with a newer State is unheard.
//  2. Check. Each of those members confirms that it still has that ID and ballot. They were then all sealed at one moment,
//     so no earlier group has a quorum left. Without this round, sealed members could restart one at a time, rejoin the
//     earlier group, and commit more.
//  3. Install. The newest State, with the highest watermark of all, is the first snapshot of the new generation.
//
// A cold start is safe at any time, even beside a working group. trigger.go avoids needless ones, for availability.
// This file does no I/O and reads no clock, and search_test.go explores it exhaustively.

// firstTerm is the raft term of the first State of a generation. No leader has it.
const firstTerm = 1

// ballot identifies one attempt at a cold start. Its generation exceeds every one that its coordinator has heard of.
type ballot struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	ProcessID  uint64
}

func (b ballot) compare(other ballot) int {
	return cmp.Or(cmp.Compare(b.Generation, other.Generation), cmp.Compare(b.ProcessID, other.ProcessID))
}

// incarnation is a raft ID of a process. It is in memory only, and belongs to one generation at most.
type incarnation struct {
	_      struct{} `cbor:",toarray"`
	RaftID uint64
	// Seal is the ballot that this ID was taken for. It is zero for other IDs, and once the ID has a raft node.
	Seal ballot
}

// acceptsSeal reports whether a process with the State stored ends this incarnation for proposed.
func (i incarnation) acceptsSeal(proposed ballot, stored *State) bool {
	// The new generation must supersede what is on this disk.
	if proposed.Generation <= stored.Position.Generation {
		return false
	}
	return proposed.compare(i.Seal) > 0
}

// acceptsGeneration reports whether this incarnation, which has no raft node yet, may start one in generation.
func (i incarnation) acceptsGeneration(generation uint64, stored *State) bool {
	// A sealed process must not give an earlier group a vote.
	if i.Seal != (ballot{}) {
		return generation == i.Seal.Generation
	}
	// An earlier group must not overwrite a later State.
	return generation >= stored.Position.Generation
}

// report is a member's answer to a probe or a seal.
type report struct {
	Node
	state      *State
	isWritable bool
	// continuity and watermark are those of its header.
	continuity Continuity
	watermark  chain.Sequence
}

// findReport returns the element of reports that key has sent, or nil.
func findReport(reports []report, key memberKey) *report {
	index := slices.IndexFunc(reports, func(heard report) bool { return heard.memberKey == key })
	if index < 0 {
		return nil
	}
	return &reports[index]
}

// findNewest returns the State with the highest position. By raft's rules it includes every entry that any of them has committed.
func findNewest(reports []report) *State {
	return slices.MaxFunc(reports, func(a, b report) int { return a.state.Position.compare(b.state.Position) }).state
}

// round is a coordinator's side of one cold start.
type round struct {
	ballot ballot
	roster roster
	// probed is the highest position that a member reported before the round. The others' States need not name that member.
	probed Position
	// sealed has one report for each member, and no longer changes once isChecking is true.
	sealed     []report
	isChecking bool
	// confirmed holds the raft IDs that have passed the check.
	confirmed []uint64
}

// addSeal records that a member has accepted the ballot.
func (r *round) addSeal(sealed report) {
	if r.isChecking {
		return
	}
	r.sealed = slices.DeleteFunc(r.sealed, func(earlier report) bool { return earlier.memberKey == sealed.memberKey })
	r.sealed = append(r.sealed, sealed)
	r.isChecking = r.isSufficient(r.sealed)
}

// isSufficient reports whether the round may proceed from reports.
func (r *round) isSufficient(reports []report) bool {
	return r.roster.checkReports(reports) == nil && findNewest(reports).Position.compare(r.probed) >= 0
}

// addConfirmation records the answer of key to the check. It returns false if the round has failed.
func (r *round) addConfirmation(key memberKey, answer incarnation) bool {
	index := slices.IndexFunc(r.sealed, func(sealed report) bool { return sealed.memberKey == key })
	if index < 0 {
		return true
	}
	// A process that has left its seal, even for a moment, may have served an earlier group.
	if answer != (incarnation{RaftID: r.sealed[index].RaftID, Seal: r.ballot}) {
		return false
	}
	if !slices.Contains(r.confirmed, answer.RaftID) {
		r.confirmed = append(r.confirmed, answer.RaftID)
	}
	return true
}

func (r *round) isComplete() bool { return r.isChecking && len(r.confirmed) == len(r.sealed) }

// buildState returns the first State of the new generation. A new node gets instanceID.
func (r *round) buildState(instanceID string) *State {
	newest := findNewest(r.sealed)
	state := &State{Position: Position{Generation: r.ballot.Generation, Term: firstTerm, Index: 1}, Record: newest.Record}
	state.ForgottenStores = newest.ForgottenStores
	record := &state.Record
	record.InstanceID = newest.Record.GetSettledInstanceID()
	for _, sealed := range r.sealed {
		other := &sealed.state.Record
		record.InstanceID = cmp.Or(record.InstanceID, other.GetSettledInstanceID())
		record.Identity = cmp.Or(record.Identity, other.Identity)
		// The positions of migrated directories do not order their watermarks.
		if other.Watermark.Ledger > record.Watermark.Ledger {
			record.Watermark = other.Watermark
		}
	}
	record.InstanceID = cmp.Or(record.InstanceID, newest.Record.InstanceID, instanceID)
	record.Stores = r.roster.listStores(newest)
	for _, lost := range r.roster.listUnheard(r.sealed) {
		if lost.Role == RoleStore {
			record.FindStore(lost.Name).State = protocol.MemberRemoved
		}
	}
	r.planRecovery(state)
	var candidates []candidate
	for _, sealed := range r.sealed {
		if state.admits(sealed.memberKey) {
			candidates = append(candidates, candidate{Node: sealed.Node, isWritable: sealed.isWritable, isCaughtUp: true})
		}
	}
	return planConfiguration(state, candidates, 0)
}
