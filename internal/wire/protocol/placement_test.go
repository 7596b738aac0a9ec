package protocol

import (
	"slices"
	"testing"
)

func TestGroupsGetKeysByWeightAndThoseWithASlowDiskComeLast(t *testing.T) {
	var stores []StoreInfo
	for index, name := range []string{"a", "b", "c", "d", "e", "f"} {
		groups := []GroupMembership{{Index: index / 2, Weight: []int{1, 3, 0}[index/2]}}
		stores = append(stores, StoreInfo{Member: Member{Name: name}, Writable: true, Groups: groups})
	}
	countKeys := func() map[string]int {
		counts := map[string]int{}
		for key := range uint64(4000) {
			ranked := RankStores(stores, key)
			counts[min(ranked[0].Name, ranked[1].Name)+max(ranked[0].Name, ranked[1].Name)]++
		}
		return counts
	}
	if counts := countKeys(); len(counts) != 2 || counts["ab"] < 900 || counts["cd"] < 2900 {
		t.Errorf("keys: expected about 1000 for ab and 3000 for cd, actual %v", counts)
	}
	stores[2].HasSlowDisk = true
	if counts := countKeys(); counts["ab"] != 4000 {
		t.Errorf("keys beside a slow disk in cd: expected all for ab, actual %v", counts)
	}
}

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
