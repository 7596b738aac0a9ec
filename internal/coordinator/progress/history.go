package progress

import (
	"slices"
	"sort"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

const (
	// stallTimeout is how long nothing may advance before the sync counts as stalled.
	stallTimeout = httpclient.StallTimeout / 2
	// maxProgressSamples bounds progressHistory.samples.
	maxProgressSamples = 512
	// minRateLedgers is the least that the window of a sync's rate holds, since chunks commit whole segments.
	minRateLedgers = 4 * float64(chain.DefaultSegmentSize)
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
	// hasWork is Measurement.HasWork of the last step. Without work the node commits single ledgers at the tip.
	hasWork bool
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

// getTimeOfLedgers returns the time in which the latest ledgerCount ledgers were committed, or the age of the history.
func (h *progressHistory) getTimeOfLedgers(ledgerCount float64) time.Duration {
	for _, sample := range slices.Backward(h.samples) {
		if h.total.ledgers-sample.ledgers >= ledgerCount {
			return time.Duration((h.total.seconds - sample.seconds) * float64(time.Second))
		}
	}
	return h.getAge()
}

// getLedgerRate returns 0 during a stall, in the first second, and before the first commit of a sync. Its window grows with
// the age of the sync, and spans several commits: between two of them it would have only the ledgers of the follower.
func (h *progressHistory) getLedgerRate() float64 {
	window := max(timers.RateWindow, min(h.getAge()/10, time.Minute))
	if h.hasWork {
		window = max(window, h.getTimeOfLedgers(minRateLedgers))
	}
	recent := h.sumWindow(window)
	if !h.isCurrent() || recent.seconds < 1 || (h.hasWork && recent.ledgers < chain.CheckpointLedgers) {
		return 0
	}
	return max(0, recent.ledgers) / recent.seconds
}
