package scheduler

import (
	"math"
	"sort"
	"time"
)

const (
	// minChunkSeconds is the least time that a further worker on a waiting run must save.
	minChunkSeconds = 0.05
	// A further worker on a running lease must save at least this much: an absolute time,
	// a share of its snapshot load, and a share of the time since the start. Each
	// extra snapshot costs mirror bytes.
	minGainSeconds   = 0.2
	minGainLoadShare = 0.3
	minGainAgeShare  = 0.002
	// On a short chain, a split adds a notable share to the mirror bytes: a snapshot
	// and the input that the lease has prefetched. It must then save up to
	// maxByteGainSeconds, at gainSecondsPerByteShare for a share of 1.
	gainSecondsPerByteShare = 20
	maxByteGainSeconds      = 0.6
	inputBytesPerOperation  = 180
	// criticalShare is the share of the time of the longest indivisible chunk
	// below which no range is cut: the sync would not end sooner.
	criticalShare = 0.8
	// bisectionCount resolves the time of a cut to a millionth of the uncut time.
	bisectionCount = 20
)

// candidate is a waiting run or a running lease that idle workers could share.
// Its run holds the aligned ranges that a further worker can take.
type candidate struct {
	run
	lease *lease // nil for a waiting run
	// work is what the candidate's workers must replay, a second lease's included.
	work, rate float64
	// delaySeconds is how long the lease's own worker will still be loading.
	delaySeconds float64
	// loadShare scales the load time of each new chunk, and meanLoadSeconds is a typical result.
	loadShare, meanLoadSeconds float64
	// minGainSeconds is the least saving for a chunk whose load takes no time.
	minGainSeconds float64
	// addedCount is the number of further workers that it has been given.
	addedCount int
}

// getSeconds returns the time to finish with addedCount further workers, if the work could be cut anywhere.
func (c *candidate) getSeconds(addedCount int) float64 {
	if c.lease != nil {
		return (c.work/c.rate + c.delaySeconds + float64(addedCount)*c.meanLoadSeconds) / float64(addedCount+1)
	}
	if addedCount == 0 {
		return math.Inf(1)
	}
	return c.work/c.rate/float64(addedCount) + c.meanLoadSeconds
}

func (c *candidate) getMinGain(loadSeconds float64) float64 {
	return max(c.minGainSeconds, minGainLoadShare*loadSeconds)
}

// getMinSplitGain returns the least time that the split of a running lease must save.
func (s *Scheduler) getMinSplitGain(now time.Time) float64 {
	byteShare := loadOverheadBytes / (inputBytesPerOperation * s.estimate.GetWorkThrough(s.size.Range(len(s.segments)).First))
	return max(minGainSeconds, minGainAgeShare*min(now.Sub(s.startTime), 4*time.Hour).Seconds(), min(gainSecondsPerByteShare*byteShare, maxByteGainSeconds))
}

// getReplaySeconds returns the time that a worker of c needs for the aligned ranges first to last.
func (s *Scheduler) getReplaySeconds(c *candidate, first, last int) float64 {
	return s.estimate.GetWork(s.getLedgers(first, last)) / c.rate
}

// getKeptSeconds returns when the first chunk of c finishes if other chunks take the aligned ranges from end on.
func (s *Scheduler) getKeptSeconds(c *candidate, end int) float64 {
	seconds := c.work/c.rate + c.delaySeconds
	if c.lease == nil {
		seconds += c.loadShare * s.getLoadSeconds(c.first)
	}
	if end > c.last {
		return seconds
	}
	return seconds - s.getReplaySeconds(c, end, c.last)
}

// plan divides a candidate. Its lease, or for a waiting run one more chunk, keeps what precedes the cuts.
type plan struct {
	cuts []int // first index of each new chunk, descending
	// keptSeconds is when the kept part finishes, and longestSeconds when the last new chunk does.
	keptSeconds, longestSeconds float64
}

// planCuts cuts up to maxCount chunks from the end of c, each as long as can
// finish within targetSeconds, until the rest can too. A chunk exceeds
// targetSeconds if it would otherwise be empty or too short to repay its snapshot.
func (s *Scheduler) planCuts(c *candidate, targetSeconds float64, maxCount int) plan {
	lowest := c.first
	if c.lease == nil {
		lowest++
	}
	p := plan{keptSeconds: s.getKeptSeconds(c, c.last+1)}
	for last := c.last; last >= lowest && len(p.cuts) < maxCount && p.keptSeconds > targetSeconds; {
		first := lowest + sort.Search(last-lowest, func(offset int) bool {
			loadSeconds := c.loadShare * s.getLoadSeconds(lowest+offset)
			return s.getReplaySeconds(c, lowest+offset, last) <= max(targetSeconds-loadSeconds, c.getMinGain(loadSeconds))
		})
		first = s.findNearStart(lowest, first, last)
		if first < lowest {
			break
		}
		loadSeconds := c.loadShare * s.getLoadSeconds(first)
		seconds, keptSeconds := loadSeconds+s.getReplaySeconds(c, first, last), s.getKeptSeconds(c, first)
		if seconds > targetSeconds && p.keptSeconds-seconds < c.getMinGain(loadSeconds) {
			break
		}
		p = plan{cuts: append(p.cuts, first), keptSeconds: keptSeconds, longestSeconds: max(p.longestSeconds, seconds)}
		last = first - 1
	}
	return p
}

// findNearStart returns the first index from preferred to last at which a chunk
// can start, or else the nearest one down to lowest, or else lowest-1.
func (s *Scheduler) findNearStart(lowest, preferred, last int) int {
	canStart := func(index int) bool { return s.starts[index] == nil && s.isNeeded(index) }
	for index := preferred; index <= last; index++ {
		if canStart(index) {
			return index
		}
	}
	for preferred--; preferred >= lowest && !canStart(preferred); {
		preferred--
	}
	return preferred
}

// findBestPlan returns the plan with at most maxCount cuts that finishes first,
// without cuts for finishing before floorSeconds.
func (s *Scheduler) findBestPlan(c *candidate, floorSeconds float64, maxCount int) plan {
	uncutSeconds := s.getKeptSeconds(c, c.last+1)
	low, high := min(floorSeconds, uncutSeconds), uncutSeconds
	for range bisectionCount {
		middle := (low + high) / 2
		if p := s.planCuts(c, middle, maxCount); p.keptSeconds <= middle && criticalShare*p.longestSeconds <= middle {
			high = middle
		} else {
			low = middle
		}
	}
	p := s.planCuts(c, high, maxCount)
	if uncutSeconds-max(p.keptSeconds, p.longestSeconds) < c.getMinGain(c.meanLoadSeconds) {
		return plan{keptSeconds: uncutSeconds}
	}
	return p
}
