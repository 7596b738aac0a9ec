// Package campaign draws random scenarios from seeds and runs many scenarios in parallel.
package campaign

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// drawer builds one scenario.
type drawer struct {
	*rand.Rand
	scenario.Scenario
	// maxProgress is the progress that the sync is certain to reach.
	maxProgress float64
}

// DrawScenario returns the scenario of seed. Its faults are within the limits of
// docs/guarantees.md, and every file but those of no_good_copy has a good copy.
func DrawScenario(seed uint32) *scenario.Scenario {
	d := newDrawer("seed-"+strconv.FormatUint(uint64(seed), 10), seed, 0x6c65646765727379)
	d.drawMixedFaults()
	return &d.Scenario
}

func (d *drawer) drawMixedFaults() {
	if d.drawChance(0.12) {
		d.drawHalt()
	}
	d.drawProcessFaults()
	d.drawQueries()
	// These come last, so that the rest of a seed's scenario does not depend on them.
	d.drawLake()
	d.drawRemoteLevel()
}

// choose returns one of choices. A value that is listed twice is drawn twice as often.
func choose[T any](d *drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawer) drawChance(probability float64) bool { return d.Float64() < probability }

// drawFloat returns a multiple of 0.01 from low to high.
func (d *drawer) drawFloat(low, high float64) float64 {
	first, last := int(math.Round(100*low)), int(math.Round(100*high))
	return float64(first+d.IntN(last-first+1)) / 100
}

func (d *drawer) drawChain(seed int64) {
	d.Chain = scenario.Chain{
		Seed: seed, Ledgers: chain.Sequence(2500 + d.IntN(3500)), Accounts: choose(d, 200, 2000), Zipf: 1.1, FailedTxFraction: d.drawFloat(0, 0.3),
		Load: []scenario.LoadPoint{{0, d.drawFloat(0, 1)}, {d.drawFloat(0.2, 0.8), d.drawFloat(0.2, 3)}, {1, d.drawFloat(0.2, 3)}},
	}
	if seed%2 == 1 { // drawn without the generator, so that the rest of a seed's scenario does not depend on it
		d.Chain.Mix, d.Chain.Upgrades = scenario.MixPublic, scenario.PublicUpgrades
	}
	if d.drawChance(0.3) {
		d.Chain.Ledgers = d.Chain.Ledgers.LastCheckpoint()
	}
	if d.drawChance(0.75) {
		d.Live = &scenario.Live{CloseIntervalMilliseconds: choose(d, 50, 100, 200, 500)}
	}
	d.Trust = choose(d, scenario.TrustCheckpoints, scenario.TrustCheckpoints, scenario.TrustOneHash, scenario.TrustNetwork)
}

func (d *drawer) drawCluster() {
	d.Cluster = scenario.Cluster{
		Coordinators: choose(d, 1, 3, 3), Stores: choose(d, 1, 2, 3, 3, 3, 4), Workers: 2 + d.IntN(4),
		Engine:         choose(d, engine.NameReplay, engine.NameReplay, engine.NameReplay, engine.NameReplay, engine.NameNone),
		SegmentLedgers: choose(d, 64, 128, 256, 256), StoreTimeoutMilliseconds: choose(d, 0, 6000),
	}
	// The emulated replay time makes the sync long enough for faults to hit it, without using the CPU.
	d.Cluster.EmulatedReplayMillisecondsPerLedger = math.Round(d.drawFloat(5, 10)*1e4*float64(d.Cluster.Workers)/float64(d.Chain.Ledgers)) / 10
	if d.Cluster.Engine == engine.NameNone && d.Live != nil {
		d.Live.CloseIntervalMilliseconds = min(d.Live.CloseIntervalMilliseconds, 100) // the run waits for a live checkpoint
	}
}

// drawMirrors gives one mirror only faults that a retry overcomes.
func (d *drawer) drawMirrors() {
	d.Mirrors = make([]scenario.Mirror, 1+d.IntN(4))
	completeIndex, forkFrom := d.IntN(len(d.Mirrors)), d.drawFloat(0.1, 0.9)
	for index := range d.Mirrors {
		mirror := &d.Mirrors[index]
		mirror.LatencyMilliseconds, mirror.Faults = choose(d, 0.0, 0, 5, 30), map[scenario.FaultKind]float64{}
		for range d.IntN(3) {
			mirror.Faults[choose(d, scenario.RequestFaults...)] = d.drawFloat(0.01, 0.03)
		}
		for range d.IntN(4) {
			if kind := choose(d, scenario.PermanentFaults...); index != completeIndex || kind.IsHarmless() {
				mirror.Faults[kind] = d.drawFloat(0.01, 0.15)
			}
		}
		switch variant := d.IntN(12); {
		case variant == 0:
			mirror.MaxConcurrentRequests, mirror.OmitRetryAfter = 4, d.drawChance(0.5)
		case variant == 1:
			mirror.RootState = choose(d, scenario.RootStateFrozen, scenario.RootStateAlternating)
		case variant == 2:
			mirror.Outages = []scenario.Outage{{DurationMilliseconds: 500 + d.IntN(2500)}}
		case index == completeIndex:
		case variant <= 4:
			mirror.ForkFrom = &forkFrom
		case variant == 5:
			mirror.LagCheckpoints = 1 + d.IntN(20)
		}
	}
}

func (d *drawer) drawQueries() {
	d.Queries = &scenario.Queries{PerSecond: choose(d, 30.0, 60, 120), Zipf: 1.2}
}

// drawLake makes execution fail at some ledgers, which are then closed from the mirrors' lakes.
// A scenario that must halt has none, since a lake would supply the ledgers of the bad file.
func (d *drawer) drawLake() {
	if d.Cluster.Engine == engine.NameReplay && d.NoGoodCopy == nil && d.drawChance(0.3) {
		d.Lake = &scenario.Lake{LedgersPerBatch: choose(d, 1, 10, 64, 64)}
		d.Cluster.EngineFailureFraction = choose(d, 0.002, 0.02, 0.2, 1)
	}
}

func (d *drawer) drawHalt() {
	file := scenario.NoGoodCopy{Category: choose(d, scenario.CategoryTransactions, scenario.CategoryLedger), At: d.drawFloat(0.05, 0.85)}
	d.maxProgress = 0.6
	if file.Category == scenario.CategoryLedger && d.Trust != scenario.TrustCheckpoints {
		file.At, d.maxProgress = d.drawFloat(0.05, 0.3), 0.2 // nothing below the file is anchored
	}
	if d.HasNetwork() { // The network would supply the ledgers that it retains.
		file.At = min(file.At, math.Floor(100*(1-float64(network.DefaultRetentionLedgers+1)/float64(d.Chain.Ledgers)))/100)
	}
	d.NoGoodCopy, d.Expected.Outcome = []scenario.NoGoodCopy{file}, scenario.OutcomeHalted
}

// drawProcessFaults loses the disks of either the coordinators or the stores, since the watermark must survive on one side.
func (d *drawer) drawProcessFaults() {
	roles := []string{scenario.RoleWorker, scenario.RoleCoordinator, scenario.RoleCoordinator, scenario.RoleStore, scenario.RoleStore, scenario.RoleAll}
	if d.Live != nil && d.NoGoodCopy == nil && d.Cluster.Engine == engine.NameReplay { // otherwise there may be no follower
		roles = append(roles, scenario.RoleFollower)
	}
	diskRole := choose(d, scenario.RoleCoordinator, scenario.RoleStore)
	for range 2 + d.IntN(5) {
		fault := d.drawTemporaryFault(roles)
		if (fault.Role == diskRole || fault.Role == scenario.RoleWorker) && d.drawChance(0.5) {
			fault.Action = choose(d, scenario.ActionWipeDisk, scenario.ActionRestoreOldDisk)
		}
		if fault.Action == scenario.ActionPartition {
			fault.Direction = choose(d, scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound)
		}
		if d.drawChance(0.3) {
			fault.Count += d.IntN(d.Cluster.CountProcesses(fault.Role))
		}
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
	slices.SortStableFunc(d.ProcessFaults, func(a, b scenario.ProcessFault) int { return cmp.Compare(a.AtProgress, b.AtProgress) })
	d.drawStage()
	d.drawPermanentFault()
	d.drawFileFault()
}

func (d *drawer) drawTemporaryFault(roles []string) scenario.ProcessFault {
	return scenario.ProcessFault{
		AtProgress: d.drawFloat(0.05, d.maxProgress), Role: choose(d, roles...), Count: 1,
		Action:               choose(d, scenario.ActionKill, scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition),
		DurationMilliseconds: new(choose(d, 0, 300, 1000, 2500, 5000, 8000)),
	}
}

// drawStage delays the first fault, before which no other can finish the sync, or the last one.
func (d *drawer) drawStage() {
	first, last := &d.ProcessFaults[0], &d.ProcessFaults[len(d.ProcessFaults)-1]
	if d.drawChance(0.4) && first.AtProgress <= d.maxProgress/2 && first.Role != scenario.RoleFollower {
		first.Stage = choose(d, scenario.StageUpload, scenario.StageCommit)
		for index := range d.ProcessFaults[1:] {
			later := &d.ProcessFaults[1+index]
			later.AtProgress = max(later.AtProgress, math.Round(100*first.AtProgress+40*d.maxProgress)/100)
		}
	}
	if d.drawChance(0.25) && d.NoGoodCopy == nil {
		last.Stage = scenario.StageHandOff
	}
}

// listFaults returns the faults that hit processes of role.
func (d *drawer) listFaults(role string) []*scenario.ProcessFault {
	var faults []*scenario.ProcessFault
	for index := range d.ProcessFaults {
		if fault := &d.ProcessFaults[index]; fault.Role == role || fault.Role == scenario.RoleAll {
			faults = append(faults, fault)
		}
	}
	return faults
}

// drawPermanentFault lets one of at least three processes stay away, if no other fault hits its role.
func (d *drawer) drawPermanentFault() {
	for _, role := range []string{scenario.RoleWorker, scenario.RoleCoordinator, scenario.RoleStore} {
		if faults := d.listFaults(role); d.drawChance(0.4) && len(faults) == 1 && faults[0].Role == role && d.Cluster.CountProcesses(role) >= 3 {
			faults[0].Count, faults[0].DurationMilliseconds = 1, nil
		}
	}
}

// drawFileFault damages a file of a store only if no other fault erases that store's record of errors.
func (d *drawer) drawFileFault() {
	fault := scenario.ProcessFault{
		AtProgress: d.drawFloat(0.05, d.maxProgress), Action: choose(d, scenario.ActionFlipBit, scenario.ActionDeleteFile),
		Role: scenario.RoleStore, Count: 1, File: scenario.FileSegment,
	}
	if len(d.listFaults(scenario.RoleStore)) > 0 || d.NoGoodCopy != nil {
		fault.Role, fault.File = scenario.RoleWorker, scenario.FileCache
	}
	if d.drawChance(0.2) && fault.Role == scenario.RoleWorker && d.Cluster.Engine == engine.NameReplay || fault.Role == scenario.RoleStore && d.drawChance(0.6) {
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
}
