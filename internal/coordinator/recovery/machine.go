// Package recovery decides when a leader may report a watermark, and which stores must persist it.
// It is a state machine without I/O or clocks, and is not safe for concurrent use.
//
// The caller passes each event to a [Machine] and then calls [Machine.Step]. It saves
// [Machine.GetState] in the catalog, and sends [Machine.GetRecordFor] to every connected store.
// docs/architecture.md states the rules.
package recovery

import (
	"cmp"
	"maps"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// State is what the catalog holds. Its slices are replaced, never modified.
type State struct {
	Record protocol.Record
	// Gone names the stores that were drained before the leader had recovered.
	Gone []string
	// RemovedCount is how many of StoreCount configured stores were drained and not replaced.
	StoreCount, RemovedCount int
}

// Machine is the watermark and the membership of one leadership.
type Machine struct {
	state State
	// saved is the record that the catalog holds.
	saved protocol.Record
	// isRecovered is true once no store can hold a reported watermark above that of state.
	// state.Record.Epoch is this leadership's from then on.
	isRecovered bool
	isAtTip     bool

	// records holds the last record of each store that was heard, connected or not.
	records map[string]protocol.Record
	// named holds the members of the catalog and of each record that was heard.
	named map[string]bool
	// unnamedGone holds the stores that were declared gone although no record named them, since the last new store was heard.
	unnamedGone []string
	// connected is in order of arrival.
	connected []protocol.Member

	// floor is the highest ledger that an earlier leadership may have reported.
	floor    chain.Sequence
	reported chain.Watermark
	// quorumEpoch is the last epoch that a quorum has persisted.
	quorumEpoch uint64
}

// New returns the machine of a leader that has loaded stored from the catalog, and whose
// configuration counts storeCount stores. After a cold start, stored may be old or empty.
func New(stored State, storeCount int, isColdStart bool) *Machine {
	m := &Machine{state: stored, records: map[string]protocol.Record{}, named: map[string]bool{}}
	if stored.StoreCount != storeCount {
		m.state.StoreCount, m.state.RemovedCount = storeCount, 0
	}
	m.merge(stored.Record)
	if !isColdStart {
		m.finishRecovery()
	}
	return m
}

// Connect hears a store, whose disk holds record.
func (m *Machine) Connect(store protocol.Member, record protocol.Record) {
	m.Disconnect(store.Name)
	m.connected = append(m.connected, store)
	m.Acknowledge(store.Name, record)
}

// Disconnect ends the session of a store. It still counts as heard.
func (m *Machine) Disconnect(name string) { m.connected = withoutMember(m.connected, name) }

// Acknowledge records that record is durable on a connected store.
func (m *Machine) Acknowledge(name string, record protocol.Record) {
	_, wasHeard := m.records[name]
	m.records[name] = record
	if !wasHeard {
		m.unnamedGone = nil // this store may replace one of them, and the two count once
	}
	if m.isOfSupersededNode(name, record) {
		m.restoreMembers(record)
	}
	epoch := m.state.Record.Epoch
	isForeign := record.Epoch > epoch || record.Epoch == epoch && !wasHeard
	// A new epoch also keeps the saved record, which lacks what was merged, from replacing the store's.
	if hasChanged := m.merge(record); m.isRecovered && (hasChanged || isForeign) {
		m.state.Record.Epoch++
	}
}

// merge adopts each part of record that is newer than that of the state, and reports whether there was one.
func (m *Machine) merge(record protocol.Record) (hasChanged bool) {
	own := &m.state.Record
	for _, member := range slices.Concat(record.Members, record.PreviousMembers) {
		m.named[member.Name] = true
	}
	order := cmp.Compare(record.MembershipVersion, own.MembershipVersion)
	if order == 0 && !m.isRecovered { // as among records of format 1, whose members only grew within an epoch
		order = cmp.Or(cmp.Compare(record.Epoch, own.Epoch), cmp.Compare(len(record.Members), len(own.Members)))
	}
	if order > 0 {
		if record.MembershipVersion > 0 {
			own.Draining, own.Drained = record.Draining, record.Drained
		}
		own.Members, own.PreviousMembers, own.MembershipVersion = record.Members, record.PreviousMembers, record.MembershipVersion
		m.state.RemovedCount, hasChanged = 0, true
	}
	if record.Settings.Revision > own.Settings.Revision {
		own.Settings, hasChanged = record.Settings, true
	}
	if record.Watermark.Ledger > own.Watermark.Ledger {
		own.Watermark, hasChanged = record.Watermark, true
	}
	if hasChanged || !m.isRecovered {
		m.floor = max(m.floor, record.Watermark.Ledger)
	}
	own.Epoch = max(own.Epoch, record.Epoch)
	return hasChanged
}

// Advance raises the watermark to the end of the stitched prefix.
func (m *Machine) Advance(stitched chain.Watermark) {
	if stitched.Ledger > m.state.Record.Watermark.Ledger {
		m.state.Record.Watermark = stitched
	}
}

// ReachTip records that the watermark has reached a ledger that was the newest one at some
// moment of this leadership. No earlier leadership can have reported more.
func (m *Machine) ReachTip() {
	m.isAtTip, m.floor = true, max(m.floor, m.state.Record.Watermark.Ledger)
}

// SetSettings replaces the settings. It requires IsRecovered.
func (m *Machine) SetSettings(settings protocol.NodeSettings) {
	previous := m.state.Record.Settings.Revision
	settings.Revision = previous + 1
	if previous == 0 && m.GetAbsence().IsEmpty() {
		settings.Revision++ // these precede the first settings of a leader that has not heard every store
	}
	m.state.Record.Settings = settings
}

// MarkSaved records that the catalog holds state.
func (m *Machine) MarkSaved(state State) { m.saved = state.Record }

// Step makes the transitions that the events since the last call allow.
func (m *Machine) Step() {
	if !m.isRecovered {
		if !m.GetAbsence().IsEmpty() && (!m.isAtTip || !m.HasConnectedMajority()) {
			return
		}
		m.finishRecovery()
	}
	m.updateReported()
	m.updateMembers()
}

func (m *Machine) finishRecovery() {
	m.isRecovered = true
	m.state.Record.Epoch++
	for _, name := range m.state.Gone {
		m.removeGoneStore(name)
	}
	m.state.Gone = nil
}

// updateReported raises the reported watermark to the highest that a quorum has persisted.
func (m *Machine) updateReported() {
	watermark, found := m.findMajorityWatermark(m.state.Record.Members)
	if previous := m.state.Record.PreviousMembers; found && len(previous) > 0 {
		var other chain.Watermark
		if other, found = m.findMajorityWatermark(previous); other.Ledger < watermark.Ledger {
			watermark = other
		}
	}
	if found {
		m.quorumEpoch = m.state.Record.Epoch
		if watermark.Ledger > m.reported.Ledger {
			m.reported = watermark
		}
	}
}

// findMajorityWatermark returns the highest watermark that a majority of members
// has persisted with the present epoch, membership and settings.
func (m *Machine) findMajorityWatermark(members []protocol.Member) (chain.Watermark, bool) {
	var persisted []chain.Watermark
	own := &m.state.Record
	for _, member := range members {
		record := m.records[member.Name]
		if record.Epoch == own.Epoch && record.MembershipVersion == own.MembershipVersion && record.Settings.Revision == own.Settings.Revision {
			persisted = append(persisted, record.Watermark)
		}
	}
	majority := getMajority(len(members))
	if len(persisted) < majority {
		return chain.Watermark{}, false
	}
	slices.SortFunc(persisted, func(a, b chain.Watermark) int { return cmp.Compare(b.Ledger, a.Ledger) })
	return persisted[majority-1], true
}

func getMajority(count int) int { return count/2 + 1 }

// GetState returns what the catalog should hold.
func (m *Machine) GetState() State { return m.state }

// IsRecovered reports whether the state is known to be the newest.
func (m *Machine) IsRecovered() bool { return m.isRecovered }

// GetPublishedRecord returns the record that the stores should hold, or nil if there is none yet.
func (m *Machine) GetPublishedRecord() *protocol.Record {
	if !m.isRecovered || m.saved.Epoch != m.state.Record.Epoch {
		return nil
	}
	return new(m.saved)
}

// GetRecordFor returns the record to send to a connected store, or nil. A store that is not a member
// receives it too, since an empty one could pass for a new node after the loss of the catalog.
func (m *Machine) GetRecordFor(name string) *protocol.Record {
	if slices.Contains(m.saved.Drained, name) && !m.isDrained(name) {
		return nil // with this record, a new store would count as the drained one whose name it reuses
	}
	return m.GetPublishedRecord()
}

// GetReported returns the highest watermark that a quorum has persisted, and whether the leader may report it.
func (m *Machine) GetReported() (watermark chain.Watermark, isReportable bool) {
	return m.reported, m.isRecovered && m.quorumEpoch == m.state.Record.Epoch && m.reported.Ledger >= m.floor
}

// IsCommitted reports whether a quorum has persisted the present membership and settings.
func (m *Machine) IsCommitted() bool {
	_, found := m.findMajorityWatermark(m.state.Record.Members)
	if previous := m.state.Record.PreviousMembers; found && len(previous) > 0 {
		_, found = m.findMajorityWatermark(previous)
	}
	return m.isRecovered && found
}

// Absence is the stores that a leader has not heard.
type Absence struct {
	Names []string // in ascending order
	// UnnamedCount is the number of further stores that the configuration counts.
	UnnamedCount, HeardCount int
}

// IsEmpty reports whether every store was heard or drained.
func (a Absence) IsEmpty() bool { return len(a.Names) == 0 && a.UnnamedCount == 0 }

// GetAbsence returns the stores that the configuration counts or a record names, and that were neither heard nor drained.
func (m *Machine) GetAbsence() (absence Absence) {
	for name := range m.records {
		if m.wasHeard(name) && !m.isDrained(name) {
			absence.HeardCount++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.named)) {
		if !m.wasHeard(name) && !m.isDrained(name) {
			absence.Names = append(absence.Names, name)
		}
	}
	absence.UnnamedCount = max(0, m.countExpectedStores()-absence.HeardCount-len(absence.Names))
	return absence
}

// wasHeard is false for a store of which only a duplicate has connected.
func (m *Machine) wasHeard(name string) bool {
	record, hasConnected := m.records[name]
	return hasConnected && !record.IsDuplicate
}

func (m *Machine) countExpectedStores() int {
	removedCount := m.state.RemovedCount
	for _, name := range m.state.Gone {
		if m.named[name] || slices.Contains(m.unnamedGone, name) {
			removedCount++
		}
	}
	for name := range m.records {
		if len(m.named) > 0 && !m.named[name] && !m.isDrained(name) {
			removedCount-- // this store may replace a drained one, and the two count once
		}
	}
	return max(1, m.state.StoreCount-max(0, removedCount))
}
