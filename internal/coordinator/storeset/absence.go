package storeset

import (
	"cmp"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/timers"
)

const (
	// By default a store may be away for as long as a copy of its data would take, within these bounds.
	// A restart then never costs more than it saves.
	minStoreTimeout    = time.Minute
	maxStoreTimeout    = time.Hour
	copyBytesPerSecond = 100e6
)

// updateAbsence marks store as overdue or lost if it stays away.
func (s *Set) updateAbsence(now time.Time, store *member, configuredTimeout time.Duration) {
	if store.Condition == inventory.Absent && now.Sub(store.absentSince) > timers.AbsenceDelay {
		s.prefix.Table.MarkOverdue(store.Store)
	}
	if store.Condition == inventory.Connected || store.Condition == inventory.Lost {
		return
	}
	timeout := cmp.Or(configuredTimeout, s.getDefaultTimeout(store))
	// However long a store has been away, it may have returned together with this leader.
	if now.Sub(s.startTime) <= min(timeout, timers.FailoverDelay) {
		return
	}
	since := store.absentSince
	if session := s.getSession(store.Name); session.canSendInventory() && session.startTime.After(since) {
		since = session.startTime // Its inventory may take as long again.
	} else if s.record.FindStore(store.Name).IsReplaced {
		timeout = 0 // An earlier leader has restored its copies.
	}
	if now.Sub(since) > timeout {
		s.prefix.Table.SetCondition(store.Store, inventory.Lost)
		s.outputs.Logger.Warn("store is lost; its segments are copied or replayed", "store", store.Name, "timeout", timeout)
	}
}

func (s *Set) getDefaultTimeout(store *member) time.Duration {
	storedBytes := store.StoredBytes
	if store.Condition == inventory.Unknown {
		for _, other := range s.members {
			storedBytes = max(storedBytes, other.StoredBytes)
		}
	}
	return min(max(time.Duration(float64(storedBytes)/copyBytesPerSecond)*time.Second, minStoreTimeout), maxStoreTimeout)
}

// PlanAbsences returns the changes of protocol.StoreMember.AbsentSince by name. An absence
// is recorded before the leader can resign over it, which takes timers.FailoverDelay.
func (s *Set) PlanAbsences(now time.Time) (changes map[string]int64) {
	changes = map[string]int64{}
	for _, recorded := range s.record.Stores {
		store := s.members[recorded.Name]
		var absentSince int64
		switch {
		case store == nil, store.Condition == inventory.Connected:
		case now.Sub(store.absentSince) < timers.FailoverDelay/2:
			continue
		default:
			absentSince = store.absentSince.Unix()
		}
		if absentSince != recorded.AbsentSince {
			changes[recorded.Name] = absentSince
		}
	}
	return changes
}

// CountAwaited returns the number of members that have no session, and whose store_timeout has not ended.
func (s *Set) CountAwaited() (count int) {
	for name, store := range s.members {
		if s.getSession(name) == nil && store.Condition != inventory.Lost {
			count++
		}
	}
	return count
}
