package segmentstore

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// handle is an open segment. Its file closes with the last reference, so
// neither eviction nor deletion interrupts a read.
type handle struct {
	file           vfs.File
	reader         *segment.Reader
	referenceCount atomic.Int32
}

func (h *handle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // read-only
	}
}

// handleCache holds one reference to each of the most recently used handles.
type handleCache struct {
	mutex    sync.Mutex
	handles  *simplelru.LRU[*entry, *handle]
	isClosed bool
}

func newHandleCache(capacity int) *handleCache {
	handles, err := simplelru.NewLRU(capacity, func(_ *entry, evicted *handle) { evicted.release() })
	if err != nil {
		panic(err) // capacity is not positive
	}
	return &handleCache{handles: handles}
}

// acquire returns a new reference, or nil.
func (c *handleCache) acquire(held *entry) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isCached := c.handles.Get(held)
	if isCached {
		cached.referenceCount.Add(1)
	}
	return cached
}

func (c *handleCache) add(held *entry, opened *handle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && !c.handles.Contains(held) {
		opened.referenceCount.Add(1)
		c.handles.Add(held, opened)
	}
}

func (c *handleCache) remove(held *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handles.Remove(held)
}

func (c *handleCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.handles.Purge()
}
