package consensus

import (
	"fmt"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// NamedState is the State of one directory. Name identifies that directory or its member in an error.
type NamedState struct {
	Name  string
	Role  Role
	State *State
}

// CheckMigratedStores refuses a migrated store that is ahead of every coordinator, unless another of states has one of its members
// at the same address. Earlier releases wrote the coordinators before the stores, so either the store is another node's or the
// coordinators were restored. Its node ID proves nothing, since an upgrade may have assigned it.
func CheckMigratedStores(states []NamedState) error {
	coordinators := slices.DeleteFunc(slices.Clone(states), func(current NamedState) bool {
		return current.Role != RoleCoordinator || len(current.listAddressedStores()) == 0
	})
	if len(coordinators) == 0 {
		return nil
	}
	for _, store := range states {
		if store.Role != RoleStore || store.State.Position.Generation > 0 {
			continue
		}
		if slices.ContainsFunc(coordinators, store.isCoveredBy) || slices.ContainsFunc(states, store.isConfirmedBy) {
			continue
		}
		return fmt.Errorf("%s is of another node, or %s is an old copy: the store is ahead, at ledger %d, and they have no member "+
			"address in common; move the wrong directory away", store.Name, coordinators[0].Name, store.State.Record.Watermark.Ledger)
	}
	return nil
}

// isCoveredBy reports whether s has nothing that a cold start would prefer to other.
func (s NamedState) isCoveredBy(other NamedState) bool {
	return s.State.Record.Watermark.Ledger <= other.State.Record.Watermark.Ledger && s.State.Position.compare(other.State.Position) <= 0
}

func (s NamedState) isConfirmedBy(other NamedState) bool {
	isShared := func(member protocol.Member) bool { return slices.Contains(other.listAddressedStores(), member) }
	return s.Name != other.Name && slices.ContainsFunc(s.listAddressedStores(), isShared)
}

func (s NamedState) listAddressedStores() (members []protocol.Member) {
	for _, store := range s.State.Record.Stores {
		if store.Address != "" {
			members = append(members, store.Member)
		}
	}
	return members
}

// checkMigratedReports is CheckMigratedStores for a cold start, which is the first to see the directories of all machines.
func checkMigratedReports(reports []report) error {
	states := make([]NamedState, len(reports))
	for index, heard := range reports {
		states[index] = NamedState{Name: heard.String(), Role: heard.Role, State: heard.state}
	}
	return CheckMigratedStores(states)
}
