package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// A leader starts to work once half of the stores are connected and the others have had this
	// long to follow. Neither decides a watermark. After absenceDelay it works with any number.
	storeGrace = protocol.HeartbeatInterval + timers.TickInterval

	// By default a store may be away for as long as a copy of its data would take, within these bounds.
	// A restart then never costs more than it saves.
	minStoreTimeout    = time.Minute
	maxStoreTimeout    = time.Hour
	copyBytesPerSecond = 100e6
)

// storeSet is the stores' sessions, and the members that they belong to.
type storeSet struct {
	*hub
	nodeID string
	prefix *prefix

	// members holds the active and the draining stores, connected or not.
	members map[string]*member
	// sessions also holds those of the stores that are not members.
	sessions map[string]*storeSession
	// removedVoters is consensus.Status.RemovedVoters. Those stores may not be stopped yet.
	removedVoters []string
	// settled holds the ends of the ledgers that the record has settled above its watermark, in ascending order.
	settled []chain.Watermark
	// condition is protocol.StoreState.Condition, or nil. It is replaced, never modified.
	condition      *protocol.WatermarkReply
	digestChecksum prefixChecksum
	// inventoryCount is the number of inventories that have arrived.
	inventoryCount int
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

func newStoreSet(h *hub, nodeID string, p *prefix) *storeSet {
	p.table.RestoreGroups(decodeGroups(h.record))
	return &storeSet{
		hub: h, nodeID: nodeID, prefix: p, members: map[string]*member{}, sessions: map[string]*storeSession{},
		homeGroups: p.table.GetHomeGroups(),
	}
}

// getSession returns the session of the member name, or nil.
func (s *storeSet) getSession(name string) *storeSession {
	if session := s.sessions[name]; session != nil && session.member != nil {
		return session
	}
	return nil
}

func (s *storeSet) wakeSessions() {
	for _, session := range s.sessions {
		session.wake.Notify()
	}
}

func (s *storeSet) setCondition(condition *protocol.WatermarkReply) {
	if s.condition == nil || *s.condition != *condition {
		s.condition = condition
		s.wakeSessions()
	}
}

// addSettled makes the sessions prepare the stores for end, the last settled ledger of the record.
func (s *storeSet) addSettled(end chain.Watermark) {
	watermark := s.record.Watermark.Ledger
	s.settled = slices.DeleteFunc(s.settled, func(other chain.Watermark) bool { return other.Ledger <= watermark })
	if end.Ledger > watermark && !slices.Contains(s.settled, end) {
		s.settled = append(s.settled, end)
		s.wakeSessions()
	}
}

// findPreparedWatermark returns the highest settled end that most of the working stores can serve, and whose digests one
// of them has, or nil. A slow minority does not delay it, since a store fetches what it lacks from the others.
func (s *storeSet) findPreparedWatermark() *chain.Watermark {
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
	limit := min(prepared[(len(prepared)-1)/2], digestedLedger)
	for _, end := range slices.Backward(s.settled) {
		if end.Ledger <= limit {
			return &end
		}
	}
	return nil
}

// updateRoles makes the members and the sessions agree with the record.
func (s *storeSet) updateRoles(now time.Time) {
	isFirst := len(s.members) == 0
	for _, recorded := range s.record.Stores {
		name, store := recorded.Name, s.members[recorded.Name]
		if recorded.State == protocol.MemberRemoved && !s.isNeededAgain(name) {
			if store != nil {
				s.prefix.table.RemoveStore(store.Store)
				delete(s.members, name)
				s.logger.Info("store has left the cluster", "store", name)
			}
			continue
		}
		if store == nil {
			store = &member{Store: s.prefix.table.AddStore(recorded.Member), absentSince: now}
			s.members[name] = store
			if !isFirst { // No repair waits for the inventory of a store that has just been added.
				s.prefix.table.SetCondition(store.Store, inventory.Absent)
			}
		}
		store.Address = cmp.Or(recorded.Address, store.Address)
		s.prefix.table.SetUsage(store.Store, recorded.State != protocol.MemberActive, store.DiskFull)
	}
	for name, session := range s.sessions {
		store := s.members[name]
		if store != nil {
			store.Address = session.address.Address
		}
		session.setMember(store)
	}
}

// updateMembers follows the record, and marks a store that stays away as lost.
func (s *storeSet) updateMembers(now time.Time, configuredTimeout time.Duration) {
	s.updateRoles(now)
	s.selectDigestReceivers()
	for name, store := range s.members {
		session := s.getSession(name)
		if session != nil {
			s.prefix.table.SetInaccessible(store.Store, session.isInaccessible())
			if store.HasMarks(s.getSettled().Ledger) {
				session.wake.Notify()
			}
		}
		if store.Condition == inventory.Absent && now.Sub(store.absentSince) > timers.AbsenceDelay {
			s.prefix.table.MarkOverdue(store.Store)
		}
		if store.Condition == inventory.Connected || store.Condition == inventory.Lost {
			continue
		}
		since := store.absentSince
		if session.canSendInventory() && session.startTime.After(since) {
			since = session.startTime // Its inventory may take as long again.
		}
		if timeout := cmp.Or(configuredTimeout, s.getDefaultTimeout(store)); now.Sub(since) > timeout {
			s.prefix.table.SetCondition(store.Store, inventory.Lost)
			s.logger.Warn("store is lost; its segments are copied or replayed", "store", name, "timeout", timeout)
		}
	}
}

func (s *storeSet) getDefaultTimeout(store *member) time.Duration {
	storedBytes := store.StoredBytes
	if store.Condition == inventory.Unknown {
		for _, other := range s.members {
			storedBytes = max(storedBytes, other.StoredBytes)
		}
	}
	return min(max(time.Duration(float64(storedBytes)/copyBytesPerSecond)*time.Second, minStoreTimeout), maxStoreTimeout)
}

// isSettled reports whether a new leader knows enough of the stores to work.
func (s *storeSet) isSettled(now time.Time) bool {
	age := now.Sub(s.startTime)
	isWithinGrace := age < timers.AbsenceDelay
	// Without the inventories, status would list the stitched ledgers as unavailable.
	needsInventories := s.hasIdentity() && (isWithinGrace || !s.prefix.unavailable.IsEmpty())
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
	if s.prefix.ledgerReads.hasUnanswered() {
		return false
	}
	return connectedCount == len(s.members) || age > storeGrace && 2*connectedCount >= len(s.members)
}

// executeRepairs sends the copies and deletions that the table plans.
func (s *storeSet) executeRepairs(now time.Time, uploads []chain.Range, isIdle bool) {
	s.blameLostSegments(now)
	s.prefix.table.SetUploading(uploads)
	s.prefix.table.SetSyncing(!isIdle)
	actions := s.prefix.table.Plan(now, s.prefix.floor.Ledger)
	for _, action := range actions {
		session := s.sessions[action.Store.Name]
		if session == nil || session.member == nil || action.Store.Condition != inventory.Connected {
			continue
		}
		switch pending := &session.pending; action.Kind {
		case inventory.Copy:
			pending.Copies.Start = append(pending.Copies.Start, protocol.CopyRequest{Range: action.Range, Sources: action.Sources})
		case inventory.CancelCopy:
			isCancelled := func(request protocol.CopyRequest) bool { return request.Range == action.Range }
			pending.Copies.Start = slices.DeleteFunc(pending.Copies.Start, isCancelled)
			pending.Copies.Cancel = append(pending.Copies.Cancel, action.Range)
		case inventory.Verify:
			pending.Reads.Verify = append(pending.Reads.Verify, action.Range)
		case inventory.SetAside:
			pending.Removals.SetAside = append(pending.Removals.SetAside, action.Range)
		case inventory.Delete:
			if s.prefix.isReplaceable(action.Range) {
				pending.Removals.Delete = append(pending.Removals.Delete, action.Range)
			} else {
				pending.Removals.SetAside = append(pending.Removals.SetAside, action.Range)
			}
		}
		session.wake.Notify()
	}
}

// blameLostSegments reports stitched ledgers that no store has although all are connected. Their
// files were lost while no leader ran, so that no store's inventory could be compared with an earlier one.
func (s *storeSet) blameLostSegments(now time.Time) {
	if s.hasCheckedInventories || slices.ContainsFunc(s.prefix.table.ListStores(), func(store protocol.StoreInfo) bool { return !store.Connected }) {
		return
	}
	s.hasCheckedInventories = true
	if ranges := s.prefix.listUnavailableRanges(s.record.Watermark.Ledger, 1); len(ranges) > 0 {
		s.problems.Add(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Range: &ranges[0],
			Message: fmt.Sprintf("the stores' disks lack %d stitched segments, starting with ledgers %s; they are replayed again", s.prefix.unavailable.GetCardinality(), ranges[0]),
		}, s.prefix.unavailable.IsEmpty)
	}
}

// listStatus returns the members by name, the removed stores that still vote, and then the connected stores that were never added.
func (s *storeSet) listStatus() (list []protocol.StoreStatus) {
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		list = append(list, protocol.StoreStatus{
			Name: name, Address: store.Address, Zone: store.Zone,
			Version: store.build, Connected: s.getSession(name) != nil, Draining: store.Draining,
			DiskFull: store.disk.IsFull, DiskBlocked: store.disk.HasBlockedWrite,
			Segments: store.SegmentCount, StoredBytes: store.StoredBytes, FreeBytes: store.FreeBytes,
		})
	}
	for _, name := range s.removedVoters {
		if session := s.sessions[name]; session != nil && s.members[name] == nil {
			list = append(list, protocol.StoreStatus{
				Name: name, Address: session.address.Address, Zone: session.zone, Version: session.build, Connected: true, Draining: true,
			})
		}
	}
	for _, session := range s.listWaiting() {
		list = append(list, protocol.StoreStatus{
			Name: session.address.Name, Address: session.address.Address, Zone: session.zone,
			Version: session.build, Connected: true, Waiting: true,
		})
	}
	return list
}

// listWaiting returns, by name, the sessions of the stores that the record does not list.
func (s *storeSet) listWaiting() (waiting []*storeSession) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		if s.record.FindStore(name) == nil {
			waiting = append(waiting, s.sessions[name])
		}
	}
	return waiting
}

// listProblems describes the stores that are away or cannot join, and what that prevents.
func (s *storeSet) listProblems(replicaCount int) (problems []protocol.Problem) {
	connectedCount, lastLossTime := 0, s.startTime
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		if session := s.getSession(name); session != nil {
			connectedCount++
			problems = append(problems, session.problems...)
			if failure := store.copyFailure; failure != nil && s.prefix.table.AwaitsCopy(store.Store, *failure.Range) {
				problems = append(problems, *failure)
			}
			continue
		}
		if store.absentSince.After(lastLossTime) {
			lastLossTime = store.absentSince
		}
		message := fmt.Sprintf("store %s at %s is not connected; restart it, replace it under the same name, or drain it", name, store.Address)
		if store.Address == "" {
			message = fmt.Sprintf("store %s was added and is not connected; start it, or drain it", name)
		}
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: store.absentSince, Message: message})
	}
	for _, session := range s.listWaiting() {
		message := describeNonMember(session.address.Name)
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: session.startTime, Message: message})
	}
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		if session := s.sessions[name]; session.member == nil && s.mayHoldLastCopies(name) {
			problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: session.startTime, Message: describeNeededStore(name)})
		}
	}
	if connectedCount < replicaCount {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: lastLossTime,
			Message: fmt.Sprintf("the watermark cannot advance: %d stores are connected, and %d are required", connectedCount, replicaCount),
		})
	} else if err := s.checkWritable(replicaCount, ""); err != nil {
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: lastLossTime, Message: "the watermark cannot advance: " + err.Error()})
	}
	return problems
}

// checkWritable returns an error unless replicaCount stores other than excludedName accept new segments.
func (s *storeSet) checkWritable(replicaCount int, excludedName string) error {
	var writableCount int
	var others []string
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		switch store := s.members[name]; {
		case name == excludedName:
		case s.getSession(name) == nil || store.Draining || store.DiskFull || store.disk.HasWriteFailure:
			others = append(others, name)
		default:
			writableCount++
		}
	}
	if writableCount >= replicaCount {
		return nil
	}
	return fmt.Errorf("%d stores are writable for %d replicas; %v are disconnected or draining, or their disks refuse writes", writableCount, replicaCount, others)
}
