package campaign

import (
	"math"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
)

// drawRemoteLevel leaves the deep levels to the stores, so that the faults of stores also hit lookups.
func (d *drawer) drawRemoteLevel() {
	if d.Cluster.Engine != engine.NameReplay || !d.drawChance(0.62) {
		return
	}
	d.setRemoteLevel()
	if d.NoGoodCopy != nil {
		return
	}
	// Only the store's present process can report the damage.
	if !slices.ContainsFunc(d.listFaults(scenario.RoleStore), func(fault *scenario.ProcessFault) bool {
		return fault.Action != scenario.ActionPause && fault.Action != scenario.ActionPartition
	}) {
		d.ProcessFaults = append(d.ProcessFaults, scenario.ProcessFault{
			AtProgress: d.drawFloat(0.05, 0.4), Action: scenario.ActionFlipBit, Role: scenario.RoleStore, Count: 1, File: scenario.FileCache,
		})
	}
	file := scenario.NoGoodCopy{Category: choose(d, scenario.CategoryDeepState, scenario.CategoryDeepBucket), At: d.drawFloat(0.3, 0.8)}
	if d.drawChance(0.6) && d.GetNoGoodCopyCheckpoint(file) <= d.Chain.Ledgers {
		d.NoGoodCopy = []scenario.NoGoodCopy{file}
	}
}

func (d *drawer) setRemoteLevel() {
	d.Cluster.RemoteLevel = bucketlist.MinDeepLevel
	// Protocol 12 then starts at a sixth of the chain, and a longer chain still has a deep merge with shadows.
	upgrades := d.Chain.Upgrades
	d.Chain.Upgrades = nil
	for _, upgrade := range upgrades {
		d.Chain.Upgrades = append(d.Chain.Upgrades, scenario.Upgrade{math.Round(300*upgrade[0]) / 1000, upgrade[1]})
	}
}
