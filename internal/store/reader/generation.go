package reader

import "sync/atomic"

// GetContentGeneration returns protocol.Record.ContentGeneration. Whatever was derived from ledgers under another value is invalid.
func (r *Reader) GetContentGeneration() uint64 { return r.record.Load().ContentGeneration }

// GenerationCache holds a cache of data that derives from stitched ledgers, for one content generation. It is safe for concurrent use.
type GenerationCache[Cache any] struct {
	create  func() *Cache
	current atomic.Pointer[generationValue[Cache]]
}

type generationValue[Cache any] struct {
	generation uint64
	cache      *Cache
}

// NewGenerationCache takes the function that returns an empty cache.
func NewGenerationCache[Cache any](create func() *Cache) *GenerationCache[Cache] {
	return &GenerationCache[Cache]{create: create}
}

// Get returns the cache of generation, and drops that of any other. A caller gets the cache
// before it reads what it adds, so that a read in flight adds nothing to the cache of a later generation.
func (c *GenerationCache[Cache]) Get(generation uint64) *Cache {
	for {
		current := c.current.Load()
		if current != nil && current.generation == generation {
			return current.cache
		}
		c.current.CompareAndSwap(current, &generationValue[Cache]{generation, c.create()})
	}
}

func (r *Reader) getCache() *ledgerCache { return r.caches.Get(r.GetContentGeneration()) }
