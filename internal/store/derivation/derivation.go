// Package derivation computes the buckets that segments do not store, and proves
// each by its hash before its file is complete.
//
// Such a bucket is either the net changes of up to 32 ledgers of one segment, or the
// merge of up to three buckets of the previous checkpoint, which may be derived in turn.
// A derivation ends at three stored buckets, or at the meta of 1,536 ledgers.
//
// Requests share derivations, and a derivation ends with the last request that waits for it.
// Only an archive file that is being written to disk continues for a while, for a client that retries after a timeout.
package derivation

import (
	"context"
	"io"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"resenje.org/singleflight"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

const (
	// maxMemoryBucketBytes is the largest bucket that is held whole in memory. A larger one is streamed.
	maxMemoryBucketBytes = 32 << 20
	// inputFactor estimates the memory of a derivation from meta, as a multiple of its output.
	inputFactor = 3
	// levelZeroBytes estimates a bucket of level 0. Each level is four times as large as the one above.
	levelZeroBytes = 32 << 10
	// maxLevelFromMeta is the deepest level whose inputs are derived themselves.
	maxLevelFromMeta = 5
	// streamingBytes estimates the buffers of a merge of stored buckets and of its compression.
	streamingBytes = 64 << 20
	// maxMergeCount bounds the merges of one derivation. It is several times what a writer's segments need.
	maxMergeCount = 512
	// coresPerMerge is what a merge of stored buckets keeps busy. More merges at once would only delay each.
	coresPerMerge = 2
	// maxMeasuredCount bounds the buckets whose size is remembered.
	maxMeasuredCount = 1 << 14
)

// Source reads the segments of the cluster. It is safe for concurrent use.
type Source interface {
	// FindBucket describes a bucket that is new at or below checkpoint last.
	FindBucket(ctx context.Context, hash chain.Hash, last chain.Sequence) (segment.BucketInfo, error)
	// OpenStoredFile returns a file of the segment that contains checkpoint, for
	// segment.DecodeFile, or else the description of a bucket with segment.StorageMerge.
	OpenStoredFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (io.ReadSeeker, *segment.BucketInfo, error)
	// CheckSegment recomputes the hashes of each replica of the segment that contains checkpoint, so that a damaged one is repaired.
	CheckSegment(ctx context.Context, checkpoint chain.Sequence)
}

// Options configures a Deriver.
type Options struct {
	Source Source
	// FS and Directory hold large results while they are read, as unlinked files.
	FS        vfs.FS
	Directory string
	// GetSpareBytes returns the space in Directory that the store does not reserve. Such files take at most half of it.
	GetSpareBytes func() int64
	// MemoryBytes bounds the estimated memory of the derivations in progress. One may exceed it alone.
	MemoryBytes int64
	// CacheBytes bounds the derived buckets that are kept as inputs of later derivations.
	CacheBytes int64
}

// Deriver derives buckets. It is safe for concurrent use.
type Deriver struct {
	options Options
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	// background is the work that may outlive its request. startMutex orders its start and the end of ctx.
	background sync.WaitGroup
	startMutex sync.Mutex
	memory     *semaphore.Weighted

	loads singleflight.Group[segment.ObjectID, []byte]
	cache *contentCache

	measurements  singleflight.Group[chain.Hash, int64]
	measuredSizes *lru.Cache[chain.Hash, int64]

	// recentChecks holds the checkpoints for which StartCheck has no effect.
	recentChecks sync.Map

	spools spoolTable
	// A request that merges at most maxSerialBucketBytes has one of boundedSlots, so that it never waits for a longer one.
	boundedSlots, unboundedSlots *slotPool

	// maxMemoryBucketBytes and maxSerialBucketBytes are the constants of those names, except in tests.
	maxMemoryBucketBytes, maxSerialBucketBytes int64
}

// New returns a Deriver.
func New(options Options) *Deriver {
	slotCount := max(machine.GetCoreCount()/coresPerMerge, 1)
	d := &Deriver{
		options: options, memory: semaphore.NewWeighted(options.MemoryBytes), cache: newContentCache(options.CacheBytes),
		boundedSlots: &slotPool{freeCount: slotCount}, unboundedSlots: &slotPool{freeCount: slotCount}, spools: spoolTable{files: map[spoolKey]*spool{}},
		maxMemoryBucketBytes: maxMemoryBucketBytes, maxSerialBucketBytes: archive.MaxSerialBucketBytes,
	}
	d.measuredSizes, _ = lru.New[chain.Hash, int64](maxMeasuredCount) // fails only for a size below 1
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// Close ends the derivations in progress and closes the files that no request reads.
func (d *Deriver) Close() {
	d.startMutex.Lock()
	d.cancel()
	d.startMutex.Unlock()
	d.background.Wait()
	d.spools.closeIdle(0)
}

// StartTask calls work in the background with a context that ends at Close, which waits for it. After Close it does nothing.
func (d *Deriver) StartTask(work func(context.Context)) {
	d.startMutex.Lock()
	defer d.startMutex.Unlock()
	if d.ctx.Err() == nil {
		d.background.Go(func() { work(d.ctx) })
	}
}

// runTracked calls work with a context that also ends at Close, which waits for it.
func (d *Deriver) runTracked(ctx context.Context, work func(context.Context) error) error {
	d.startMutex.Lock()
	if err := d.ctx.Err(); err != nil {
		d.startMutex.Unlock()
		return err
	}
	d.background.Add(1)
	d.startMutex.Unlock()
	defer d.background.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	return work(ctx)
}

func (d *Deriver) reserveMemory(ctx context.Context, bucket segment.BucketInfo) (release func(), _ error) {
	sizeBytes := inputFactor * max(bucket.SizeBytes, levelZeroBytes<<(2*bucket.Level))
	if bucket.Level > maxLevelFromMeta {
		sizeBytes = streamingBytes
	}
	sizeBytes = min(sizeBytes, d.options.MemoryBytes)
	return func() { d.memory.Release(sizeBytes) }, d.memory.Acquire(ctx, sizeBytes)
}
