package campaign

import "ledgersync/internal/sim/scenario"

// drawZoneFaults kills, pauses or cuts off one to three zones in turn, during the sync or after it. The last may never return.
func (d *drawer) drawZoneFaults() {
	d.useHealthySources()
	d.Cluster.Zones = 3
	d.Cluster.Coordinators = 3
	d.Cluster.Stores = choose(d, 3, 4, 6, 6, 7)
	d.Cluster.Workers = 3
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
