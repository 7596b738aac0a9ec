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
	// chunkLimit is 0 while the cap is reached, so that no chunk is split.
	chunkLimit int
	// The present measurement began at startTime, when startBytes had been fetched.
	startTime  time.Time
	startBytes uint64
}

// SetMirrorCap records the sum of the mirrors' caps, or 0 if one has none, and the bytes that all processes have fetched.
func (s *Scheduler) SetMirrorCap(now time.Time, bytesPerSecond float64, fetchedBytes uint64) {
	c, elapsed := &s.mirrorCap, now.Sub(s.mirrorCap.startTime)
	if bytesPerSecond == c.bytesPerSecond && elapsed < capInterval {
		return
	}
	chunkLimit := max(bytesPerSecond/(initialWorkRate*inputBytesPerOperation), minChunkLimit)
	if bytesPerSecond == c.bytesPerSecond && bytesPerSecond > 0 {
		usedShare := (float64(fetchedBytes) - float64(c.startBytes)) / elapsed.Seconds() / bytesPerSecond
		// The count that would use the whole cap, but at most twice the present one.
		chunkLimit = max(chunkLimit, float64(s.countFetchingChunks(now))/max(usedShare, 0.5))
		if usedShare >= saturatedShare {
			chunkLimit = 0
		}
	}
	*c = mirrorCap{
		bytesPerSecond: bytesPerSecond, chunkLimit: int(min(math.Ceil(chunkLimit), math.MaxInt32)), startTime: now, startBytes: fetchedBytes,
	}
}

// countAllowedChunks returns how many more chunks may start by a split. It may be negative.
func (s *Scheduler) countAllowedChunks(now time.Time) int {
	if s.mirrorCap.bytesPerSecond == 0 {
		return math.MaxInt
	}
	return s.mirrorCap.chunkLimit - s.countFetchingChunks(now)
}

func (s *Scheduler) countFetchingChunks(now time.Time) (count int) {
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.isStalled(now) && !l.isRetry && !l.isDraining {
			count++
		}
	}
	return count
}
