package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/wire/protocol"
)

// member is a store of the cluster, connected or not.
type member struct {
	*inventory.Store
	session *storeSession
	// record is the last that the store has acknowledged as durable.
	record      protocol.Record
	absentSince time.Time

	freeBytes, storedBytes uint64
}

func (l *leader) addMember(now time.Time, address protocol.Member) *member {
	store := &member{Store: l.table.AddStore(address), absentSince: now}
	l.table.SetUsage(store.Store, slices.Contains(l.metadata.Draining, address.Name), false)
	l.stores[address.Name] = store
	return store
}

func (l *leader) listMembers() []protocol.Member {
	var members []protocol.Member
	for _, store := range l.stores {
		members = append(members, store.Member)
	}
	slices.SortFunc(members, func(a, b protocol.Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

func (l *leader) wakeStores() {
	for _, store := range l.stores {
		if store.session != nil {
			store.session.wake.Notify()
		}
	}
}

// updateMembers gives up on stores that stay away, and removes a drained one.
func (l *leader) updateMembers(now time.Time) {
	for name, store := range l.stores {
		if store.session == nil && store.Condition != inventory.Lost && now.Sub(store.absentSince) > l.options.StoreTimeout {
			l.table.SetCondition(store.Store, inventory.Lost)
			l.logger.Warn("store is lost; its segments are copied or replayed", "store", name, "timeout", l.options.StoreTimeout)
		}
		if store.Draining && l.isReady() && l.canRemove(store) {
			l.removeMember(store)
		}
	}
	if members := l.listMembers(); l.hasEpoch && !slices.Equal(members, l.metadata.Record.Members) {
		l.metadata.Record.Members = members
	}
}

// canRemove reports whether the other stores hold every segment, and a majority
// of them the reported watermark.
func (l *leader) canRemove(leaving *member) bool {
	currentCount := 0
	for _, store := range l.stores {
		if store != leaving && store.record.Epoch == l.metadata.Record.Epoch && store.record.Watermark.Ledger >= l.reported.Ledger {
			currentCount++
		}
	}
	return currentCount >= getMajority(len(l.stores)-1) && l.unavailable.IsEmpty() && l.table.IsDispensable(leaving.Store)
}

func (l *leader) removeMember(store *member) {
	l.table.RemoveStore(store.Store)
	delete(l.stores, store.Name)
	l.metadata.Draining = removeName(l.metadata.Draining, store.Name)
	l.metadata.Drained = addName(l.metadata.Drained, store.Name)
	if store.session != nil {
		store.session.member = nil
		store.session.wake.Notify()
	}
	l.logger.Info("store is drained and has left the cluster", "store", store.Name)
}

// executeRepairs sends the copies and deletions that the table plans.
func (l *leader) executeRepairs(now time.Time) {
	l.table.SetUploading(l.scheduler.ListUploads(now))
	for _, action := range l.table.Plan(now, l.metadata.Record.Watermark.Ledger) {
		store := l.stores[action.Store.Name]
		if store == nil || store.session == nil || store.Condition != inventory.Connected {
			continue
		}
		if pending := &store.session.pending; len(action.Sources) > 0 {
			pending.Copy = append(pending.Copy, protocol.CopyRequest{Range: action.Range, Sources: action.Sources})
		} else {
			pending.Delete = append(pending.Delete, action.Range)
		}
		store.session.wake.Notify()
	}
}

// listStoreProblems describes the stores that are away, and what that prevents.
func (l *leader) listStoreProblems(now time.Time) []protocol.Problem {
	var problems []protocol.Problem
	connectedCount := 0
	for _, address := range l.listMembers() {
		store := l.stores[address.Name]
		if store.session != nil {
			connectedCount++
			problems = append(problems, store.session.problems...)
			continue
		}
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: store.absentSince,
			Message: fmt.Sprintf("store %s at %s is not connected; restart it, replace it under the same name, or drain it", store.Name, store.Address),
		})
	}
	if required := max(l.options.Replicas, getMajority(len(l.stores))); connectedCount < required {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Time: now,
			Message: fmt.Sprintf("the watermark cannot advance: %d stores are connected, and %d are required", connectedCount, required),
		})
	}
	return problems
}

// addName and removeName return a new slice, as metadata requires.
func addName(names []string, name string) []string { return append(removeName(names, name), name) }

func removeName(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}
