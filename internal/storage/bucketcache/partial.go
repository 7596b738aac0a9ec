package bucketcache

import (
	"io"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Content is a bucket that may still be loading. SizeBytes is then its size so far, and
// WriteTo advances with the load. What that writes is proven only if it returns nil.
type Content interface {
	SizeBytes() int64
	io.WriterTo
}

// UseContent calls use with a bucket that is cached or has begun to arrive, or returns ErrNotCached. It neither starts nor prolongs a load.
func (c *Cache) UseContent(hash chain.Hash, use func(Content) error) error {
	c.mutex.Lock()
	cached := c.entries[hash]
	c.mutex.Unlock()
	if cached == nil {
		return ErrNotCached
	}
	if isHeld, err := c.useEntry(cached, func(bucket *bucketlist.ServedBucket) error { return use(bucket) }); isHeld {
		return err
	}
	if partial := cached.partial.Load(); partial != nil {
		return use(partial)
	}
	return ErrNotCached
}
