package coordinator

import (
	"slices"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
)

// addCloneStatus completes status while a clone runs.
func (l *leader) addCloneStatus(status *protocol.Status) {
	c, planner := &l.clone, l.prefix.clones
	running := planner.ListRunning()
	for index := range status.Workers {
		worker := &status.Workers[index]
		for _, ledgers := range running[worker.Name] {
			worker.Leases = append(worker.Leases, protocol.LeaseStatus{Kind: protocol.LeaseClone, Range: ledgers, Replayed: ledgers.First - 1, Uploaded: ledgers.First - 1})
		}
	}
	if !c.isActive || status.State == protocol.StateSynced {
		return
	}
	status.Clone = &protocol.CloneStatus{
		SourceLedger: planner.GetEnd(), SourceSyncing: c.isFollowing, BytesPerSecond: l.progress.CloneBytesPerSecond,
	}
	for _, url := range l.options.CloneSources {
		if source, err := clonesource.Open(url); err == nil && !slices.Contains(status.Clone.Sources, source.String()) { // The monitor has reported an error.
			status.Clone.Sources = append(status.Clone.Sources, source.String())
		}
	}
	if planner.HasFound() {
		status.Clone.Sources = append(status.Clone.Sources, cloning.FoundSourceName)
	}
	if status.Progress.Limit == protocol.LimitMirrors || c.isFollowing && len(running) == 0 {
		status.Progress.Limit = protocol.LimitCloneSource
	}
}
