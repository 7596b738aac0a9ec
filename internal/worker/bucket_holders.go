package worker

import (
	"context"
	"reflect"
	"slices"
	"sync"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// storeListCount is the number of lists of stores by which a worker looks for a bucket: its first, and the newest others.
	storeListCount = 4
	// holderProbeTimeout bounds the search for a store that has a bucket, which delays its load.
	holderProbeTimeout = httpclient.StallTimeout / 10
)

// storeHistory holds lists of stores by which the worker has ranked buckets, oldest first. The zero value is empty.
type storeHistory struct {
	mutex sync.Mutex
	lists [][]protocol.StoreInfo
}

// addList records stores, and returns the other lists.
func (h *storeHistory) addList(stores []protocol.StoreInfo) [][]protocol.StoreInfo {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(h.lists), func(list []protocol.StoreInfo) bool { return reflect.DeepEqual(list, stores) })
	if len(others) == len(h.lists) {
		if h.lists = append(h.lists, stores); len(h.lists) > storeListCount {
			h.lists = slices.Delete(h.lists, 1, 2)
		}
	}
	return others
}

// findEarlierHolder returns the address of a store that ranked first or second for the bucket before and has all of it, unless
// the present first store has loaded as much, or nil. The ranking follows the condition of every store, and a load may take half a minute.
func (b *remoteBucket) findEarlierHolder(l *lease) *string {
	stores, _, _ := l.worker.getStores()
	key := l.getHomeKey(b.id.Checkpoint)
	routes := storeclient.ListBucketRoutes(stores, key)
	if len(routes) == 0 {
		return nil
	}
	addresses := []string{routes[0].Address}
	for _, list := range l.worker.storeHistory.addList(stores) {
		earlier := storeclient.ListBucketRoutes(list, key)
		if len(earlier) == 0 || earlier[0].Address == routes[0].Address {
			continue
		}
		for _, route := range earlier[:min(len(earlier), 2)] {
			isConnected := func(store protocol.StoreInfo) bool { return store.Connected && store.Address == route.Address }
			if slices.ContainsFunc(stores, isConnected) && !slices.Contains(addresses, route.Address) {
				addresses = append(addresses, route.Address)
			}
		}
	}
	if len(addresses) == 1 {
		return nil
	}
	loadedBytes := b.fetchProgress(l, addresses)
	if index := slices.Index(loadedBytes, slices.Max(loadedBytes)); index > 0 {
		return &addresses[index]
	}
	return nil
}

// fetchProgress returns how much of the bucket the store at each of addresses has loaded, or 0 if it does not answer.
// An unfinished load counts only at addresses[0]: another store may have lost its rank because its disk blocks that load.
func (b *remoteBucket) fetchProgress(l *lease, addresses []string) []int64 {
	ctx, cancel := context.WithTimeout(l.ctx, holderProbeTimeout)
	defer cancel()
	loadedBytes := make([]int64, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			if index == 0 || l.worker.storeClient.ProbeBucket(ctx, address, b.id.Hash) == storeclient.BucketComplete {
				loadedBytes[index], _ = l.worker.storeClient.FetchBucketProgress(ctx, address, b.id.Hash)
			}
		})
	}
	probes.Wait()
	return loadedBytes
}
