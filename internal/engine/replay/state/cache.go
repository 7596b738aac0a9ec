package state

import (
	"bytes"
	"hash/maphash"
)

const (
	// inlineBytes holds the key and value of an offer, a trust line with liabilities or an account with
	// two signers. It makes an entry five cache lines.
	inlineBytes = 248
	// entryBytes is the size of an entry and its share of the hash table.
	entryBytes      = inlineBytes + 72 + 32
	entriesPerChunk = 256
)

// entry is the current value of one key, in XDR. An empty value means that the
// ledger entry does not exist.
type entry struct {
	key, value []byte // key is nil in a free entry
	undoNumber int    // the index plus 1 of its newest record in the undo log, or 0
	hash       uint32
	heapBytes  int32 // capacity of value outside inline, as last accounted
	// lastChange is cache.finishedCount after the last ledger that changed it, or 0.
	lastChange uint32

	isReferenced        bool // since the clock hand last passed
	isDirty             bool // changed by a committed step of the open ledger
	existedBeforeLedger bool // valid while isDirty

	inline [inlineBytes]byte
}

// slot locates one entry. It holds the hash too, so that a search reads only
// the entry that it finds: each entry read is likely to miss the CPU's caches.
type slot struct {
	hash   uint32
	number uint32 // the entry's index plus 1, or 0 in an empty slot
}

// cache is a hash table with linear probing and clock eviction. Entries are allocated
// in chunks and recycled, so that a miss allocates nothing in the steady state.
type cache struct {
	table       []slot    // the length is a power of two, and at most half are in use
	chunks      [][]entry // slices, since the nil check of an array pointer would read another cache line
	freeNumbers []uint32
	entryCount  int
	heapBytes   int64
	clockIndex  int
	// finishedCount is the number of closed ledgers, and lastEvictedChange the highest lastChange of an evicted entry.
	finishedCount, lastEvictedChange uint32
}

var hashSeed = maphash.MakeSeed()

func newCache() cache {
	return cache{table: make([]slot, 2*entriesPerChunk)}
}

func (c *cache) getEntry(number uint32) *entry {
	return &c.chunks[(number-1)/entriesPerChunk][(number-1)%entriesPerChunk]
}

func (c *cache) getMask() uint32 { return uint32(len(c.table) - 1) }

func computeHash(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// findOrInsert returns the entry of key. A new entry has an empty value.
func (c *cache) findOrInsert(key []byte) (e *entry, isNew bool) {
	hash, mask := computeHash(key), c.getMask()
	for index := hash & mask; c.table[index].number != 0; index = (index + 1) & mask {
		if c.table[index].hash == hash {
			if e = c.getEntry(c.table[index].number); bytes.Equal(e.key, key) {
				e.isReferenced = true
				return e, false
			}
		}
	}
	return c.insert(key, hash), true
}

// insert returns a new entry with an empty value. The cache has none with key.
func (c *cache) insert(key []byte, hash uint32) *entry {
	if len(c.freeNumbers) == 0 {
		c.addChunk()
	}
	number := c.freeNumbers[len(c.freeNumbers)-1]
	c.freeNumbers = c.freeNumbers[:len(c.freeNumbers)-1]
	e := c.getEntry(number)
	length := copy(e.inline[:], key)
	e.key, e.value, e.hash, e.isReferenced = e.inline[:length], e.inline[length:length], hash, false
	c.insertSlot(slot{hash, number})
	c.entryCount++
	return e
}

func (c *cache) insertSlot(added slot) {
	index := added.hash & c.getMask()
	for c.table[index].number != 0 {
		index = (index + 1) & c.getMask()
	}
	c.table[index] = added
}

func (c *cache) addChunk() {
	c.chunks = append(c.chunks, make([]entry, entriesPerChunk))
	capacity := len(c.chunks) * entriesPerChunk
	for index := range entriesPerChunk {
		c.freeNumbers = append(c.freeNumbers, uint32(capacity-index))
	}
	if previous := c.table; 2*capacity > len(previous) {
		c.table = make([]slot, 2*len(previous))
		for _, moved := range previous {
			if moved.number != 0 {
				c.insertSlot(moved)
			}
		}
	}
}

// accountSize updates the size of the cache after the value of e changed.
func (c *cache) accountSize(e *entry) {
	var heapBytes int32
	if cap(e.value) > inlineBytes-len(e.key) {
		heapBytes = int32(cap(e.value))
	}
	c.heapBytes += int64(heapBytes - e.heapBytes)
	e.heapBytes = heapBytes
}

func (c *cache) getSizeBytes() int64 { return int64(c.entryCount)*entryBytes + c.heapBytes }

// evict removes entries until the cache fits budgetBytes. No entry may be dirty.
func (c *cache) evict(budgetBytes int64) {
	for c.entryCount > 0 && c.getSizeBytes() > budgetBytes {
		c.clockIndex = (c.clockIndex + 1) % (len(c.chunks) * entriesPerChunk)
		number := uint32(c.clockIndex + 1)
		e := c.getEntry(number)
		if e.key != nil && !e.isReferenced {
			c.remove(number)
		}
		e.isReferenced = false
	}
}

func (c *cache) remove(number uint32) {
	e, mask := c.getEntry(number), c.getMask()
	hole := e.hash & mask
	for c.table[hole].number != number {
		hole = (hole + 1) & mask
	}
	// A later slot moves into the hole if its search passes there.
	for index := (hole + 1) & mask; c.table[index].number != 0; index = (index + 1) & mask {
		if (index-c.table[index].hash)&mask >= (index-hole)&mask {
			c.table[hole], hole = c.table[index], index
		}
	}
	c.table[hole] = slot{}
	c.entryCount--
	c.heapBytes -= int64(e.heapBytes)
	c.lastEvictedChange = max(c.lastEvictedChange, e.lastChange)
	e.key, e.value, e.heapBytes, e.lastChange = nil, nil, 0, 0
	c.freeNumbers = append(c.freeNumbers, number)
}
