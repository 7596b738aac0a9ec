package worker

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	// MinMemoryBytes is the smallest Options.MemoryBytes.
	MinMemoryBytes = 64 << 20

	minDefaultMemoryBytes = 256 << 20
	maxDefaultMemoryBytes = 4 << 30 // for each four cores
	// unmanagedBytes is the anonymous memory that the collector's limit does not count, and its overshoot.
	unmanagedBytes = 32 << 20
	// bucketFetchBytes is the memory of one arriving bucket: pieces of the file and their decompression.
	bucketFetchBytes = 4 << 20
	// minHeapBytes is the budget up to which there is no arena. It suffices for 1,000 transactions a ledger.
	minHeapBytes = 512 << 20
	// maxPreparedBytes is the input of about a million transactions, whose preparation takes a core a quarter of a minute.
	maxPreparedBytes = 256 << 20
	// garbagePercent trades memory for fewer collections, up to the memory limit.
	garbagePercent = 100
	// coresPerChunk is what one chunk uses at least: one core executes, and others verify signatures and write segments.
	coresPerChunk = 2
)

// memoryPlan divides the budget. What the parts leave is for compressors and garbage.
type memoryPlan struct {
	// chunkSlots is the number of chunks that run at once. The sizes apply to each, and the budgets to all.
	chunkSlots int
	// heapBytes is the budget less arenaBytes and preparedInput.
	heapBytes         int64
	entryCacheBytes   int64
	keyCacheBytes     int64
	memoryBucketBytes int
	// filterBytes is for each large bucket that is being loaded or merged, of which there may be eight.
	filterBytes int
	// answerCacheBytes bounds the entries that a chunk keeps of the deep buckets, and overlayBytes its own spills, mostly on disk.
	answerCacheBytes, overlayBytes int
	// skipsIndex leaves the index of a segment to the stores. Building it takes about 1 kB for each transaction.
	skipsIndex bool
	// plainMetaBytes is the size above which the fetched meta of a ledger is compressed until the engine needs it.
	// A plain checkpoint then stays below largeCheckpointDivisor, so the next is fetched while it is proven.
	plainMetaBytes int
	// metaFetchCount bounds the objects of one checkpoint that are in flight. Each has up to 2 MiB of buffers.
	metaFetchCount int
	// retainedMetaBytes bounds the meta that a segment writer keeps.
	retainedMetaBytes int
	// arenaBytes holds the larger merge outputs, outside the Go heap.
	arenaBytes int64
	// fetchedBucketBytes bounds the buckets that the none engine holds in memory.
	fetchedBucketBytes int64
	// advanceBytes bounds the input of one call to the engine, whose output is some six times as large.
	advanceBytes  int64
	bucketFetches *byteBudget // buffers of the snapshot buckets that are arriving
	input         *byteBudget // fetched transactions that wait for the engine
	preparedInput *byteBudget // input that chunks have prepared while they waited for the stores
	batches       *byteBudget // closed ledgers that wait for the segment writer
	spool         *byteBudget // segments that wait for a store
	// workingSets makes two chunks take turns, by segment, where both do not fit.
	workingSets *byteBudget
	// The follower has budgets of its own, so that it never waits for a chunk.
	followerInput   *byteBudget
	followerBatches *byteBudget
}

// countChunkSlots returns how many chunks fill the cores of a worker. One that shares its bucket directory shares its machine too.
func countChunkSlots(options *Options, coreCount int, budgetBytes int64) int {
	if options.BucketDirectory != "" {
		return 1
	}
	return max(1, min((coreCount+coresPerChunk-1)/coresPerChunk, int(budgetBytes/minHeapBytes)))
}

func newMemoryPlan(budgetBytes int64, chunkSlots int) *memoryPlan {
	arenaBytes := max(budgetBytes-minHeapBytes*int64(chunkSlots), 0) / 4 * 3
	budgetBytes -= arenaBytes
	chunkBytes := budgetBytes / int64(chunkSlots)
	return &memoryPlan{
		chunkSlots: chunkSlots, heapBytes: budgetBytes, arenaBytes: arenaBytes, skipsIndex: chunkBytes < minDefaultMemoryBytes,
		entryCacheBytes: chunkBytes / 32, answerCacheBytes: int(min(chunkBytes/12, 256<<20)), overlayBytes: 256 << 20,
		// More of these two saves no CPU time, and costs page faults; see journal/time-to-synced.md.
		keyCacheBytes:      min(budgetBytes/32, 16<<20),
		memoryBucketBytes:  int(min(chunkBytes/128, 4<<20)),
		retainedMetaBytes:  int(chunkBytes / 16),
		plainMetaBytes:     int(chunkBytes / 16 / chain.CheckpointLedgers),
		metaFetchCount:     int(max(chunkBytes/(8<<20), 1)),
		filterBytes:        int(budgetBytes / 64),
		fetchedBucketBytes: budgetBytes / 8,
		advanceBytes:       min(chunkBytes/256, 4<<20),
		bucketFetches:      newByteBudget(budgetBytes / 4),
		input:              newByteBudget(budgetBytes / 16),
		preparedInput:      newByteBudget(0),
		batches:            newByteBudget(min(budgetBytes/16, 128<<20*int64(chunkSlots))),
		spool:              newByteBudget(budgetBytes / 16),
		workingSets:        newByteBudget(budgetBytes / 3),
		followerInput:      newByteBudget(budgetBytes / 32),
		followerBatches:    newByteBudget(budgetBytes / 32),
	}
}

// allowPreparedInput takes preparedInput from the arena, of which a chunk without the deep levels needs little.
func (m *memoryPlan) allowPreparedInput() {
	m.preparedInput = newByteBudget(min(m.arenaBytes/4, maxPreparedBytes*int64(m.chunkSlots)))
	m.arenaBytes -= m.preparedInput.capacityBytes
}

// resolveMemoryBudget returns configuredBytes, or for 0 half of the memory that
// the machine or the container has for the CPUs that this process may use.
func resolveMemoryBudget(configuredBytes int64) (int64, error) {
	if configuredBytes != 0 {
		if configuredBytes < MinMemoryBytes {
			return 0, fmt.Errorf("the memory budget is %d bytes, expected at least %d", configuredBytes, MinMemoryBytes)
		}
		return configuredBytes, nil
	}
	availableBytes := machine.GetMemoryShareBytes(runtime.GOMAXPROCS(0))
	return min(max(availableBytes/2, minDefaultMemoryBytes), maxDefaultMemoryBytes*int64(max(1, runtime.GOMAXPROCS(0)/4))), nil
}

// configureCollector keeps the process within budgetBytes, unless GOMEMLIMIT or GOGC says otherwise.
func configureCollector(budgetBytes int64) {
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(budgetBytes - max(budgetBytes/8, min(budgetBytes/4, unmanagedBytes)))
	}
	bucketlist.SetMaxIdleBytes(int(min(budgetBytes/16, 48<<20)))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// byteBudget is a semaphore of bytes that admits data larger than its capacity alone, instead of never.
type byteBudget struct {
	capacityBytes int64
	semaphore     *semaphore.Weighted
}

func newByteBudget(capacityBytes int64) *byteBudget {
	return &byteBudget{capacityBytes: capacityBytes, semaphore: semaphore.NewWeighted(capacityBytes)}
}

// reserveBytes waits for sizeBytes, or for the whole budget if that is smaller,
// and returns the amount to release. It returns 0 if ctx ends first.
func (b *byteBudget) reserveBytes(ctx context.Context, sizeBytes int64) int64 {
	sizeBytes = min(sizeBytes, b.capacityBytes)
	if b.semaphore.Acquire(ctx, sizeBytes) != nil {
		return 0
	}
	return sizeBytes
}

func (b *byteBudget) tryReserveBytes(sizeBytes int64) bool { return b.semaphore.TryAcquire(sizeBytes) }

func (b *byteBudget) releaseBytes(sizeBytes int64) { b.semaphore.Release(sizeBytes) }

// getDefaultBucketCacheBytes returns a quarter of the free space at directory, so that the
// deep buckets of a large state survive between two chunks. It returns 0 if that is unknown.
func getDefaultBucketCacheBytes(fs vfs.FS, directory string) int64 {
	if fs.MkdirAll(directory) != nil {
		return 0
	}
	freeBytes, _ := fs.GetFreeBytes(directory)
	return int64(freeBytes / 4)
}
