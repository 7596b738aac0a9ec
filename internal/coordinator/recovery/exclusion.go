package recovery

import "slices"

// ExcludeFromQuorums removes a draining store that cannot write its record from the members, if the others are no
// quorum without it. As for a gone store, the drain replaces the majority of the old members. The store stays
// Draining until RemoveDrainingStore, so that its segments are still copied.
func (m *Machine) ExcludeFromQuorums(name string) {
	record := &m.state.Record
	if !m.isRecovered || !slices.Contains(record.Draining, name) || m.isExcluded(name) || m.isQuorum(withoutName(listNames(m.connected), name)) ||
		!m.isMajorityConnected(withoutMember(record.Members, name)) {
		return
	}
	record.Members, record.PreviousMembers = withoutMember(record.Members, name), withoutMember(record.PreviousMembers, name)
	record.MembershipVersion++
}

func (m *Machine) isExcluded(name string) bool {
	record := &m.state.Record
	return slices.Contains(record.Draining, name) && !hasMember(record.Members, name) && !hasMember(record.PreviousMembers, name)
}
