package consensus

import (
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A cold start takes the newest State that it hears. If disks were rolled back, a later one may be on a member that none of them
// names, or nowhere. Ledgers are deterministic, and no watermark exceeds the target. So unless the reports prove that no later
// State was committed, the new record withholds its watermark until that has reached a target that was read after the cold start.
// This file decides that. It does no I/O and reads no clock.

// Continuity is the evidence that a member's disk holds the last State that the member wrote. It never gives a vote, and never
// ends the wait for a member.
type Continuity uint8

// Levels of Continuity, from the weakest.
const (
	// ContinuityNone is that of an empty disk, and of a record file that is a copy, or that another program has changed.
	ContinuityNone Continuity = iota
	// ContinuityFile is that of the original file after a reboot or a mount, which a restored snapshot of the device resembles.
	ContinuityFile
	// ContinuityMount is that of a file that has stayed mounted and unchanged since the member wrote it.
	ContinuityMount
)

// planRecovery makes first, the State that the round installs, withhold its watermark as far as the reports require.
func (r *round) planRecovery(first *State) {
	record := &first.Record
	newest := findNewest(r.sealed)
	for _, sealed := range r.sealed {
		record.RaiseMinWatermark(sealed.watermark)
		// Coordinators that commit alone may have reported what a store has saved only as stitched.
		if sealed.Role == RoleStore && newest.canCommitWithoutStores() {
			record.RaiseMinWatermark(sealed.state.Record.Stitched.Ledger)
		}
	}
	if record.RecoveryGeneration != 0 || !r.provesNewestState() {
		record.RecoveryGeneration = first.Position.Generation
	}
}

// provesNewestState reports whether no State was committed after the newest of the reports.
func (r *round) provesNewestState() bool {
	newest := findNewest(r.sealed)
	// No coordinator has led the node.
	if newest.Record.GetSettledInstanceID() == "" {
		return true
	}
	// An unfinished sync would have no watermark until its end, so it accepts weaker evidence.
	if !newest.Record.HasFollowedNetwork {
		return excludesLaterState(r.sealed, ContinuityFile)
	}
	return r.hasHeardEveryMember() && excludesLaterState(r.sealed, ContinuityMount)
}

// excludesLaterState reports whether any later commit would have reached one of the reported disks with at least the continuity minimum.
func excludesLaterState(reports []report, minimum Continuity) bool {
	newest := findNewest(reports)
	isDoubtful := func(key memberKey) bool {
		heard := findReport(reports, key)
		return heard == nil || heard.continuity < minimum
	}
	// The next commit needs a quorum of these voters. One that has not restarted has lost nothing, even if it has yet to write.
	if !newest.hasMajority(func(voter Node) bool {
		return isDoubtful(voter.memberKey) && !slices.ContainsFunc(reports, func(heard report) bool { return heard.ProcessID == voter.ProcessID })
	}) {
		return true
	}
	// A store saves each watermark before it is reported, and the name of each further store before that joins.
	return !slices.ContainsFunc(listStoreKeys(newest.Record.Stores), isDoubtful)
}

// hasHeardEveryMember counts the members that were forgotten or declared lost as well.
func (r *round) hasHeardEveryMember() bool {
	isUnheard := func(key memberKey) bool { return findReport(r.sealed, key) == nil }
	return countCoordinators(r.sealed) >= len(r.roster.coordinatorAddresses) &&
		!slices.ContainsFunc(listStoreKeys(r.roster.listStores(findNewest(r.sealed))), isUnheard)
}

// listStoreKeys returns the stores that are members, including the forgotten ones.
func listStoreKeys(stores []protocol.StoreMember) (keys []memberKey) {
	for _, store := range stores {
		if store.State != protocol.MemberRemoved {
			keys = append(keys, memberKey{RoleStore, store.Name})
		}
	}
	return keys
}

// findMissedWatermark returns the highest watermark of the live processes that have missed the cold start of the raft leader's group.
func (m *machine) findMissedWatermark() (highest chain.Sequence) {
	last := m.group.last
	for _, p := range m.peers.listLive(m.now) {
		isOfEarlierGroup := p.header.Position.Generation < last.Position.Generation
		if isOfEarlierGroup && p.header.Lineage == last.getLineage() {
			highest = max(highest, p.header.Watermark)
		}
	}
	return highest
}
