package progress

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/timers"
)

const (
	// There is no forecast until a leadership has done minForecastShare of the work that it found, or has worked for maxForecastDelay.
	minForecastShare = 0.05
	maxForecastDelay = time.Minute
)

// Backlog is the work that remains.
type Backlog struct {
	scheduler.Backlog
	// ComputeShare is the part of a replaying chunk's time in which it waits for neither mirrors nor stores.
	ComputeShare float64
	// sharedBytes is the input that remains, if the mirrors limit the sync and the workers compete for them. It is 0 otherwise.
	sharedBytes float64
}

// forecastSeconds returns the time until the end of the sync, or 0 if that is unknown. It is the geometric mean of two
// forecasts that agree in the steady state and err in opposite ways near its start and end, plus the tail
// that both omit. journal/status.md has the measurements.
func (h *progressHistory) forecastSeconds(remaining Backlog) float64 {
	age, recent := h.getAge(), h.sumWindow(max(timers.RateWindow, h.getAge()/4))
	if !h.isCurrent() || recent.work <= 0 {
		return 0
	}
	if age < maxForecastDelay && h.total.work < minForecastShare*(h.total.work+remaining.Work) {
		return 0
	}
	// The recent throughput repeats the recent snapshot loads, and knows no tail.
	extrapolated := remaining.Work / recent.work * recent.seconds
	longer := h.sumWindow(max(timers.RateWindow, age/2))
	if len(remaining.Chunks) == 0 || longer.replaySeconds == 0 || longer.work <= 0 { // as in a clone
		return extrapolated
	}
	if remaining.sharedBytes > 0 && longer.mirrorBytes > 0 { // bandwidth that a load frees goes to the other chunks
		extrapolated = remaining.sharedBytes / longer.mirrorBytes * longer.seconds
	}
	secondsPerWork := longer.replaySeconds / longer.work
	planned, unsplit := remaining.planSeconds(secondsPerWork, h.total.loadSeconds/max(1, h.total.chunkCount))
	return min(math.Sqrt(extrapolated*planned)+remaining.getTailWork()*secondsPerWork, unsplit)
}

// getTailWork returns the work by which the last chunk ends after the first, because a segment cannot be divided. The ends of n
// chunks span (n-1)/(n+1) of the largest segment on average. Only its computation counts, since the last chunks share no mirror or store.
func (b Backlog) getTailWork() float64 {
	largest := slices.MaxFunc(b.Chunks, func(first, second scheduler.ChunkBacklog) int {
		return cmp.Compare(first.SegmentWork, second.SegmentWork)
	})
	chunkCount := float64(len(b.Chunks))
	return largest.SegmentWork * b.ComputeShare * (chunkCount - 1) / (chunkCount + 1)
}

// planSeconds returns the earliest time by which the workers can finish, if each takes over from the slowest once
// its own chunk ends, and must first load a snapshot for that. unsplit is an upper bound: the time if none takes over.
func (b Backlog) planSeconds(secondsPerWork, loadSeconds float64) (planned, unsplit float64) {
	endTimes, unleasedWork := make([]float64, b.IdleSlotCount), b.Work
	for _, chunk := range b.Chunks {
		seconds := chunk.Work * secondsPerWork
		if chunk.IsLoading {
			seconds += loadSeconds / 2
		}
		endTimes = append(endTimes, seconds)
		unleasedWork -= chunk.Work
	}
	unleasedSeconds := max(0, unleasedWork) * secondsPerWork
	isFeasible := func(deadline float64) bool {
		spareSeconds := -unleasedSeconds
		for _, end := range endTimes {
			spareSeconds += max(0, deadline-end-loadSeconds) - max(0, end-deadline)
		}
		return spareSeconds >= 0
	}
	unsplit = slices.Max(endTimes)
	if unleasedWork >= 1 { // less is a rounding error
		unsplit += loadSeconds + unleasedSeconds
	}
	low, high := 0.0, unsplit
	for range 30 {
		if middle := (low + high) / 2; isFeasible(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high, unsplit
}
