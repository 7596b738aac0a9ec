package coordinator

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/placement"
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
	if s.groupChangeTime.IsZero() || now.Sub(s.groupChangeTime) < failoverDelay {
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
	status.Zones = listZones(status, voterZones, counts.ConfinedCounts)
	// A listed voter may be the process that has just been restarted, and a change of the voters needs the previous ones too.
	l.replicas.setVoters(time.Now(), status.Voters)
	if time.Since(l.replicas.changeTime) < failoverDelay {
		for index := range status.Zones {
			zone := &status.Zones[index]
			zone.Risks = append(zone.Risks, "the members or the voters have just changed, and the votes may still move")
			zone.SurvivesLoss = false
		}
	}
}

// listZones judges the loss of each zone. confinedCounts is that of inventory.Placement.
func listZones(status *protocol.Status, voterZones []string, confinedCounts map[string]int) []protocol.ZoneStatus {
	// Each map has the zones of absent members too. The members without a zone are under "", and are assumed to survive.
	storeCounts, coordinatorCounts, voterCounts := map[string]int{}, map[string]int{}, map[string]int{}
	writableCounts := map[string]int{}
	count := func(counts map[string]int, zone string, isCounted bool) {
		counts[zone] += 0
		if isCounted {
			counts[zone]++
		}
	}
	for _, store := range status.Stores {
		isMember := store.Connected && !store.Waiting
		count(storeCounts, store.Zone, isMember)
		count(writableCounts, store.Zone, isMember && !store.Draining && !store.DiskFull && !store.DiskBlocked)
	}
	for _, coordinator := range status.Coordinators {
		count(coordinatorCounts, coordinator.Zone, coordinator.Connected)
	}
	for _, zone := range voterZones {
		count(voterCounts, zone, true)
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(storeCounts)), maps.Keys(coordinatorCounts))
	slices.Sort(names)
	zones := []protocol.ZoneStatus{}
	for _, name := range slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" }) {
		risks := []string{}
		if 2*countOutside(voterCounts, name) <= len(voterZones) {
			risks = append(risks, fmt.Sprintf("it has %d of the %d voters", voterCounts[name], len(voterZones)))
		}
		if countOutside(coordinatorCounts, name) == 0 {
			risks = append(risks, "no coordinator is connected in another zone")
		}
		if confinedCounts[name] > 0 {
			risks = append(risks, fmt.Sprintf("%d segments have no connected copy in another zone", confinedCounts[name]))
		}
		if remainingCount := countOutside(writableCounts, name); remainingCount < status.Replicas {
			risks = append(risks, fmt.Sprintf("the other zones have %d writable stores for %d replicas", remainingCount, status.Replicas))
		}
		zones = append(zones, protocol.ZoneStatus{
			Name: name, Stores: storeCounts[name], Coordinators: coordinatorCounts[name], Voters: voterCounts[name],
			SurvivesLoss: len(risks) == 0, Risks: risks,
		})
	}
	return zones
}

func countOutside(counts map[string]int, excludedZone string) (sum int) {
	for zone, count := range counts {
		if zone != excludedZone {
			sum += count
		}
	}
	return sum
}
