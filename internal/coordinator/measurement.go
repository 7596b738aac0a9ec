package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgersync/internal/coordinator/condition"
	"ledgersync/internal/coordinator/progress"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// updateCondition derives the state, and measures the progress at intervals.
func (l *leader) updateCondition(now time.Time) {
	c, workers := &l.condition, l.workers
	input := condition.Input{
		Settings: &l.nodeSettings, Reported: l.reported.Ledger, Target: l.getTarget(),
		VerifiedCheckpoint: workers.VerifiedCheckpoint, Blocks: workers.Scheduler.ListBlocks(),
		IsTipKnown: l.network == nil || l.tip.DescribeDoubt(now) == "", IsScheduling: workers.IsScheduling,
		IsRepairing: len(l.prefix.ListUnavailableRanges(l.reported.Ledger, 1)) > 0, HasOnlyBackups: l.distribution.HasOnlyBackups(),
		HasNetwork: l.network != nil,
	}
	input.HasWholeCheckpoints = !engine.ComputesState(l.identity.Engine)
	input.AwaitsSource = l.awaitsCloneSources(now)
	input.HasBlocks = workers.Scheduler.HasBlocks()
	input.Blocks = append(l.prefix.ListBlocks(), input.Blocks...)
	input.MayLackIndex = l.stores.MayLackIndex(l.record.Settings.Replicas)
	input.IsUnproven = l.prefix.IsUnproven(l.reported.Ledger)
	search := l.identityFailure
	if search.Block != nil {
		input.Blocks = []scheduler.BlockedRange{*search.Block}
		input.VerifiedCheckpoint = search.Block.File.VerifiedCheckpoint
		input.AwaitsSource = false
	}
	previous := c.State
	c.Update(now, &input)
	if c.State != previous || l.progress.IsDue(now) {
		c.HasWork = l.hasWork(now)
		isAtEnd := c.State == protocol.StateSynced || c.State == protocol.StateHalted
		workers.ReleaseWorkers(isAtEnd && !c.HasWork)
		l.updateAbsences(now)
		if l.isReportable && l.isWorking {
			l.updateDerivedProblems(now, l.nodeSettings.Mirrors)
		}
		l.measureProgress(now, l.getTarget())
	}
	if l.isReportable {
		l.timeline.AddSample(l.sampleProgress(now))
	}
}

// hasWork returns condition.Tracker.HasWork.
func (l *leader) hasWork(now time.Time) bool {
	if l.identityFailure.Block != nil {
		return false
	}
	return !l.workers.IsScheduling || l.workers.Scheduler.HasWork(now)
}

func (l *leader) measureProgress(now time.Time, target chain.Sequence) {
	m, workers := &l.progress, l.workers
	m.MeasureRates(now, &l.sourceUse, &l.waits, workers.ClonedBytes)
	m.LedgersCommitted, m.Fraction = workers.Scheduler.MeasureCommitted(target)
	if !workers.IsScheduling {
		m.Fraction = cmp.Or(l.summary.restored.CommittedFraction, m.Fraction) // The survey has yet to weigh the ledgers.
		return
	}
	current := l.takeMeasurement(now, target)
	if len(current.Remaining.Chunks) > 0 && !l.isSizingInput && len(l.options.CloneSources) == 0 { // a clone should leave the mirrors alone
		l.isSizingInput = true
		l.background.Go(func() { l.inputEstimate.Store(l.survey.MeasureInput(l.ctx)) })
	}
	m.Update(current)
	if !current.HasWork || workers.CountConnected() == 0 {
		return
	}
	m.Limit = l.waits.FindLimit(l.options.ReadThrough && !l.sourceUse.IsFetchedByStores(now))
	// Behind a halt or an outage of the mirrors, the sync ends only after a repair.
	if len(l.condition.DueBlocks) == 0 && !current.IsOutage {
		m.UpdateForecast(l.isCompetingForInput())
	}
}

// isCompetingForInput reports whether chunks need only the files that Survey.MeasureInput sizes, and share the mirrors'
// bandwidth. A configured cap gives each worker its own part of that.
func (l *leader) isCompetingForInput() bool {
	return engine.ComputesState(l.identity.Engine) && len(l.nodeSettings.MetaSources) == 0 &&
		!slices.ContainsFunc(l.nodeSettings.Mirrors, func(config protocol.MirrorConfig) bool { return config.MaxMbitPerSecond > 0 })
}

func (l *leader) takeMeasurement(now time.Time, target chain.Sequence) *progress.Measurement {
	current := &progress.Measurement{
		Time: now, Estimate: l.inputEstimate.Load(), Ledgers: float64(l.progress.LedgersCommitted),
		InventoryCount: l.stores.InventoryCount, MirrorBytes: l.sourceUse.SumBytes() + l.workers.ClonedBytes,
		HasWork: l.condition.HasWork, IsOutage: l.findMirrorOutage(now, l.nodeSettings.Mirrors) != nil,
	}
	estimate := *cmp.Or(current.Estimate, &l.workers.Estimate)
	current.Remaining = progress.Backlog{
		Backlog: l.workers.Scheduler.MeasureBacklog(now, estimate, target), ComputeShare: l.waits.GetComputeShare(),
	}
	current.Work = estimate.GetWorkThrough(target) - current.Remaining.Work
	return current
}

// getCommittedFraction is countCommitted for the share of the work.
// A new leader has the watermark before it has measured the stores' inventories.
func (l *leader) getCommittedFraction(target chain.Sequence) float64 {
	if restored := l.summary.restored.CommittedFraction; restored > 0 && !l.workers.IsScheduling {
		return restored
	}
	if !l.prefix.IsAvailable() {
		return l.progress.Fraction
	}
	estimate := &l.workers.Estimate
	return max(l.progress.Fraction, estimate.GetWorkThrough(min(l.reported.Ledger, target))/max(estimate.GetWorkThrough(target), 1))
}

// countCommitted returns the committed ledgers. They are measured at intervals, in which the watermark may pass them.
func (l *leader) countCommitted() uint64 {
	if !l.prefix.IsAvailable() {
		return l.progress.LedgersCommitted
	}
	return max(l.progress.LedgersCommitted, uint64(l.reported.Ledger))
}

func (l *leader) sampleProgress(now time.Time) protocol.TimelineSample {
	return protocol.TimelineSample{
		Time: now, Watermark: l.reported.Ledger, Target: l.getTarget(), LedgersCommitted: l.countCommitted(),
		LedgersPerSecond: l.progress.LedgersPerSecond,
	}
}

func (l *leader) getTimeline(ctx context.Context, _ *protocol.Empty) (*protocol.Timeline, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &protocol.Timeline{Samples: l.timeline.ListSamples(l.sampleProgress(time.Now()))}, nil
}
