package mirror

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

const (
	// initialConcurrency bounds the requests that an unproven mirror can waste.
	initialConcurrency = 8
	// sampleWeight is the weight of the newest sample in moving averages.
	sampleWeight = 0.25
	// demotedFailureRate is reached by three consecutive failures.
	demotedFailureRate = 0.5
	// An unmeasured mirror is assumed to have this speed, over priorBytes.
	priorSecondsPerByte  = 1 / 100e6
	priorBytes           = 4 << 10
	maxUnmeasuredLatency = 500 * time.Millisecond

	// After a 429 the window grows by at most one request in growthFactor times Retry-After.
	growthFactor      = 8
	minGrowthInterval = 100 * time.Millisecond

	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
	// limiterBurstBytes is the largest read from a mirror with a bandwidth cap.
	limiterBurstBytes = 32 << 10
	// Under a low cap, a read is the bytes of limiterBurstSeconds. Every transfer of every process is one read ahead of the cap.
	limiterBurstSeconds  = 0.05
	minLimiterBurstBytes = 256
)

// mirror is the measured state of one mirror. Pool.mutex guards all but the first group of fields.
type mirror struct {
	name         string
	limiter      *rate.Limiter
	requestCount atomic.Uint64
	bytesFetched atomic.Uint64

	location      *location
	isCloneSource bool
	stats         protocol.MirrorStats
	publication   publication
	onRejection   func()
	// servedWrongPiece restricts the mirror to whole files, whose failures cost less.
	servedWrongPiece bool
	maxBucketBytes   int64

	// The concurrency window doubles each round trip until the first 429, and
	// then follows additive increase and decrease. Each increase
	// risks another Retry-After, so it takes at least growthInterval, which then halves.
	inFlight       int
	window         float64
	maxConcurrency int
	wasThrottled   bool
	growthInterval time.Duration
	lastGrowth     time.Time

	// Moving averages. Failures are counted by category, because a mirror on a
	// fork still has good empty files.
	isMeasured      bool
	firstRequest    time.Time
	latencySeconds  float64
	transferSeconds float64
	transferBytes   float64
	failureRates    map[archive.Category]float64

	consecutiveFailures int
	failingSince        time.Time // the first of them
	lastFailure         time.Time
	blockedUntil        time.Time
	// retryAfterTime is the part of blockedUntil that the mirror itself has asked for.
	retryAfterTime time.Time
	// probeFetch has the connection that is reserved for probes, or is nil.
	probeFetch *fetch
}

func newMirror(name string) *mirror {
	return &mirror{
		name: name, limiter: rate.NewLimiter(rate.Inf, limiterBurstBytes), stats: protocol.MirrorStats{URL: name},
		window: initialConcurrency, failureRates: make(map[archive.Category]float64),
	}
}

func (m *mirror) configure(location *location, config protocol.MirrorConfig) {
	m.location, m.isCloneSource = location, config.IsCloneSource
	if m.maxConcurrency = config.MaxConcurrency; m.maxConcurrency == 0 {
		m.maxConcurrency = DefaultMaxConcurrency
	}
	m.maxBucketBytes = int64(cmp.Or(config.MaxBucketMiB, DefaultMaxBucketMiB)) << 20
	m.window = min(m.window, float64(m.maxConcurrency))
	limit := rate.Inf
	if config.MaxMbitPerSecond > 0 {
		limit = rate.Limit(config.MaxMbitPerSecond * 1e6 / 8)
	}
	m.limiter.SetLimit(limit)
	m.limiter.SetBurst(int(min(max(float64(limit)*limiterBurstSeconds, minLimiterBurstBytes), limiterBurstBytes)))
}

// reserveBandwidth returns how long the cap delays sizeBytes, which may exceed a burst that configure has lowered.
func (m *mirror) reserveBandwidth(sizeBytes int) (delay time.Duration) {
	for sizeBytes > 0 {
		count := min(sizeBytes, m.limiter.Burst())
		if reservation := m.limiter.ReserveN(time.Now(), count); reservation.OK() {
			sizeBytes, delay = sizeBytes-count, reservation.Delay()
		}
	}
	return delay
}

func (m *mirror) hasFreeSlot() bool { return m.inFlight < int(m.window) }

// hasHedgeSlot lets a hedge exceed a window that only slow start limits, since stalled requests may fill it.
func (m *mirror) hasHedgeSlot() bool {
	return m.hasFreeSlot() || !m.wasThrottled && m.inFlight < m.maxConcurrency
}

func (m *mirror) isDemoted(category archive.Category) bool {
	return m.failureRates[category] > demotedFailureRate
}

// estimateSeconds predicts the duration of a request at the mirror's present load.
func (m *mirror) estimateSeconds(sizeBytes float64, now time.Time) float64 {
	latencySeconds := m.latencySeconds
	if !m.isMeasured && m.inFlight > 0 { // The age of the first request is a lower bound.
		latencySeconds = min(now.Sub(m.firstRequest), maxUnmeasuredLatency).Seconds()
	}
	return latencySeconds + sizeBytes*(m.transferSeconds+priorBytes*priorSecondsPerByte)/(m.transferBytes+priorBytes)
}

func updateAverage(average, sample float64) float64 { return average + sampleWeight*(sample-average) }

func (m *mirror) recordLatency(latency time.Duration) {
	if !m.isMeasured {
		m.isMeasured, m.latencySeconds = true, latency.Seconds()
	}
	m.latencySeconds = updateAverage(m.latencySeconds, latency.Seconds())
}

// recordTiming adds a sample. For an interrupted transfer it is a lower bound.
// An outlier is clamped, or one trickle would make the next look normal.
func (m *mirror) recordTiming(latency, transfer time.Duration, sizeBytes int64) {
	if m.isMeasured {
		limit := minHedgeDelay + toDuration(hedgeFactor*m.estimateSeconds(float64(sizeBytes), time.Time{}))
		latency, transfer = min(latency, limit), min(transfer, limit)
	}
	m.recordLatency(latency)
	m.recordRate(transfer, sizeBytes)
}

func (m *mirror) recordRate(transfer time.Duration, sizeBytes int64) {
	m.transferSeconds = updateAverage(m.transferSeconds, transfer.Seconds())
	m.transferBytes = updateAverage(m.transferBytes, float64(sizeBytes))
}

func (m *mirror) recordSuccess(category archive.Category, now time.Time) {
	m.failureRates[category] = updateAverage(m.failureRates[category], 0)
	m.consecutiveFailures = 0
	increase := 1.0
	if m.wasThrottled {
		increase = min(1/m.window, max(0, now.Sub(m.lastGrowth).Seconds())/m.growthInterval.Seconds())
		m.lastGrowth, m.growthInterval = now, max(minGrowthInterval, toDuration(m.growthInterval.Seconds()*math.Exp2(-increase)))
	}
	m.window = min(m.window+increase, float64(m.maxConcurrency))
}

func (m *mirror) recordFailure(category archive.Category) {
	m.failureRates[category] = updateAverage(m.failureRates[category], 1)
}

func (m *mirror) recordTransientError(path, reason string) {
	m.stats.TransientErrors++
	m.stats.LastError = path + ": " + reason
}

// applyBackoff reacts to the transient error of a request that started at start.
func (m *mirror) applyBackoff(err error, start, now time.Time) {
	var delay time.Duration
	status, hasStatus := errors.AsType[*statusError](err)
	if hasStatus {
		delay = status.retryAfter
	}
	if until := now.Add(delay); until.After(m.retryAfterTime) {
		m.retryAfterTime = until
	}
	if isThrottling(err) {
		// The mirror accepts at most the other requests in flight.
		m.wasThrottled, m.window = true, max(1, min(m.window-1, float64(m.inFlight-1)))
		m.growthInterval, m.lastGrowth = max(minGrowthInterval, growthFactor*delay), now.Add(delay)
	}
	// Requests that were in flight together count as one failure.
	if start.After(m.lastFailure) || m.consecutiveFailures == 0 {
		m.lastFailure = now
		if m.consecutiveFailures++; m.consecutiveFailures == 1 {
			m.failingSince = now
		}
		delay = max(delay, m.limitBackoff(err, computeBackoff(m.consecutiveFailures), now))
	}
	if until := now.Add(delay); until.After(m.blockedUntil) {
		m.blockedUntil = until
	}
}

func isThrottling(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.code == http.StatusTooManyRequests
}

// limitBackoff keeps the delay after a 429 a fraction of the time without a
// success. With exponential backoff, the process that has waited longest for a
// shared mirror would be the least likely to get its next free slot.
func (m *mirror) limitBackoff(err error, delay time.Duration, now time.Time) time.Duration {
	if !isThrottling(err) {
		return delay
	}
	limit := max(minBackoff, m.getOutageDuration(now)/16)
	return min(delay, limit/2+rand.N(limit/2))
}

// getOutageDuration returns how long every request has failed transiently.
func (m *mirror) getOutageDuration(now time.Time) time.Duration {
	if m.consecutiveFailures == 0 {
		return 0
	}
	return now.Sub(m.failingSince)
}

// computeBackoff returns the jittered delay after consecutive failures. The first retry is immediate.
func computeBackoff(failureCount int) time.Duration {
	if failureCount <= 1 {
		return 0
	}
	delay := min(minBackoff<<min(failureCount-2, 16), maxBackoff)
	return delay/2 + rand.N(delay/2)
}

// recordRejection lists a bad or missing file. Retries of a listed file are not counted again.
func (m *mirror) recordRejection(file protocol.RejectedFile) {
	files := m.stats.RejectedFiles
	if index := slices.IndexFunc(files, func(other protocol.RejectedFile) bool { return other.Path == file.Path }); index >= 0 {
		files[index] = file
		return
	}
	m.stats.RejectedCount++
	if len(files) == protocol.MaxRejectedFiles {
		files = slices.Delete(files, 0, 1)
	} else if m.onRejection != nil {
		m.onRejection()
	}
	files = append(files, file)
	m.stats.RejectedFiles = files
}
