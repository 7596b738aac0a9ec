package mirror

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ledgersync/internal/platform/httpclient"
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
	maxUnmeasuredLatency = stallTimeout / 20

	// After a 429 the window grows by at most one request in growthFactor times Retry-After.
	growthFactor      = 8
	minGrowthInterval = minHedgeDelay / 2
)

// mirror is the measured state of one mirror. Pool.mutex guards all but the first group of fields.
type mirror struct {
	name         string
	bandwidth    bandwidthCap
	requestCount atomic.Uint64
	bytesFetched atomic.Uint64
	breaker      httpclient.Breaker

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

	// requestShare is this process's part of max_cluster_concurrency, if hasRequestCap. It may be 0.
	requestShare  int
	hasRequestCap bool

	// Moving averages. Failures are counted by category, because a mirror on a
	// fork still has good empty files.
	isMeasured      bool
	firstRequest    time.Time
	latencySeconds  float64
	transferSeconds float64
	transferBytes   float64
	failureRates    map[archive.Category]float64

	// probeFetch has the connection that is reserved for probes, or is nil.
	probeFetch *fetch
}

func newMirror(name string) *mirror {
	return &mirror{
		name: name, bandwidth: bandwidthCap{Limiter: rate.NewLimiter(rate.Inf, limiterBurstBytes)}, stats: protocol.MirrorStats{URL: name},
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
	m.hasRequestCap = config.MaxClusterConcurrency > 0
	m.requestShare = max(config.MaxClusterConcurrency-config.WithheldRequestCount, 0)
	m.bandwidth.configure(config.MaxMbitPerSecond)
}

func (m *mirror) hasFreeSlot() bool { return m.inFlight < int(m.window) && m.isWithinShare() }

// hasHedgeSlot lets a hedge exceed a window that only slow start limits, since stalled requests may fill it.
func (m *mirror) hasHedgeSlot() bool {
	return m.hasFreeSlot() || !m.wasThrottled && m.inFlight < m.maxConcurrency && m.isWithinShare()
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
	m.breaker.RecordAnswer()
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
	m.breaker.RecordFailure(start, isThrottling(err))
	status, hasStatus := errors.AsType[*statusError](err)
	if !hasStatus {
		return
	}
	m.breaker.RecordRetryAfter(status.code, status.retryAfter)
	if isThrottling(err) {
		// The mirror accepts at most the other requests in flight.
		m.wasThrottled, m.window = true, max(1, min(m.window-1, float64(m.inFlight-1)))
		m.growthInterval, m.lastGrowth = max(minGrowthInterval, growthFactor*status.retryAfter), now.Add(status.retryAfter)
	}
}

func isThrottling(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.code == http.StatusTooManyRequests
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
