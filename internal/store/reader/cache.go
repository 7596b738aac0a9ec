package reader

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

const (
	cacheShardCount = 8
	// blockCacheDivisor gives the part of the cache that holds the pages of excerpts.
	blockCacheDivisor = 8
	// ledgerOverheadBytes approximates the structures around a cached ledger.
	ledgerOverheadBytes = 400
	// transactionOverheadBytes is the size of a ledgerview.Transaction, which a cached ledger may keep.
	transactionOverheadBytes = 192
	// sharedBlockBytes is how much of other ledgers a segment's block may hold beside one ledger.
	sharedBlockBytes = 64 << 10
	// assumedLedgerBytes is the memory of a large ledger of the public network.
	assumedLedgerBytes = 4 << 20
)

// ledgerCache holds the most recently used stitched ledgers, decompressed.
type ledgerCache struct {
	shardCapacityBytes int64
	shards             [cacheShardCount]cacheShard
	blocks             *segment.BlockCache
	largestLedgerBytes atomic.Int64 // of all that were read
}

type cacheShard struct {
	mutex     sync.Mutex
	ledgers   *simplelru.LRU[chain.Sequence, *Ledger]
	sizeBytes int64
}

func newLedgerCache(capacityBytes int64) *ledgerCache {
	blockBytes := capacityBytes / blockCacheDivisor
	c := &ledgerCache{shardCapacityBytes: (capacityBytes - blockBytes) / cacheShardCount, blocks: segment.NewBlockCache(blockBytes)}
	for i := range c.shards {
		c.shards[i].ledgers, _ = simplelru.NewLRU[chain.Sequence, *Ledger](math.MaxInt, nil) // fails only for a size below 1
	}
	return c
}

func (c *ledgerCache) get(sequence chain.Sequence) *Ledger {
	shard := &c.shards[sequence%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	ledger, _ := shard.ledgers.Get(sequence)
	return ledger
}

// GetLargestLedgerBytes returns the memory of the largest ledger that was read, and a generous guess before the first.
// The first reads may be of small ledgers, so the result is at least what the store's densest segment suggests, up to that guess.
func (r *Reader) GetLargestLedgerBytes() int64 {
	var expectedBytes int64
	if local := r.local.Load(); local != nil {
		expectedBytes = min(local.segments.GetMaxBytesPerLedger()*compressionRatio, assumedLedgerBytes)
	}
	return max(cmp.Or(r.getCache().largestLedgerBytes.Load(), assumedLedgerBytes), cmp.Or(expectedBytes, assumedLedgerBytes))
}

func (c *ledgerCache) recordSize(memoryBytes int64) {
	if sizeBytes := max(memoryBytes, sharedBlockBytes); sizeBytes > c.largestLedgerBytes.Load() {
		c.largestLedgerBytes.Store(sizeBytes) // a lost race is corrected by a later read
	}
}

func (c *ledgerCache) add(ledger *Ledger) {
	c.recordSize(ledger.GetMemoryBytes())
	shard := &c.shards[ledger.Sequence%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.ledgers.Contains(ledger.Sequence) || ledger.GetMemoryBytes() > c.shardCapacityBytes {
		return
	}
	shard.ledgers.Add(ledger.Sequence, ledger)
	for shard.sizeBytes += ledger.GetMemoryBytes(); shard.sizeBytes > c.shardCapacityBytes; {
		_, evicted, _ := shard.ledgers.RemoveOldest()
		shard.sizeBytes -= evicted.GetMemoryBytes()
	}
}

func (l *Ledger) getSizeBytes() int {
	return len(l.Header) + len(l.Transactions) + len(l.Results) + len(l.Meta)
}

// GetMemoryBytes estimates the memory that a reference to the ledger keeps alive.
func (l *Ledger) GetMemoryBytes() int64 {
	// Encoded events take up to half of the size of the meta.
	memoryBytes := int64(l.getSizeBytes()+len(l.Meta)/2) + int64(archive.CountResults(l.Results))*transactionOverheadBytes
	if l.getSizeBytes() < sharedBlockBytes {
		return memoryBytes + ledgerOverheadBytes
	}
	return memoryBytes + sharedBlockBytes
}

// detachFromBlock copies a small ledger, so that it does not keep its block alive.
func (l *Ledger) detachFromBlock() {
	if l.getSizeBytes() >= sharedBlockBytes {
		return
	}
	buffer := make([]byte, 0, l.getSizeBytes())
	for _, field := range []*[]byte{&l.Header, &l.Transactions, &l.Results, &l.Meta} {
		if *field != nil {
			buffer = append(buffer, *field...)
			*field = buffer[len(buffer)-len(*field) : len(buffer) : len(buffer)]
		}
	}
}
