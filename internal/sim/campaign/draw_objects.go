package campaign

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
)

// KindObjects costs several times as much as any other simulated kind, so a campaign draws it only on request.
const KindObjects = "objects"

// useChainWithObjects selects a chain whose deep buckets are objects of up to a megabyte. It is a function of the old one.
func (d *drawer) useChainWithObjects() {
	variant := d.Chain.Seed % 3
	d.Chain = scenario.Chain{Seed: 1 + variant, Ledgers: 3711, Accounts: 25_000, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 2.5}}}
	d.Cluster.Engine = engine.NameReplay
	d.Cluster.RemoteLevel = bucketlist.MinDeepLevel
	d.Cluster.ObjectThresholdBytes = choose(d, 32<<10, 256<<10)
	switch variant {
	case 1: // Every merge with shadows is stored.
		d.Chain.Upgrades = []scenario.Upgrade{{0, 11}, {0.3, 12}, {0.5, 19}}
	case 2:
		d.Chain.Mix = scenario.MixPublic
		d.Chain.ContractFraction = 0.1
		d.Chain.Upgrades = []scenario.Upgrade{{0, 19}, {0.6, 20}, {0.7, 23}, {0.9, 30}}
		d.Lake = &scenario.Lake{LedgersPerBatch: 64}
	}
}

// drawObjectFaults slows the links of some stores, so that objects are raced, and hits stores and workers while objects are in transfer.
func (d *drawer) drawObjectFaults() {
	d.useChainWithObjects()
	d.useThreeZones(choose(d, 4, 6, 6))
	d.Cluster.Workers = choose(d, 3, 5, 8)
	d.Cluster.SegmentLedgers = 256
	d.Cluster.EmulatedReplayMillisecondsPerLedger = choose(d, 3.0, 10, 20)
	d.Live = nil
	// On slow mirrors an object is begun before its load finds a wrong hash.
	megabitsPerSecond := choose(d, 0.0, 2, 4)
	d.Mirrors = []scenario.Mirror{
		{MegabitsPerSecond: megabitsPerSecond, Faults: map[scenario.FaultKind]float64{scenario.FaultTampered: 0.5}},
		{MegabitsPerSecond: megabitsPerSecond},
	}
	if d.drawChance(0.2) {
		d.Clone = &scenario.Clone{From: scenario.CloneFromNode, Stores: 1}
	}
	stores := d.Perm(d.Cluster.Stores)
	slowCount := 1 + d.IntN(len(stores)/2)
	d.ProcessFaults = []scenario.ProcessFault{{
		Action: scenario.ActionSlowLink, Role: scenario.RoleStore, Count: 1, Indexes: stores[:slowCount],
		BytesPerSecond: choose(d, 20_000, 30_000, 100_000), DurationMilliseconds: new(40_000),
	}}
	diskLossIndex := d.IntN(6)
	for index := range 2 + d.IntN(4) {
		fault := d.drawTemporaryFault([]string{scenario.RoleStore, scenario.RoleStore, scenario.RoleStore, scenario.RoleWorker})
		fault.AtProgress = 0
		fault.AfterMilliseconds = new(d.IntN(choose(d, 500, 2000, 6000)))
		if fault.Role == scenario.RoleStore {
			fault.Indexes = []int{choose(d, stores[slowCount:]...)}
		}
		if index == diskLossIndex {
			fault.Action = scenario.ActionWipeDisk
		}
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
}
