package recovery

import (
	"maps"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// Disk is what a store's directory states about its node.
type Disk struct {
	Record protocol.Record
	// Passphrase is empty if the directory has no identity.
	Passphrase string
	// IsCurrent is true if the running process of the store has accepted a record, so that Record is not a restored one.
	IsCurrent bool
}

// isCompatible reports whether d and other can belong to one node.
func (d Disk) isCompatible(other Disk) bool {
	a, b := d.Record, other.Record
	if a.NodeID == "" {
		a, b = b, a
	}
	switch {
	case d.Passphrase != "" && other.Passphrase != "" && d.Passphrase != other.Passphrase:
		return false
	case a.NodeID == b.NodeID || b.Epoch == 0:
		return true
	}
	// The leader that assigned the ID had heard every store, so no record without one is ahead.
	return b.NodeID == "" && a.PredatesNodeID && (b.Watermark.Ledger < a.Watermark.Ledger || b.Watermark.Boundary == a.Watermark.Boundary && b.Watermark.Ledger == a.Watermark.Ledger)
}

// IsForeign reports whether disk contradicts the node, as far as the leader knows it.
func (m *Machine) IsForeign(disk Disk) bool {
	return !disk.isCompatible(Disk{Record: m.state.Record, Passphrase: m.passphrase})
}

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
		return slices.Contains(m.gone, name) || !m.named[name] && !m.config.admits(name)
	})
	if !m.areCompatible(voters) { // An operator resolves a conflict by stopping one side.
		voters = slices.DeleteFunc(voters, func(name string) bool { return !hasMember(m.sessions, name) })
	}
	if m.hasConflict = !m.areCompatible(voters); !m.hasConflict {
		// Records with an ID are first, since those without one are then not merged.
		for _, hasID := range []bool{true, false} {
			for _, name := range voters {
				if (m.disks[name].Record.NodeID != "") == hasID {
					m.acceptDisk(name)
				}
			}
		}
		for _, name := range names {
			if disk := m.disks[name]; !m.IsForeign(disk) && (m.state.Record.Epoch > 0 || disk.Record.Epoch == 0 && disk.Passphrase == "") {
				m.acceptDisk(name)
			}
		}
	}
	m.connected = slices.DeleteFunc(slices.Clone(m.sessions), func(store protocol.Member) bool {
		_, isAccepted := m.records[store.Name]
		return !isAccepted
	})
}

func (m *Machine) acceptDisk(name string) {
	disk := m.disks[name]
	if m.records[name] = disk.Record; m.passphrase == "" {
		m.passphrase = disk.Passphrase
	}
	m.merge(disk.Record)
}

func (m *Machine) areCompatible(names []string) bool {
	for index, name := range names {
		disk := m.disks[name]
		if slices.ContainsFunc(names[:index], func(other string) bool { return !disk.isCompatible(m.disks[other]) }) {
			return false
		}
	}
	return true
}
