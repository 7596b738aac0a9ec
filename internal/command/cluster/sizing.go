package cluster

import (
	"runtime"

	"ledgersync/internal/platform/machine"
)

// The workers together get half of the memory. The rest is for the stores and the page cache.
const (
	minWorkerMemoryMB     = 128
	typicalWorkerMemoryMB = 512
	maxWorkerMemoryMB     = 2048
)

// GetDefaultWorkerCount returns one worker for each core, less one core in 16
// for the stores, and no more than fit in memory.
func GetDefaultWorkerCount() int {
	cores := runtime.GOMAXPROCS(0)
	return max(1, min(cores-cores/16, int(machine.GetMemoryBytes()>>20)/2/typicalWorkerMemoryMB))
}

func computeWorkerMemoryMB(workerCount int) int {
	return min(max(int(machine.GetMemoryBytes()>>20)/2/workerCount, minWorkerMemoryMB), maxWorkerMemoryMB)
}

// ComputeWorkerThreads allows twice a worker's share of the cores, for
// those that the other workers leave idle at the end of a sync.
func ComputeWorkerThreads(workerCount int) int {
	return max(2, 2*runtime.GOMAXPROCS(0)/workerCount)
}
