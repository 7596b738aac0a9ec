package mirror

import (
	"math"
	"slices"
	"time"
)

// The functions in this file require Pool.mutex.

// startRace notes the progress of every transfer of f when another joins them.
func (f *fetch) startRace(now time.Time) {
	f.raceStart = now
	for _, t := range f.running {
		t.monitor.raceStartBytes = t.getProgress().receivedBytes
	}
}

// resolveRace cancels the transfers that duplicate the one that will finish
// first, as soon as their rates can be compared. A needless hedge therefore
// costs a few round trips of bytes and not the whole file.
func (f *fetch) resolveRace(now time.Time) {
	if len(f.running) < 2 {
		return
	}
	newest, elapsed := f.running[len(f.running)-1], now.Sub(f.raceStart)
	if elapsed < minSlowWindow+toDuration(2*newest.mirror.estimateSeconds(0, now)) {
		return
	}
	measureRate := func(t *transfer) float64 {
		return float64(t.getProgress().receivedBytes-t.monitor.raceStartBytes) / elapsed.Seconds()
	}
	var leader *transfer
	leaderSeconds := math.Inf(1)
	for _, t := range f.running {
		current, rate := t.getProgress(), measureRate(t)
		if !t.holdsSlot {
			return // It is complete.
		}
		if seconds := (f.estimateSize(current) - float64(current.receivedBytes)) / rate; rate >= trickleBytesPerSecond && seconds < leaderSeconds {
			leader, leaderSeconds = t, seconds
		}
	}
	if leader == nil || leader != newest && leader.getProgress().idle > elapsed/2 {
		return
	}
	for _, t := range slices.Clone(f.running) {
		// An earlier transfer that has stalled costs nothing, and is blamed when the leader finishes.
		if t == leader || t.start.Before(leader.start) && measureRate(t) < trickleBytesPerSecond {
			continue
		}
		if t == newest {
			f.needlessHedgeCount++
			leader.monitor.slowCount = 0
		}
		t.recordTiming()
		f.pool.duplicateBytes += t.getProgress().receivedBytes
		f.removeTransfer(t)
	}
}
