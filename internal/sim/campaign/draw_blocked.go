package campaign

import "ledgersync/internal/sim/scenario"

// drawBlockedProcess blocks the disk or the log of a running process for longer than a node may trust its tip.
// The watermark may stand meanwhile, so the scenario bounds neither lag nor availability.
func (d *drawer) drawBlockedProcess() {
	d.useHealthySources()
	d.Live.CloseIntervalMilliseconds = choose(d, 250, 500, 1000)
	d.Cluster.Stores = choose(d, 1, 1, 2, 3)
	d.Cluster.EmulatedReplayMillisecondsPerLedger /= 4 // Most faults hit the synced node.
	blocked := scenario.ProcessFault{
		AtProgress: choose(d, d.drawFloat(0.05, 1), 1, 1, 1), Count: 1, DurationMilliseconds: new(18_000 + d.IntN(10_000)),
		Action: choose(d, scenario.ActionBlockDisk, scenario.ActionBlockLog),
		Role:   choose(d, scenario.RoleStore, scenario.RoleStore, scenario.RoleCoordinator, scenario.RoleCoordinator, scenario.RoleFollower),
	}
	d.ProcessFaults = []scenario.ProcessFault{blocked}
	if blocked.Action == scenario.ActionBlockDisk {
		return
	}
	// A healthy process rarely logs. The leader logs the loss of a worker under its lock, and the others log the loss of the leader.
	restart := scenario.ProcessFault{
		AfterMilliseconds: new(d.IntN(2000)), Action: scenario.ActionKill, Role: scenario.RoleCoordinator, Count: 1,
		DurationMilliseconds: new(choose(d, 0, 1000)),
	}
	if blocked.Role == scenario.RoleCoordinator {
		restart.Role = scenario.RoleWorker
	}
	d.ProcessFaults = append(d.ProcessFaults, restart)
}
