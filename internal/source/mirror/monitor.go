package mirror

import (
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	monitorInterval = 50 * time.Millisecond
	// A transfer is judged over windows of waiting time: minSlowWindow plus a
	// multiple of the expected time for its next windowBytes.
	minSlowWindow = 200 * time.Millisecond
	windowBytes   = 64 << 10
	// slowFactor is how many times faster a new request must be expected to finish.
	slowFactor = 3
	// Whatever the estimates and the budget, a transfer is slow once it is idle
	// for minIdleLimit and for slowFactor times the latency of its mirror.
	minIdleLimit      = 2 * time.Second
	minSampleDuration = 500 * time.Millisecond

	// Duplicate transfers may cost hedgeBudgetRate of the verified bytes plus
	// hedgeAllowanceBytes. Beyond that, a transfer must be overBudgetTolerance times slower.
	hedgeBudgetRate     = 0.04
	hedgeAllowanceBytes = 128 << 10
	overBudgetTolerance = 4
	// Below trickleBytesPerSecond, a duplicate costs so few bytes that the budget does not apply.
	trickleBytesPerSecond = 2 << 10

	// Without any alternative, a transfer fails if it receives fewer than
	// stallBytes within a timeout that grows with the mirror's usual delay.
	stallBytes      = 1 << 10
	minStallTimeout = 2 * time.Second
	stallTimeout    = 10 * time.Second
	maxStallTimeout = 30 * time.Second
)

// errTooSlow ends a transfer that another mirror is expected to finish sooner.
var errTooSlow = errors.New("stalled or much slower than another mirror")

// monitor holds the observation windows of a transfer.
type monitor struct {
	slowStart      progress
	stallStart     progress
	sampleStart    progress
	raceStartBytes int64
	lastSlowWaited time.Duration
	slowCount      int // consecutive slow windows
}

// observeTransfer aborts t if it has stalled. It reports whether a window just
// ended in which t was slow relative to the alternatives. It requires Pool.mutex.
func (f *fetch) observeTransfer(t *transfer, now time.Time) bool {
	current := t.getProgress()
	size := f.estimateSize(current)
	t.sampleRate(current)
	var ownSeconds float64
	if t.mirror.isMeasured {
		ownSeconds = t.mirror.estimateSeconds(min(size, windowBytes), now)
	}

	timeout := min(stallTimeout+toDuration(4*ownSeconds), maxStallTimeout, max(f.getTransientTimeout(), minStallTimeout))
	if received := current.receivedBytes - t.monitor.stallStart.receivedBytes; received >= stallBytes {
		t.monitor.stallStart = current
	} else if current.waited-t.monitor.stallStart.waited > timeout {
		t.abort(fmt.Errorf("stalled: %d bytes in %s", received, timeout.Round(time.Second)))
		return false
	}

	// Most stalls affect one request, so the same mirror is an alternative too.
	alternative := f.findFastestCandidate(size, now)
	if alternative == nil || t.mirror.isMeasured && t.mirror.estimateSeconds(size, now) < alternative.estimateSeconds(size, now) {
		alternative = t.mirror
	}
	alternativeSeconds := alternative.estimateSeconds(min(size, windowBytes), now)
	window := minSlowWindow + toDuration(2*(alternativeSeconds+min(ownSeconds, 4*alternativeSeconds+minSlowWindow.Seconds())))
	tolerance := 1.0
	isOverBudget := float64(f.pool.duplicateBytes) > hedgeAllowanceBytes+hedgeBudgetRate*float64(f.pool.verifiedBytes)
	if isOverBudget || alternative.isDemoted(f.File.Category) && !t.mirror.isDemoted(f.File.Category) {
		tolerance = overBudgetTolerance
	}
	growth := math.Ldexp(1, f.needlessHedgeCount)
	idleLimit := min(tolerance*window.Seconds(), max(minIdleLimit.Seconds(), slowFactor*t.mirror.latencySeconds))
	isSlow := min(current.idle, current.waited-t.monitor.lastSlowWaited).Seconds() >= growth*idleLimit
	waited, received := current.waited-t.monitor.slowStart.waited, current.receivedBytes-t.monitor.slowStart.receivedBytes
	// A shared mirror sends in bursts, so a window without bytes gives no rate.
	if !isSlow && waited >= window && received > 0 {
		remainingSeconds := (size - float64(current.receivedBytes)) / float64(received) * waited.Seconds()
		if received < int64(trickleBytesPerSecond*waited.Seconds()) {
			tolerance = 1
		}
		isSlow = remainingSeconds > growth*tolerance*(window.Seconds()+slowFactor*alternative.estimateSeconds(size, now))
		if !isSlow {
			t.monitor.slowStart, t.monitor.slowCount = current, 0
		}
	}
	if isSlow {
		t.monitor.slowStart, t.monitor.lastSlowWaited = current, current.waited
		t.monitor.slowCount++
	}
	return isSlow
}

func (f *fetch) estimateSize(current progress) float64 {
	switch {
	case current.response == nil:
		return f.pool.typicalBytes[f.File.Category]
	case current.response.sizeBytes < 0:
		return max(2*float64(current.receivedBytes), windowBytes)
	default:
		return float64(current.response.sizeBytes)
	}
}

// sampleRate updates the estimate of the mirror while t runs. On a saturated
// mirror no transfer may finish for a long time, and its last estimate would
// make every transfer look slow.
func (t *transfer) sampleRate(current progress) {
	waited, received := current.waited-t.monitor.sampleStart.waited, current.receivedBytes-t.monitor.sampleStart.receivedBytes
	if waited < minSampleDuration || received == 0 {
		return
	}
	if float64(received) >= trickleBytesPerSecond*waited.Seconds() {
		if t.monitor.sampleStart.receivedBytes == 0 {
			t.mirror.recordLatency(current.latency)
		}
		t.mirror.recordRate(waited, received)
	}
	t.monitor.sampleStart = current
}

func (f *fetch) findFastestCandidate(sizeBytes float64, now time.Time) (fastest *mirror) {
	for _, m := range f.listCandidates(nil, now) {
		if fastest == nil || m.estimateSeconds(sizeBytes, now) < fastest.estimateSeconds(sizeBytes, now) {
			fastest = m
		}
	}
	return fastest
}

// superviseStream observes t while the verifier reads beyond its prefix. The
// first slow window replaces the connection, which costs no bytes. The next
// abandons the mirror, at most once per fetch, so that some transfer finishes.
func (f *fetch) superviseStream(t *transfer) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		f.pool.mutex.Lock()
		if now := time.Now(); t.ctx.Err() == nil && f.observeTransfer(t, now) {
			alternative := f.findFastestCandidate(prefixBytes, now)
			switch {
			case t.monitor.slowCount == 1 && t.getProgress().response.acceptsRanges:
				t.reconnect()
			case alternative != nil && alternative != t.mirror && !f.answers[t.mirror].wasAbandoned:
				t.abort(errTooSlow)
			}
		}
		f.pool.mutex.Unlock()
	}
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
