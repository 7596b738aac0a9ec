package storeclient

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/protocol"
)

func TestBucketAndItsPeerAreInDifferentZones(t *testing.T) {
	var stores []protocol.StoreInfo
	for index := range 8 {
		zone := fmt.Sprint(index / 6)
		stores = append(stores, protocol.StoreInfo{
			Member: protocol.Member{Name: fmt.Sprint(index), Address: zone}, Zone: zone, Connected: true,
			Groups: []protocol.GroupMembership{{Index: index, Weight: 1}},
		})
	}
	for key := range uint64(100) {
		if route := ListBucketRoutes(stores, key)[0]; route.Address == route.PeerAddress {
			t.Fatalf("key %d: expected two zones, actual %+v", key, route)
		}
	}
}

func TestBucketsOfALostZoneSpreadEvenlyAndNoOtherMoves(t *testing.T) {
	var stores, survivors []protocol.StoreInfo
	for index := range 18 {
		name := fmt.Sprint(index)
		store := protocol.StoreInfo{Member: protocol.Member{Name: name, Address: name}, Zone: fmt.Sprint(index % 3), Connected: true}
		stores = append(stores, store)
		if index%3 == 0 {
			store.Connected, store.Zone = false, ""
		}
		survivors = append(survivors, store)
	}
	firstCounts, movedCounts := map[string]int{}, map[string]int{}
	for key := range uint64(36) {
		before, after := ListBucketRoutes(stores, key), ListBucketRoutes(survivors, key)
		firstCounts[before[0].Address]++
		if after[0].Address != before[0].Address {
			require.Equal(t, before[1].Address, after[0].Address, "store of key %d after the loss", key)
			movedCounts[after[0].Address]++
		}
	}
	require.Equal(t, slices.Repeat([]int{2}, 18), slices.Collect(maps.Values(firstCounts)), "buckets of each store")
	require.Equal(t, slices.Repeat([]int{1}, 12), slices.Collect(maps.Values(movedCounts)), "buckets that each survivor takes over")
}
