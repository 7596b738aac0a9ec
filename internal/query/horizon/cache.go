package horizon

import (
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"ledgersync/internal/stellar/chain"
)

// cacheEntryBytes approximates the structures around an entry of a Cache, and around a record.
const cacheEntryBytes = 160

// Cache keeps the operations that accounts have in ledgers, since clients request the latest page of an account again and again.
// A stitched ledger never changes, so no entry expires. It is safe for concurrent use.
type Cache struct {
	capacityBytes int64

	mutex     sync.Mutex
	entries   *simplelru.LRU[cacheKey, []*Record] // each in ascending order
	sizeBytes int64
}

type cacheKey struct {
	account        [32]byte
	sequence       chain.Sequence
	collection     Collection
	includesFailed bool
}

// NewCache returns an empty cache of at most capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	entries, _ := simplelru.NewLRU[cacheKey, []*Record](math.MaxInt, nil) // fails only for a size below 1
	return &Cache{capacityBytes: capacityBytes, entries: entries}
}

// getCacheKey refuses the records that have the XDR of a transaction, which is 30 times the size of an operation.
func getCacheKey(selection *Selection, sequence chain.Sequence) (_ cacheKey, isCacheable bool) {
	if selection.Account == nil || selection.JoinsTransactions || selection.Collection == Transactions {
		return cacheKey{}, false
	}
	return cacheKey{*selection.Account, sequence, selection.Collection, selection.IncludesFailed}, true
}

func computeCachedBytes(records []*Record) int64 {
	sizeBytes := cacheEntryBytes
	for _, record := range records {
		sizeBytes += cacheEntryBytes + record.GetMemoryBytes(nil)
	}
	return int64(sizeBytes)
}

// GetLedger returns a ledger that can list the records of selection, whatever its IDs and order, or nil.
func (c *Cache) GetLedger(selection *Selection, sequence chain.Sequence) *Ledger {
	key, isCacheable := getCacheKey(selection, sequence)
	if !isCacheable {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records, isCached := c.entries.Get(key)
	if !isCached {
		return nil
	}
	return &Ledger{Sequence: sequence, isCached: true, cachedRecords: records}
}

// AddRecords takes all that ledger.ListRecords has yielded for selection.
// It ignores them if the IDs of selection omit a part of the ledger.
func (c *Cache) AddRecords(selection *Selection, ledger *Ledger, records []*Record) {
	key, isCacheable := getCacheKey(selection, ledger.Sequence)
	isWhole := selection.IDs.contains(NewLedgerID(ledger.Sequence)) && selection.IDs.contains(NewLedgerEndID(ledger.Sequence))
	if !isCacheable || !isWhole || ledger.isCached {
		return
	}
	records = slices.Clone(records)
	if selection.IsDescending {
		slices.Reverse(records)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries.Contains(key) {
		return
	}
	c.entries.Add(key, records)
	c.sizeBytes += computeCachedBytes(records)
	for c.sizeBytes > c.capacityBytes {
		_, evicted, _ := c.entries.RemoveOldest()
		c.sizeBytes -= computeCachedBytes(evicted)
	}
}
