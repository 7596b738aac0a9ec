package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// A leader starts to work once a majority of the stores is connected and the others have had this
	// long to follow. Neither decides a watermark. A connected store has unknownStoreGrace for its inventory.
	storeGrace        = 300 * time.Millisecond
	unknownStoreGrace = 5 * time.Second

	// By default a store may be away for as long as a copy of its data would take, within these bounds.
	// A restart then never costs more than it saves.
	minStoreTimeout    = time.Minute
	maxStoreTimeout    = time.Hour
	copyBytesPerSecond = 100e6
)

// storeSet is the stores' sessions, and the members that they belong to.
type storeSet struct {
	*hub
	machine *recovery.Machine
	prefix  *prefix

	// members holds the active and the draining stores, connected or not.
	members map[string]*member
	// sessions also holds those of the waiting, the drained and the foreign stores.
	sessions map[string]*storeSession
	// identities holds that of each store's last hello, which may be nil.
	identities map[string]*protocol.Identity
	reported   chain.Sequence
	// inventoryCount is the number of inventories that have arrived.
	inventoryCount int
	// hasCheckedInventories is true once all stores have been connected at the same time.
	hasCheckedInventories bool
}

type member struct {
	*inventory.Store
	absentSince   time.Time
	build         string
	isDiskBlocked bool
	// hasInventory is true once the table has had the store's segments.
	hasInventory bool
	// hasWriteFailure is that of the store's last report.
	hasWriteFailure bool
	// copyFailure is the last failed copy to the store, or nil.
	copyFailure *protocol.Problem
}

func newStoreSet(h *hub, machine *recovery.Machine, p *prefix) *storeSet {
	return &storeSet{hub: h, machine: machine, prefix: p, members: map[string]*member{}, sessions: map[string]*storeSession{}, identities: map[string]*protocol.Identity{}}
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

func (s *storeSet) setReported(ledger chain.Sequence) {
	s.reported = ledger
	s.prefix.table.SetReported(ledger)
	s.wakeSessions()
}

// updateRoles makes the members and the sessions agree with the machine.
func (s *storeSet) updateRoles(now time.Time) {
	listed, draining := s.machine.ListStores(), s.machine.GetState().Record.Draining
	for _, address := range listed {
		store := s.members[address.Name]
		if store == nil {
			store = &member{Store: s.prefix.table.AddStore(address), absentSince: now}
			s.members[address.Name] = store
		}
		store.Address = cmp.Or(address.Address, store.Address)
		s.prefix.table.SetUsage(store.Store, slices.Contains(draining, address.Name), store.DiskFull)
		s.prefix.table.SetLeaving(store.Store, s.machine.IsLeaving(address.Name))
	}
	if len(s.members) > len(listed) {
		for name, store := range s.members {
			if !slices.ContainsFunc(listed, func(address protocol.Member) bool { return address.Name == name }) {
				s.prefix.table.RemoveStore(store.Store)
				delete(s.members, name)
				if !s.machine.IsAwaitingRecord(name) {
					s.logger.Info("store has left the cluster", "store", name)
				}
			}
		}
	}
	foreign := s.machine.ListForeign()
	for name, session := range s.sessions {
		if slices.Contains(foreign, session.address) {
			session.setMember(nil)
		} else {
			session.setMember(s.members[name])
		}
	}
}

// updateMembers marks a store that stays away as lost, and removes a drained one.
func (s *storeSet) updateMembers(now time.Time, configuredTimeout time.Duration) {
	for name, store := range s.members {
		if session := s.getSession(name); session != nil {
			s.prefix.table.SetInaccessible(store.Store, session.isInaccessible())
			if store.HasMarks(s.reported) {
				session.wake.Notify()
			}
			if session.hasRecordFailure {
				s.machine.ExcludeFromQuorums(name)
			}
		}
		if store.Condition == inventory.Absent && now.Sub(store.absentSince) > absenceDelay {
			s.prefix.table.MarkOverdue(store.Store)
		}
		if store.Condition != inventory.Connected && store.Condition != inventory.Lost {
			since := store.absentSince
			if session := s.getSession(name); session.canSendInventory() && session.startTime.After(since) {
				since = session.startTime // Its inventory may take as long again.
			}
			if timeout := cmp.Or(configuredTimeout, s.getDefaultTimeout(store)); now.Sub(since) > timeout {
				s.prefix.table.SetCondition(store.Store, inventory.Lost)
				s.logger.Warn("store is lost; its segments are copied or replayed", "store", name, "timeout", timeout)
			}
		}
		// The ledgers that are not stitched again yet may be in the inventory that is on the way.
		awaitsInventory := store.Condition == inventory.Unknown && s.prefix.stitcher.GetWatermark().Ledger < s.prefix.floor.Ledger
		if store.Draining && !awaitsInventory && s.machine.IsCommitted() && s.prefix.unavailable.IsEmpty() && s.prefix.table.IsDispensable(store.Store) {
			s.machine.RemoveDrainingStore(name)
		}
	}
	s.updateRoles(now)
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
	age, isComplete := now.Sub(s.startTime), true
	for name, store := range s.members {
		if session := s.getSession(name); !session.canSendInventory() || store.Condition == inventory.Lost && now.Sub(session.startTime) > unknownStoreGrace {
			isComplete = false
		} else if s.hasIdentity() && store.Condition != inventory.Connected && (age < unknownStoreGrace || !s.prefix.unavailable.IsEmpty()) {
			return false // its inventory is on the way
		}
	}
	if age < unknownStoreGrace && (s.prefix.ledgerReads.hasUnanswered() || slices.ContainsFunc(s.machine.ListWaiting(), s.isAboutToJoin)) {
		return false
	}
	return s.machine.HasConnectedMajority() && (isComplete || age > storeGrace)
}

// executeRepairs sends the copies and deletions that the table plans. Until isReportable, the replicas may be more than
// the leader knows. Segments move to an added store only while isIdle, since they would compete with a sync.
func (s *storeSet) executeRepairs(now time.Time, uploads []chain.Range, isReportable, isIdle bool) {
	if isReportable {
		s.blameLostSegments(now)
	}
	s.prefix.table.KeepSurplus(!isReportable || !s.machine.IsCommitted())
	s.prefix.table.SetUploading(uploads)
	actions := s.prefix.table.Plan(now, s.prefix.floor.Ledger)
	if isReportable && isIdle {
		actions = append(actions, s.prefix.table.PlanMoves(now, s.reported)...)
	}
	for _, action := range actions {
		session := s.sessions[action.Store.Name]
		if session == nil || session.member == nil || action.Store.Condition != inventory.Connected {
			continue
		}
		switch pending := &session.pending; action.Kind {
		case inventory.Copy:
			pending.Copy = append(pending.Copy, protocol.CopyRequest{Range: action.Range, Sources: action.Sources})
		case inventory.CancelCopy:
			pending.Copy = slices.DeleteFunc(pending.Copy, func(request protocol.CopyRequest) bool { return request.Range == action.Range })
			pending.CancelCopy = append(pending.CancelCopy, action.Range)
		case inventory.Verify:
			pending.Verify = append(pending.Verify, action.Range)
		case inventory.SetAside:
			pending.SetAside = append(pending.SetAside, action.Range)
		case inventory.Delete:
			if s.prefix.isReplaceable(action.Range) {
				pending.Delete = append(pending.Delete, action.Range)
			} else {
				pending.SetAside = append(pending.SetAside, action.Range)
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
	if ranges := s.prefix.listUnavailableRanges(s.reported, 1); len(ranges) > 0 {
		s.problems.add(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Range: &ranges[0],
			Message: fmt.Sprintf("the stores' disks lack %d stitched segments, starting with ledgers %s; they are replayed again", s.prefix.unavailable.GetCardinality(), ranges[0]),
		}, s.prefix.unavailable.IsEmpty)
	}
}

// listStatus returns the members by name, and then the waiting stores that could replace the disconnected ones.
func (s *storeSet) listStatus() (list []protocol.StoreStatus) {
	absentCount := 0
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		list = append(list, protocol.StoreStatus{
			Name: name, Address: store.Address, Version: store.build, Connected: s.getSession(name) != nil, Draining: store.Draining,
			DiskFull: store.DiskFull && !store.isDiskBlocked, DiskBlocked: store.isDiskBlocked,
			Segments: store.SegmentCount, StoredBytes: store.StoredBytes, FreeBytes: store.FreeBytes,
		})
		if s.getSession(name) == nil {
			absentCount++
		}
	}
	waiting := s.machine.ListWaiting()
	for _, store := range waiting[:min(len(waiting), absentCount)] {
		list = append(list, protocol.StoreStatus{Name: store.Name, Address: store.Address, Version: s.sessions[store.Name].build, Connected: true, Waiting: true})
	}
	return list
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
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: store.absentSince,
			Message: fmt.Sprintf("store %s at %s is not connected; restart it, replace it under the same name, or drain it", name, store.Address),
		})
	}
	for _, store := range slices.DeleteFunc(s.machine.ListWaiting(), s.isAboutToJoin) {
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: s.sessions[store.Name].startTime, Message: s.describeWaiting(store.Name)})
		problems = append(problems, s.sessions[store.Name].listDiskProblems()...)
	}
	for _, store := range s.machine.ListForeign() {
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: s.sessions[store.Name].startTime, Message: s.describeForeign(store.Name)})
	}
	if required := max(replicaCount, len(s.machine.GetState().Record.Members)/2+1); connectedCount < required {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: lastLossTime,
			Message: fmt.Sprintf("the watermark cannot advance: %d stores are connected, and %d are required", connectedCount, required),
		})
	} else if err := s.checkWritable(replicaCount, ""); err != nil {
		problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Time: lastLossTime, Message: "the watermark cannot advance: " + err.Error()})
	}
	return problems
}

// isAboutToJoin reports whether a waiting store lacks only the record, and has reported no failure to write it.
func (s *storeSet) isAboutToJoin(store protocol.Member) bool {
	session := s.sessions[store.Name]
	return session != nil && s.machine.IsAwaitingRecord(store.Name) && !session.hasRecordFailure && len(session.listDiskProblems()) == 0
}

func (s *storeSet) describeWaiting(name string) string {
	if s.machine.IsAwaitingRecord(name) {
		return fmt.Sprintf("store %s cannot join until it has written its record; repair its disk, or stop it", name)
	}
	config := s.machine.GetConfig()
	if len(config.StoreNames) > 0 {
		return fmt.Sprintf("store %s cannot join: the node has %d stores, and --store-names is %v; list it there on every coordinator, and drain a member that is not listed", name, len(s.members), config.StoreNames)
	}
	return fmt.Sprintf("store %s cannot join: the node has %d stores, and --stores is %d; raise it on every coordinator, or drain a store", name, len(s.members), config.StoreCount)
}

// checkWritable returns an error unless replicaCount stores other than excludedName accept new segments.
func (s *storeSet) checkWritable(replicaCount int, excludedName string) error {
	var writableCount int
	var others []string
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		switch store := s.members[name]; {
		case name == excludedName:
		case s.getSession(name) == nil || store.Draining || store.DiskFull || store.hasWriteFailure:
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
