package storeclient

import (
	"fmt"
	"testing"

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
