package placement

import (
	"fmt"
	"maps"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// ListZones judges the loss of each zone. confinedCounts is that of inventory.Placement.
func ListZones(status *protocol.Status, voterZones []string, confinedCounts map[string]int) []protocol.ZoneStatus {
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
		isActive := isMember && !store.Draining
		refusesWrites := store.DiskFull || store.DiskBlocked
		count(writableCounts, store.Zone, isActive && !refusesWrites)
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
