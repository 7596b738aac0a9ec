package reader

import (
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/protocol"
)

// The delay after which a read also asks the next holder is within these bounds.
const (
	minHedgeDelay = protocol.HeartbeatInterval / 10
	maxHedgeDelay = firstAttemptTimeout / 2
)

// latencyEstimate follows the time that peers take to reply, as TCP does for its retransmissions (RFC 6298).
// With a fixed delay, every call of a loaded or distant cluster would be repeated. The zero value is ready for concurrent use.
type latencyEstimate struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
}

func (l *latencyEstimate) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	difference := min(latency, maxHedgeDelay) - l.mean
	l.mean += difference / 8
	l.deviation += (difference.Abs() - l.deviation) / 4
}

func (l *latencyEstimate) getHedgeDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(max(l.mean+4*l.deviation, minHedgeDelay), maxHedgeDelay)
}

const (
	// negligibleLatency is added to the latencies that are compared, so that the noise of a fast network changes no route.
	negligibleLatency = 5 * time.Millisecond
	// latencyLifetime is the age at which the latency of a slow peer is measured again by a probe.
	latencyLifetime = avoidDuration
)

// peerLatency is the moving mean of the time that one peer takes for small calls. Reads
// prefer the faster holder of a segment; see journal/latency-during-sync.md. The zero value is ready for concurrent use.
type peerLatency struct {
	meanNanoseconds atomic.Int64
	sampleTime      atomic.Pointer[time.Time]
}

// addSample adds a call that began at startTime and has just ended. A lost race drops a sample.
func (l *peerLatency) addSample(startTime time.Time) {
	now, mean := time.Now(), l.meanNanoseconds.Load()
	l.meanNanoseconds.Store(mean + (int64(min(now.Sub(startTime), maxHedgeDelay))-mean)/4)
	l.sampleTime.Store(&now)
}

// computeCost orders the holders of a segment. penalty, from 0 to 1, spreads the reads over holders within a factor of 2.
func (l *peerLatency) computeCost(penalty float64) float64 {
	return float64(time.Duration(l.meanNanoseconds.Load())+negligibleLatency) * (1 + penalty)
}

// needsProbe reports whether the latency may keep reads away from the peer, and no recent one has confirmed it.
func (l *peerLatency) needsProbe() bool {
	sampleTime := l.sampleTime.Load()
	return sampleTime != nil && time.Duration(l.meanNanoseconds.Load()) > negligibleLatency && time.Since(*sampleTime) > latencyLifetime
}

// findSlowestUnmeasured returns the slowest healthy peer that needs a probe, or nil.
func findSlowestUnmeasured(peers []*peer) (slowest *peer) {
	for _, current := range peers {
		isSlowest := slowest == nil || current.latency.computeCost(0) > slowest.latency.computeCost(0)
		if isSlowest && current.isHealthy() && current.latency.needsProbe() {
			slowest = current
		}
	}
	return slowest
}

// Wait is what a read waits for beside the store's own processor and disk.
type Wait string

// The values of Options.ObserveWait.
const (
	// WaitQuorum is the confirmation of the watermark by the voters.
	WaitQuorum Wait = "quorum"
	// WaitSmallCall is one call of a peer with a small reply, such as a search.
	WaitSmallCall Wait = "small_call"
	// WaitLargeCall is one call of a peer for several ledgers or a file.
	WaitLargeCall Wait = "large_call"
	// WaitRetry is the delay before another attempt at a read.
	WaitRetry Wait = "retry"
)
