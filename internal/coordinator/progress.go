package coordinator

import (
	"slices"
	"sort"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// progressInterval is how often the progress is measured.
	progressInterval = 200 * time.Millisecond
	// rateWindow is the shortest time over which a rate is shown.
	rateWindow = 3 * time.Second
	// maxProgressSamples bounds progressMeter.samples. Every second one is dropped when it is reached.
	maxProgressSamples = 512
)

// progressSample is what this leadership has seen committed until a time.
type progressSample struct {
	time          time.Time
	ledgers, work float64
}

// progressMeter derives the rate and the time left from the committed work. The zero value has measured nothing.
type progressMeter struct {
	protocol.Progress
	measureTime time.Time
	// committed and inventoryCount are the inputs of the last measurement.
	committed      progressSample
	inventoryCount int
	// total excludes what the stores' inventories have added, which was committed earlier.
	total   progressSample
	samples []progressSample
}

func (m *progressMeter) isDue(now time.Time) bool { return now.Sub(m.measureTime) >= progressInterval }

func (l *leader) measureProgress(now time.Time, target chain.Sequence) {
	m, workers := &l.progress, l.workers
	if elapsed := now.Sub(m.measureTime); elapsed > 0 {
		l.mirrorUse.updateRates(elapsed, min(1, elapsed.Seconds()/rateWindow.Seconds()))
	}
	m.measureTime = now
	m.LedgersCommitted, m.Fraction = workers.scheduler.MeasureCommitted(target)
	if !workers.isScheduling {
		return
	}
	targetWork := workers.estimate.GetWorkThrough(target)
	m.addSample(progressSample{now, float64(m.LedgersCommitted), m.Fraction * targetWork}, l.stores.inventoryCount)
	m.LedgersPerSecond, m.SecondsLeft = m.getLedgerRate(), 0
	// Behind a halt or an outage of the mirrors, the sync ends only after a repair.
	if l.condition.hasWork && len(l.condition.dueBlocks) == 0 && l.mirrorUse.findOutage(now, listMirrors(&l.nodeSettings)) == nil {
		m.SecondsLeft = m.estimateSeconds((1 - m.Fraction) * targetWork)
	}
}

func (m *progressMeter) addSample(committed progressSample, inventoryCount int) {
	m.total.time = committed.time
	if len(m.samples) > 0 && inventoryCount == m.inventoryCount {
		m.total.ledgers += max(0, committed.ledgers-m.committed.ledgers)
		m.total.work += max(0, committed.work-m.committed.work)
	}
	m.committed, m.inventoryCount = committed, inventoryCount
	if len(m.samples) == maxProgressSamples { // the older a part of the history, the more often it was thinned
		for index := range maxProgressSamples / 4 {
			m.samples[index] = m.samples[2*index]
		}
		m.samples = slices.Delete(m.samples, maxProgressSamples/4, maxProgressSamples/2)
	}
	m.samples = append(m.samples, m.total)
}

// getRecent returns what was committed during the last window or longer, and that time.
func (m *progressMeter) getRecent(window time.Duration) (ledgers, work, seconds float64) {
	index := sort.Search(len(m.samples), func(index int) bool { return m.total.time.Sub(m.samples[index].time) < window })
	start := m.samples[max(0, index-1)]
	return m.total.ledgers - start.ledgers, m.total.work - start.work, m.total.time.Sub(start.time).Seconds()
}

func (m *progressMeter) getAge() time.Duration { return m.total.time.Sub(m.samples[0].time) }

// getLedgerRate returns 0 until it has a second of samples. Its window grows with the age of the sync.
func (m *progressMeter) getLedgerRate() float64 {
	ledgers, _, seconds := m.getRecent(max(rateWindow, min(m.getAge()/10, time.Minute)))
	if seconds < 1 {
		return 0
	}
	return ledgers / seconds
}

// estimateSeconds returns the time that remainingWork takes, or 0 if that is unknown.
func (m *progressMeter) estimateSeconds(remainingWork float64) float64 {
	_, work, seconds := m.getRecent(m.getAge() / 2)
	if work <= 0 || m.getAge() < time.Second {
		return 0
	}
	return remainingWork / work * seconds
}
