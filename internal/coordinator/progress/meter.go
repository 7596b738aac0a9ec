// Package progress derives the rate, the limit and the remaining time of a sync from measurements.
package progress

import (
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// progressInterval is how often the progress is measured.
const progressInterval = 4 * timers.TickInterval

// maxMeasurementGap is the time between two measurements above which the process counts as paused.
const maxMeasurementGap = 5 * progressInterval

// Meter derives the rate and the time left from measurements of the sync. The zero value has measured nothing.
type Meter struct {
	protocol.Progress
	measureTime time.Time
	// rateTime is when the byte rates were updated. The next update waits for nextRateTime.
	rateTime, nextRateTime time.Time
	history                progressHistory
	previous               *Measurement
	// CloneBytesPerSecond is smoothed, as of clonedBytes.
	CloneBytesPerSecond float64
	clonedBytes         uint64
}

// Measurement is the state of the sync at one time.
type Measurement struct {
	Time time.Time
	// Estimate gives the unit of work, or is nil for that of the scheduler.
	Estimate *scheduler.Estimate
	// Work is committed or replayed.
	Ledgers, Work float64
	Remaining     Backlog
	chunkStarts   map[chain.Sequence]bool
	// The stores' inventories add work that was committed earlier.
	InventoryCount    int
	MirrorBytes       uint64
	HasWork, IsOutage bool
}

// IsDue reports whether the next measurement should be taken.
func (m *Meter) IsDue(now time.Time) bool { return now.Sub(m.measureTime) >= progressInterval }

// MeasureRates updates the byte rates. What was fetched during a pause of this process, or between two leaderships,
// is reported only afterwards. So such a gap and the following timers.RateWindow are one interval.
func (m *Meter) MeasureRates(now time.Time, sources *sourceuse.Meter, waits *WaitMeter, clonedBytes uint64) {
	gap := now.Sub(m.measureTime)
	if gap <= 0 {
		return
	}
	waits.decay(gap)
	isNewNode := m.measureTime.IsZero() && sources.SumBytes() == 0
	if gap > maxMeasurementGap && !isNewNode && m.rateTime.Equal(m.measureTime) {
		m.nextRateTime = now.Add(timers.RateWindow)
	}
	m.measureTime = now
	if now.Before(m.nextRateTime) {
		return
	}
	elapsed := now.Sub(m.rateTime)
	sources.UpdateRates(elapsed)
	m.measureClone(elapsed, clonedBytes)
	m.rateTime = now
}

// Update adds current, and sets LedgersPerSecond. It clears SecondsLeft and Limit.
func (m *Meter) Update(current *Measurement) {
	current.chunkStarts = map[chain.Sequence]bool{}
	for _, chunk := range current.Remaining.Chunks {
		current.chunkStarts[chunk.First] = true
	}
	m.addMeasurement(current)
	m.LedgersPerSecond = m.history.getLedgerRate()
	m.SecondsLeft = 0
	m.Limit = ""
}

// UpdateForecast sets SecondsLeft from the last measurement and Limit.
// isCompetingForInput is true if the chunks need only the sized files, and share the mirrors' bandwidth.
func (m *Meter) UpdateForecast(isCompetingForInput bool) {
	remaining := m.previous.Remaining
	isSharingInput := m.Limit == protocol.LimitMirrors && isCompetingForInput
	if isSharingInput && m.previous.Estimate != nil {
		remaining.sharedBytes = remaining.Work * survey.BytesPerWork
	}
	m.SecondsLeft = m.history.forecastSeconds(remaining)
}

// measureClone moves the clone's rate toward that of the last elapsed.
func (m *Meter) measureClone(elapsed time.Duration, clonedBytes uint64) {
	weight := min(1, elapsed.Seconds()/timers.RateWindow.Seconds())
	if m.clonedBytes == 0 {
		weight = 1
	}
	m.CloneBytesPerSecond += (float64(clonedBytes-m.clonedBytes)/elapsed.Seconds() - m.CloneBytesPerSecond) * weight
	m.clonedBytes = clonedBytes
}

// continuesHistory reports whether m has the unit of work of previous, which may be nil, and does not end an idle time.
func (m *Measurement) continuesHistory(previous *Measurement) bool {
	if previous == nil || m.Estimate != previous.Estimate {
		return false
	}
	return previous.HasWork || !m.HasWork
}

func (m *Meter) addMeasurement(current *Measurement) {
	previous := m.previous
	m.previous = current
	if !current.continuesHistory(previous) {
		m.history = progressHistory{total: progressSum{chunkCount: float64(len(current.chunkStarts))}}
		return
	}
	step := progressSum{seconds: current.Time.Sub(previous.Time).Seconds(), mirrorBytes: float64(current.MirrorBytes - previous.MirrorBytes)}
	if current.InventoryCount == previous.InventoryCount {
		step.ledgers = current.Ledgers - previous.Ledgers
		step.work = current.Work - previous.Work
	}
	for _, chunk := range current.Remaining.Chunks {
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
	isFetching := step.mirrorBytes > 0 && !current.IsOutage
	hasAdvanced := step.work > 0 || isFetching
	m.history.hasWork = current.HasWork
	m.history.addStep(step, hasAdvanced || !current.HasWork)
}
