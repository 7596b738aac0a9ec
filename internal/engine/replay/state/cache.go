package state

import (
	"bytes"
	"hash/maphash"
)

const (
	// inlineBytes holds the key and value of a trust line or of an account without signers.
	inlineBytes = 208
	// entryBytes is the size of an entry and its share of the hash table.
	entryBytes      = inlineBytes + 96 + 16
	entriesPerChunk = 256
)

// entry is the current value of one key, in XDR. An empty value means that the
// ledger entry does not exist.
type entry struct {
	next       *entry // in the hash chain or the free list
	key, value []byte // key is nil in the free list
	hash       uint64
	stepID     uint64 // of the last step that saved the value in the undo log
	heapBytes  int32  // capacity of value outside inline, as last accounted

	isReferenced        bool // since the clock hand last passed
	isDirty             bool // changed by a committed step of the open ledger
	existedBeforeLedger bool // valid while isDirty

	inline [inlineBytes]byte
}

// cache is a chained hash table with clock eviction. Entries are allocated in
// chunks and recycled, so that a miss allocates nothing in the steady state.
type cache struct {
	seed       maphash.Seed
	table      []*entry // the length is a power of two
	chunks     []*[entriesPerChunk]entry
	free       *entry
	entryCount int
	heapBytes  int64
	clockIndex int
}

func newCache() cache {
	return cache{seed: maphash.MakeSeed(), table: make([]*entry, entriesPerChunk)}
}

func (c *cache) getChain(hash uint64) **entry { return &c.table[hash&uint64(len(c.table)-1)] }

// findOrInsert returns the entry of key. A new entry has an empty value.
func (c *cache) findOrInsert(key []byte) (e *entry, isNew bool) {
	hash := maphash.Bytes(c.seed, key)
	for e = *c.getChain(hash); e != nil; e = e.next {
		if e.hash == hash && bytes.Equal(e.key, key) {
			e.isReferenced = true
			return e, false
		}
	}
	if c.free == nil {
		c.addChunk()
	}
	e, c.free = c.free, c.free.next
	length := copy(e.inline[:], key)
	e.key, e.value, e.hash, e.isReferenced = e.inline[:length], e.inline[length:length], hash, false
	c.link(e)
	c.entryCount++
	return e, true
}

func (c *cache) link(e *entry) {
	head := c.getChain(e.hash)
	e.next, *head = *head, e
}

// addChunk requires an empty free list.
func (c *cache) addChunk() {
	if c.entryCount >= len(c.table) {
		c.table = make([]*entry, 4*len(c.table))
		for _, chunk := range c.chunks {
			for index := range chunk {
				c.link(&chunk[index])
			}
		}
	}
	chunk := new([entriesPerChunk]entry)
	c.chunks = append(c.chunks, chunk)
	for index := len(chunk) - 1; index >= 0; index-- {
		chunk[index].next, c.free = c.free, &chunk[index]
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
		e := &c.chunks[c.clockIndex/entriesPerChunk][c.clockIndex%entriesPerChunk]
		if e.key != nil && !e.isReferenced {
			c.remove(e)
		}
		e.isReferenced = false
	}
}

func (c *cache) remove(e *entry) {
	link := c.getChain(e.hash)
	for *link != e {
		link = &(*link).next
	}
	*link = e.next
	c.entryCount--
	c.heapBytes -= int64(e.heapBytes)
	e.key, e.value, e.heapBytes = nil, nil, 0
	e.next, c.free = c.free, e
}
