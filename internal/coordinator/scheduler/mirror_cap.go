package scheduler

import (
	"math"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// saturatedShare is the use of the mirrors' cap from which a further chunk would only take bandwidth from the others.
	saturatedShare = 0.9
	// minChunkLimit lets one chunk fetch while another computes.
	minChunkLimit = 2
	// capInterval is the time over which the use of the cap is measured. Each process reports at least twice in it.
	capInterval = 8 * protocol.HeartbeatInterval
)

// mirrorCap limits the chunks to as many as use the mirrors' bandwidth cap, since
// each further one spends a part of it on a snapshot. The zero value limits nothing.
type mirrorCap struct {
	bytesPerSecond float64
	chunkLimit     int
	// The present measurement began at startTime, when startBytes had been fetched.
	startTime  time.Time
	startBytes uint64
}

// SetMirrorCap records the sum of the mirrors' caps, or 0 if one has none, and the bytes that all processes have fetched.
// The limit on the chunks doubles after each capInterval in which it was reached and the cap was not.
func (s *Scheduler) SetMirrorCap(now time.Time, bytesPerSecond float64, fetchedBytes uint64) {
	c, elapsed := &s.mirrorCap, now.Sub(s.mirrorCap.startTime)
	switch {
	case bytesPerSecond != c.bytesPerSecond:
		c.bytesPerSecond = bytesPerSecond
		c.chunkLimit = int(min(max(math.Ceil(bytesPerSecond/(initialWorkRate*inputBytesPerOperation)), minChunkLimit), math.MaxInt32))
	case s.countAllowedChunks(now) > 0:
	case elapsed < capInterval:
		return
	case float64(fetchedBytes)-float64(c.startBytes) < saturatedShare*bytesPerSecond*elapsed.Seconds():
		c.chunkLimit *= 2
	}
	c.startTime = now
	c.startBytes = fetchedBytes
}

// countAllowedChunks returns how many more chunks may start by a split. It may be negative.
func (s *Scheduler) countAllowedChunks(now time.Time) int {
	if s.mirrorCap.bytesPerSecond == 0 {
		return math.MaxInt
	}
	count := s.mirrorCap.chunkLimit
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.isStalled(now) && !l.isRetry && !l.isDraining {
			count--
		}
	}
	return count
}
