package storeclient

import (
	"cmp"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// ListBucketRoutes returns the connected stores to ask for a bucket, in order. The peer of each is the next.
//
// Consecutive keys give each member its turn, which a hash of so few buckets would not. The
// order depends only on the members and their zones, so no fault moves the bucket of another store.
func ListBucketRoutes(stores []protocol.StoreInfo, key uint64) (routes []BucketRoute) {
	ranked := slices.DeleteFunc(rankBucketStores(stores, key), func(store protocol.StoreInfo) bool { return !isConnected(store) })
	for index, store := range ranked[:min(len(ranked), maxStoreAttempts)] {
		if routes = append(routes, BucketRoute{Address: store.Address}); index > 0 {
			routes[index-1].PeerAddress = store.Address
		}
	}
	return routes
}

func isConnected(store protocol.StoreInfo) bool { return store.Connected || store.Writable }

// isSameZone takes the absent stores without a zone for one zone, since a new leader does not list the zones of such stores.
func isSameZone(a, b protocol.StoreInfo) bool {
	if a.Zone != "" || b.Zone != "" {
		return a.Zone == b.Zone
	}
	return a.Name == b.Name || !isConnected(a) && !isConnected(b)
}

// rankBucketStores returns all stores: the first for key, those of the other zones, and the rest.
// The other zones' stores take turns to be second.
func rankBucketStores(stores []protocol.StoreInfo, key uint64) []protocol.StoreInfo {
	if len(stores) == 0 {
		return nil
	}
	sorted := slices.SortedFunc(slices.Values(stores), func(a, b protocol.StoreInfo) int { return cmp.Compare(a.Name, b.Name) })
	first := sorted[key%uint64(len(sorted))]
	var ownZone, otherZones []protocol.StoreInfo
	for _, store := range sorted {
		if isSameZone(store, first) {
			ownZone = append(ownZone, store)
		} else {
			otherZones = append(otherZones, store)
		}
	}
	indexInZone := uint64(slices.IndexFunc(ownZone, func(store protocol.StoreInfo) bool { return store.Name == first.Name }))
	turn := key/uint64(len(sorted))*uint64(len(ownZone)) + indexInZone
	ownZone = rotateStores(ownZone, indexInZone)
	return slices.Concat(ownZone[:1], rotateStores(otherZones, turn), ownZone[1:])
}

// rotateStores returns stores from the one at index on, modulo their number.
func rotateStores(stores []protocol.StoreInfo, index uint64) []protocol.StoreInfo {
	index %= uint64(max(len(stores), 1))
	return slices.Concat(stores[index:], stores[:index])
}
