package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/wire/protocol"
)

// roster is what a coordinator was told about the members. It decides whom a cold start must hear.
type roster struct {
	storeNames           []string
	coordinatorAddresses []string
	// lost holds the absent members that an operator has declared lost. Its array is never modified.
	lost []memberKey
	// isUnsafe is true if the operator has also stated that the lost members no longer run.
	isUnsafe bool
	// stopped holds the displaced processes that the operator has declared stopped. Its array is never modified.
	stopped []Process
	// isSupervised is Options.IsSupervised.
	isSupervised bool
}

// checkReports returns nil if a cold start may proceed from reports, and otherwise tells the operator why not.
func (r *roster) checkReports(reports []report) error {
	if err := checkOneNode(reports); err != nil {
		return err
	}
	absent := slices.DeleteFunc(r.listUnheard(reports), r.isLost)
	absent = append(absent, r.listMissingCoordinators(reports)...)
	if len(absent) > 0 {
		return fmt.Errorf("waiting for %s: a majority of the voters has stopped or restarted, and an absent member may hold a higher "+
			"watermark. Start each one, or run 'ledgersync member remove --lost NAME' for each that is gone", joinMembers(absent))
	}
	return cmp.Or(checkMigratedReports(reports), r.checkLosses(reports), r.checkSuccessors(reports), r.checkRemainingDisks(reports))
}

// checkRemainingDisks returns an error if a member is left out although the others' disks may lack later commands and members.
func (r *roster) checkRemainingDisks(reports []report) error {
	gone := r.listUnheard(reports)
	if r.isUnsafe || len(gone) == 0 || excludesLaterState(reports, ContinuityFile) {
		return nil
	}
	return fmt.Errorf("too many of the running members have empty or restored disks, so the newest record may be only on %s, or on a store "+
		"that was added later. Start that member, or repeat 'ledgersync member remove --lost' with --unsafe", joinMembers(gone))
}

// checkOneNode returns an error unless the reports come from distinct members of one node.
func checkOneNode(reports []report) error {
	for index, a := range reports {
		for _, b := range reports[:index] {
			if a.memberKey == b.memberKey {
				return fmt.Errorf("the processes at %s and %s are both %s; stop one of them", b.Address, a.Address, a.memberKey)
			}
			if err := b.state.getLineageAgainst(a.state).checkMatch(a.state.getLineageAgainst(b.state)); err != nil {
				return fmt.Errorf("%s and %s have directories of different nodes (%w); start the wrong one on its own or an empty directory",
					b.memberKey, a.memberKey, err)
			}
		}
	}
	return nil
}

// checkLosses returns an error if the members that were declared lost cannot be left out.
func (r *roster) checkLosses(reports []report) error {
	newest := findNewest(reports)
	unheard := r.listUnheard(reports)
	isGone := func(key memberKey) bool { return r.isLost(key) && slices.Contains(unheard, key) }
	// Any two cold starts must seal a common member, and only stores are common to all.
	if !slices.ContainsFunc(r.listStores(newest), func(store protocol.StoreMember) bool {
		return newest.mayHoldLaterState(store) && !isGone(memberKey{RoleStore, store.Name})
	}) {
		return errors.New("the last store cannot be removed; start a store with its name on an empty directory instead")
	}
	if r.isUnsafe {
		return nil
	}
	gone := slices.DeleteFunc(slices.Clone(r.lost), func(key memberKey) bool {
		return slices.ContainsFunc(reports, func(heard report) bool { return heard.memberKey == key || heard.Address == key.Name })
	})
	// A quorum that is not sealed could still commit. Any two members may be one, since the reports may predate their votes.
	if 2*len(gone) > smallVoterCount {
		return fmt.Errorf("the lost members (%s) may have a majority of the votes. If they still run, they report another watermark than this "+
			"side. Make sure that they are stopped, and repeat the command with --unsafe", joinMembers(gone))
	}
	if len(gone) > 0 && newest.Position == (Position{}) {
		return fmt.Errorf("no running member has a record, so without %s the node starts again from ledger 0. Check the --data of the "+
			"running members; if that is intended, repeat the command with --unsafe", joinMembers(gone))
	}
	return nil
}

func (r *roster) isLost(key memberKey) bool { return slices.Contains(r.lost, key) }

// hasForgottenMember reports whether a cold start from newest would proceed without a store or a configured coordinator.
func (r *roster) hasForgottenMember(newest *State) bool {
	return len(newest.ForgottenStores) > 0 || newest.Position.Generation > 0 && len(newest.Coordinators) < len(r.coordinatorAddresses)
}

// listStores returns a copy of the stores of newest, with the configured ones that it has never listed.
func (r *roster) listStores(newest *State) []protocol.StoreMember {
	record := protocol.Record{Stores: slices.Clone(newest.Record.Stores)}
	for _, name := range r.storeNames {
		if record.FindStore(name) == nil {
			record.Stores = append(record.Stores, protocol.StoreMember{Member: protocol.Member{Name: name}, State: protocol.MemberActive})
		}
	}
	return record.Stores
}

// listUnheard returns the members without a report that could hold a newer State, or a vote.
func (r *roster) listUnheard(reports []report) []memberKey {
	newest := findNewest(reports)
	var keys []memberKey
	for _, store := range r.listStores(newest) {
		if newest.mayHoldLaterState(store) {
			keys = append(keys, memberKey{RoleStore, store.Name})
		}
	}
	for _, coordinator := range newest.Coordinators {
		keys = append(keys, memberKey{RoleCoordinator, coordinator.Name})
	}
	for _, voter := range slices.Concat(newest.Voters, newest.PreviousVoters) {
		keys = append(keys, voter.memberKey)
	}
	slices.SortFunc(keys, memberKey.compare)
	return slices.DeleteFunc(slices.Compact(keys), func(key memberKey) bool { return findReport(reports, key) != nil })
}

// listMissingCoordinators returns nothing once a State names the coordinators. Until then any of the configured ones may have
// the only record, and the result has the unheard ones that are not lost, with their addresses as their names.
func (r *roster) listMissingCoordinators(reports []report) (missing []memberKey) {
	if findNewest(reports).Position.Generation > 0 {
		return nil
	}
	expectedCount := 0
	for _, address := range r.coordinatorAddresses {
		key := memberKey{RoleCoordinator, address}
		if r.isLost(key) {
			continue
		}
		expectedCount++
		if !slices.ContainsFunc(reports, func(heard report) bool { return heard.Address == address }) {
			missing = append(missing, key)
		}
	}
	// A coordinator may state another form of its address than the configured one.
	if countCoordinators(reports) >= expectedCount {
		return nil
	}
	return missing
}

func countCoordinators(reports []report) (count int) {
	for _, heard := range reports {
		if heard.Role == RoleCoordinator {
			count++
		}
	}
	return count
}

// declareLost returns a roster in which the absent members with the given name, or coordinators with that address, are lost.
// If another process has taken the name, only the former one is declared stopped, and the member is still awaited.
func (r *roster) declareLost(reports []report, name string, isUnsafe bool) (roster, error) {
	if stopped := findDisplaced(reports, name); isUnsafe && len(stopped) > 0 {
		next := *r
		next.stopped = slices.Concat(r.stopped, stopped)
		return next, nil
	}
	absent := slices.Concat(r.listUnheard(reports), r.listMissingCoordinators(reports))
	byAddress := memberKey{Role: RoleCoordinator}
	for _, coordinator := range findNewest(reports).Coordinators {
		if coordinator.Address == name {
			byAddress.Name = coordinator.Name
		}
	}
	named := slices.DeleteFunc(slices.Clone(absent), func(key memberKey) bool { return key.Name != name && key != byAddress })
	if len(named) == 0 {
		return *r, errors.Join(fmt.Errorf("%.100q is not an absent member; the absent ones are: %s", name, joinMembers(absent)),
			r.checkSuccessors(reports))
	}
	next := *r
	next.lost = slices.Concat(r.lost, slices.DeleteFunc(named, r.isLost))
	// The statement of --unsafe covers the members that are lost when it is made, and no later ones.
	next.isUnsafe = isUnsafe
	if err := next.checkLosses(reports); err != nil {
		return *r, err
	}
	return next, nil
}

func joinMembers(keys []memberKey) string {
	if len(keys) == 0 {
		return "none"
	}
	return strings.Join(formatMembers(keys), ", ")
}

func formatMembers(keys []memberKey) []string {
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = key.String()
	}
	return names
}
