package scheduler

import (
	"time"

	"ledgersync/internal/wire/protocol"
)

// Where the stores supply the snapshots, a chunk beyond those that saturate them only
// adds a snapshot to their load. The number of chunks therefore starts at
// initialChunksPerStore, and doubles as long as the stores keep up. See journal/scheduler.md.
const (
	initialChunksPerStore = 16
	// limitInterval is how long the stores must keep up before the limit doubles.
	limitInterval = time.Second
)

// chunkLimit bounds the number of running chunks. The zero value does not.
type chunkLimit struct {
	storeCount, doublingCount int
	isSaturated               bool
	// spareSince is since when the stores have kept up with the limit, or zero.
	spareSince time.Time
}

// SetStoreLoad records how many stores supply the snapshots, which is 0 if the
// workers fetch their own, and whether uploads queue at the stores.
func (s *Scheduler) SetStoreLoad(storeCount int, isSaturated bool) {
	s.limit.storeCount, s.limit.isSaturated = storeCount, isSaturated
}

// countAllowedChunks returns how many more chunks may start. It may raise the limit.
func (s *Scheduler) countAllowedChunks(now time.Time) int {
	limit := &s.limit
	maxCount := initialChunksPerStore * limit.storeCount << limit.doublingCount
	if limit.storeCount == 0 || maxCount >= len(s.workers)+s.countJoiningWorkers(now) {
		return len(s.workers) + s.countJoiningWorkers(now)
	}
	runningCount, uploadingCount := 0, 0
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.isStalled(now) {
			runningCount++
			if l.Uploaded >= l.Range.First {
				uploadingCount++
			}
		}
	}
	switch {
	case limit.isSaturated || uploadingCount < maxCount*3/4:
		limit.spareSince = time.Time{}
	case limit.spareSince.IsZero():
		limit.spareSince = now
	case now.Sub(limit.spareSince) >= limitInterval:
		limit.doublingCount, limit.spareSince, maxCount = limit.doublingCount+1, time.Time{}, 2*maxCount
	}
	return max(0, maxCount-runningCount)
}
