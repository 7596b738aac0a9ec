package coordinator

import (
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/wire/protocol"
)

func decodeGroups(record *protocol.Record) (groups []placement.Group) {
	for _, recorded := range record.Groups {
		group := placement.Group{Weight: recorded.Weight}
		for _, index := range recorded.Stores {
			group.Names = append(group.Names, record.Stores[index].Name)
		}
		groups = append(groups, group)
	}
	return groups
}

// planGroupChange returns the table's home groups for the record, once after each change, and otherwise nil.
// It waits until they have been stable for failoverDelay, since stores come and go together.
func (s *storeSet) planGroupChange(now time.Time) (recorded []protocol.RecordedGroup) {
	groups := s.prefix.table.GetHomeGroups()
	if !reflect.DeepEqual(groups, s.homeGroups) {
		s.homeGroups = groups
		s.groupChangeTime = now
	}
	if s.groupChangeTime.IsZero() || now.Sub(s.groupChangeTime) < timers.FailoverDelay {
		return nil
	}
	s.groupChangeTime = time.Time{}
	for _, group := range groups {
		encoded := protocol.RecordedGroup{Weight: group.Weight}
		for _, name := range group.Names {
			encoded.Stores = append(encoded.Stores, slices.IndexFunc(s.record.Stores, func(s protocol.StoreMember) bool { return s.Name == name }))
		}
		recorded = append(recorded, encoded)
	}
	return recorded
}

// planReplacements returns the changes of protocol.StoreMember.IsReplaced by name.
func (s *storeSet) planReplacements() (changes map[string]bool) {
	changes = map[string]bool{}
	for _, recorded := range s.record.Stores {
		store := s.members[recorded.Name]
		switch {
		case store == nil:
		case recorded.IsReplaced && store.Condition == inventory.Connected:
			changes[recorded.Name] = false
		case !recorded.IsReplaced && store.Condition == inventory.Lost && s.prefix.isFullyReplicated():
			changes[recorded.Name] = true
		}
	}
	return changes
}

// isFullyReplicated reports whether connected stores have all replicas of every stitched ledger.
func (p *prefix) isFullyReplicated() bool { return p.replicatedLedger >= p.getStitchedLedger() }

// setVoters records a change of the voters. A returning member may get a vote before it has a session.
func (s *replicaSet) setVoters(now time.Time, voters []string) {
	if !slices.Equal(s.voters, voters) {
		s.voters = voters
		s.changeTime = now
	}
}

// addZoneStatus sets the fields Zones and Placement of status from its stores and coordinators.
func (l *leader) addZoneStatus(status *protocol.Status, voterZones []string) {
	counts := l.prefix.table.CountPlacement()
	status.Placement = protocol.PlacementStatus{
		Groups: len(l.prefix.table.GetHomeGroups()), SegmentsMisplaced: counts.MisplacedCount, SegmentsSharingZone: counts.SharingZoneCount,
	}
	status.Zones = placement.ListZones(status, voterZones, counts.ConfinedCounts)
	// A listed voter may be the process that has just been restarted, and a change of the voters needs the previous ones too.
	l.replicas.setVoters(time.Now(), status.Voters)
	if time.Since(l.replicas.changeTime) < timers.FailoverDelay {
		for index := range status.Zones {
			zone := &status.Zones[index]
			zone.Risks = append(zone.Risks, "the members or the voters have just changed, and the votes may still move")
			zone.SurvivesLoss = false
		}
	}
}
