package machine

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// garbageDivisor allows garbage of a quarter of a full heap, where the runtime's default allows as much again.
const garbageDivisor = 4

// heapLimiter sets the runtime's memory limit after each collection.
type heapLimiter struct {
	budgetBytes, headroomBytes int64

	mutex      sync.Mutex
	isReleased bool
}

// LimitHeap is AddHeapHeadroom for a server whose data has a budget. It keeps the heap, with its garbage, within
// budgetBytes and a quarter, or the headroom if that is more. A live heap above the budget takes the budget's
// place, so the collector never runs continuously. GOMEMLIMIT replaces the limit. See journal/query-admission.md.
func LimitHeap(budgetBytes int64) (release func()) {
	releaseHeadroom := AddHeapHeadroom()
	if debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return releaseHeadroom
	}
	limiter := &heapLimiter{budgetBytes: budgetBytes, headroomBytes: getHeadroomBytes()}
	limiter.updateLimit()
	return func() {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		limiter.isReleased = true
		debug.SetMemoryLimit(math.MaxInt64)
		releaseHeadroom()
	}
}

func (l *heapLimiter) updateLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReleased {
		return
	}
	// The runtime counts the last four against its limit, and no collection frees them.
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"}, {Name: "/memory/classes/other:bytes"},
	}
	metrics.Read(samples)
	var overheadBytes int64
	for _, sample := range samples[1:] {
		overheadBytes += int64(sample.Value.Uint64())
	}
	dataBytes := max(l.budgetBytes, int64(samples[0].Value.Uint64())-l.headroomBytes)
	debug.SetMemoryLimit(dataBytes + max(dataBytes/garbageDivisor, l.headroomBytes) + l.headroomBytes + overheadBytes)
	// An object with a pointer shares no allocation with others, so the next collection frees it.
	runtime.AddCleanup(new(*int), (*heapLimiter).updateLimit, l)
}
