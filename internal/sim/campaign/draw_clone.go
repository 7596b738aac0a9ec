package campaign

import (
	"slices"

	"ledgersync/internal/sim/scenario"
)

// cloneMilliseconds is about how long the link takes for all segments, so that faults can hit the clone at any point.
const cloneMilliseconds = 8000

// drawClone makes the cluster take its history from the source from, under the process faults of KindMixed and faults of that source.
func (d *drawer) drawClone(from string) {
	d.Clone = &scenario.Clone{From: from, Stores: 1, OmitMirrors: d.drawChance(0.5)}
	if from == scenario.CloneFromNode {
		d.Clone.Stores += d.IntN(3)
	}
	if d.Clone.OmitMirrors {
		d.Chain.Ledgers, d.Live, d.Mirrors = d.Chain.Ledgers.LastCheckpoint(), nil, []scenario.Mirror{{}}
		d.Trust = choose(d, scenario.TrustOneHash, scenario.TrustOneHash, scenario.TrustCheckpoints)
	}
	d.drawProcessFaults()
	// A worker that only clones has no cache file to damage.
	d.ProcessFaults = slices.DeleteFunc(d.ProcessFaults, func(fault scenario.ProcessFault) bool { return fault.File == scenario.FileCache })
	first := &d.ProcessFaults[0]
	if d.drawChance(0.3) {
		first.AtProgress = 0
	}
	if from == scenario.CloneFromBackup {
		first.Stage = "" // A restore from a directory has no link to slow it, and may end before the stage is held.
	} else {
		d.Clone.SegmentDelayMilliseconds = cloneMilliseconds * d.Cluster.SegmentLedgers / int(d.Chain.Ledgers)
		d.drawLinkFaults()
		if d.Cluster.Stores >= 3 && len(d.listFaults(scenario.RoleStore)) == 0 {
			d.ProcessFaults = append(d.ProcessFaults, scenario.ProcessFault{AtProgress: d.drawFloat(0, 0.5), Action: scenario.ActionFailWrites, Role: scenario.RoleStore, Count: 1})
		}
	}
	if !d.Clone.OmitMirrors && d.drawChance(0.3) {
		d.Clone.Faults = append(d.Clone.Faults, scenario.SourceFault{Action: scenario.ActionDamage, At: d.drawFloat(0, 1)})
	}
}

// drawLinkFaults may add a temporary fault of the source or of the link to it.
func (d *drawer) drawLinkFaults() {
	fault := scenario.SourceFault{
		Action: choose(d, scenario.ActionPartition, scenario.ActionKill, scenario.ActionPause),
		At:     d.drawFloat(0.1, 0.9), DurationMilliseconds: new(choose(d, 1000, 2500, 5000)),
	}
	if d.Clone.From == scenario.CloneFromS3 {
		fault.Action, fault.At = choose(d, scenario.ActionPartition, scenario.ActionThrottle), choose(d, 0, fault.At, fault.At)
		if d.Clone.OmitMirrors && d.drawChance(0.5) { // With a mirror, the rest would be replayed after 10 s.
			fault.DurationMilliseconds = new(15000)
		}
	}
	if d.drawChance(0.6) {
		d.Clone.Faults = append(d.Clone.Faults, fault)
	}
}
