package progress

import (
	"slices"
	"sort"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/httpclient"
)

const (
	// stallTimeout is how long nothing may advance before the sync counts as stalled.
	stallTimeout = httpclient.StallTimeout / 2
	// maxProgressSamples bounds progressHistory.samples.
	maxProgressSamples = 512
)

// progressSum is what a sync has done over some time.
type progressSum struct {
	seconds, ledgers, work, mirrorBytes float64
	// replaySeconds and loadSeconds are sums over the chunks, of which chunkCount have started.
	replaySeconds, loadSeconds, chunkCount float64
}

// add returns s plus factor times other.
func (s progressSum) add(other progressSum, factor float64) progressSum {
	return progressSum{
		s.seconds + factor*other.seconds, s.ledgers + factor*other.ledgers, s.work + factor*other.work, s.mirrorBytes + factor*other.mirrorBytes,
		s.replaySeconds + factor*other.replaySeconds, s.loadSeconds + factor*other.loadSeconds, s.chunkCount + factor*other.chunkCount,
	}
}

// progressHistory sums the progress of a sync without its stalls, such as a pause or an outage, which say nothing about its later speed.
// The zero value is empty.
type progressHistory struct {
	total   progressSum
	samples []progressSum // earlier values of total
	// pending is what has passed since anything advanced. It is dropped if it becomes a stall.
	pending progressSum
	// ignoredSeconds is how much longer steps are dropped after this process was paused, since reports that had queued arrive at once.
	ignoredSeconds float64
}

// addStep records the progress since the last call. isActive tells whether anything advanced, also if no work was finished.
func (h *progressHistory) addStep(step progressSum, isActive bool) {
	h.ignoredSeconds = max(0, h.ignoredSeconds-step.seconds)
	if step.seconds > stallTimeout.Seconds() {
		h.ignoredSeconds = stallTimeout.Seconds()
	}
	if h.ignoredSeconds > 0 {
		return
	}
	h.pending = h.pending.add(step, 1)
	if !isActive {
		return
	}
	if h.isCurrent() {
		h.total = h.total.add(h.pending, 1)
	}
	h.pending = progressSum{}
	if len(h.samples) == maxProgressSamples { // the older a part of the history, the more often it was thinned
		for index := range maxProgressSamples / 4 {
			h.samples[index] = h.samples[2*index]
		}
		h.samples = slices.Delete(h.samples, maxProgressSamples/4, maxProgressSamples/2)
	}
	h.samples = append(h.samples, h.total)
}

// isCurrent reports whether the history describes the present: the sync is not stalled.
func (h *progressHistory) isCurrent() bool {
	return h.ignoredSeconds == 0 && h.pending.seconds <= stallTimeout.Seconds()
}

func (h *progressHistory) getAge() time.Duration {
	return time.Duration(h.total.seconds * float64(time.Second))
}

// sumWindow returns the latest progress that spans at least window, or all of it.
func (h *progressHistory) sumWindow(window time.Duration) progressSum {
	index := sort.Search(len(h.samples), func(index int) bool { return h.total.seconds-h.samples[index].seconds < window.Seconds() })
	if index == 0 {
		return h.total
	}
	return h.total.add(h.samples[index-1], -1)
}

// getLedgerRate returns 0 during a stall and in the first second. Its window grows with the age of the sync.
func (h *progressHistory) getLedgerRate() float64 {
	recent := h.sumWindow(max(timers.RateWindow, min(h.getAge()/10, time.Minute)))
	if !h.isCurrent() || recent.seconds < 1 {
		return 0
	}
	return max(0, recent.ledgers) / recent.seconds
}
