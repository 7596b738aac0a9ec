package recovery

import (
	"cmp"
	"maps"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// ListHeard returns the stores of this node that have connected, in ascending order.
func (m *Machine) ListHeard() []string { return slices.Sorted(maps.Keys(m.records)) }

// HasConflict reports whether the stores are of several nodes, and the catalog does not select one.
func (m *Machine) HasConflict() bool { return m.hasConflict }

// ListForeign returns the connected stores with the role Foreign, in order of arrival.
func (m *Machine) ListForeign() []protocol.Member {
	return slices.DeleteFunc(slices.Clone(m.sessions), func(store protocol.Member) bool { return hasMember(m.connected, store.Name) })
}

// rebuildState derives the state of an unrecovered leader from the catalog and the disks of
// its node. It starts from the catalog each time, so that the order of arrival decides nothing.
func (m *Machine) rebuildState() {
	m.state, m.passphrase, m.floor = m.stored, "", 0
	m.records, m.named = map[string]protocol.Record{}, map[string]bool{}
	for _, name := range slices.Concat(m.config.StoreNames, m.config.KnownMembers) {
		m.named[name] = true
	}
	m.merge(m.stored.Record)

	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.disks)), func(name string) bool { return m.IsForeign(m.disks[name]) })
	voters := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(m.gone, name) && !hasMember(m.sessions, name) || !m.named[name] && !m.config.admits(name)
	})
	if !m.areCompatible(voters) { // A drained store that is connected may hold the only record, but causes no conflict.
		voters = slices.DeleteFunc(voters, func(name string) bool { return slices.Contains(m.gone, name) })
	}
	if !m.areCompatible(voters) { // An operator resolves a conflict by stopping one side.
		voters = slices.DeleteFunc(voters, func(name string) bool { return !hasMember(m.sessions, name) })
	}
	if m.hasConflict = !m.areCompatible(voters); !m.hasConflict {
		// A record without an ID is merged only before one with an ID. It is the newer one after a rollback to an earlier release.
		slices.SortStableFunc(voters, func(a, b string) int {
			first, second := m.disks[a].Record, m.disks[b].Record
			return cmp.Or(cmp.Compare(second.Epoch, first.Epoch), cmp.Compare(first.NodeID, second.NodeID))
		})
		for _, name := range voters {
			m.acceptDisk(name)
		}
		for _, name := range names {
			if disk := m.disks[name]; !m.IsForeign(disk) && (m.state.Record.Epoch > 0 || disk.Record.Epoch == 0 && disk.Passphrase == "") {
				m.acceptDisk(name)
			}
		}
	}
	m.awaitForeignStores()
	m.connected = slices.DeleteFunc(slices.Clone(m.sessions), func(store protocol.Member) bool {
		_, isAccepted := m.records[store.Name]
		return !isAccepted
	})
}

// awaitForeignStores names the stores of another node while no store has a record of the catalog's
// node. The catalog may then be the foreign one, and those stores the members.
func (m *Machine) awaitForeignStores() {
	if m.stored.Record.Epoch == 0 || slices.ContainsFunc(m.ListHeard(), func(name string) bool { return m.records[name].Epoch > 0 }) {
		return
	}
	for name := range m.disks {
		if _, isAccepted := m.records[name]; !isAccepted && m.config.admits(name) {
			m.named[name] = true
		}
	}
}

func (m *Machine) acceptDisk(name string) {
	disk := m.disks[name]
	if m.records[name] = disk.Record; m.passphrase == "" {
		m.passphrase = disk.Passphrase
	}
	m.merge(disk.Record)
}
