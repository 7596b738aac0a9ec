package campaign

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// sharedChainCount is how many chains the simulated scenarios share, so that generating them costs nothing in a long campaign.
const sharedChainCount = 16

// simulatedDrawers holds the kinds whose faults need the simulator.
var simulatedDrawers = map[string]func(*drawer){
	"members":      (*drawer).drawMemberFaults,
	"blocked":      (*drawer).drawBlockedProcess,
	"drain":        (*drawer).drawDrain,
	"lost-member":  (*drawer).drawLostMember,
	"rollback":     (*drawer).drawRollback,
	"lag":          (*drawer).drawLagFault,
	"availability": (*drawer).drawBoundedFaults,
	"foreign-disk": (*drawer).drawForeignDisk,
	KindObjects:    (*drawer).drawObjectFaults,
	"shards":       (*drawer).drawShardFaults,
	"zone-series":  (*drawer).drawZoneSeries,
	"zone-absence": (*drawer).drawZoneAbsence,
	"only-store":   (*drawer).drawCoordinatorQuorum,
	"old-disks":    (*drawer).drawOldDisks,
	"new-hosts":    (*drawer).drawReplacedHosts,
}

// ListSimulatedKinds returns the kinds that DrawSimulatedScenario accepts.
func ListSimulatedKinds() []string {
	return append(ListKinds(), slices.Sorted(maps.Keys(simulatedDrawers))...)
}

// DrawSimulatedScenario is DrawScenarioOfKind for the simulator. The chain is shorter and is shared with
// other seeds, faults hit any process and not only the first, and some are those that only the simulator has.
func DrawSimulatedScenario(kind string, seed uint32) (*scenario.Scenario, error) {
	drawers := map[string]func(*drawer){KindMixed: (*drawer).drawMixedFaults}
	maps.Copy(drawers, faultDrawers)
	maps.Copy(drawers, simulatedDrawers)
	drawFaults := drawers[kind]
	if drawFaults == nil {
		return nil, fmt.Errorf("kind %.60q is unknown, expected one of %q", kind, ListSimulatedKinds())
	}
	d := newDrawer(fmt.Sprintf("%s-%d", kind, seed), seed, xxhash.Sum64String("simulated "+kind))
	d.shrink()
	drawFaults(d)
	d.varyFaults()
	d.drawUnwritableEmptyDisk()
	for index := range d.Mirrors { // A mirror that lags by the whole chain would lack its root state file.
		d.Mirrors[index].LagCheckpoints = min(d.Mirrors[index].LagCheckpoints, d.Chain.Ledgers.LastCheckpoint().CheckpointIndex())
	}
	d.Queries = &scenario.Queries{PerSecond: choose(d, 10.0, 20), Zipf: 1.2}
	return &d.Scenario, nil
}

// shrink replaces the chain by a shared one, and keeps the virtual duration of the sync.
func (d *drawer) shrink() {
	index := 1 + d.IntN(sharedChainCount)
	shared := &drawer{Rand: rand.New(rand.NewPCG(uint64(index), 0))}
	shared.drawChain(int64(index))
	shared.Chain.Accounts = 100
	shared.Chain.Ledgers = chain.Sequence(600 + shared.IntN(600))
	for pointIndex := range shared.Chain.Load {
		shared.Chain.Load[pointIndex][1] /= 4
	}
	if index%3 == 0 {
		shared.Chain.Ledgers = shared.Chain.Ledgers.LastCheckpoint()
	}
	scale := float64(d.Chain.Ledgers) / float64(shared.Chain.Ledgers)
	if d.Cluster.Engine == engine.NameNone {
		scale = 1 // Its live chain is fast, and a chunk must end before the next checkpoint closes.
	}
	d.Cluster.EmulatedReplayMillisecondsPerLedger = math.Round(d.Cluster.EmulatedReplayMillisecondsPerLedger * scale)
	d.Chain = shared.Chain
	d.Seed = d.Int64N(1 << 40)
	d.Cluster.SegmentLedgers = choose(d, 64, 64, 128)
	if d.Live != nil && d.Cluster.Engine != engine.NameNone {
		d.Live.CloseIntervalMilliseconds = choose(d, 250, 500, 1000)
	}
	for index := range d.Mirrors {
		if mirror := &d.Mirrors[index]; mirror.ForkFrom != nil {
			mirror.ForkFrom = new(math.Floor(2**mirror.ForkFrom)/2 + 0.25) // Two forks of each chain suffice.
		}
	}
}

// varyFaults makes some kills silent, and moves temporary faults of one store from the first store to any.
func (d *drawer) varyFaults() {
	hasLastingFault := slices.ContainsFunc(
		d.ProcessFaults,
		func(fault scenario.ProcessFault) bool { return fault.DurationMilliseconds == nil },
	)
	for index := range d.ProcessFaults {
		fault := &d.ProcessFaults[index]
		if fault.Action == scenario.ActionKill && d.drawChance(0.4) {
			fault.Action = scenario.ActionCutPower
		}
		if fault.Role == scenario.RoleStore && fault.Indexes == nil && fault.Stage == "" && !hasLastingFault {
			fault.Indexes = d.Perm(d.Cluster.Stores)[:fault.Count]
		}
	}
}

// drawUnwritableEmptyDisk may let a store's writes fail from its start on an empty disk, so that it cannot store its identity.
func (d *drawer) drawUnwritableEmptyDisk() {
	index := slices.IndexFunc(d.ProcessFaults, func(fault scenario.ProcessFault) bool {
		return fault.Action == scenario.ActionFailWrites && fault.Role == scenario.RoleStore && fault.DurationMilliseconds == nil
	})
	if index < 0 || !d.drawChance(0.3) {
		return
	}
	failure := &d.ProcessFaults[index]
	failure.Indexes = []int{d.IntN(d.Cluster.Stores)}
	wipe := *failure
	wipe.Action = scenario.ActionWipeDisk
	wipe.DurationMilliseconds = new(300)
	failure.AtProgress = 0
	failure.AfterMilliseconds = new(0)
	d.ProcessFaults = slices.Insert(d.ProcessFaults, index, wipe)
}

// useHealthySources leaves the cluster as the only cause of a failure, and keeps the watermark moving.
func (d *drawer) useHealthySources() {
	d.Mirrors = []scenario.Mirror{{}}
	d.Cluster.Engine = engine.NameReplay
	d.Cluster.Workers = 2
	d.Live = &scenario.Live{CloseIntervalMilliseconds: choose(d, 250, 500)}
}

// drawMemberFault returns a temporary fault of one store or coordinator that loses no disk.
func (d *drawer) drawMemberFault() scenario.ProcessFault {
	fault := d.drawTemporaryFault([]string{scenario.RoleStore, scenario.RoleStore, scenario.RoleCoordinator})
	fault.Indexes = []int{d.IntN(d.Cluster.CountProcesses(fault.Role))}
	if fault.Action == scenario.ActionPartition {
		fault.Direction = choose(d, scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound)
	}
	return fault
}

// drawMemberFaults hits stores and coordinators in quick succession, so that faults meet elections and recoveries.
// At most one of them loses its disk, since the watermark must survive on another.
func (d *drawer) drawMemberFaults() {
	d.useHealthySources()
	d.Cluster.Stores = choose(d, 1, 2, 3, 3, 3, 4, 5)
	count := 4 + d.IntN(9)
	diskLossIndex := d.IntN(count + count/3)
	for index := range count {
		fault := d.drawMemberFault()
		switch variant := d.IntN(16); {
		case index == diskLossIndex && variant <= 3:
			fault.Action = choose(d, scenario.ActionFlipBit, scenario.ActionDeleteFile)
			fault.File = choose(d, scenario.FileIdentity, scenario.FileRecord)
			fault.DurationMilliseconds = new(1 + *fault.DurationMilliseconds)
			fault.Direction = ""
		case index == diskLossIndex:
			fault.Action = choose(d, scenario.ActionWipeDisk, scenario.ActionRestoreOldDisk, scenario.ActionRestoreOldDisk)
			fault.Direction = ""
		case variant <= 3:
			fault.Action = choose(d, scenario.ActionDelay, scenario.ActionSlowDisk)
			fault.DelayMilliseconds = choose(d, 20, 200, 1000, 4000)
			fault.Direction = ""
		case variant == 4:
			fault.Action = scenario.ActionResetConnections
			fault.Direction = ""
		case variant == 5:
			fault.Indexes = d.Perm(d.Cluster.CountProcesses(fault.Role))
		}
		if index > 0 {
			fault.AtProgress = 0
			fault.AfterMilliseconds = new(d.IntN(choose(d, 1, 100, 1000, 3000, 5000)))
		}
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
}

// drawDrain drains and stops a store, during or before the faults of drawMemberFaults.
func (d *drawer) drawDrain() {
	d.drawMemberFaults()
	d.Cluster.Stores = max(d.Cluster.Stores+1, 3)
	drain := scenario.ProcessFault{
		AtProgress: d.drawFloat(0.05, 1), Action: scenario.ActionDrain, Role: scenario.RoleStore, Count: 1, Indexes: []int{d.Cluster.Stores - 1},
	}
	d.ProcessFaults[0].AtProgress = drain.AtProgress
	if d.drawChance(0.5) {
		d.ProcessFaults[0].AtProgress = 0
		d.ProcessFaults[0].AfterMilliseconds = new(d.IntN(1000))
	}
	d.ProcessFaults = slices.Insert(d.ProcessFaults, 0, drain)
}

// drawLostMember kills one member permanently, among faults of the others that are close in time and mostly keep their memory.
// The node must then go on without an operator, unless a majority of the voters has restarted.
func (d *drawer) drawLostMember() {
	d.useHealthySources()
	d.Cluster.Stores = choose(d, 3, 3, 3, 4, 5)
	lost := scenario.ProcessFault{Action: choose(d, scenario.ActionKill, scenario.ActionCutPower), Role: scenario.RoleStore, Count: 1}
	if d.Cluster.Coordinators > 1 && d.drawChance(0.2) {
		lost.Role = scenario.RoleCoordinator
	}
	lost.Indexes = []int{d.IntN(d.Cluster.CountProcesses(lost.Role))}
	mayRestart := d.drawChance(0.3)
	for count := 2 + d.IntN(6); len(d.ProcessFaults) < count; {
		fault := d.drawMemberFault()
		if fault.Role == lost.Role && fault.Indexes[0] == lost.Indexes[0] || fault.IsKilling() && !mayRestart {
			continue
		}
		fault.DurationMilliseconds = new(d.IntN(choose(d, 1500, 1500, 4000)))
		if d.drawChance(0.2) {
			fault.Action = scenario.ActionResetConnections
			fault.Direction = ""
		}
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
	d.ProcessFaults = slices.Insert(d.ProcessFaults, 1+d.IntN(len(d.ProcessFaults)), lost)
	for index := 1; index < len(d.ProcessFaults); index++ {
		d.ProcessFaults[index].AtProgress = 0
		d.ProcessFaults[index].AfterMilliseconds = new(d.IntN(choose(d, 1, 300, 1500, 1500)))
	}
}

// drawRollback leaves the newest watermark only on members that are down, while the others run on old or empty disks.
func (d *drawer) drawRollback() {
	// The last store to go down has this long to write what the others have committed.
	const writeMilliseconds = 200
	d.useHealthySources()
	d.Cluster.Stores = 3
	stores, coordinators := d.Perm(d.Cluster.Stores), d.Perm(d.Cluster.Coordinators)
	add := func(afterMilliseconds int, action, role string, indexes []int, durationMilliseconds int) {
		if len(indexes) > 0 {
			d.ProcessFaults = append(d.ProcessFaults, scenario.ProcessFault{
				AfterMilliseconds:    &afterMilliseconds,
				Action:               action,
				Role:                 role,
				Count:                1,
				Indexes:              indexes,
				DurationMilliseconds: &durationMilliseconds,
			})
		}
	}
	// One store, and perhaps a coordinator, miss the progress of the others.
	lagMilliseconds, staleCount := 2000+d.IntN(4000), d.IntN(min(2, len(coordinators)))
	staleAction := choose(d, scenario.ActionPause, scenario.ActionPartition, scenario.ActionKill)
	staleMilliseconds := lagMilliseconds + writeMilliseconds + d.IntN(2000)
	add(0, staleAction, scenario.RoleStore, stores[:1], staleMilliseconds)
	add(0, staleAction, scenario.RoleCoordinator, coordinators[:staleCount], staleMilliseconds)
	d.ProcessFaults[0].AtProgress = choose(d, d.drawFloat(0.3, 0.9), 1)
	d.ProcessFaults[0].AfterMilliseconds = nil

	keptIndex := staleCount + 1 + d.IntN(len(coordinators)-staleCount)
	lossActions := []string{scenario.ActionRestoreOldDisk, scenario.ActionRestoreOldDisk, scenario.ActionWipeDisk}
	add(lagMilliseconds, choose(d, lossActions...), scenario.RoleStore, stores[1:2], 2*writeMilliseconds)
	add(0, choose(d, lossActions...), scenario.RoleCoordinator, coordinators[staleCount:keptIndex], 2*writeMilliseconds)

	absenceAction, absenceMilliseconds := choose(d, scenario.ActionKill, scenario.ActionPause), 5000+d.IntN(5000)
	add(writeMilliseconds, absenceAction, scenario.RoleStore, stores[2:], absenceMilliseconds)
	add(0, absenceAction, scenario.RoleCoordinator, coordinators[keptIndex:], absenceMilliseconds)
}

// maxFailoverMilliseconds is how long queries may fail after the fault of one member of a redundant cluster.
const maxFailoverMilliseconds = 5000

// drawBoundedFaults hits one member at a time, and bounds how long the other stores may fail queries.
func (d *drawer) drawBoundedFaults() {
	const faultMilliseconds, recoveryMilliseconds = 7000, 6000
	d.useHealthySources()
	d.Cluster.Coordinators = 3
	d.Cluster.Stores = choose(d, 3, 3, 4, 5)
	d.Expected.MaxUnavailableMilliseconds = new(maxFailoverMilliseconds)
	first, second := d.drawMemberFault(), d.drawMemberFault()
	first.DurationMilliseconds = new(choose(d, 0, 1000, faultMilliseconds))
	second.AtProgress = 0
	second.AfterMilliseconds = new(*first.DurationMilliseconds + recoveryMilliseconds)
	second.DurationMilliseconds = new(faultMilliseconds)
	d.ProcessFaults = []scenario.ProcessFault{first, second}
}

// drawLagFault gives one process of a synced, redundant cluster a long fault, and bounds how far the watermark may fall behind.
func (d *drawer) drawLagFault() {
	const faultMilliseconds, maxLagMilliseconds = 35_000, 20_000
	d.useHealthySources()
	d.Cluster = scenario.Cluster{Coordinators: 3, Stores: choose(d, 3, 3, 4), Workers: 3, SegmentLedgers: d.Cluster.SegmentLedgers}
	d.Live.CloseIntervalMilliseconds = 1000
	d.Expected.MaxLagMilliseconds = new(maxLagMilliseconds)
	fault := choose(d,
		scenario.ProcessFault{Role: scenario.RoleStore, Action: scenario.ActionSlowDisk, DelayMilliseconds: 3500},
		scenario.ProcessFault{Role: scenario.RoleStore, Action: scenario.ActionFailWrites},
		scenario.ProcessFault{Role: scenario.RoleStore, Action: choose(d, scenario.ActionKill, scenario.ActionPause)},
		scenario.ProcessFault{Role: scenario.RoleStore, Action: scenario.ActionPartition},
		scenario.ProcessFault{Role: scenario.RoleCoordinator, Action: scenario.ActionPartition},
		scenario.ProcessFault{Role: scenario.RoleFollower, Action: choose(d, scenario.ActionPause, scenario.ActionPartition)},
	)
	if fault.Action == scenario.ActionPartition {
		fault.Direction = choose(d, scenario.DirectionInbound, scenario.DirectionOutbound, scenario.DirectionAccepted, scenario.DirectionDialed)
	}
	fault.AtProgress = 1
	fault.Count = 1
	fault.DurationMilliseconds = new(faultMilliseconds)
	d.ProcessFaults = []scenario.ProcessFault{fault}
}

// drawForeignDisk starts a member on the disk of another node, while other members may be down.
func (d *drawer) drawForeignDisk() {
	d.useHealthySources()
	for index := range 1 + d.IntN(3) {
		fault := d.drawMemberFault()
		if index > 0 {
			fault.AtProgress = 0
			fault.AfterMilliseconds = new(d.IntN(1000))
		}
		d.ProcessFaults = append(d.ProcessFaults, fault)
	}
	fault := &d.ProcessFaults[d.IntN(len(d.ProcessFaults))]
	fault.Action = scenario.ActionForeignDisk
	fault.Direction = ""
	fault.DurationMilliseconds = new(3000)
}
