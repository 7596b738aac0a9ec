// Package replicaset selects the members that get a copy of the receipts and anchors, and builds their commands. It does no I/O.
package replicaset

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Set is the sessions that keep the members' replicas equal to the leader's source.
type Set struct {
	Source *replication.Source
	// stores and coordinators hold the sessions by name.
	stores, coordinators map[string]*Session
	// CoordinatorNames and Zones are those of replication.Summary.
	CoordinatorNames, Zones map[string]string
	// failures holds the errors of the coordinators' disks by name. A store reports its own.
	failures map[string]protocol.Problem
	// WakeOwn is notified when the leader's own replica has something to write.
	WakeOwn wait.Signal
	// ChangeTime is when a member last connected or disconnected, or voters last changed.
	ChangeTime time.Time
	voters     []string
}

// New returns a set without sessions.
func New(source *replication.Source) *Set {
	return &Set{
		Source: source, stores: map[string]*Session{}, coordinators: map[string]*Session{},
		CoordinatorNames: map[string]string{}, Zones: map[string]string{},
		failures: map[string]protocol.Problem{}, WakeOwn: wait.NewSignal(),
	}
}

// selectReceivers takes stores from each zone in turn. Within a zone it prefers those with a working disk, and then those with
// the most receipts, so that a new leader continues the lists of the last one.
func (s *Set) selectReceivers() {
	type candidate struct {
		*Session
		rank int // within the zone
	}
	var candidates []candidate
	zoneCounts := map[string]int{}
	for _, session := range slices.SortedFunc(maps.Values(s.stores), compareReceivers) {
		candidates = append(candidates, candidate{session, zoneCounts[session.Zone]})
		zoneCounts[session.Zone]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for index, selected := range candidates {
		selected.peer.IsReceiver = index < session.ReceiverStoreCount
	}
}

func compareReceivers(a, b *Session) int {
	return cmp.Or(
		cmp.Compare(a.peer.GetFailure(), b.peer.GetFailure()), // "" is the lowest
		cmp.Compare(b.peer.GetReceiptCount(), a.peer.GetReceiptCount()), cmp.Compare(a.hello.Name, b.hello.Name),
	)
}

// UpdateFailure sets the error of the disk of the coordinator name, which is empty if that works.
func (s *Set) UpdateFailure(name, failure string) {
	if failure == "" {
		delete(s.failures, name)
		return
	}
	s.failures[name] = protocol.Problem{
		Party: protocol.PartyLocalDisk, Source: name, Time: cmp.Or(s.failures[name].Time, time.Now()),
		Message: fmt.Sprintf("coordinator %s cannot write its copy of the receipts and anchors; free or repair its disk: %s", name, failure),
	}
}

// HasFailure reports whether the disk of the coordinator name has an error.
func (s *Set) HasFailure(name string) bool {
	_, hasFailure := s.failures[name]
	return hasFailure
}

// ListProblems returns the errors of the coordinators' disks.
func (s *Set) ListProblems() (problems []protocol.Problem) {
	for _, name := range slices.Sorted(maps.Keys(s.failures)) {
		problems = append(problems, s.failures[name])
	}
	return problems
}

// WakeSessions sends a change of the source at once, instead of with the next heartbeat.
func (s *Set) WakeSessions() {
	s.WakeOwn.Notify()
	for _, sessions := range []map[string]*Session{s.stores, s.coordinators} {
		for _, session := range sessions {
			if session.peer.IsReceiver {
				session.Wake.Notify()
			}
		}
	}
}

// AddAnchors sends anchors to the coordinators.
func (s *Set) AddAnchors(anchors []chain.Anchor) {
	if len(anchors) > 0 {
		s.Source.AddAnchors(anchors)
		s.WakeSessions()
	}
}

// IsSettled reports whether a new leader has fetched what the members hold beyond its own replica, or has waited for long enough.
func (s *Set) IsSettled(age time.Duration, storeCount int, hasSummary bool) bool {
	if age >= timers.AbsenceDelay {
		return true
	}
	for _, sessions := range []map[string]*Session{s.stores, s.coordinators} {
		for _, session := range sessions {
			if session.peer.HasMore() {
				return false
			}
		}
	}
	if len(s.stores) >= storeCount {
		return true
	}
	// A leader with an empty disk needs one other replica.
	hasReplica := hasSummary || len(s.stores) > 0
	return age > timers.StoreGrace && hasReplica
}

// SetVoters records a change of the voters. A returning member may get a vote before it has a session.
func (s *Set) SetVoters(now time.Time, voters []string) {
	if !slices.Equal(s.voters, voters) {
		s.voters = voters
		s.ChangeTime = now
	}
}

// ListCoordinators yields the address and the status of each other coordinator that is connected.
func (s *Set) ListCoordinators() iter.Seq2[string, protocol.CoordinatorStatus] {
	return func(yield func(string, protocol.CoordinatorStatus) bool) {
		for name, peer := range s.coordinators {
			if !yield(peer.hello.Address, protocol.CoordinatorStatus{Name: name, Zone: peer.Zone, Version: peer.Build, Connected: true}) {
				return
			}
		}
	}
}
