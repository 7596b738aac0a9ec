package campaign

import "ledgersync/internal/sim/scenario"

// addFaultOfProcesses adds a fault afterMilliseconds after the previous one, or as the first during or after the sync.
func (d *drawer) addFaultOfProcesses(afterMilliseconds int, fault scenario.ProcessFault) {
	fault.Count = 1
	if len(d.ProcessFaults) == 0 {
		fault.AtProgress = choose(d, d.drawFloat(0.2, 0.9), 1)
	} else {
		fault.AfterMilliseconds = &afterMilliseconds
	}
	d.ProcessFaults = append(d.ProcessFaults, fault)
}

// drawCoordinatorQuorum lets the coordinators commit faster than the only store writes, and then lose their disks after its crash.
func (d *drawer) drawCoordinatorQuorum() {
	d.useHealthySources()
	d.Cluster.Coordinators = 3
	d.Cluster.Stores = 1
	slowMilliseconds := 1000 + d.IntN(3000)
	d.addFaultOfProcesses(0, scenario.ProcessFault{
		Action: scenario.ActionSlowDisk, Role: scenario.RoleStore, DelayMilliseconds: choose(d, 20, 100, 300),
		DurationMilliseconds: &slowMilliseconds,
	})
	d.addFaultOfProcesses(slowMilliseconds, scenario.ProcessFault{
		Action: scenario.ActionKill, Role: scenario.RoleStore, DurationMilliseconds: new(3000 + d.IntN(2000)),
	})
	d.addFaultOfProcesses(d.IntN(3000), scenario.ProcessFault{
		Action: scenario.ActionWipeDisk, Role: scenario.RoleCoordinator, Indexes: d.Perm(3), DurationMilliseconds: new(d.IntN(3000)),
	})
}

// drawOldDisks restarts the members on old disks. None has the newest watermark, except perhaps one store that starts late.
// The old disks and store_names may lack that store, or it may never return.
func (d *drawer) drawOldDisks() {
	d.useHealthySources()
	d.Cluster.Stores = choose(d, 1, 2, 3, 3, 4)
	restoredCount, afterMilliseconds := d.Cluster.Stores, 0
	if d.Cluster.Stores >= 3 && d.drawChance(0.8) {
		restoredCount--
		late := scenario.ProcessFault{Action: scenario.ActionKill, Role: scenario.RoleStore, Indexes: []int{restoredCount}}
		isAdded := d.drawChance(0.5)
		if isAdded {
			d.addFaultOfProcesses(0, scenario.ProcessFault{Action: scenario.ActionAddStore, Role: late.Role, Indexes: late.Indexes})
			afterMilliseconds = 2000 + d.IntN(3000)
		}
		if isAdded || d.drawChance(0.5) {
			late.DurationMilliseconds = new(2000 + d.IntN(8000))
		}
		d.addFaultOfProcesses(afterMilliseconds, late)
	}
	d.addFaultOfProcesses(0, scenario.ProcessFault{
		Action: scenario.ActionRestoreOldDisk, Role: scenario.RoleStore, Indexes: d.Perm(restoredCount), DurationMilliseconds: new(d.IntN(2000)),
	})
	d.addFaultOfProcesses(0, scenario.ProcessFault{
		Action: choose(d, scenario.ActionRestoreOldDisk, scenario.ActionRestoreOldDisk, scenario.ActionWipeDisk), Role: scenario.RoleCoordinator,
		Indexes: d.Perm(d.Cluster.Coordinators), DurationMilliseconds: new(d.IntN(2000)),
	})
}

// drawReplacedHosts gives the names of some stores, which may be a majority of the voters, to empty disks at other addresses.
func (d *drawer) drawReplacedHosts() {
	d.useHealthySources()
	d.Cluster.Stores = choose(d, 3, 3, 4, 5)
	d.addFaultOfProcesses(0, scenario.ProcessFault{
		Action: scenario.ActionReplaceHost, Role: scenario.RoleStore, Indexes: d.Perm(d.Cluster.Stores)[:2+d.IntN(d.Cluster.Stores-2)],
		DurationMilliseconds: new(d.IntN(4000)),
	})
}
