package derivation

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"ledgersync/internal/stellar/chain"
)

// contentCache holds the most recently used derived buckets. A client that reads
// an archive in order finds the inputs of each merge here.
type contentCache struct {
	mutex     sync.Mutex
	contents  *simplelru.LRU[chain.Hash, []byte]
	freeBytes int64
}

func newContentCache(capacityBytes int64) *contentCache {
	contents, _ := simplelru.NewLRU[chain.Hash, []byte](math.MaxInt, nil) // fails only for a size below 1
	return &contentCache{contents: contents, freeBytes: capacityBytes}
}

func (c *contentCache) get(hash chain.Hash) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, _ := c.contents.Get(hash)
	return content
}

func (c *contentCache) add(hash chain.Hash, content []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.contents.Contains(hash) {
		return
	}
	c.contents.Add(hash, content)
	for c.freeBytes -= int64(cap(content)); c.freeBytes < 0; {
		_, evicted, _ := c.contents.RemoveOldest()
		c.freeBytes += int64(cap(evicted))
	}
}
