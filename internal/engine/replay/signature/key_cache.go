package signature

import (
	"hash/maphash"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

const (
	keysPerSet = 8
	// keySetBytes is the size of a keySet: keys, points, a mutex and counters.
	keySetBytes = keysPerSet*(32+160+1) + 16
)

// keySet is one set of a set-associative cache, with clock eviction.
type keySet struct {
	mutex        sync.Mutex
	count, hand  uint8
	isReferenced [keysPerSet]bool
	keys         [keysPerSet][32]byte
	points       [keysPerSet]curve.EdwardsPoint
}

// keyCache holds valid decompressed public keys. It is safe for concurrent use.
type keyCache struct {
	seed maphash.Seed
	sets []keySet
}

func newKeyCache(budgetBytes int64) *keyCache {
	return &keyCache{seed: maphash.MakeSeed(), sets: make([]keySet, max(1, budgetBytes/keySetBytes))}
}

// decompress is decompressPoint through the cache.
func (c *keyCache) decompress(point *curve.EdwardsPoint, key *[32]byte) bool {
	set := &c.sets[maphash.Bytes(c.seed, key[:])%uint64(len(c.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for index := range set.count {
		if set.keys[index] == *key {
			*point, set.isReferenced[index] = set.points[index], true
			return true
		}
	}
	if !decompressPoint(point, key) {
		return false
	}
	for ; set.isReferenced[set.hand] && set.count == keysPerSet; set.hand = (set.hand + 1) % keysPerSet {
		set.isReferenced[set.hand] = false
	}
	set.keys[set.hand], set.points[set.hand] = *key, *point
	set.count, set.hand = min(set.count+1, keysPerSet), (set.hand+1)%keysPerSet
	return true
}
