package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// Role is what the leader does with a store.
type Role int

// Roles.
const (
	// Waiting is a store that cannot join, because the node has as many as its configuration counts, or that names others,
	// or because of IsAwaitingRecord.
	Waiting Role = iota
	// Active is a member, or a connected store that is about to become one.
	Active
	// Draining is a member that takes no new segments.
	Draining
	// Drained is a store that has left.
	Drained
	// Foreign is a connected store whose disk is of another node. A member of that name counts as disconnected.
	Foreign
)

// GetRole returns the role of a store that is a member or is connected.
func (m *Machine) GetRole(name string) Role {
	record := &m.state.Record
	switch {
	case hasMember(m.sessions, name) && !hasMember(m.connected, name):
		return Foreign
	case m.isDrained(name):
		return Drained
	case slices.Contains(record.Draining, name):
		return Draining
	case hasMember(m.ListStores(), name):
		return Active
	}
	return Waiting
}

// isDrained is false for an empty store that reuses the name of a drained one, also if it was refused while that one ran.
func (m *Machine) isDrained(name string) bool {
	_, wasHeard := m.records[name]
	isNewStore := wasHeard && m.lacksRecord(name) && !slices.Contains(m.removed, name)
	return slices.Contains(m.gone, name) || slices.Contains(m.state.Record.Drained, name) && !isNewStore
}

func (m *Machine) lacksRecord(name string) bool {
	return m.records[name].Epoch == 0 || m.records[name].IsDuplicate
}

// ListStores returns the active and the draining stores, by ascending name. A disconnected store has no address after ExcludeFromQuorums.
func (m *Machine) ListStores() []protocol.Member {
	members := m.listMembers()
	for _, member := range m.state.Record.PreviousMembers {
		if !hasMember(members, member.Name) && !m.isDrained(member.Name) {
			members = append(members, member)
		}
	}
	for _, name := range m.state.Record.Draining {
		if m.isExcluded(name) && !m.isDrained(name) {
			members = append(members, protocol.Member{Name: name})
		}
	}
	joining, _ := m.listCandidates()
	return sortMembers(m.updateAddresses(append(members, joining...)))
}

// ListWaiting returns the connected stores that cannot join, in order of arrival.
func (m *Machine) ListWaiting() []protocol.Member {
	_, waiting := m.listCandidates()
	return waiting
}

// listMembers returns a copy of the members without the gone ones.
func (m *Machine) listMembers() []protocol.Member {
	return slices.DeleteFunc(slices.Clone(m.state.Record.Members), func(member protocol.Member) bool { return slices.Contains(m.gone, member.Name) })
}

// listCandidates divides the connected stores that are not members. No more may join than the configuration
// counts, since a leader without a catalog takes that many empty stores for a new node.
func (m *Machine) listCandidates() (joining, waiting []protocol.Member) {
	record := &m.state.Record
	candidates := slices.DeleteFunc(slices.Clone(m.connected), func(store protocol.Member) bool {
		return hasMember(record.Members, store.Name) || hasMember(record.PreviousMembers, store.Name) || m.isDrained(store.Name) || m.isExcluded(store.Name)
	})
	for _, store := range candidates {
		if m.hasVacancy(store.Name, len(joining)) && !m.needsRecord(store.Name) {
			joining = append(joining, store)
		} else {
			waiting = append(waiting, store)
		}
	}
	return joining, waiting
}

// hasVacancy reports whether the configuration admits the store name beside the members and joiningCount other stores.
func (m *Machine) hasVacancy(name string, joiningCount int) bool {
	return m.config.admits(name) && max(len(m.listMembers()), len(m.state.Record.PreviousMembers))+joiningCount < m.config.StoreCount
}

// needsRecord reports whether the store name must persist the record before it joins. As a member
// that cannot write, it would raise the majority without contributing to it.
func (m *Machine) needsRecord(name string) bool {
	return m.isRecovered && len(m.state.Record.Members) > 0 && !m.hasPersistedState(name) && !hasMember(m.joining, name)
}

// IsAwaitingRecord reports whether name is a Waiting store that joins as soon as it has persisted the record.
func (m *Machine) IsAwaitingRecord(name string) bool {
	joining, waiting := m.listCandidates()
	return hasMember(waiting, name) && m.hasVacancy(name, len(joining))
}

// updateAddresses returns a copy of members with the addresses of the connected stores.
func (m *Machine) updateAddresses(members []protocol.Member) []protocol.Member {
	members = slices.Clone(members)
	for _, store := range m.connected {
		if index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.Name == store.Name }); index >= 0 {
			members[index] = store
		}
	}
	return members
}

func (m *Machine) countConnected(members []protocol.Member) (count int) {
	for _, member := range members {
		if hasMember(m.connected, member.Name) {
			count++
		}
	}
	return count
}

func (m *Machine) isMajorityConnected(members []protocol.Member) bool {
	return m.countConnected(members) >= getMajority(len(members))
}

// HasConnectedMajority reports whether enough stores are connected to persist a watermark.
func (m *Machine) HasConnectedMajority() bool {
	if members := m.listMembers(); len(members) > 0 {
		return m.isMajorityConnected(members)
	}
	return len(m.ListStores()) >= getMajority(max(1, m.countExpectedStores()-len(m.state.Record.Drained)))
}

// NeedsStores reports whether the leader cannot work with only the stores reachable, and could with others as well.
func (m *Machine) NeedsStores(reachable, others []string) bool {
	if !m.isRecovered {
		absence := m.GetAbsence()
		return !absence.IsEmpty() && len(others) >= len(absence.Names)+absence.UnnamedCount &&
			!slices.ContainsFunc(absence.Names, func(name string) bool { return !slices.Contains(others, name) })
	}
	return !m.isQuorum(reachable) && m.isQuorum(slices.Concat(reachable, others))
}

// isQuorum reports whether names has a majority of the members, and of the previous ones during a change.
func (m *Machine) isQuorum(names []string) bool { return m.hasMembers(names, getMajority) }

// intersectsEveryQuorum reports whether every quorum has one of names, as one of two members does.
func (m *Machine) intersectsEveryQuorum(names []string) bool {
	return m.hasMembers(names, func(memberCount int) int { return memberCount - getMajority(memberCount) + 1 })
}

func (m *Machine) hasMembers(names []string, getRequiredCount func(memberCount int) int) bool {
	hasEnough := func(members []protocol.Member) bool {
		included := slices.DeleteFunc(listNames(members), func(name string) bool { return !slices.Contains(names, name) })
		return len(included) >= max(1, getRequiredCount(len(members)))
	}
	record := &m.state.Record
	return hasEnough(record.Members) && (len(record.PreviousMembers) == 0 || hasEnough(record.PreviousMembers))
}

// MayLackWatermark reports whether a quorum of the members is unheard or empty, so that a higher watermark may have been reported.
func (m *Machine) MayLackWatermark() bool {
	return !m.isRecovered && !m.intersectsEveryQuorum(slices.DeleteFunc(m.ListHeard(), func(name string) bool { return m.records[name].Epoch == 0 }))
}

// updateMembers completes the change of membership in progress, or starts one for the stores that may join.
func (m *Machine) updateMembers() {
	record := &m.state.Record
	record.Members = m.updateAddresses(record.Members)
	if len(record.PreviousMembers) > 0 {
		if !m.IsCommitted() {
			return
		}
		record.PreviousMembers = nil // A store that has left stays Draining until RemoveDrainingStore.
		record.MembershipVersion++
	}
	joining, waiting := m.listCandidates()
	for _, store := range slices.Concat(joining, waiting) {
		if slices.Contains(record.Drained, store.Name) { // a new store that reuses the name
			record.Drained = withoutName(record.Drained, store.Name)
			record.MembershipVersion++
		}
	}
	if m.joining = joining; len(joining) == 0 || !m.HasConnectedMajority() {
		return
	}
	m.startChange(slices.Concat(record.Members, joining))
}

func (m *Machine) startChange(members []protocol.Member) {
	record := &m.state.Record
	record.PreviousMembers, record.Members = record.Members, sortMembers(members)
	record.MembershipVersion++
}

// removeGoneStore removes a store without a majority of the old members.
func (m *Machine) removeGoneStore(name string) {
	record := &m.state.Record
	record.Members, record.PreviousMembers = withoutMember(record.Members, name), withoutMember(record.PreviousMembers, name)
	if len(record.Members) == 0 { // the others were leaving
		record.Members, record.PreviousMembers = record.PreviousMembers, nil
	}
	record.Draining, record.Drained = withoutName(record.Draining, name), append(withoutName(record.Drained, name), name)
	record.MembershipVersion++
}

// Drain starts to move the segments of a connected member. It removes a disconnected one at once:
// that is the operator's statement that the store is gone. It refuses a drain after which the
// remaining stores could not hold replicaCount copies or persist a watermark. writeError, if not nil, is why their disks could not.
// Without a working majority the replicas cannot be lowered, so one remaining store then suffices.
func (m *Machine) Drain(name string, replicaCount int, writeError error) error {
	record, stores := &m.state.Record, m.ListStores()
	remaining := slices.DeleteFunc(withoutMember(stores, name), func(member protocol.Member) bool { return slices.Contains(record.Draining, member.Name) })
	absence := m.GetAbsence()
	// A repeated drain states that the store has not been replaced.
	isUnnamed := absence.UnnamedCount > 0 && (!m.wasHeard(name) || m.isDrained(name)) && !slices.Contains(m.unnamedGone, name) &&
		(!m.named[name] || !slices.Contains(m.gone, name) || slices.Contains(record.Drained, name))
	isAwaited := !m.isRecovered && (slices.Contains(absence.Names, name) || isUnnamed)
	isConnected := hasMember(m.connected, name) && !isAwaited
	if !isConnected && (!m.isRecovered || !m.HasConnectedMajority()) {
		replicaCount = 1
	}
	spares := slices.DeleteFunc(m.ListWaiting(), func(store protocol.Member) bool { return !m.config.admits(store.Name) })
	switch remainingCount := len(remaining) + len(spares); {
	case m.hasConflict:
		return fmt.Errorf("the stores %v are of different nodes; stop those of the other node first", listNames(m.sessions))
	case m.isDrained(name) && !isAwaited, isConnected && slices.Contains(record.Draining, name):
		return nil
	case !hasMember(record.Members, name) && !hasMember(record.PreviousMembers, name) && !isAwaited && !m.isExcluded(name):
		return fmt.Errorf("store %q is not a member; the members are %v", name, listNames(record.Members))
	case !isConnected && remainingCount < replicaCount, isConnected && len(remaining) < replicaCount:
		return fmt.Errorf("draining store %s would leave %d stores for %d replicas; add a store first", name, len(remaining), replicaCount)
	case !isConnected && !m.isRecovered:
		if m.gone = append(withoutName(m.gone, name), name); !slices.Contains(absence.Names, name) {
			m.unnamedGone = append(m.unnamedGone, name)
		}
	case !isConnected:
		m.removeGoneStore(name)
	case !m.isRecovered:
		return fmt.Errorf("store %s is connected, and can be drained only once the node reports its status", name)
	default:
		if connectedCount, requiredCount := m.countConnected(remaining), max(replicaCount, getMajority(len(remaining))); connectedCount < requiredCount {
			return fmt.Errorf("draining store %s would leave %d connected stores, and the watermark needs %d; restart or drain the disconnected ones first", name, connectedCount, requiredCount)
		}
		if writeError != nil {
			return fmt.Errorf("draining store %s would stop the watermark: without it, %w", name, writeError)
		}
		record.Draining = append(slices.Clone(record.Draining), name)
		record.MembershipVersion++
	}
	return nil
}

// CancelDrain makes a draining store active again, and lets a drained one join again.
func (m *Machine) CancelDrain(name string) error {
	record := &m.state.Record
	switch {
	case slices.Contains(m.gone, name):
		m.gone = withoutName(m.gone, name)
	case !m.isRecovered:
		return fmt.Errorf("the drain of store %s can be cancelled only once the node reports its status", name)
	case slices.Contains(record.Draining, name), slices.Contains(record.Drained, name):
		if m.isExcluded(name) {
			if err := m.cancelExclusion(name); err != nil {
				return err
			}
		} else if hasMember(record.PreviousMembers, name) && !hasMember(record.Members, name) {
			record.Members, record.PreviousMembers = record.PreviousMembers, record.Members
		}
		record.Draining, record.Drained = withoutName(record.Draining, name), withoutName(record.Drained, name)
		record.MembershipVersion++
	case !hasMember(record.Members, name) && !hasMember(m.connected, name):
		return fmt.Errorf("store %q is neither a member nor drained; the members are %v", name, listNames(record.Members))
	}
	return nil
}

// RemoveDrainingStore advances the removal of a draining store whose segments have all their replicas on other
// stores. One call starts the change of the members, unless it could not be recorded. Those replicas may be
// lost before that change is committed, so only a call after the commit marks the store as drained.
func (m *Machine) RemoveDrainingStore(name string) {
	record := &m.state.Record
	remaining := withoutMember(record.Members, name)
	if m.isRecovered && m.isExcluded(name) {
		m.removeGoneStore(name)
		if m.lacksRecord(name) {
			m.removed = append(withoutName(m.removed, name), name)
		}
	} else if m.isRecovered && slices.Contains(record.Draining, name) && len(record.PreviousMembers) == 0 && m.isMajorityConnected(record.Members) && m.isMajorityConnected(remaining) {
		m.startChange(remaining)
	}
}

// IsLeaving reports whether the removal of the draining store name from the members has started.
func (m *Machine) IsLeaving(name string) bool {
	return slices.Contains(m.state.Record.Draining, name) && !hasMember(m.state.Record.Members, name)
}

func hasMember(members []protocol.Member, name string) bool {
	return slices.ContainsFunc(members, func(member protocol.Member) bool { return member.Name == name })
}

func withoutMember(members []protocol.Member, name string) []protocol.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.Member) bool { return member.Name == name })
}

func withoutName(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}

func sortMembers(members []protocol.Member) []protocol.Member {
	slices.SortFunc(members, func(a, b protocol.Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

func listNames(members []protocol.Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}
