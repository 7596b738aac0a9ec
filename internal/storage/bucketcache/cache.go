// Package bucketcache is a read-through cache of compressed snapshot buckets. On a store it lets
// a bucket that many workers need leave the mirrors once, and on a worker it passes buckets to others.
//
// The cache lasts as long as the process: its checksums are in memory, so its
// files need no sync and a crash cannot leave a damaged one in use.
package bucketcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	// defaultStallTimeout abandons a fetch, so that the workers ask the mirrors
	// themselves and report which of them fail.
	defaultStallTimeout = 20 * time.Second
)

// Options configures a Cache.
type Options struct {
	FS vfs.FS
	// Directory holds only the files of the cache.
	Directory     string
	CapacityBytes int64
	// StallTimeout ends a fetch that makes no progress for that long, unless
	// others do, behind which it may be queued. Zero means 20 s.
	StallTimeout time.Duration
	// Fetch writes the compressed file of a bucket and returns nil only if it has
	// verified the hash. It calls restart for the output of each attempt. A
	// write never fails: an error of the disk ends ctx instead. It calls
	// activity.Note for data that it does not write yet.
	Fetch func(ctx context.Context, hash chain.Hash, restart func() io.Writer) error
	// ReportDamage receives the cause whenever a file is discarded as damaged.
	ReportDamage func(error)
}

// entry is a bucket that is cached or being fetched.
type entry struct {
	hash   chain.Hash
	path   string
	cancel context.CancelFunc // ends the fetch
	done   chan struct{}      // closed when content or err is set
	content
	err      error
	progress atomic.Pointer[progress]

	// Guarded by Cache.mutex.
	isComplete bool
	usedAt     time.Time
}

// Cache is safe for concurrent use.
type Cache struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	fetches sync.WaitGroup
	// removeLeftovers deletes the files of an earlier process.
	removeLeftovers func()
	// progressCount grows whenever any fetch advances.
	progressCount atomic.Uint64

	mutex     sync.Mutex
	entries   map[chain.Hash]*entry
	sizeBytes int64 // of the complete entries
	fileCount int
}

// New returns an empty cache. It does not touch the disk.
func New(options Options) *Cache {
	if options.StallTimeout == 0 {
		options.StallTimeout = defaultStallTimeout
	}
	c := &Cache{options: options, entries: map[chain.Hash]*entry{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.removeLeftovers = sync.OnceFunc(func() {
		names, _ := options.FS.List(options.Directory) // the directory may be absent
		for _, name := range names {
			c.removeFile(filepath.Join(options.Directory, name))
		}
	})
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

// Open returns the file of a bucket, after fetching it if need be.
// Concurrent callers share one fetch, which continues if ctx ends.
func (c *Cache) Open(ctx context.Context, hash chain.Hash) (*File, error) {
	file, err := c.openOnce(ctx, hash)
	if errors.Is(err, errLost) {
		return c.openOnce(ctx, hash)
	}
	return file, err
}

func (c *Cache) openOnce(ctx context.Context, hash chain.Hash) (*File, error) {
	cached, err := c.findOrFetch(hash)
	if err != nil {
		return nil, err
	}
	select {
	case <-cached.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if cached.err != nil {
		return nil, cached.err
	}
	return c.openFile(cached)
}

func (c *Cache) findOrFetch(hash chain.Hash) (*entry, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	cached := c.entries[hash]
	if cached == nil {
		c.fileCount++
		cached = &entry{hash: hash, done: make(chan struct{}), path: filepath.Join(c.options.Directory, fmt.Sprintf("%s-%d", hash, c.fileCount))}
		cached.progress.Store(&progress{changed: make(chan struct{})})
		c.entries[hash] = cached
		ctx, cancel := context.WithCancel(c.ctx)
		cached.cancel = cancel
		c.fetches.Go(func() { c.fillEntry(ctx, cached) })
	}
	cached.usedAt = time.Now()
	return cached, nil
}

func (c *Cache) fillEntry(ctx context.Context, added *entry) {
	defer added.cancel()
	defer close(added.done)
	c.removeLeftovers()
	startTime := time.Now()
	if added.content, added.err = c.fetch(ctx, added); added.err != nil {
		c.removeFile(added.path)
	}
	slog.Debug("bucket fetched", "hash", added.hash, "bytes", added.sizeBytes, "duration", time.Since(startTime), "error", added.err)
	c.mutex.Lock()
	if added.err != nil {
		delete(c.entries, added.hash)
	} else {
		added.isComplete, added.usedAt = true, time.Now()
		c.sizeBytes += added.sizeBytes
	}
	c.mutex.Unlock()
	c.evict(func(cached *entry) bool { return cached != added && c.sizeBytes > c.options.CapacityBytes })
}

// evict visits the complete entries under the mutex, least recently used first,
// removes those that shouldEvict selects, and returns their number. Open files stay readable.
func (c *Cache) evict(shouldEvict func(*entry) bool) int {
	var paths []string
	c.mutex.Lock()
	for _, cached := range slices.SortedFunc(maps.Values(c.entries), func(a, b *entry) int { return a.usedAt.Compare(b.usedAt) }) {
		if cached.isComplete && shouldEvict(cached) {
			delete(c.entries, cached.hash)
			c.sizeBytes -= cached.sizeBytes
			paths = append(paths, cached.path)
		}
	}
	c.mutex.Unlock()
	for _, path := range paths {
		c.removeFile(path)
	}
	return len(paths)
}

func (c *Cache) removeFile(path string) {
	if err := c.options.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.ReportDamage(fmt.Errorf("delete cached bucket: %w", err))
	}
}

// EvictIdle deletes the buckets that have not been used for idleTimeout.
func (c *Cache) EvictIdle(idleTimeout time.Duration) {
	c.removeLeftovers()
	c.evict(func(cached *entry) bool { return time.Since(cached.usedAt) > idleTimeout })
}

// Remove ends the fetch of a bucket, and deletes its file.
func (c *Cache) Remove(hash chain.Hash) {
	c.mutex.Lock()
	removed := c.entries[hash]
	c.mutex.Unlock()
	if removed != nil {
		removed.cancel()
		<-removed.done
		c.evict(func(cached *entry) bool { return cached == removed })
	}
}

// Purge deletes every cached bucket, to make room for segments.
func (c *Cache) Purge() {
	c.removeLeftovers()
	c.evict(func(*entry) bool { return true })
}

// Scrub rereads every file, discards the damaged ones and returns their errors. It
// writes what it has read to sink, which sets the pace.
func (c *Cache) Scrub(ctx context.Context, sink io.Writer) error {
	c.mutex.Lock()
	entries := slices.DeleteFunc(slices.Collect(maps.Values(c.entries)), func(cached *entry) bool { return !cached.isComplete })
	c.mutex.Unlock()
	var failures []error
	for _, cached := range entries {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		file, err := c.openFile(cached)
		if err == nil {
			_, err = io.Copy(sink, file)
			_ = file.Close() // read-only
		}
		if errors.Is(err, errDamaged) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}
