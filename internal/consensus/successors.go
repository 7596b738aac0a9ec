package consensus

import (
	"fmt"
	"slices"
	"strings"
)

// A cold start seals members by name. Sealing a successor does not end the raft node of the former process with that name,
// which may only be cut off. This file refuses a cold start while such processes may be a quorum.

// listPossibleVoters returns the last voters. If a later State may exist, that has other voters, so it returns every member.
func listPossibleVoters(reports []report) (possible []Process) {
	newest := findNewest(reports)
	add := func(added Process) {
		if added.Address != "" && !slices.ContainsFunc(possible, func(listed Process) bool { return listed.memberKey == added.memberKey }) {
			possible = append(possible, added)
		}
	}
	for _, voter := range slices.Concat(newest.Voters, newest.PreviousVoters) {
		add(voter.Process)
	}
	if excludesLaterState(reports, ContinuityFile) {
		return possible
	}
	for _, key := range listStoreKeys(newest.Record.Stores) {
		add(Process{memberKey: key, Address: newest.Record.FindStore(key.Name).Address})
	}
	for _, coordinator := range newest.Coordinators {
		add(Process{memberKey: memberKey{RoleCoordinator, coordinator.Name}, Address: coordinator.Address})
	}
	return possible
}

// listDisplaced returns the possible voters whose names are heard from another address, without their disk.
func listDisplaced(reports []report) []Process {
	return slices.DeleteFunc(listPossibleVoters(reports), func(former Process) bool {
		heard := findReport(reports, former.memberKey)
		return heard == nil || heard.Address == former.Address || heard.hasDiskOf(former)
	})
}

// hasDiskOf reports whether r comes from the original disk of former. A State has the process IDs of its voters only.
func (r *report) hasDiskOf(former Process) bool {
	isListed := slices.ContainsFunc(slices.Concat(r.state.Voters, r.state.PreviousVoters),
		func(voter Node) bool { return voter.ProcessID == former.ProcessID })
	return r.continuity > ContinuityNone && (isListed || former.ProcessID == 0)
}

func findDisplaced(reports []report, name string) []Process {
	return slices.DeleteFunc(listDisplaced(reports), func(former Process) bool { return former.Name != name })
}

// mayBeQuorum reports whether the displaced and the unheard members may have a majority of the votes.
func mayBeQuorum(reports []report, displaced []Process) bool {
	isUnsealed := func(member Process) bool {
		isDisplaced := slices.ContainsFunc(displaced, func(former Process) bool { return former.memberKey == member.memberKey })
		return isDisplaced || findReport(reports, member.memberKey) == nil
	}
	if excludesLaterState(reports, ContinuityFile) {
		return findNewest(reports).hasMajority(func(voter Node) bool { return isUnsealed(voter.Process) })
	}
	unsealed := slices.DeleteFunc(listPossibleVoters(reports), func(member Process) bool { return !isUnsealed(member) })
	return 2*len(unsealed) > smallVoterCount
}

// checkSuccessors returns an error if displaced members may still be part of a quorum, and the operator has not declared them stopped.
func (r *roster) checkSuccessors(reports []report) error {
	displaced := listDisplaced(reports)
	isUndeclared := func(former Process) bool { return !slices.Contains(r.stopped, former) }
	if r.isSupervised || !slices.ContainsFunc(displaced, isUndeclared) || !mayBeQuorum(reports, displaced) {
		return nil
	}
	var descriptions, names []string
	for _, former := range displaced {
		descriptions = append(descriptions, fmt.Sprintf("%s at %s", former.memberKey, former.Address))
		names = append(names, former.Name)
	}
	return fmt.Errorf("processes with other addresses and empty or copied disks have taken the names of members (%s), which may still "+
		"run with a majority of the votes, and report another watermark. Make sure that those are stopped, and run "+
		"'ledgersync member remove --lost --unsafe %s'", strings.Join(descriptions, ", "), strings.Join(names, " "))
}
