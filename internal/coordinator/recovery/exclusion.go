package recovery

import (
	"fmt"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// ExcludeFromQuorums removes a draining store that cannot write its record from the members, if the others are no
// quorum without it. Every quorum must have a store that has persisted the drain, so that none confirms an
// earlier leader. The store stays Draining until RemoveDrainingStore, so that its segments are still copied.
func (m *Machine) ExcludeFromQuorums(name string) {
	record := &m.state.Record
	if !m.isRecovered || !slices.Contains(record.Draining, name) || m.isExcluded(name) {
		return
	}
	others := withoutName(listNames(m.connected), name)
	if m.isQuorum(others) || !m.isMajorityConnected(withoutMember(record.Members, name)) ||
		!m.intersectsEveryQuorum(slices.DeleteFunc(others, func(other string) bool { return !m.hasPersistedState(other) })) {
		return
	}
	record.Members, record.PreviousMembers = withoutMember(record.Members, name), withoutMember(record.PreviousMembers, name)
	record.MembershipVersion++
}

func (m *Machine) isExcluded(name string) bool {
	return m.IsLeaving(name) && !hasMember(m.state.Record.PreviousMembers, name)
}

// cancelExclusion starts the change that makes an excluded store a member again. As a spare, it would hide its last copies.
func (m *Machine) cancelExclusion(name string) error {
	record := &m.state.Record
	switch {
	case !m.config.admits(name) || len(record.Members) >= m.config.StoreCount:
		return fmt.Errorf("store %s has left the members %v and cannot join again; first list it in --store-names, or raise --stores", name, listNames(record.Members))
	case !hasMember(m.connected, name) || len(record.PreviousMembers) > 0:
		return fmt.Errorf("store %s has left the members, and can join again only while it is connected and no other store joins or leaves", name)
	}
	m.startChange(m.updateAddresses(append(slices.Clone(record.Members), protocol.Member{Name: name})))
	return nil
}
