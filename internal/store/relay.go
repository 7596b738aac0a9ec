package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
	"ledgersync/internal/store/storeclient"
)

// The deepest buckets belong to most snapshots, so at the start of a sync most
// workers ask one store for the same large file. That store, the origin, serves
// the first requests of a burst and redirects the rest to relays: other stores,
// which form a binary tree below it and each copy the file once from their parent.
// Neighbouring chunks use the same relay for all their buckets, so that few copies
// are made and every store sends as much. See journal/multi-machine.md.
const (
	// originRequestCount is the number of requests of a burst that the origin serves in any case.
	originRequestCount = 3
	// burstGap is the pause between two requests for a bucket that ends a burst.
	burstGap = time.Second
)

// burst counts the recent requests for one bucket.
type burst struct {
	requestCount int
	lastRequest  time.Time
	// upstream names the stores from the parent of this relay to the origin, or is empty.
	upstream []string
	// relays is the tree below the origin, in breadth-first order.
	relays []protocol.Member
}

// relayTable spreads the requests for a cached bucket over the stores. It is safe for concurrent use.
type relayTable struct {
	mutex     sync.Mutex
	stores    []protocol.StoreInfo
	bursts    map[chain.Hash]burst
	sweepTime time.Time
}

func (t *relayTable) setStores(stores []protocol.StoreInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stores = stores
}

// recordRequest requires t.mutex. It returns the number of earlier requests of the burst.
func (t *relayTable) recordRequest(now time.Time, hash chain.Hash, upstream []string) int {
	if t.bursts == nil {
		t.bursts = map[chain.Hash]burst{}
	}
	if now.Sub(t.sweepTime) > burstGap {
		t.sweepTime = now
		maps.DeleteFunc(t.bursts, func(_ chain.Hash, b burst) bool { return now.Sub(b.lastRequest) > burstGap })
	}
	earlierCount := t.bursts[hash].requestCount
	t.bursts[hash] = burst{requestCount: earlierCount + 1, lastRequest: now, upstream: upstream, relays: t.bursts[hash].relays}
	return earlierCount
}

// chooseRoute returns the relay that should serve the next request for a bucket, followed
// by its ancestors up to this store, whose name is localName. It returns nil for this store.
func (t *relayTable) chooseRoute(now time.Time, hash chain.Hash, position float64, localName string) (route []protocol.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.recordRequest(now, hash, nil) < originRequestCount {
		return nil
	}
	stores := slices.DeleteFunc(slices.Clone(t.stores), func(store protocol.StoreInfo) bool { return !store.Writable })
	if len(stores) == 0 {
		return nil
	}
	relay := stores[min(max(int(position*float64(len(stores))), 0), len(stores)-1)].Member
	if relay.Name == localName {
		return nil
	}
	current := t.bursts[hash]
	if !slices.Contains(current.relays, relay) {
		current.relays = append(current.relays, relay)
		t.bursts[hash] = current
	}
	for node := slices.Index(current.relays, relay) + 1; node > 0; node = (node - 1) / 2 {
		route = append(route, current.relays[node-1])
	}
	return append(route, protocol.Member{Name: localName})
}

// setUpstream records the stores through which this one should copy a bucket, nearest first.
func (t *relayTable) setUpstream(now time.Time, hash chain.Hash, names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordRequest(now, hash, names)
}

// findUpstream returns the known stores of setUpstream.
func (t *relayTable) findUpstream(hash chain.Hash) (route []protocol.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range t.bursts[hash].upstream {
		if index := slices.IndexFunc(t.stores, func(store protocol.StoreInfo) bool { return store.Name == name }); index >= 0 {
			route = append(route, t.stores[index].Member)
		}
	}
	return route
}

// fetchBucket implements bucketcache.Options.Fetch. A relay copies the file that the origin
// verifies from its nearest ancestor that answers, and asks the mirrors only if none does.
func (s *server) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer, noteProgress func()) error {
	for route := s.relays.findUpstream(hash); len(route) > 0; route = route[1:] {
		err := s.client.FetchRoutedBucket(ctx, route, hash, func(compressed io.Reader) error {
			_, err := io.Copy(restart(), compressed)
			return err
		})
		if err == nil || errors.Is(err, storeclient.ErrNotFound) { // the origin has asked the mirrors
			return err
		}
		s.logger.Debug("a store did not supply a bucket", "store", route[0].Name, "hash", hash, "error", err)
	}
	if !s.mirrors.isEnabled() {
		return fmt.Errorf("fetch bucket %s: read-through is disabled", hash)
	}
	return s.mirrors.fetchBucket(ctx, hash, restart, noteProgress)
}
