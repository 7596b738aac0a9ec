package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ledgersync/internal/coordinator/scheduler"
)

const (
	// There is no forecast until a leadership has done minForecastShare of the work that it found, or has worked for maxForecastDelay.
	minForecastShare = 0.05
	maxForecastDelay = time.Minute
)

// backlog is the work that remains.
type backlog struct {
	scheduler.Backlog
	// computeShare is the part of a replaying chunk's time in which it waits for neither mirrors nor stores.
	computeShare float64
	// sharedBytes is the input that remains, if the mirrors limit the sync and the workers compete for them. It is 0 otherwise.
	sharedBytes float64
}

// forecastSeconds returns the time until the end of the sync, or 0 if that is unknown. It is the geometric mean of two
// forecasts that agree in the steady state and err in opposite ways near its start and end, plus the time of the
// last segment. journal/status.md has the measurements.
func (h *progressHistory) forecastSeconds(remaining backlog) float64 {
	age, recent := h.getAge(), h.sumWindow(max(rateWindow, h.getAge()/4))
	if !h.isCurrent() || recent.work <= 0 || age < maxForecastDelay && h.total.work < minForecastShare*(h.total.work+remaining.Work) {
		return 0
	}
	// The recent throughput repeats the recent snapshot loads, and knows no tail.
	extrapolated := remaining.Work / recent.work * recent.seconds
	longer := h.sumWindow(max(rateWindow, age/2))
	if len(remaining.Chunks) == 0 || longer.replaySeconds == 0 || longer.work <= 0 { // as in a clone
		return extrapolated
	}
	if remaining.sharedBytes > 0 && longer.mirrorBytes > 0 { // bandwidth that a load frees goes to the other chunks
		extrapolated = remaining.sharedBytes / longer.mirrorBytes * longer.seconds
	}
	secondsPerWork := longer.replaySeconds / longer.work
	planned := remaining.planSeconds(secondsPerWork, h.total.loadSeconds/max(1, h.total.chunkCount))
	// Both assume that work can be divided at will. The largest segment ends last, when it no longer competes for mirrors or stores.
	largest := slices.MaxFunc(remaining.Chunks, func(a, b scheduler.ChunkBacklog) int { return cmp.Compare(a.SegmentWork, b.SegmentWork) })
	return math.Sqrt(extrapolated*planned) + largest.SegmentWork*secondsPerWork*remaining.computeShare
}

// planSeconds returns the earliest time by which the workers can finish, if each takes
// over from the slowest once its own chunk ends, and must first load a snapshot for that.
func (b backlog) planSeconds(secondsPerWork, loadSeconds float64) float64 {
	endTimes, unleasedWork := make([]float64, b.IdleSlotCount), b.Work
	for _, chunk := range b.Chunks {
		seconds := chunk.Work * secondsPerWork
		if chunk.IsLoading {
			seconds += loadSeconds / 2
		}
		endTimes, unleasedWork = append(endTimes, seconds), unleasedWork-chunk.Work
	}
	unleasedSeconds := max(0, unleasedWork) * secondsPerWork
	isFeasible := func(deadline float64) bool {
		spareSeconds := -unleasedSeconds
		for _, end := range endTimes {
			spareSeconds += max(0, deadline-end-loadSeconds) - max(0, end-deadline)
		}
		return spareSeconds >= 0
	}
	low, high := 0.0, slices.Max(endTimes)+unleasedSeconds+loadSeconds
	for range 30 {
		if middle := (low + high) / 2; isFeasible(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}
