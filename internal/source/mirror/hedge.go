package mirror

import (
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
)

// A transfer is late when it has waited for its next block several times as long as
// transfers usually do. A late transfer is hedged by another. See journal/mirror-pool.md.
const (
	monitorInterval = minHedgeDelay / 4
	blockBytes      = 32 << 10
	// The hedge delay is hedgeFactor times the median of the last blockSampleCount blocks, and at least minHedgeDelay.
	hedgeFactor      = 4
	blockSampleCount = 16
	minHedgeDelay    = stallTimeout / 50
	// Duplicate transfers may cost hedgeBudgetRate of the verified bytes. Beyond that the delay is hedgeFactor times longer.
	hedgeBudgetRate = 0.04

	// A transfer fails if it receives fewer than stallBytes within stallTimeout and the hedge delay.
	stallBytes   = 1 << 10
	stallTimeout = httpclient.StallTimeout
)

// hedgePolicy is the measured state from which a pool decides when to hedge. It requires Pool.mutex.
type hedgePolicy struct {
	// blockTimes holds the waiting time for the first block of recent transfers, and for
	// each late block so far. The delay therefore grows while the mirrors are saturated.
	blockTimes     [blockSampleCount]time.Duration
	sampleCount    int
	verifiedBytes  int64
	duplicateBytes int64 // of hedges in progress, and received by transfers that lost
}

func (h *hedgePolicy) addSample(blockTime time.Duration) {
	h.blockTimes[h.sampleCount%blockSampleCount] = blockTime
	h.sampleCount++
}

func (h *hedgePolicy) getDelay() time.Duration {
	samples, count := h.blockTimes, min(h.sampleCount, blockSampleCount)
	slices.Sort(samples[:count])
	delay := min(max(hedgeFactor*samples[max(count-1, 0)/2], minHedgeDelay), stallTimeout)
	if float64(h.duplicateBytes-hedgeFactor*blockBytes) > hedgeBudgetRate*float64(h.verifiedBytes) {
		delay *= hedgeFactor
	}
	return delay
}

// monitor is what a fetch has observed of a transfer.
type monitor struct {
	blockStart, stallStart progress
	lateWaited             time.Duration // the waiting time when the transfer was last found late, or finished a block
	lateCount              int           // since its last block in time
	// shareStart is at the start of the block before the present one, and nextShareStart at blockStart.
	shareStart, nextShareStart byteCounts
}

// byteCounts is what a transfer has received, and what all transfers from its mirror have.
type byteCounts struct{ ownBytes, mirrorBytes int64 }

func (t *transfer) getByteCounts() byteCounts {
	return byteCounts{t.getProgress().receivedBytes, int64(t.mirror.bytesFetched.Load())}
}

// hasFairShare reports whether t receives about as much as the other transfers from its mirror. If it is late,
// the mirror or the link is then full, and another connection would only slow all of them. It requires Pool.mutex.
func (t *transfer) hasFairShare() bool {
	current, start := t.getByteCounts(), t.monitor.shareStart
	ownBytes := current.ownBytes - start.ownBytes
	otherBytes := current.mirrorBytes - start.mirrorBytes - ownBytes
	otherCount := int64(t.mirror.inFlight - 1)
	return ownBytes > 0 && otherBytes > 0 && hedgeFactor*ownBytes*otherCount >= otherBytes
}

// canHedge reports whether f may add or replace a connection, if all are late. A file may be slow from every mirror, and
// requests must not multiply then. So only the piece that delays the consumer is hedged, and each hedge doubles the time to the next.
func (f *fetch) canHedge(now time.Time) bool {
	return (f.piece == nil || f.piece.isAwaited.Load()) && !now.Before(f.nextHedgeTime)
}

// recordHedge requires Pool.mutex.
func (f *fetch) recordHedge(now time.Time) {
	f.hedgeCount++
	f.nextHedgeTime = now.Add(wait.ComputeBackoff(f.pool.hedging.getDelay(), stallTimeout, f.hedgeCount))
}

// observeTransfer aborts t if it has stalled, and reports whether it has just been found late. It requires Pool.mutex.
func (f *fetch) observeTransfer(t *transfer) bool {
	current, observed, delay := t.getProgress(), &t.monitor, f.pool.hedging.getDelay()
	timeout := min(stallTimeout+min(delay, 2*stallTimeout), max(f.getTransientTimeout(), httpclient.MaxBackoff))
	if current.receivedBytes == 0 && f.isOverdue() { // The halt is due within 30 s of the transient timeout, after a probe.
		timeout = min(timeout, stallTimeout)
	}
	if received := current.receivedBytes - observed.stallStart.receivedBytes; received >= stallBytes {
		observed.stallStart = current
	} else if current.waited-observed.stallStart.waited > timeout {
		t.abort(fmt.Errorf("stalled: %d bytes in %s", received, timeout.Round(time.Second)))
		return false
	}
	if received := current.receivedBytes - observed.blockStart.receivedBytes; received >= blockBytes {
		blockTime := current.waited - observed.blockStart.waited
		if blockTime < delay {
			observed.lateCount = 0
		}
		if observed.blockStart.receivedBytes == 0 {
			t.mirror.recordLatency(current.latency)
			blockTime -= current.latency
		}
		t.mirror.recordRate(blockTime, received) // On a saturated mirror no transfer may finish for a long time.
		observed.blockStart, observed.lateWaited = current, current.waited
		observed.shareStart, observed.nextShareStart = observed.nextShareStart, t.getByteCounts()
		f.cancelHedgesBehind(t, float64(received)/max(blockTime, time.Microsecond).Seconds())
		return false
	}
	if current.waited-observed.lateWaited < delay {
		return false
	}
	if observed.lateCount == 0 {
		f.pool.hedging.addSample(current.waited - observed.blockStart.waited)
	}
	observed.lateWaited, observed.lateCount = current.waited, observed.lateCount+1
	return true
}

// cancelHedgesBehind follows a block of t that came at bytesPerSecond. It ends the hedges that are late for their first block, or
// are neither a block ahead nor faster. A needless hedge thus costs about one block and not the whole file.
func (f *fetch) cancelHedgesBehind(t *transfer, bytesPerSecond float64) {
	const minSpeedup = 1.5
	for _, hedge := range slices.Clone(f.running) {
		hedged := hedge.getProgress()
		isHedge := hedge.start.After(t.start) && hedge.spool == nil
		isFaster := float64(hedged.receivedBytes) > minSpeedup*bytesPerSecond*(hedged.waited-hedged.latency).Seconds()
		isAhead := hedged.receivedBytes >= t.monitor.blockStart.receivedBytes+blockBytes
		isNeedless := hedged.receivedBytes < blockBytes || !isFaster && !isAhead
		if isHedge && hedge.holdsSlot && hedged.waited >= minHedgeDelay && isNeedless {
			hedge.recordTiming()
			f.pool.hedging.duplicateBytes += max(hedged.receivedBytes, blockBytes) // The mirror may have sent one.
			f.removeTransfer(hedge)
			t.monitor.lateCount = 0
		}
	}
}

// superviseStream observes t while the verifier reads beyond its prefix. The
// first late block replaces the connection, which costs only the bytes in flight.
func (f *fetch) superviseStream(t *transfer) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for needsReconnect := false; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		f.pool.mutex.Lock()
		if t.ctx.Err() == nil && f.observeTransfer(t) && t.monitor.lateCount == 1 {
			needsReconnect = true
		}
		if needsReconnect = needsReconnect && t.monitor.lateCount > 0; needsReconnect && f.canHedge(time.Now()) {
			needsReconnect = false
			f.recordHedge(time.Now())
			t.reconnect()
		}
		f.pool.mutex.Unlock()
	}
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
