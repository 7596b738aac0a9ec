package storeset

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/coordinator/survival"
	"ledgersync/internal/wire/protocol"
)

// ListStatus returns the members by name, the removed stores that still vote, and then the connected stores that were never added.
func (s *Set) ListStatus() (list []protocol.StoreStatus) {
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		list = append(list, protocol.StoreStatus{
			Name: name, Address: store.Address, Zone: store.Zone,
			Version: store.build, Connected: s.getSession(name) != nil, Draining: store.Draining,
			DiskFull: store.disk.IsFull, DiskBlocked: store.disk.HasBlockedWrite,
			Segments: store.SegmentCount, StoredBytes: store.StoredBytes, FreeBytes: store.FreeBytes, UnindexedSegments: store.unindexedCount,
		})
	}
	for _, name := range s.removedVoters {
		if session := s.sessions[name]; session != nil && s.members[name] == nil {
			list = append(list, protocol.StoreStatus{
				Name: name, Address: session.address.Address, Zone: session.Zone, Version: session.Build, Connected: true, Draining: true,
			})
		}
	}
	for _, session := range s.listWaiting() {
		list = append(list, protocol.StoreStatus{
			Name: session.address.Name, Address: session.address.Address, Zone: session.Zone,
			Version: session.Build, Connected: true, Waiting: true,
		})
	}
	return list
}

// MayLackIndex reports whether so many connected stores are still indexing after their start that they may have all copies of a segment.
func (s *Set) MayLackIndex(replicaCount int) bool {
	count := 0
	for name, store := range s.members {
		if store.isIndexCatchingUp && s.getSession(name) != nil {
			count++
		}
	}
	return count >= max(replicaCount, 1)
}

// listWaiting returns, by name, the sessions of the stores that the record does not list.
func (s *Set) listWaiting() (waiting []*Session) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		if s.record.FindStore(name) == nil {
			waiting = append(waiting, s.sessions[name])
		}
	}
	return waiting
}

// ListProblems describes the stores that are away or cannot join, and what that prevents.
func (s *Set) ListProblems(replicaCount int) (problems []protocol.Problem) {
	connectedCount, lastLossTime := 0, s.startTime
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		if session := s.getSession(name); session != nil {
			connectedCount++
			problems = append(problems, session.Problems...)
			if failure := store.copyFailure; failure != nil && s.prefix.Table.AwaitsCopy(store.Store, *failure.Range) {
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
	problems = append(problems, s.listSpaceProblems(lastLossTime)...)
	if connectedCount < replicaCount {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: lastLossTime,
			Message: fmt.Sprintf("the watermark cannot advance: %d stores are connected, and %d are required", connectedCount, replicaCount),
		})
	} else if err := s.CheckWritable(replicaCount, ""); err != nil {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: lastLossTime, Message: "the watermark cannot advance: " + err.Error(),
		})
	}
	return problems
}

// isWritable reports whether store accepts new segments.
func (s *Set) isWritable(store *member) bool {
	refusesWrites := store.DiskFull || store.disk.HasWriteFailure
	return s.getSession(store.Name) != nil && !store.Draining && !refusesWrites
}

// ListMembers returns the stores as package survival judges them.
func (s *Set) ListMembers() (members []survival.Member) {
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		store := s.members[name]
		isConnected := s.getSession(name) != nil
		members = append(members, survival.Member{
			IsStore: true, Name: name, Zone: store.Zone, IsConnected: isConnected,
			CanVote: isConnected && !store.HasFailingDisk, IsWritable: s.isWritable(store), IsDraining: store.Draining,
			AvailableBytes: s.prefix.Table.GetAvailableBytes(store.Store),
		})
	}
	return members
}

// listSpaceProblems describes the copies that wait for disk space, if there are any.
func (s *Set) listSpaceProblems(since time.Time) []protocol.Problem {
	waitingBytes := s.prefix.Table.SumWaitingBytes()
	if waitingBytes == 0 {
		return nil
	}
	var names []string
	for _, store := range s.ListMembers() {
		if store.IsWritable && store.AvailableBytes < waitingBytes {
			names = append(names, store.Name)
		}
	}
	return []protocol.Problem{{Party: protocol.PartyCluster, Time: since, Message: fmt.Sprintf(
		"%s of copies wait for disk space, since the stores %v keep the rest of theirs for new ledgers; add a store, or enlarge those disks",
		humanize.IBytes(uint64(waitingBytes)), names)}}
}

// CheckWritable returns an error unless replicaCount stores other than excludedName accept new segments.
func (s *Set) CheckWritable(replicaCount int, excludedName string) error {
	var writableCount int
	var others []string
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		switch store := s.members[name]; {
		case name == excludedName:
		case s.isWritable(store):
			writableCount++
		default:
			others = append(others, name)
		}
	}
	if writableCount >= replicaCount {
		return nil
	}
	return fmt.Errorf("%d stores are writable for %d replicas; %v are disconnected or draining, or their disks refuse writes",
		writableCount, replicaCount, others)
}
