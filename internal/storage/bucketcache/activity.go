package bucketcache

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
)

const (
	// defaultBusyBytesPerSecond is what a load gets of a saturated store.
	defaultBusyBytesPerSecond = 32 << 20
	// maxBusyTime outlasts the pause between the inputs of a merge and that merge.
	maxBusyTime = 5 * streamIdleTimeout
	// maxYieldTime is about what the stores take to load the buckets of a lost zone.
	maxYieldTime = defaultStallTimeout / 2
)

// classActivity tells the loads of a class when to yield to those of a higher one. Slots cannot, since each load runs on several cores.
// A class whose sources are slow is busy for only that part of the time. It is safe for concurrent use.
type classActivity struct {
	busyBytesPerSecond int64

	mutex    sync.Mutex
	endTimes [classCount]time.Time
}

func (a *classActivity) recordBytes(class, byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	busyTime := max(time.Until(a.endTimes[class]), 0) + time.Duration(byteCount)*time.Second/time.Duration(a.busyBytesPerSecond)
	a.endTimes[class] = time.Now().Add(min(busyTime, maxBusyTime))
}

func (a *classActivity) isBusyAbove(class int) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.endTimes[class+1:], time.Now().Before)
}

// YieldToUrgentLoads returns once no load for which a worker is idle keeps the store busy, or after maxYieldTime, or when ctx ends.
// Work that can wait calls it first, since goroutines have no priorities.
func (c *Cache) YieldToUrgentLoads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxYieldTime)
	defer cancel()
	wait.Retry(ctx, wait.Constant(streamIdleTimeout), func() bool { return !c.activity.isBusyAbove(classBackground) })
}
