package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
)

// measureClone moves the rate toward that of the last elapsed.
func (l *leader) measureClone(elapsed time.Duration) {
	c, totalBytes := &l.clone, l.workers.clonedBytes
	weight := min(1, elapsed.Seconds()/rateWindow.Seconds())
	if c.measuredBytes == 0 {
		weight = 1
	}
	c.bytesPerSecond += (float64(totalBytes-c.measuredBytes)/elapsed.Seconds() - c.bytesPerSecond) * weight
	c.measuredBytes = totalBytes
}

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
	status.Clone = &protocol.CloneStatus{SourceLedger: planner.GetEnd(), SourceSyncing: c.isFollowing, BytesPerSecond: c.bytesPerSecond}
	for _, url := range l.options.CloneSources {
		if source, err := clonesource.Open(url); err == nil && !slices.Contains(status.Clone.Sources, source.String()) { // The monitor has reported an error.
			status.Clone.Sources = append(status.Clone.Sources, source.String())
		}
	}
	if planner.HasFound() {
		status.Clone.Sources = append(status.Clone.Sources, cloning.FoundSourceName)
	}
	if progress := &status.Progress; progress.Limit == protocol.LimitMirrors || c.isFollowing && len(running) == 0 {
		progress.Limit = protocol.LimitCloneSource
	}
}

// findMirrorOutage is mirrorUse.findOutage, unless the only mirrors are the clone sources, whose failures have their own errors.
func (l *leader) findMirrorOutage(now time.Time, mirrors []protocol.MirrorConfig) *protocol.Problem {
	outage := l.mirrorUse.findOutage(now, mirrors)
	if outage != nil && !slices.ContainsFunc(mirrors, func(config protocol.MirrorConfig) bool { return !config.IsCloneSource }) {
		if l.clone.isActive {
			return nil
		}
		outage.Party, outage.Message = protocol.PartyCloneSource, "no clone source supplies the next ledgers, and there is no --mirror to replay them from. The sync resumes by itself"
	}
	return outage
}
