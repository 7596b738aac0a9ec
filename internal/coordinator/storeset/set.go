// Package storeset turns the stores' reports into their membership and inventory, and builds their commands. It does no I/O.
package storeset

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/proposal"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Set is the stores' sessions, and the members that they belong to.
type Set struct {
	prefix  *prefix.Prefix
	outputs session.Outputs
	// startTime is that of the leadership.
	startTime time.Time
	// record is the last argument of SetRecord.
	record       *protocol.Record
	distribution session.Distribution

	// members holds the active and the draining stores, connected or not.
	members map[string]*member
	// sessions also holds those of the stores that are not members.
	sessions map[string]*Session
	// removedVoters is consensus.Status.RemovedVoters. Those stores may not be stopped yet.
	removedVoters []string
	// settled holds the ends of the ledgers that the record has settled above its watermark, in ascending order.
	settled []chain.Watermark
	// condition is protocol.StoreState.Condition, or nil. It is replaced, never modified.
	condition      *protocol.WatermarkReply
	digestChecksum prefixChecksum
	// InventoryCount is the number of inventories that have arrived.
	InventoryCount int
	// hasCheckedInventories is true once all stores have been connected at the same time.
	hasCheckedInventories bool
	// homeGroups is the table's, since groupChangeTime. That is zero once they are proposed for the record.
	homeGroups      []placement.Group
	groupChangeTime time.Time
}

type member struct {
	*inventory.Store
	absentSince time.Time
	build       string
	// disk is that of the store's last report.
	disk protocol.DiskHealth
	// unindexedCount and isIndexCatchingUp are those of the same report.
	unindexedCount    int
	isIndexCatchingUp bool
	// hasInventory is true once the table has had the store's segments.
	hasInventory bool
	// isDispensable is true while the store is draining and no longer needed.
	isDispensable bool
	// isRemovalProposed is true once this leader has proposed the removal that ends the store's drain.
	isRemovalProposed bool
	// copyFailure is the last failed copy to the store, or nil.
	copyFailure *protocol.Problem
}

// isWorking reports whether the store is connected and can write its marks and digests.
func (m *member) isWorking() bool { return m.Condition == inventory.Connected && !m.HasFailingDisk }

// New returns a set without members, and gives the table of stitched the replica groups of record.
func New(stitched *prefix.Prefix, sessionOutputs session.Outputs, record *protocol.Record) *Set {
	stitched.Table.RestoreGroups(decodeGroups(record))
	return &Set{
		prefix: stitched, outputs: sessionOutputs, record: record, members: map[string]*member{}, sessions: map[string]*Session{},
		homeGroups: stitched.Table.GetHomeGroups(),
	}
}

// Start adds the record's members, whose absence counts from now unless the record has its start.
func (s *Set) Start(now time.Time) {
	s.startTime = now
	s.updateRoles(now)
}

// SetRecord adopts a committed record. removedVoters is consensus.Status.RemovedVoters.
func (s *Set) SetRecord(record *protocol.Record, removedVoters []string) {
	s.record = record
	s.removedVoters = removedVoters
}

func (s *Set) getSettled() chain.Watermark { return proposal.GetSettled(s.record) }

// Distribute sends current to every store.
func (s *Set) Distribute(current session.Distribution) {
	s.distribution = current
	s.wakeSessions()
}

// CountMembers returns the number of active and draining stores.
func (s *Set) CountMembers() int { return len(s.members) }

// HasFailingDisk reports whether name is a member that cannot write.
func (s *Set) HasFailingDisk(name string) bool {
	store := s.members[name]
	return store != nil && store.HasFailingDisk
}

// ListAddresses returns those of the connected stores, in any order.
func (s *Set) ListAddresses() (addresses []string) {
	for _, session := range s.sessions {
		addresses = append(addresses, session.address.Address)
	}
	return addresses
}

// ListFetchers returns the connected stores by name.
func (s *Set) ListFetchers() (fetchers []*sourceuse.Fetcher) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		fetchers = append(fetchers, &s.sessions[name].Fetcher)
	}
	return fetchers
}

// getSession returns the session of the member name, or nil.
func (s *Set) getSession(name string) *Session {
	if session := s.sessions[name]; session != nil && session.member != nil {
		return session
	}
	return nil
}

func (s *Set) wakeSessions() {
	for _, session := range s.sessions {
		session.Wake.Notify()
	}
}

// SetCondition sends condition to the stores if it has changed.
func (s *Set) SetCondition(condition *protocol.WatermarkReply) {
	if s.condition == nil || *s.condition != *condition {
		s.condition = condition
		s.wakeSessions()
	}
}

// AddSettled makes the sessions prepare the stores for end, the last settled ledger of the record.
func (s *Set) AddSettled(end chain.Watermark) {
	watermark := s.record.Watermark.Ledger
	s.settled = slices.DeleteFunc(s.settled, func(other chain.Watermark) bool { return other.Ledger <= watermark })
	if end.Ledger > watermark && !slices.Contains(s.settled, end) {
		s.settled = append(s.settled, end)
		s.wakeSessions()
	}
}

// FindPreparedWatermark returns the highest settled end up to maxLedger that most of the working stores can serve, and whose digests one
// of them has, or nil. A slow minority does not delay it, since a store fetches what it lacks from the others.
func (s *Set) FindPreparedWatermark(maxLedger chain.Sequence) *chain.Watermark {
	var prepared []chain.Sequence
	var digestedLedger chain.Sequence
	for name, store := range s.members {
		if session := s.getSession(name); session != nil && store.isWorking() {
			prepared = append(prepared, session.prepared)
			digestedLedger = max(digestedLedger, min(session.prepared, session.digestedLedger))
		}
	}
	if len(prepared) == 0 {
		return nil
	}
	slices.Sort(prepared)
	limit := min(prepared[(len(prepared)-1)/2], digestedLedger, maxLedger)
	for _, end := range slices.Backward(s.settled) {
		if end.Ledger <= limit {
			return &end
		}
	}
	return nil
}

// updateRoles makes the members and the sessions agree with the record.
func (s *Set) updateRoles(now time.Time) {
	isFirst := len(s.members) == 0
	for _, recorded := range s.record.Stores {
		name, store := recorded.Name, s.members[recorded.Name]
		if recorded.State == protocol.MemberRemoved && !s.isNeededAgain(name) {
			if store != nil {
				s.prefix.Table.RemoveStore(store.Store)
				delete(s.members, name)
				s.outputs.Logger.Info("store has left the cluster", "store", name)
			}
			continue
		}
		if store == nil {
			store = &member{Store: s.prefix.Table.AddStore(recorded.Member), absentSince: now}
			s.members[name] = store
			if !isFirst { // No repair waits for the inventory of a store that has just been added.
				s.prefix.Table.SetCondition(store.Store, inventory.Absent)
			} else if recorded.AbsentSince != 0 {
				store.absentSince = time.Unix(min(recorded.AbsentSince, now.Unix()), 0)
			}
		}
		store.Address = cmp.Or(recorded.Address, store.Address)
		s.prefix.Table.SetUsage(store.Store, recorded.State != protocol.MemberActive, store.DiskFull)
	}
	for name, session := range s.sessions {
		store := s.members[name]
		if store != nil {
			store.Address = session.address.Address
		}
		session.setMember(store)
	}
}

// UpdateMembers follows the record, and marks a store that stays away as lost.
func (s *Set) UpdateMembers(now time.Time, configuredTimeout time.Duration) {
	s.updateRoles(now)
	s.selectDigestReceivers(now)
	for name, store := range s.members {
		session := s.getSession(name)
		if session != nil {
			s.prefix.Table.SetInaccessible(store.Store, session.isInaccessible())
			if store.HasMarks(s.getSettled().Ledger) {
				session.Wake.Notify()
			}
		}
		s.updateAbsence(now, store, configuredTimeout)
	}
}

// IsSettled reports whether a new leader knows enough of the stores to work.
func (s *Set) IsSettled(now time.Time) bool {
	age := now.Sub(s.startTime)
	isWithinGrace := age < timers.AbsenceDelay
	hasIdentity := s.record.Identity != protocol.Identity{}
	// Without the inventories, status would list the stitched ledgers as unavailable.
	needsInventories := hasIdentity && (isWithinGrace || !s.prefix.IsAvailable())
	connectedCount := 0
	for name, store := range s.members {
		session := s.getSession(name)
		if !session.canSendInventory() {
			continue
		}
		if store.Condition == inventory.Lost && now.Sub(session.startTime) > timers.AbsenceDelay {
			continue // Its inventory is overdue.
		}
		if needsInventories && store.Condition != inventory.Connected {
			return false
		}
		connectedCount++
	}
	if !isWithinGrace {
		return true
	}
	if s.prefix.AwaitsLedgerHashes() {
		return false
	}
	if connectedCount == len(s.members) {
		return true
	}
	return age > timers.StoreGrace && 2*connectedCount >= len(s.members)
}

// CountConnected returns the number of members with a session.
func (s *Set) CountConnected() (count int) {
	for name := range s.members {
		if s.getSession(name) != nil {
			count++
		}
	}
	return count
}

// AwaitsFirstInventory reports whether a store has yet to list its segments, which the found ones precede. A disconnected one
// counts only if isRestoring, which is also true in a new node, so that a dead store delays no other change of leader.
func (s *Set) AwaitsFirstInventory(isRestoring bool) bool {
	for name, store := range s.members {
		if store.Condition != inventory.Unknown {
			continue
		}
		canAnswer := s.sessions[name].canSendInventory() && !store.disk.HasBlockedWrite
		if isRestoring || canAnswer {
			return true
		}
	}
	return false
}
