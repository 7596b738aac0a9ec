package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// newStores assigns equal stores to zoneCount zones in turn, or to none if that is 0.
func newStores(storeCount, zoneCount int) (stores []Store) {
	for index := range storeCount {
		store := Store{Name: fmt.Sprint("store-", index), Weight: MedianWeight}
		if zoneCount > 0 {
			store.Zone = fmt.Sprint("zone-", index%zoneCount)
		}
		stores = append(stores, store)
	}
	return stores
}

// requirePlacement checks that groups is valid, and uses each store as far as the zones allow.
func requirePlacement(t *testing.T, stores []Store, replicaCount int, groups []Group) {
	t.Helper()
	l := newLayout(stores, replicaCount)
	for _, group := range groups {
		if !l.isValid(group) || len(slices.Compact(slices.Clone(group.Names))) != replicaCount {
			t.Fatalf("group %v is not %d stores in different zones of %v", group, replicaCount, stores)
		}
	}
	usableSum, usedSum := 0, 0
	for index, unused := range l.computeUnused(groups) {
		used := l.weights[index] - unused
		if unused < 0 || used < l.usable[index]/4-toleratedWaste {
			t.Fatalf("%v has the unused weight %d in %v of %v", l.stores[index], unused, groups, stores)
		}
		usableSum += l.usable[index]
		usedSum += used
	}
	if usedSum < usableSum*9/10-toleratedWaste {
		t.Fatalf("used weight: expected about %d, actual %d in %v of %v", usableSum, usedSum, groups, stores)
	}
	if len(groups) > 3*len(stores) {
		t.Fatalf("groups of %d stores: expected at most three times as many, actual %d", len(stores), len(groups))
	}
}

func TestEqualStoresFormDisjointGroupsAcrossZones(t *testing.T) {
	for _, test := range []struct{ storeCount, zoneCount, replicaCount, groupCount int }{
		{128, 0, 2, 64}, {48, 3, 2, 24}, {48, 3, 3, 16}, {6, 2, 2, 3}, {6, 2, 3, 2}, {4, 1, 2, 2}, {15, 3, 2, 15}, {5, 3, 1, 5}, {1, 0, 1, 1},
	} {
		stores := newStores(test.storeCount, test.zoneCount)
		groups := PlanGroups(stores, test.replicaCount, nil)
		requirePlacement(t, stores, test.replicaCount, groups)
		if len(groups) != test.groupCount {
			t.Errorf("%+v: actual %d groups", test, len(groups))
		}
	}
	if groups := PlanGroups(newStores(1, 0), 2, nil); len(groups) > 0 {
		t.Errorf("groups of one store for 2 replicas: expected none, actual %v", groups)
	}
}

func TestLargeStoreIsThePartnerOfEverySmallOne(t *testing.T) {
	stores := newStores(4, 0)
	stores[3].Weight *= 100
	expected := []Group{
		{[]string{"store-0", "store-3"}, MedianWeight}, {[]string{"store-1", "store-3"}, MedianWeight},
		{[]string{"store-2", "store-3"}, MedianWeight},
	}
	if actual := PlanGroups(stores, 2, PlanGroups(stores[:3], 2, nil)); !reflect.DeepEqual(expected, actual) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
}

func TestOneStoreMoreOrLessChangesFewGroups(t *testing.T) {
	for _, zoneCount := range []int{0, 2, 3} {
		previous := PlanGroups(newStores(48, zoneCount), 2, nil)
		for _, storeCount := range []int{47, 49} {
			groups := PlanGroups(newStores(storeCount, zoneCount), 2, previous)
			requirePlacement(t, newStores(storeCount, zoneCount), 2, groups)
			dissolved := slices.DeleteFunc(slices.Clone(previous), func(old Group) bool {
				return slices.ContainsFunc(groups, func(group Group) bool { return slices.Equal(group.Names, old.Names) })
			})
			if len(dissolved) > 2 {
				t.Errorf("%d stores in %d zones: expected at most 2 dissolved groups, actual %v", storeCount, zoneCount, dissolved)
			}
		}
	}
}

func TestRandomChangesKeepThePlacementValid(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicaCount := 1 + random.IntN(4)
		pool := newStores(24, random.IntN(5))
		for index := range pool {
			pool[index].Weight = pool[index].Weight << random.IntN(1+int(seed%4)) / 2
		}
		stores := slices.Clone(pool[:replicaCount+random.IntN(12)])
		var groups []Group
		for range 30 {
			changed := pool[random.IntN(len(pool))]
			if index := slices.Index(stores, changed); index < 0 {
				stores = append(stores, changed)
			} else if len(stores) > replicaCount {
				stores = slices.Delete(stores, index, index+1)
			}
			groups = PlanGroups(stores, replicaCount, groups)
			requirePlacement(t, stores, replicaCount, groups)
		}
	}
}
