package generator

import (
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
)

const (
	// maxMemoryBucketBytes bounds the buckets in the heap to about five times as much.
	maxMemoryBucketBytes = 32 << 20
	// Larger buckets take up to 1/arenaMemoryDivisor of the machine's memory, and the rest are files.
	arenaMemoryDivisor = 3
	// stateBytesPerItem, for each transaction and each account, exceeds the buckets of either mix with their pending merges.
	stateBytesPerItem = 300
	// maxHeapBytes is about the heap of a large chain, with its garbage.
	maxHeapBytes = 4 << 30
)

func estimateMaxStateBytes(parameters *scenario.Chain) int64 {
	return int64(stateBytesPerItem * (sumLoad(*parameters, 1, parameters.Ledgers) + float64(parameters.Accounts)))
}

// OpenBuckets opens the directory for the large buckets of a chain.
func OpenBuckets(parameters *scenario.Chain, directory string) (*bucketlist.Directory, error) {
	return bucketlist.OpenDirectory(directory, bucketlist.DirectoryOptions{
		MaxUnreferencedBytes: 1, MaxMemoryBucketBytes: maxMemoryBucketBytes,
		ArenaBytes: int(min(machine.GetMemoryBytes()/arenaMemoryDivisor, estimateMaxStateBytes(parameters))),
	})
}

// ConfigureHeap suits the memory of the process to closing one chain, which is limited by cache and TLB misses.
func ConfigureHeap(parameters *scenario.Chain) {
	bucketlist.SetMaxIdleBytes(8 * maxMemoryBucketBytes)
	machine.AdviseHugeHeap(min(estimateMaxStateBytes(parameters), maxHeapBytes))
}
