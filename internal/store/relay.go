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
// which copy the file from it once. See journal/multi-machine.md.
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
	// origin is the store that redirected the requests here, or empty.
	origin string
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
func (t *relayTable) recordRequest(now time.Time, hash chain.Hash, origin string) int {
	if t.bursts == nil {
		t.bursts = map[chain.Hash]burst{}
	}
	if now.Sub(t.sweepTime) > burstGap {
		t.sweepTime = now
		maps.DeleteFunc(t.bursts, func(_ chain.Hash, b burst) bool { return now.Sub(b.lastRequest) > burstGap })
	}
	earlierCount := t.bursts[hash].requestCount
	t.bursts[hash] = burst{requestCount: earlierCount + 1, lastRequest: now, origin: origin}
	return earlierCount
}

// chooseRelay returns the address of the store that should serve the next
// request for a bucket, or "" for this store, whose name is localName.
func (t *relayTable) chooseRelay(now time.Time, hash chain.Hash, localName string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	turn := t.recordRequest(now, hash, "") / requestsPerRelay
	if turn == 0 {
		return ""
	}
	relays := slices.DeleteFunc(protocol.RankStores(t.stores, storeclient.GetBucketKey(hash)), func(store protocol.Member) bool { return store.Name == localName })
	if turn %= len(relays) + 1; turn == 0 {
		return ""
	}
	return relays[turn-1].Address
}

// setOrigin records that the named store has redirected a request for a bucket here.
func (t *relayTable) setOrigin(now time.Time, hash chain.Hash, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordRequest(now, hash, name)
}

func (t *relayTable) findOrigin(hash chain.Hash) (protocol.Member, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, store := range t.stores {
		if store.Name == t.bursts[hash].origin {
			return store.Member, true
		}
	}
	return protocol.Member{}, false
}

// fetchBucket implements bucketcache.Options.Fetch. A relay copies the file
// that the origin has verified, and asks the mirrors only if that fails.
func (s *server) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer, noteProgress func()) error {
	if origin, isRelay := s.relays.findOrigin(hash); isRelay {
		err := s.client.FetchOriginBucket(ctx, origin, hash, func(compressed io.Reader) error {
			_, err := io.Copy(restart(), compressed)
			return err
		})
		if err == nil || errors.Is(err, storeclient.ErrNotFound) { // the origin has asked the mirrors
			return err
		}
		s.logger.Debug("the origin did not supply a bucket", "hash", hash, "error", err)
	}
	if !s.mirrors.isEnabled() {
		return fmt.Errorf("fetch bucket %s: read-through is disabled", hash)
	}
	return s.mirrors.fetchBucket(ctx, hash, restart, noteProgress)
}
