package protocol

import (
	"slices"
	"testing"
)

func TestStoreWithASlowDiskIsRankedLast(t *testing.T) {
	for key := range uint64(20) {
		var stores []StoreInfo
		for _, name := range []string{"a", "b", "c"} {
			stores = append(stores, StoreInfo{Member: Member{Name: name}, Writable: true})
		}
		slow := stores[0].Member
		expected := append(slices.DeleteFunc(RankStores(stores, key), func(member Member) bool { return member == slow }), slow)
		stores[0].HasSlowDisk = true
		if actual := RankStores(stores, key); !slices.Equal(expected, actual) {
			t.Errorf("key %d: expected %v, actual %v", key, expected, actual)
		}
	}
}
