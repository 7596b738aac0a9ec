package storeset

import (
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/wire/protocol"
)

func decodeGroups(record *protocol.Record) (groups []placement.Group) {
	for _, recorded := range record.Groups {
		group := placement.Group{Weight: recorded.Weight}
		for _, index := range recorded.Stores {
			group.Names = append(group.Names, record.Stores[index].Name)
		}
		groups = append(groups, group)
	}
	return groups
}

// PlanGroupChange returns the table's home groups for the record, once after each change, and otherwise nil.
// It waits until they have been stable for timers.FailoverDelay, since stores come and go together.
func (s *Set) PlanGroupChange(now time.Time) (recorded []protocol.RecordedGroup) {
	groups := s.prefix.Table.GetHomeGroups()
	if !reflect.DeepEqual(groups, s.homeGroups) {
		s.homeGroups = groups
		s.groupChangeTime = now
	}
	if s.groupChangeTime.IsZero() || now.Sub(s.groupChangeTime) < timers.FailoverDelay {
		return nil
	}
	s.groupChangeTime = time.Time{}
	for _, group := range groups {
		encoded := protocol.RecordedGroup{Weight: group.Weight}
		for _, name := range group.Names {
			encoded.Stores = append(encoded.Stores, slices.IndexFunc(s.record.Stores, func(s protocol.StoreMember) bool { return s.Name == name }))
		}
		recorded = append(recorded, encoded)
	}
	return recorded
}

// PlanReplacements returns the changes of protocol.StoreMember.IsReplaced by name.
func (s *Set) PlanReplacements() (changes map[string]bool) {
	changes = map[string]bool{}
	for _, recorded := range s.record.Stores {
		store := s.members[recorded.Name]
		switch {
		case store == nil:
		case recorded.IsReplaced && store.Condition == inventory.Connected:
			changes[recorded.Name] = false
		case !recorded.IsReplaced && store.Condition == inventory.Lost && s.prefix.IsFullyReplicated():
			changes[recorded.Name] = true
		}
	}
	return changes
}
