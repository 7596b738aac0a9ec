package campaign

import (
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/store/reader"
)

// drawShardFaults hits the stores of a synced node that is large enough for index shards, while they build them and afterwards.
// A drain changes every slice, or leaves too few stores for shards.
func (d *drawer) drawShardFaults() {
	d.useHealthySources()
	d.useThreeZones(reader.MinShardedStores + d.IntN(2))
	d.Cluster.Zones = choose(d, 0, 3)
	d.Cluster.SegmentLedgers = 64
	d.Cluster.StoreTimeoutMilliseconds = choose(d, 3000, 10_000)
	drainedIndex, count := d.Cluster.Stores-1, 4+d.IntN(4)
	drainPosition := d.IntN(count + count/2)
	endsShards := d.Cluster.Stores == reader.MinShardedStores
	for position := range count {
		fault := scenario.ProcessFault{
			Role: scenario.RoleStore, Indexes: []int{d.IntN(drainedIndex)}, DurationMilliseconds: new(choose(d, 0, 1000, 6000)),
			Action: choose(d, scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition, scenario.ActionWipeDisk,
				scenario.ActionRestoreOldDisk, scenario.ActionFlipBit, scenario.ActionFlipBit, scenario.ActionDeleteFile),
		}
		afterMilliseconds := choose(d, 300, 1000, 2500, 5000)
		switch {
		case position == drainPosition:
			fault = scenario.ProcessFault{Role: scenario.RoleStore, Indexes: []int{drainedIndex}, Action: scenario.ActionDrain}
		case fault.Action != scenario.ActionFlipBit && fault.Action != scenario.ActionDeleteFile:
		case position == 0, endsShards && position > drainPosition: // There is no shard to damage.
			fault.Action = scenario.ActionKill
		default:
			afterMilliseconds = 3000
			fault.File = scenario.FileShard
			fault.DurationMilliseconds = nil
		}
		d.addFaultAfterSync(afterMilliseconds, fault)
	}
}
