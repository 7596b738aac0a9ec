package campaign

import (
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
)

// drawLastingFault gives one process of role a fault that never ends. Enough healthy processes remain to finish the sync.
func (d *drawer) drawLastingFault(action, role string) {
	switch role {
	case scenario.RoleCoordinator:
		d.Cluster.Coordinators = 3
	case scenario.RoleStore:
		d.Cluster.Stores = max(d.Cluster.Stores, 3)
	}
	d.ProcessFaults = []scenario.ProcessFault{{AtProgress: choose(d, 0, d.drawFloat(0.05, 0.3), d.drawFloat(0.3, 0.6)), Action: action, Role: role, Count: 1}}
	d.drawTemporaryFaults()
	d.drawLake()
	if d.Cluster.Engine == engine.NameReplay && d.drawChance(0.4) {
		d.setRemoteLevel()
	}
}

func (d *drawer) drawFailingWorker() {
	d.drawLastingFault(choose(d, scenario.ActionFailChunks, scenario.ActionFailChunks, scenario.ActionFailWrites, scenario.ActionPartition), scenario.RoleWorker)
	if fault := &d.ProcessFaults[0]; fault.Action == scenario.ActionPartition {
		fault.Direction = scenario.DirectionStores
	}
}

func (d *drawer) drawLastingPartition() {
	d.drawLastingFault(scenario.ActionPartition, choose(d, scenario.RoleWorker, scenario.RoleStore, scenario.RoleStore, scenario.RoleCoordinator, scenario.RoleCoordinator))
	fault := &d.ProcessFaults[0]
	if fault.Direction = choose(d, scenario.DirectionInbound, scenario.DirectionOutbound); fault.Role != scenario.RoleWorker && d.drawChance(0.6) {
		fault.Direction = choose(d, scenario.DirectionAccepted, scenario.DirectionDialed)
	}
}

// drawDegradedMirror adds a mirror that lags or throttles for the whole run, or limits the concurrency of every mirror.
func (d *drawer) drawDegradedMirror() {
	mirror := scenario.Mirror{OmitRetryAfter: d.drawChance(0.5)}
	switch d.IntN(8) {
	case 0, 1:
		mirror.LagCheckpoints = 1 + d.IntN(d.Chain.Ledgers.CheckpointIndex())
	case 2, 3:
		mirror.Faults = map[scenario.FaultKind]float64{choose(d, scenario.FaultHTTP429, scenario.FaultHTTP503): choose(d, 0.7, 1, 1)}
	case 4:
		mirror.Faults = map[scenario.FaultKind]float64{choose(d, scenario.FaultTrickle, scenario.FaultOneBytePerSecond): 1}
	case 5:
		mirror.MegabitsPerSecond = choose(d, 0.01, 0.1)
	case 6:
		mirror.LatencyMilliseconds = choose(d, 2000.0, 8000)
	default:
		mirror.MaxConcurrentRequests = 1 + d.IntN(2)
		for index := range d.Mirrors {
			d.Mirrors[index].MaxConcurrentRequests = mirror.MaxConcurrentRequests
		}
	}
	d.Mirrors = slices.Insert(d.Mirrors, choose(d, 0, len(d.Mirrors)), mirror)
	d.drawTemporaryFaults()
	d.drawLake()
}

// drawTemporaryFaults adds up to three faults that end and that lose no disk.
func (d *drawer) drawTemporaryFaults() {
	for range d.IntN(4) {
		d.ProcessFaults = append(d.ProcessFaults, d.drawTemporaryFault([]string{scenario.RoleWorker, scenario.RoleCoordinator, scenario.RoleCoordinator, scenario.RoleStore, scenario.RoleAll}))
	}
}
