// Package recovery decides when a leader may report a watermark, and which stores must persist it.
// It is a state machine without I/O or clocks, and is not safe for concurrent use.
//
// The caller passes each event to a [Machine] and then calls [Machine.Step]. It saves
// [Machine.GetState] in the catalog, and sends [Machine.GetRecordFor] to every connected store.
// docs/architecture.md states the rules.
package recovery

import (
	"cmp"
	"crypto/rand"
	"maps"
	"reflect"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// State is what the catalog holds. Its slices are replaced, never modified.
type State struct {
	Record protocol.Record
}

// Config is what a leader knows of the stores without a catalog.
type Config struct {
	// StoreCount is the most stores that may be members.
	StoreCount int
	// StoreNames, unless it is empty, holds the StoreCount stores that may join.
	StoreNames []string
	// KnownMembers holds stores that were members at some time.
	KnownMembers []string
	// Coordinators is protocol.Record.Coordinators of this leadership.
	Coordinators []string
	// HasStableAddresses is false if the stores have new addresses in each run.
	HasStableAddresses bool
}

func (c *Config) admits(name string) bool {
	return len(c.StoreNames) == 0 || slices.Contains(c.StoreNames, name)
}

// Machine is the watermark and the membership of one leadership.
type Machine struct {
	config Config
	// stored is the state that the leader has loaded.
	state, stored State
	// saved is the record that the catalog holds.
	saved protocol.Record
	// isRecovered is true once no store can hold a reported watermark above that of state.
	// state.Record.Epoch is this leadership's from then on.
	isRecovered bool

	// disks holds the last disk of each store that connected before the recovery, whatever its node.
	disks       map[string]Disk
	passphrase  string
	hasConflict bool
	// isReplacementAccepted is true after AcceptReplacement.
	isReplacementAccepted bool
	// gone holds the stores that were drained before the recovery. It is not saved: a restored catalog would repeat an outdated statement.
	gone []string

	// records holds the last record of each store of this node that was heard, connected or not.
	records map[string]protocol.Record
	// named holds the members of the catalog and of each record that was heard.
	named map[string]bool
	// unnamedGone holds the stores that were declared gone although no record named them, since the last new store was heard.
	unnamedGone []string
	// sessions holds the connected stores in order of arrival, and connected those of them that are not foreign.
	sessions, connected []protocol.Member
	// joining holds the connected stores that could join at the last Step. A later change of the record does not make them wait again.
	joining []protocol.Member
	// removed holds the stores without a record that RemoveDrainingStore has removed, or that an earlier session has admitted,
	// until another directory connects with that name.
	removed []string

	// floor is the highest ledger that an earlier leadership may have reported.
	floor    chain.Sequence
	reported chain.Watermark
	// quorumEpoch is the last epoch that a quorum has persisted.
	quorumEpoch uint64
}

// New returns the machine of a leader that has loaded stored from the catalog. After a cold start, stored may be old or empty.
func New(stored State, config Config, isColdStart bool) *Machine {
	m := &Machine{config: config, stored: stored, disks: map[string]Disk{}}
	if m.rebuildState(); !isColdStart {
		m.finishRecovery()
	}
	return m
}

// Connect hears a store, unless its disk is of another node.
func (m *Machine) Connect(store protocol.Member, disk Disk) {
	m.sessions, m.connected = append(withoutMember(m.sessions, store.Name), store), withoutMember(m.connected, store.Name)
	m.joining = withoutMember(m.joining, store.Name)
	if disk.WasAdmitted && disk.Record.Epoch == 0 { // An admission ends the drain of the name, so any drain is of this process.
		m.removed = append(withoutName(m.removed, store.Name), store.Name)
	} else if disk.Passphrase == "" || disk.Record.Epoch > 0 { // A store whose disk is repaired may have an identity and no record.
		m.removed = withoutName(m.removed, store.Name)
	}
	if !m.isRecovered {
		if _, wasHeard := m.records[store.Name]; !wasHeard {
			m.unnamedGone = nil // this store may replace one of them, and the two count once
		}
		m.disks[store.Name] = disk
		m.rebuildState()
	} else if !m.IsForeign(disk) {
		m.connected = append(m.connected, store)
		m.Acknowledge(store.Name, disk.Record)
	}
}

// Disconnect ends the session of a store. Its record stays merged, but a cold start waits for it again.
func (m *Machine) Disconnect(name string) {
	if m.sessions, m.connected = withoutMember(m.sessions, name), withoutMember(m.connected, name); !m.isRecovered {
		m.rebuildState()
	}
}

// Acknowledge records that record is durable on a connected store.
func (m *Machine) Acknowledge(name string, record protocol.Record) {
	if !m.isRecovered || !hasMember(m.connected, name) {
		return // It was sent no record, so this is that of Connect.
	}
	m.records[name] = record
	isSuperseded := m.isSupersededBy(record.GetLeadership())
	// A new epoch also keeps the saved record, which lacks what was merged, from replacing the store's.
	if hasChanged := m.merge(record); hasChanged || isSuperseded {
		m.state.Record.Epoch++
	}
}

// isSupersededBy reports whether a store that has persisted other refuses this leader's present epoch.
func (m *Machine) isSupersededBy(other protocol.Leadership) bool {
	return !other.Admits(m.state.Record.GetLeadership())
}

// IsConfirmed reports whether the leaderships that the stores have persisted, by store name,
// exclude that another leader had reported a higher watermark before they were read, unless it has drained those stores.
func (m *Machine) IsConfirmed(persisted map[string]protocol.Leadership) bool {
	return m.intersectsEveryQuorum(m.listConfirming(persisted))
}

// IsConfirmedByMajority is IsConfirmed, and also excludes a leader that has drained half of the members.
func (m *Machine) IsConfirmedByMajority(persisted map[string]protocol.Leadership) bool {
	return m.isQuorum(m.listConfirming(persisted))
}

func (m *Machine) listConfirming(persisted map[string]protocol.Leadership) (confirming []string) {
	if _, isReportable := m.GetReported(); !isReportable {
		return nil
	}
	for name, leadership := range persisted {
		if leadership.NodeID == m.state.Record.NodeID && !m.isSupersededBy(leadership) {
			confirming = append(confirming, name)
		}
	}
	return confirming
}

// merge adopts each part of record that is newer than that of the state, and reports whether there was one.
func (m *Machine) merge(record protocol.Record) (hasChanged bool) {
	own := &m.state.Record
	if own.NodeID == "" {
		own.NodeID, own.PredatesNodeID = record.NodeID, record.PredatesNodeID
	} else if record.NodeID == "" {
		return false // It is older than any record with the ID, or of another node.
	}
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
		hasChanged = true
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
	if record.Epoch > own.Epoch && !m.isRecovered {
		own.Coordinators = record.Coordinators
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

// SetSettings replaces the settings. It requires IsRecovered.
func (m *Machine) SetSettings(settings protocol.NodeSettings) {
	settings.Revision = m.state.Record.Settings.Revision + 1
	m.state.Record.Settings = settings
}

// MarkSaved records that the catalog holds state.
func (m *Machine) MarkSaved(state State) { m.saved = state.Record }

// Step makes the transitions that the events since the last call allow.
func (m *Machine) Step() {
	if !m.isRecovered {
		hasAbsence := !m.GetAbsence().IsEmpty()
		if m.hasConflict || len(m.ListReplacedCoordinators()) > 0 || hasAbsence && !m.isCatalogCurrent() {
			return
		}
		if hasAbsence {
			m.skipUncommittedVersions()
		}
		m.finishRecovery()
	}
	m.updateReported()
	m.updateMembers()
}

// isCatalogCurrent reports whether only stores without a name are absent, and every member has kept running and knows nothing
// newer than the catalog. A quorum would not suffice: it may have been drained while it was cut off, which only the others know.
func (m *Machine) isCatalogCurrent() bool {
	current := slices.DeleteFunc(m.ListHeard(), func(name string) bool { return !m.disks[name].IsCurrent || !m.wasHeard(name) })
	return len(m.GetAbsence().Names) == 0 && m.hasMembers(current, func(memberCount int) int { return memberCount }) && reflect.DeepEqual(m.state, m.stored)
}

// skipUncommittedVersions orders the state after any uncommitted change that an unheard store holds.
func (m *Machine) skipUncommittedVersions() {
	const maxUncommittedCount = 1 << 20
	own := &m.state.Record
	for _, version := range []*uint64{&own.MembershipVersion, &own.Settings.Revision} {
		if *version > 0 { // 0 marks a record of format 1
			*version += maxUncommittedCount
		}
	}
}

// SetKnownMembers replaces Config.KnownMembers. It requires that the machine is not recovered.
func (m *Machine) SetKnownMembers(names []string) {
	if !slices.Equal(names, m.config.KnownMembers) {
		m.config.KnownMembers = names
		m.rebuildState()
	}
}

func (m *Machine) finishRecovery() {
	own := &m.state.Record
	if own.NodeID == "" {
		own.NodeID, own.PredatesNodeID = rand.Text(), own.Epoch > 0
	}
	own.Epoch, own.LeaderID, own.Coordinators = own.Epoch+1, rand.Text(), m.config.Coordinators
	for _, name := range m.gone {
		m.removeGoneStore(name)
	}
	m.isRecovered, m.gone, m.disks = true, nil, nil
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
	for _, member := range members {
		if m.hasPersistedState(member.Name) {
			persisted = append(persisted, m.records[member.Name].Watermark)
		}
	}
	majority := getMajority(len(members))
	if len(persisted) < majority {
		return chain.Watermark{}, false
	}
	slices.SortFunc(persisted, func(a, b chain.Watermark) int { return cmp.Compare(b.Ledger, a.Ledger) })
	return persisted[majority-1], true
}

// hasPersistedState reports whether the store name has acknowledged the present epoch, membership and settings.
func (m *Machine) hasPersistedState(name string) bool {
	own, record := &m.state.Record, m.records[name]
	return record.Epoch == own.Epoch && record.MembershipVersion == own.MembershipVersion && record.Settings.Revision == own.Settings.Revision
}

func getMajority(count int) int { return count/2 + 1 }

// GetState returns what the catalog should hold.
func (m *Machine) GetState() State { return m.state }

// GetConfig returns the argument of New.
func (m *Machine) GetConfig() Config { return m.config }

// GetFloor returns the highest ledger that another leadership may have reported.
func (m *Machine) GetFloor() chain.Sequence { return m.floor }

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
	if !hasMember(m.connected, name) {
		return nil
	}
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
		// A record that lists a configured store as drained may be older than the store's return.
		mayHaveRejoined := slices.Contains(m.config.StoreNames, name) && !slices.Contains(m.gone, name)
		if !m.wasHeard(name) && (mayHaveRejoined || !m.isDrained(name)) {
			absence.Names = append(absence.Names, name)
		}
	}
	if len(m.config.StoreNames) == 0 {
		absence.UnnamedCount = max(0, m.countExpectedStores()-absence.HeardCount-len(absence.Names))
	}
	return absence
}

// wasHeard is false for a store of which only a duplicate has connected, and before
// the recovery for a disconnected one, which may return with a newer disk.
func (m *Machine) wasHeard(name string) bool {
	record, hasConnected := m.records[name]
	return hasConnected && !record.IsDuplicate && (m.isRecovered || hasMember(m.connected, name))
}

func (m *Machine) countExpectedStores() int {
	// A drain of a store that the record already lists as drained states that no store has replaced it.
	removedCount, unreplacedCount := 0, 0
	for _, name := range m.gone {
		switch isRecent := slices.Contains(m.unnamedGone, name); {
		case isRecent && slices.Contains(m.state.Record.Drained, name):
			unreplacedCount++
		case isRecent || m.named[name]:
			removedCount++
		}
	}
	for name := range m.records {
		if len(m.named) > 0 && !m.named[name] && !m.isDrained(name) {
			removedCount-- // this store may replace a drained one, and the two count once
		}
	}
	return max(1, m.config.StoreCount-unreplacedCount-max(0, removedCount))
}
