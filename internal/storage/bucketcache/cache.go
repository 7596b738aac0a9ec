// Package bucketcache holds the buckets that a store supplies to workers, whole or as
// answers to queries. A bucket that many workers need thus leaves the mirrors once, and
// is inflated, proven and indexed once. The cache lasts as long as the process.
package bucketcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// defaultStallTimeout abandons a fetch, so that the workers ask another store or the mirrors.
	defaultStallTimeout = 2 * httpclient.StallTimeout
	// useTimeout is how long after its last use a bucket is safe from eviction by another.
	// Evicting one that a running chunk queries would load it again for each request.
	useTimeout = time.Minute
)

// Errors of Open.
var (
	ErrNotCached = errors.New("the bucket is not cached")
	// ErrNoSpace also covers a disk that fails.
	ErrNoSpace = errors.New("the bucket cache cannot hold the bucket")
	// ErrStalled says nothing about the bucket: a later fetch may succeed.
	ErrStalled = errors.New("no mirror sent data")
)

// Options configures a Cache.
type Options struct {
	// Context supplies the values of each fetch. It may be nil, and its end has no effect.
	Context context.Context
	// Directory holds only the files of the cache.
	Directory     string
	CapacityBytes int64
	// StallTimeout ends a fetch that makes no progress for that long, unless
	// others do, behind which it may be queued. Zero means 20 s.
	StallTimeout time.Duration
	// Cores is shared by the loads, whose priorities are positive, and other work.
	Cores *coreslot.Pool
	// StreamCount is the number of loads that read their sources at once.
	StreamCount int
	// BusyBytesPerSecond is the rate of content from which loads keep those of a lower Urgency waiting. Zero means 32 MiB.
	BusyBytesPerSecond int64
	// ReportDamage receives the cause whenever a file is discarded as damaged.
	ReportDamage func(error)
}

// demand is when a caller needs a load to continue.
type demand int

const (
	demandWhileWaiting demand = iota
	demandUntilRivalLoads
	demandAlways
)

// entry is a bucket that is cached or being fetched. Cache.mutex guards its fields that are not atomic.
type entry struct {
	waiterCount atomic.Int32
	done        chan struct{} // closed when bucket or err is set
	bucket      *bucketlist.ServedBucket
	err         error
	usedAt      time.Time
	partial     atomic.Pointer[bucketlist.PartialBucket] // the newest attempt of the load

	// ctx ends with the load.
	ctx    context.Context
	cancel context.CancelFunc
	// loadedBytes is the content that the fetch has delivered. localTime is the time between the reads of its sources, in nanoseconds.
	loadedBytes, localTime atomic.Int64
	// priority is the highest with which the bucket has been asked for. stream is the load's task in Cache.streams.
	priority          atomic.Int64
	stream            *coreslot.Task
	activity          *classActivity // of the cache
	isUninterruptible atomic.Bool
	// waitState counts the starts and ends of the load's waits for other loads, so it is odd during one.
	waitState atomic.Int64
	// demand is the highest with which the bucket has been asked for.
	demand      demand
	rivalLoaded chan struct{} // nil until a caller names a Rival, and closed if that has the bucket first
}

// Cache is safe for concurrent use.
type Cache struct {
	options  Options
	ctx      context.Context
	cancel   context.CancelFunc
	fetches  sync.WaitGroup
	streams  *coreslot.Pool
	activity classActivity
	// removeLeftovers deletes the files of an earlier process.
	removeLeftovers func()
	// progressCount grows whenever any fetch advances.
	progressCount atomic.Uint64

	mutex     sync.Mutex
	entries   map[chain.Hash]*entry
	sizeBytes int64 // of the complete entries
	downloads loadAverage
	// lostRaceTimes holds when a rival has loaded each bucket. For lostRaceTimeout, callers that can ask the rival start no load.
	lostRaceTimes map[chain.Hash]time.Time
}

// New returns an empty cache. It does not touch the disk.
func New(options Options) *Cache {
	if options.StallTimeout == 0 {
		options.StallTimeout = defaultStallTimeout
	}
	c := &Cache{options: options, entries: map[chain.Hash]*entry{}, lostRaceTimes: map[chain.Hash]time.Time{}}
	c.activity.busyBytesPerSecond = cmp.Or(options.BusyBytesPerSecond, defaultBusyBytesPerSecond)
	c.streams = coreslot.NewStreamPool(options.StreamCount, streamIdleTimeout)
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(cmp.Or(options.Context, context.Background())))
	c.removeLeftovers = sync.OnceFunc(func() { _ = os.RemoveAll(options.Directory) }) // A file that stays is never read.
	return c
}

// Close ends the fetches and deletes the files.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.fetches.Wait()
	c.evict(func(*entry) bool { return true })
}

// Contains reports whether a bucket is cached or being fetched.
func (c *Cache) Contains(hash chain.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[hash] != nil
}

// IsComplete reports whether a bucket is cached.
func (c *Cache) IsComplete(hash chain.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[hash] != nil && c.entries[hash].bucket != nil
}

// GetSizeBytes returns the size of the cached buckets.
func (c *Cache) GetSizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}

// Use calls use with a bucket, and discards the bucket if use finds it damaged. Concurrent callers
// share one call of fetch, which continues if ctx ends. With a nil fetch, a bucket that is not complete gives ErrNotCached.
func (c *Cache) Use(ctx context.Context, hash chain.Hash, fetch bucketlist.FetchFunc, use func(*bucketlist.ServedBucket) error) error {
	return c.UseOrRace(ctx, hash, fetch, nil, use)
}

// UseOrRace is Use for a caller that can ask rival instead, unless that is nil. It may return ErrRivalLoaded.
func (c *Cache) UseOrRace(
	ctx context.Context, hash chain.Hash, fetch bucketlist.FetchFunc, rival Rival, use func(*bucketlist.ServedBucket) error,
) error {
	needed := demandAlways
	if rival != nil {
		needed = demandUntilRivalLoads
	}
	for {
		cached, err := c.findOrFetch(ctx, hash, fetch, needed)
		if err != nil {
			return err
		}
		var rivalLoaded <-chan struct{}
		if rival != nil {
			rivalLoaded = c.startRace(cached, hash, rival)
		}
		if err := cached.waitForLoad(ctx, rivalLoaded); err != nil {
			return err
		}
		if isHeld, err := c.useEntry(cached, use); isHeld {
			return err
		}
	}
}

func (e *entry) waitForLoad(ctx context.Context, rivalLoaded <-chan struct{}) error {
	select {
	case <-e.done:
		return e.err
	default:
	}
	e.waiterCount.Add(1)
	defer e.waiterCount.Add(-1)
	select {
	case <-e.done:
		return e.err
	case <-rivalLoaded:
		return ErrRivalLoaded
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// useEntry reports false if the complete entry has been evicted.
func (c *Cache) useEntry(cached *entry, use func(*bucketlist.ServedBucket) error) (isHeld bool, _ error) {
	c.mutex.Lock()
	bucket := cached.bucket
	if bucket != nil {
		bucket.Retain()
	}
	c.mutex.Unlock()
	if bucket == nil {
		return false, nil
	}
	defer bucket.Release()
	err := use(bucket)
	if _, isDamage := errors.AsType[*bucketlist.DiskError](err); isDamage && c.evict(func(other *entry) bool { return other == cached }) > 0 {
		c.options.ReportDamage(err)
	}
	return true, err
}

func (c *Cache) findOrFetch(ctx context.Context, hash chain.Hash, fetch bucketlist.FetchFunc, needed demand) (*entry, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.entries[hash]
	switch {
	case c.ctx.Err() != nil:
		return nil, c.ctx.Err()
	case fetch == nil && (cached == nil || cached.bucket == nil):
		return nil, ErrNotCached
	case cached == nil && needed == demandUntilRivalLoads && time.Since(c.lostRaceTimes[hash]) < lostRaceTimeout:
		return nil, ErrRivalLoaded
	case cached == nil:
		cached = &entry{done: make(chan struct{}), stream: c.streams.NewTask(), activity: &c.activity}
		cached.ctx, cached.cancel = context.WithCancel(context.WithValue(c.ctx, entryKey{}, cached))
		c.entries[hash] = cached
		defer c.fetches.Go(func() { c.fillEntry(cached, hash, fetch) }) // once it has its priority
	}
	cached.usedAt = time.Now()
	cached.demand = max(cached.demand, needed)
	cached.priority.Store(int64(max(cached.getPriority(), getPriority(ctx, needed))))
	return cached, nil
}

func (c *Cache) fillEntry(added *entry, hash chain.Hash, fetch bucketlist.FetchFunc) {
	startTime := time.Now()
	bucket, err := c.loadBucket(added, hash, fetch)
	if _, isDiskError := errors.AsType[*bucketlist.DiskError](err); isDiskError {
		err = fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(added.done)
	added.cancel()
	if c.entries[hash] != added { // It was abandoned, and only a caller that accepts this error can be waiting.
		if added.err = ErrRivalLoaded; err == nil {
			bucket.Release()
		}
		return
	}
	if added.bucket, added.err, added.usedAt = bucket, err, time.Now(); err != nil {
		delete(c.entries, hash)
		slog.Debug("bucket not loaded", "hash", hash, "error", err)
		return
	}
	c.sizeBytes += bucket.SizeBytes()
	slog.Debug("bucket loaded", "hash", hash, "bytes", bucket.SizeBytes(), "duration", time.Since(startTime), "is_urgent", added.isUrgent())
}

func (c *Cache) loadBucket(added *entry, hash chain.Hash, fetch bucketlist.FetchFunc) (*bucketlist.ServedBucket, error) {
	c.removeLeftovers()
	defer added.stream.Release()
	if added.waitForTurn(added.ctx); added.ctx.Err() != nil {
		return nil, context.Cause(added.ctx)
	}
	slog.Debug("bucket load started", "hash", hash, "is_urgent", added.isUrgent())
	directory, err := bucketlist.OpenDirectory(c.options.Directory, bucketlist.DirectoryOptions{ObserveLoad: added.partial.Store})
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(added.ctx)
	defer abort(nil)
	go c.watchFetches(ctx, abort)
	ctx = activity.WithObserver(ctx, func() { c.progressCount.Add(1) })
	return directory.LoadServed(ctx, hash, func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		err := fetch(ctx, hash, func(content io.Reader) error {
			startTime, admitted := time.Now(), &admittedReader{cache: c, entry: added, task: c.options.Cores.NewTask(), content: content, abort: abort}
			defer admitted.task.Release()
			err := consume(admitted)
			if isMerge := added.isUninterruptible.Load(); err == nil && !isMerge {
				c.recordDownload(admitted.sizeBytes, time.Since(startTime))
			}
			slog.Debug("bucket received", "hash", hash, "bytes", admitted.sizeBytes, "duration", time.Since(startTime), "error", err)
			return err
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

// admittedReader reads the content of a bucket while its load has a stream slot and a core.
// It makes room for the content, and aborts the fetch if there is none.
type admittedReader struct {
	cache     *Cache
	entry     *entry
	task      *coreslot.Task
	content   io.Reader
	abort     context.CancelCauseFunc
	sizeBytes int64
}

func (r *admittedReader) Read(buffer []byte) (int, error) {
	c := r.cache
	if r.entry.acquireStream() {
		r.task.AcquireForBlock(r.entry.getBlockPriority())
	}
	count, err := r.content.Read(buffer)
	c.activity.recordBytes(r.entry.getClass(), count)
	r.sizeBytes += int64(count)
	r.entry.loadedBytes.Add(int64(count))
	c.progressCount.Add(1)
	if freeBytes := c.options.CapacityBytes - r.sizeBytes; c.GetSizeBytes() > freeBytes {
		c.evict(func(cached *entry) bool { return c.sizeBytes > freeBytes && time.Since(cached.usedAt) > useTimeout })
		if c.GetSizeBytes() > freeBytes {
			err = fmt.Errorf("%w: the buckets in use exceed its capacity of %d bytes", ErrNoSpace, c.options.CapacityBytes)
			r.abort(err)
		}
	}
	return count, err
}

// watchFetches calls abort once no fetch has advanced for the stall timeout.
func (c *Cache) watchFetches(ctx context.Context, abort context.CancelCauseFunc) {
	const pollsPerTimeout = 10
	lastCount, idlePollCount := c.progressCount.Load(), 0
	for wait.Sleep(ctx, c.options.StallTimeout/pollsPerTimeout) {
		if count := c.progressCount.Load(); count != lastCount {
			lastCount, idlePollCount = count, 0
		} else if idlePollCount++; idlePollCount == pollsPerTimeout {
			abort(fmt.Errorf("%w for %v", ErrStalled, c.options.StallTimeout))
		}
	}
}

// evict visits the complete entries under the mutex, least recently used first,
// removes those that shouldEvict selects, and returns their number. A bucket in use stays readable.
func (c *Cache) evict(shouldEvict func(*entry) bool) int {
	var evicted []*bucketlist.ServedBucket
	c.mutex.Lock()
	for _, cached := range slices.SortedFunc(maps.Values(c.entries), func(a, b *entry) int { return a.usedAt.Compare(b.usedAt) }) {
		if cached.bucket != nil && shouldEvict(cached) {
			delete(c.entries, cached.bucket.Hash())
			c.sizeBytes -= cached.bucket.SizeBytes()
			evicted, cached.bucket = append(evicted, cached.bucket), nil
		}
	}
	c.mutex.Unlock()
	for _, bucket := range evicted {
		bucket.Release()
	}
	return len(evicted)
}

// EvictIdle deletes the buckets that have not been used for idleTimeout.
func (c *Cache) EvictIdle(idleTimeout time.Duration) {
	c.removeLeftovers()
	c.evict(func(cached *entry) bool { return time.Since(cached.usedAt) >= idleTimeout })
}

// Scrub rereads every file, discards the damaged ones and returns their errors. It
// writes what it has read to sink, which sets the pace.
func (c *Cache) Scrub(ctx context.Context, sink io.Writer) error {
	c.mutex.Lock()
	entries := slices.Collect(maps.Values(c.entries))
	c.mutex.Unlock()
	var failures []error
	for _, cached := range entries {
		_, err := c.useEntry(cached, func(bucket *bucketlist.ServedBucket) error {
			_, err := bucket.WriteTo(sink)
			return err
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
