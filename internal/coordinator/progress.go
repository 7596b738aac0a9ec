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
	// loadingWeight is the share of a loading chunk's time that is lost to replay. The others use the rest of its
	// bandwidth. journal/status.md has the measurements.
	loadingWeight = 0.5
	// maxProgressSamples bounds progressMeter.samples. Every second one is dropped when it is reached.
	maxProgressSamples = 512
)

// progressSample is what this leadership has seen committed until a time.
type progressSample struct {
	time          time.Time
	ledgers, work float64
	// replaySeconds is the elapsed time without the part that went to snapshots and outages, which later work does not repeat.
	replaySeconds float64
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
		l.limit.decay(elapsed)
		l.measureClone(elapsed)
	}
	m.measureTime = now
	m.LedgersCommitted, m.Fraction = workers.scheduler.MeasureCommitted(target)
	if !workers.isScheduling {
		return
	}
	targetWork := workers.estimate.GetWorkThrough(target)
	replayShare := 1 - loadingWeight*workers.getLoadingShare()
	// Behind a halt or an outage of the mirrors, the sync ends only after a repair.
	isOutage := l.findMirrorOutage(now, listMirrors(&l.nodeSettings)) != nil
	if isOutage || !l.condition.hasWork {
		replayShare = 0
	}
	m.addSample(progressSample{time: now, ledgers: float64(m.LedgersCommitted), work: m.Fraction * targetWork}, l.stores.inventoryCount, replayShare)
	m.LedgersPerSecond, m.SecondsLeft, m.Limit = m.getLedgerRate(), 0, ""
	if l.condition.hasWork {
		m.Limit = l.limit.findLimit(l.options.ReadThrough && !l.mirrorUse.isFetchedByStores(now))
	}
	if l.condition.hasWork && len(l.condition.dueBlocks) == 0 && !isOutage {
		m.SecondsLeft = m.estimateSeconds((1 - m.Fraction) * targetWork)
	}
}

func (m *progressMeter) addSample(committed progressSample, inventoryCount int, replayShare float64) {
	if len(m.samples) > 0 {
		m.total.replaySeconds += committed.time.Sub(m.total.time).Seconds() * replayShare
	}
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

// findStart returns the newest sample that is at least window old, or the first.
func (m *progressMeter) findStart(window time.Duration) progressSample {
	index := sort.Search(len(m.samples), func(index int) bool { return m.total.time.Sub(m.samples[index].time) < window })
	return m.samples[max(0, index-1)]
}

func (m *progressMeter) getAge() time.Duration { return m.total.time.Sub(m.samples[0].time) }

// getLedgerRate returns 0 until it has a second of samples. Its window grows with the age of the sync.
func (m *progressMeter) getLedgerRate() float64 {
	start := m.findStart(max(rateWindow, min(m.getAge()/10, time.Minute)))
	ledgers, seconds := m.total.ledgers-start.ledgers, m.total.time.Sub(start.time).Seconds()
	if seconds < 1 {
		return 0
	}
	return ledgers / seconds
}

// estimateSeconds returns the time that remainingWork takes, or 0 if that is unknown.
func (m *progressMeter) estimateSeconds(remainingWork float64) float64 {
	start := m.findStart(max(rateWindow, m.getAge()/2))
	work, seconds := m.total.work-start.work, m.total.replaySeconds-start.replaySeconds
	// An outage shows only after some seconds. Until then the recent stall must not turn into days.
	if recent := m.findStart(max(rateWindow, m.getAge()/10)); m.total.work <= recent.work || m.getAge() < time.Second {
		return 0
	}
	return remainingWork / work * seconds
}
