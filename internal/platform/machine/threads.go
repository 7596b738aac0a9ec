package machine

import (
	"os"
	"runtime"
	"sync/atomic"
)

// minThreadCount exceeds the goroutines that are usually runnable at once on a small machine. On a large one, threads beyond the cores only add latency.
const minThreadCount = 16

var addedThreadCount atomic.Int64

// GetCoreCount returns the number of cores that the process may use: GOMAXPROCS without the threads of AddSpareThreads.
func GetCoreCount() int { return max(runtime.GOMAXPROCS(0)-int(addedThreadCount.Load()), 1) }

// AddSpareThreads raises GOMAXPROCS to minThreadCount, for a server whose bulk work can occupy every core. The runtime polls the network
// only every 10 ms while all its threads are busy, and then queues a request behind the runnable goroutines. The kernel runs a thread that wakes at once.
// It does nothing if the user has set GOMAXPROCS, or under a CPU quota, which more threads would exhaust early. See journal/store-scheduling.md.
func AddSpareThreads() {
	if coreCount := runtime.GOMAXPROCS(0); coreCount < minThreadCount && coreCount == runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
		addedThreadCount.Store(int64(minThreadCount - coreCount))
		runtime.GOMAXPROCS(minThreadCount)
	}
}
