package coordinator

import (
	"slices"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestUploadsAvoidOnlyAStoreWithMoreThanTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		uploadCounts []int
		isAvoided    bool
	}{
		"idle cluster":        {[]int{2, 0, 0, 0}, false},
		"uneven queues":       {[]int{14, 9, 8, 7}, true},
		"all saturated":       {[]int{84, 75, 80, 72}, false},
		"one slow store":      {[]int{90, 5, 8, 2}, true},
		"every store is used": {[]int{90, 5}, false},
	} {
		l := &leader{server: &server{options: Options{Replicas: 2}}, stores: map[string]*member{}}
		var stores []protocol.StoreInfo
		for i, count := range test.uploadCounts {
			storeName := string(rune('a' + i))
			l.stores[storeName] = &member{uploadCount: count}
			stores = append(stores, protocol.StoreInfo{Member: protocol.Member{Name: storeName}, Writable: true})
		}
		l.markCongestedStores(stores)
		for key := range uint64(20) {
			expected := protocol.RankStores(stores, key)
			if test.isAvoided {
				expected = append(slices.DeleteFunc(expected, func(store protocol.Member) bool { return store.Name == "a" }), stores[0].Member)
			}
			if actual := protocol.RankUploadStores(stores, key); !slices.Equal(actual, expected) {
				t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
			}
		}
	}
}
