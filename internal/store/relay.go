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

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// The deepest buckets belong to most snapshots, so at the start of a sync most
// workers ask one store for the same large file. That store, the origin, serves
// the first requests of a burst and redirects the rest to relays: other stores,
// which form a binary tree below it and each copy the file once from their parent. See journal/multi-machine.md.
const (
	// requestsPerRelay is the number of consecutive requests of a burst that one store serves.
	requestsPerRelay = 8
	// burstGap is the pause between two requests for a bucket that ends a burst.
	burstGap = time.Second
)

// burst counts the recent requests for one bucket.
type burst struct {
	requestCount int
	lastRequest  time.Time
	// upstream names the stores from the parent of this relay to the origin, or is empty.
	upstream []string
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
	t.bursts[hash] = burst{requestCount: earlierCount + 1, lastRequest: now, upstream: upstream}
	return earlierCount
}

// chooseRoute returns the relay that should serve the next request for a bucket, followed
// by its ancestors up to this store, whose name is localName. It returns nil for this store.
func (t *relayTable) chooseRoute(now time.Time, hash chain.Hash, localName string) (route []protocol.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	turn := t.recordRequest(now, hash, nil) / requestsPerRelay
	if turn == 0 {
		return nil
	}
	relays := slices.DeleteFunc(protocol.RankStores(t.stores, storeclient.GetBucketKey(hash)), func(store protocol.Member) bool { return store.Name == localName })
	for turn %= len(relays) + 1; turn > 0; turn = (turn - 1) / 2 {
		route = append(route, relays[turn-1])
	}
	if len(route) == 0 {
		return nil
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
	names := t.bursts[hash].upstream
	t.mutex.Unlock()
	for _, name := range names {
		if store, isKnown := t.findStore(name); isKnown {
			route = append(route, store)
		}
	}
	return route
}

func (t *relayTable) findStore(name string) (_ protocol.Member, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.stores, func(store protocol.StoreInfo) bool { return store.Name == name }); index >= 0 {
		return t.stores[index].Member, true
	}
	return protocol.Member{}, false
}

// fetchBucket implements bucketcache.Options.Fetch. A relay copies the file that the origin
// verifies from its nearest ancestor that answers, and asks the mirrors only if none does.
func (s *server) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer) error {
	defer s.credits.takePriorityCredit()() // many workers may wait for it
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
	return s.mirrors.fetchBucket(ctx, hash, restart)
}
