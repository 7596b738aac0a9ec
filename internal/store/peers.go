package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
)

// peerFanOut is the number of workers to which the store, and then each worker, sends a bucket.
const peerFanOut = 2

// peerTree is the workers that have recently asked for one bucket.
type peerTree struct {
	members map[string]bool // by address
	// openSlots has an address for each further copy that its worker may send. The empty one is the store.
	openSlots   []string
	requestTime time.Time
}

// peerTable makes the workers that need one bucket pass it to each other. The deepest buckets
// belong to most snapshots, and the stores' links cannot send each to every worker. It is safe
// for concurrent use. See journal/snapshot-distribution.md.
type peerTable struct {
	mutex sync.Mutex
	trees map[chain.Hash]*peerTree
}

// chooseSource returns the address of the worker from which the one at address should
// take a bucket, or "" for the store. A source has asked earlier, so no cycle arises.
func (t *peerTable) chooseSource(now time.Time, hash chain.Hash, address string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isExpired := func(_ chain.Hash, tree *peerTree) bool { return now.Sub(tree.requestTime) > storeclient.PeerRetention }
	tree := t.trees[hash]
	if tree == nil || isExpired(hash, tree) {
		if t.trees == nil {
			t.trees = map[chain.Hash]*peerTree{}
		}
		maps.DeleteFunc(t.trees, isExpired)
		tree = &peerTree{members: map[string]bool{}, openSlots: make([]string, peerFanOut), requestTime: now}
		t.trees[hash] = tree
	}
	if tree.members[address] {
		return ""
	}
	// A random choice spreads the sending of different buckets over different workers.
	index := rand.IntN(len(tree.openSlots))
	source := tree.openSlots[index]
	tree.openSlots = append(slices.Delete(tree.openSlots, index, index+1), slices.Repeat([]string{address}, peerFanOut)...)
	tree.members[address] = true
	return source
}
