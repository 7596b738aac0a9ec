package campaign

import (
	"slices"

	"ledgersync/internal/sim/scenario"
)

// drawZoneFaults kills, pauses or cuts off one to three zones in turn, during the sync or after it. The last may never return.
func (d *drawer) drawZoneFaults() {
	d.useHealthySources()
	d.useThreeZones(choose(d, 3, 4, 6, 6, 7))
	d.Cluster.StoreTimeoutMilliseconds = choose(d, 3000, 10_000)
	d.Expected.MaxUnavailableMilliseconds = new(maxFailoverMilliseconds)
	atProgress := 0.0
	for range 1 + d.IntN(3) {
		atProgress = choose(d, d.drawFloat(max(atProgress, 0.1), 1), d.drawFloat(max(atProgress, 0.1), 1), 1)
		d.ProcessFaults = append(d.ProcessFaults, scenario.ProcessFault{
			AtProgress: atProgress, Role: scenario.RoleZone, Count: 1, DurationMilliseconds: new(choose(d, 0, 1000, 8000, 15_000)),
			Action: choose(d, scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition),
		})
	}
	if d.drawChance(0.5) {
		d.ProcessFaults[len(d.ProcessFaults)-1].DurationMilliseconds = nil
	}
	if d.drawChance(0.3) {
		d.setRemoteLevel()
	}
}

// useThreeZones selects a cluster that survives the loss of any zone.
func (d *drawer) useThreeZones(storeCount int) {
	d.Cluster.Zones = 3
	d.Cluster.Coordinators = 3
	d.Cluster.Stores = storeCount
	d.Cluster.Workers = 3
}

// addFaultAfterSync adds fault afterMilliseconds after the previous one, or as the first once the node is synced.
func (d *drawer) addFaultAfterSync(afterMilliseconds int, fault scenario.ProcessFault) {
	fault.Count = 1
	if len(d.ProcessFaults) == 0 {
		fault.AtProgress = 1
	} else {
		fault.AfterMilliseconds = &afterMilliseconds
	}
	d.ProcessFaults = append(d.ProcessFaults, fault)
}

// drawZoneSeries freezes or cuts off each zone, a few seconds after the previous one has returned with its delayed messages.
func (d *drawer) drawZoneSeries() {
	d.useHealthySources()
	d.useThreeZones(choose(d, 3, 6, 6, 9))
	d.Expected.MaxUnavailableMilliseconds = new(maxFailoverMilliseconds)
	duration := 0
	for _, zone := range d.Perm(d.Cluster.Zones) {
		afterMilliseconds := duration + choose(d, 2000, 3000, 5000)
		duration = choose(d, 3000, 6000, 10_000)
		d.addFaultAfterSync(afterMilliseconds, scenario.ProcessFault{
			Role: scenario.RoleZone, Indexes: []int{zone}, DurationMilliseconds: new(duration),
			Action: choose(d, scenario.ActionPause, scenario.ActionPartition),
		})
	}
}

// drawZoneAbsence restarts all other members, some on old or empty disks, around the time at which they give up an absent zone.
// That zone returns during the cold start, or never.
func (d *drawer) drawZoneAbsence() {
	const earliestMilliseconds, latestMilliseconds = 28_000, 42_000
	d.useHealthySources()
	d.useThreeZones(choose(d, 3, 6, 6))
	d.Live.CloseIntervalMilliseconds = 1000
	d.Cluster.StoreTimeoutMilliseconds = 3000
	zone, restartMilliseconds := d.IntN(d.Cluster.Zones), latestMilliseconds
	absence := scenario.ProcessFault{
		Role: scenario.RoleZone, Indexes: []int{zone}, Action: choose(d, scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition),
	}
	if d.drawChance(0.7) {
		restartMilliseconds = earliestMilliseconds + d.IntN(latestMilliseconds-earliestMilliseconds)
		absence.DurationMilliseconds = new(restartMilliseconds - 1500 + d.IntN(6000))
	}
	d.addFaultAfterSync(0, absence)
	listOthers := func(count int) []int {
		return slices.DeleteFunc(d.Perm(count), func(index int) bool { return index%d.Cluster.Zones == zone })
	}
	restart := func(afterMilliseconds int, role string, indexes []int, actions ...string) {
		d.addFaultAfterSync(afterMilliseconds, scenario.ProcessFault{
			Role: role, Indexes: indexes, Action: choose(d, actions...), DurationMilliseconds: new(d.IntN(4000)),
		})
	}
	stores, anyActions := listOthers(d.Cluster.Stores), []string{scenario.ActionKill, scenario.ActionWipeDisk, scenario.ActionRestoreOldDisk}
	restart(restartMilliseconds, scenario.RoleStore, stores[:1], anyActions...)
	// A voter's disk may be the only one with the last entry beside the raft leader's, so the others first get time to write it.
	restart(200, scenario.RoleStore, stores[1:], scenario.ActionKill)
	restart(0, scenario.RoleCoordinator, listOthers(d.Cluster.Coordinators), anyActions...)
}
