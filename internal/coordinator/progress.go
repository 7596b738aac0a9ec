package coordinator

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// progressInterval is how often the progress is measured.
const progressInterval = 4 * tickInterval

// maxMeasurementGap is the time between two measurements above which the process counts as paused.
const maxMeasurementGap = 5 * progressInterval

// progressMeter derives the rate and the time left from measurements of the sync. The zero value has measured nothing.
type progressMeter struct {
	protocol.Progress
	measureTime time.Time
	// rateTime is when the byte rates were updated. The next update waits for nextRateTime.
	rateTime, nextRateTime time.Time
	history                progressHistory
	previous               *measurement
	// inputEstimate is set in background, once isSizingInput is true, if the mirrors state their sizes.
	inputEstimate atomic.Pointer[scheduler.Estimate]
	isSizingInput bool
}

// measurement is the state of the sync at one time.
type measurement struct {
	time time.Time
	// estimate gives the unit of work, or is nil for that of the scheduler.
	estimate *scheduler.Estimate
	// work is committed or replayed.
	ledgers, work float64
	remaining     backlog
	chunkStarts   map[chain.Sequence]bool
	// The stores' inventories add work that was committed earlier.
	inventoryCount    int
	mirrorBytes       uint64
	hasWork, isOutage bool
}

func (m *progressMeter) isDue(now time.Time) bool { return now.Sub(m.measureTime) >= progressInterval }

// measureRates updates the byte rates. What was fetched during a pause of this process, or between two leaderships,
// is reported only afterwards. So such a gap and the following rateWindow are one interval.
func (l *leader) measureRates(now time.Time) {
	m := &l.progress
	gap := now.Sub(m.measureTime)
	if gap <= 0 {
		return
	}
	l.limit.decay(gap)
	isNewNode := m.measureTime.IsZero() && l.mirrorUse.sumBytes() == 0
	if gap > maxMeasurementGap && !isNewNode && m.rateTime.Equal(m.measureTime) {
		m.nextRateTime = now.Add(rateWindow)
	}
	if m.measureTime = now; now.Before(m.nextRateTime) {
		return
	}
	elapsed := now.Sub(m.rateTime)
	l.mirrorUse.updateRates(elapsed)
	l.measureClone(elapsed)
	m.rateTime = now
}

func (l *leader) measureProgress(now time.Time, target chain.Sequence) {
	m, workers := &l.progress, l.workers
	l.measureRates(now)
	m.LedgersCommitted, m.Fraction = workers.scheduler.MeasureCommitted(target)
	if !workers.isScheduling {
		m.Fraction = cmp.Or(l.summary.restored.CommittedFraction, m.Fraction) // The survey has yet to weigh the ledgers.
		return
	}
	current := l.takeMeasurement(now, target)
	if len(current.remaining.Chunks) > 0 && !m.isSizingInput && len(l.options.CloneSources) == 0 { // a clone should leave the mirrors alone
		m.isSizingInput = true
		l.background.Go(func() { m.inputEstimate.Store(l.survey.measureInput(l.ctx)) })
	}
	m.addMeasurement(current)
	m.LedgersPerSecond, m.SecondsLeft, m.Limit = m.history.getLedgerRate(), 0, ""
	if !current.hasWork || len(workers.sessions) == 0 {
		return
	}
	m.Limit = l.limit.findLimit(l.options.ReadThrough && !l.mirrorUse.isFetchedByStores(now))
	// Behind a halt or an outage of the mirrors, the sync ends only after a repair.
	if len(l.condition.dueBlocks) == 0 && !current.isOutage {
		if m.Limit == protocol.LimitMirrors && current.estimate != nil && l.isCompetingForInput() {
			current.remaining.sharedBytes = current.remaining.Work * bytesPerWork
		}
		m.SecondsLeft = m.history.forecastSeconds(current.remaining)
	}
}

// isCompetingForInput reports whether chunks need only the files that measureInput sizes, and share the mirrors'
// bandwidth. A configured cap gives each worker its own part of that.
func (l *leader) isCompetingForInput() bool {
	return engine.ComputesState(l.identity.Engine) && len(l.nodeSettings.MetaSources) == 0 &&
		!slices.ContainsFunc(l.nodeSettings.Mirrors, func(config protocol.MirrorConfig) bool { return config.MaxMbitPerSecond > 0 })
}

func (l *leader) takeMeasurement(now time.Time, target chain.Sequence) *measurement {
	current := &measurement{
		time: now, estimate: l.progress.inputEstimate.Load(), ledgers: float64(l.progress.LedgersCommitted), chunkStarts: map[chain.Sequence]bool{},
		inventoryCount: l.stores.inventoryCount, mirrorBytes: l.mirrorUse.sumBytes() + l.workers.clonedBytes,
		hasWork: l.condition.hasWork, isOutage: l.findMirrorOutage(now, l.nodeSettings.Mirrors) != nil,
	}
	estimate := *cmp.Or(current.estimate, &l.workers.estimate)
	current.remaining = backlog{Backlog: l.workers.scheduler.MeasureBacklog(now, estimate, target), computeShare: l.limit.getComputeShare()}
	current.work = estimate.GetWorkThrough(target) - current.remaining.Work
	for _, chunk := range current.remaining.Chunks {
		current.chunkStarts[chunk.First] = true
	}
	return current
}

func (m *progressMeter) addMeasurement(current *measurement) {
	previous := m.previous
	m.previous = current
	if previous == nil || current.estimate != previous.estimate || current.hasWork && !previous.hasWork {
		m.history = progressHistory{total: progressSum{chunkCount: float64(len(current.chunkStarts))}}
		return
	}
	step := progressSum{seconds: current.time.Sub(previous.time).Seconds(), mirrorBytes: float64(current.mirrorBytes - previous.mirrorBytes)}
	if current.inventoryCount == previous.inventoryCount {
		step.ledgers, step.work = current.ledgers-previous.ledgers, current.work-previous.work
	}
	for _, chunk := range current.remaining.Chunks {
		if chunk.IsLoading {
			step.loadSeconds += step.seconds
		} else {
			step.replaySeconds += step.seconds
		}
	}
	for start := range current.chunkStarts {
		if !previous.chunkStarts[start] {
			step.chunkCount++
		}
	}
	m.history.addStep(step, step.work > 0 || step.mirrorBytes > 0 && !current.isOutage || !current.hasWork)
}

// getCommittedFraction is countCommitted for the share of the work. A new leader has the watermark before it has measured the stores' inventories.
func (l *leader) getCommittedFraction(target chain.Sequence) float64 {
	if restored := l.summary.restored.CommittedFraction; restored > 0 && !l.workers.isScheduling {
		return restored
	}
	if !l.prefix.unavailable.IsEmpty() {
		return l.progress.Fraction
	}
	estimate := &l.workers.estimate
	return max(l.progress.Fraction, estimate.GetWorkThrough(min(l.reported.Ledger, target))/max(estimate.GetWorkThrough(target), 1))
}
