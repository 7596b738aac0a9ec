package recovery

import (
	"slices"

	"ledgersync/internal/wire/protocol"
)

// Node IDs decide whether two records are of one node. An earlier release writes none, and removes it from
// a record that it opens. Such records are compared by the content of their chains and by their members.

// Disk is what a store's directory states about its node.
type Disk struct {
	Record protocol.Record
	// Passphrase is empty if the directory has no identity.
	Passphrase string
	// IsCurrent is true if the running process of the store has accepted a record, so that Record is not a restored one.
	IsCurrent bool
	// WasAdmitted is true if a leader has admitted the running process of the store.
	WasAdmitted bool
	Digests     protocol.DigestSample
	// ContradictsPrefix is true if Digests differs from the digests that the leader has stitched.
	ContradictsPrefix bool
}

// compareIdentity reports whether the passphrases, the node IDs or the chains decide that d and other are, or are not, of one node.
func (d Disk) compareIdentity(other Disk) (isCompatible, isDecided bool) {
	a, b := &d.Record, &other.Record
	switch {
	case d.Passphrase != "" && other.Passphrase != "" && d.Passphrase != other.Passphrase:
		return false, true
	case a.NodeID != "" && b.NodeID != "":
		return a.NodeID == b.NodeID, true
	case a.Epoch == 0 || b.Epoch == 0:
		return true, true
	}
	hasOtherBoundary := a.Watermark.Ledger == b.Watermark.Ledger && a.Watermark.Boundary != b.Watermark.Boundary
	return false, hasOtherBoundary || d.ContradictsPrefix || d.Digests.ContradictsSample(other.Digests)
}

// isCompatible reports whether d and other can belong to one node.
func (d Disk) isCompatible(other Disk) bool {
	if isCompatible, isDecided := d.compareIdentity(other); isDecided {
		return isCompatible
	}
	return hasCommonMember(&d.Record, &other.Record) || precedesUpgrade(&d.Record, &other.Record) || precedesUpgrade(&other.Record, &d.Record)
}

// IsForeign reports whether disk contradicts the node, as far as the leader knows it.
func (m *Machine) IsForeign(disk Disk) bool {
	own, record := &m.state.Record, &disk.Record
	switch isCompatible, isDecided := disk.compareIdentity(Disk{Record: *own, Passphrase: m.passphrase}); {
	case isDecided:
		return !isCompatible
	case own.NodeID != "": // The record is not merged. The leader that assigned the ID had heard every store, so none is ahead.
		return record.Watermark.Ledger > own.Watermark.Ledger || !own.PredatesNodeID && !hasCommonMember(own, record)
	case hasCommonMember(own, record) || m.isSupersededByCatalog(record):
		return false
	case record.NodeID != "" && !precedesUpgrade(own, record):
		return true
	case len(m.stored.Record.Members) == 1 && (m.config.HasStableAddresses || record.Watermark.Ledger > own.Watermark.Ledger):
		return true // No other store can confirm the address, or the ledgers that the catalog lacks.
	}
	// Every address may have changed since a restored catalog was written, unless another store confirms one.
	for _, other := range m.disks {
		if len(other.Record.Members) > 0 && hasCommonMember(own, &other.Record) {
			return true
		}
	}
	return false
}

// areCompatible reports whether the disks of names, none of which is foreign to the catalog, can belong to one node.
func (m *Machine) areCompatible(names []string) bool {
	var disks []Disk
	for _, name := range names {
		disk := m.disks[name]
		if m.isSupersededByCatalog(&disk.Record) || slices.ContainsFunc(names, func(other string) bool { return disk.precedesDrain(name, m.disks[other]) }) {
			disk.Record = protocol.Record{}
		}
		if slices.ContainsFunc(disks, func(other Disk) bool { return !disk.isCompatible(other) }) {
			return false
		}
		disks = append(disks, disk)
	}
	return true
}

// isSupersededByCatalog reports whether record has no ID, and no part that would replace one of the catalog.
func (m *Machine) isSupersededByCatalog(record *protocol.Record) bool {
	stored := &m.stored.Record
	return record.NodeID == "" && (stored.NodeID != "" || isSupersededRecord(record, stored))
}

// precedesDrain reports whether d can be the disk of the store name that the node of other has drained. An earlier
// release sent such a store no more records, so all its addresses may be outdated. Format 1 does not list drained stores.
func (d Disk) precedesDrain(name string, other Disk) bool {
	earlier, later := &d.Record, &other.Record
	isDrained := slices.Contains(later.Drained, name) || later.MembershipVersion == 0 && !hasMember(later.Members, name)
	_, isDecided := d.compareIdentity(other)
	return !isDecided && isDrained && earlier.NodeID == "" && isSupersededRecord(earlier, later) &&
		slices.ContainsFunc(later.Members, func(member protocol.Member) bool { return hasMember(earlier.Members, member.Name) })
}

// isSupersededRecord reports whether earlier has no part that would replace one of later.
func isSupersededRecord(earlier, later *protocol.Record) bool {
	return earlier.Epoch < later.Epoch && earlier.Watermark.Ledger <= later.Watermark.Ledger &&
		earlier.MembershipVersion <= later.MembershipVersion && earlier.Settings.Revision <= later.Settings.Revision
}

// precedesUpgrade reports whether earlier can be a record that the node of later had before it received its ID.
func precedesUpgrade(earlier, later *protocol.Record) bool {
	return later.PredatesNodeID && earlier.Epoch < later.Epoch && earlier.Watermark.Ledger <= later.Watermark.Ledger
}

// hasCommonMember reports whether a and b list one store with the same name and address, or either lists
// none. The address of an absent store does not change, so its record has at least itself in common with every later one.
func hasCommonMember(a, b *protocol.Record) bool {
	return len(a.Members) == 0 || len(b.Members) == 0 || slices.ContainsFunc(a.Members, func(member protocol.Member) bool { return slices.Contains(b.Members, member) })
}
