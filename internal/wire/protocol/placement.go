package protocol

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// GroupMembership places a store in a replica group.
type GroupMembership struct {
	// Index identifies the group within one list of stores. The indexes of a list are consecutive from 0.
	Index int
	// Weight is that of ReplicaGroup.
	Weight int `json:",omitempty"`
}

// ReplicaGroup is Settings.Replicas stores that hold the same segments. A store is in a few groups.
//
// Groups predict the holders and prove nothing: a segment is outside every group while it is being repaired or moved.
type ReplicaGroup struct {
	Stores []StoreInfo
	// Weight is proportional to the group's share of the new segments. It is 0 while a store of the group is not writable.
	Weight int
}

// ListReplicaGroups returns the groups of the stores in StoreState.Stores or WorkerCommand.Stores.
func ListReplicaGroups(stores []StoreInfo) (groups []ReplicaGroup) {
	for _, store := range stores {
		for _, membership := range store.Groups {
			if missingCount := membership.Index + 1 - len(groups); missingCount > 0 {
				groups = append(groups, make([]ReplicaGroup, missingCount)...)
			}
			group := &groups[membership.Index]
			group.Stores = append(group.Stores, store)
			group.Weight = membership.Weight
		}
	}
	return groups
}

// rankedItem is a group or a store with its rank for one key.
type rankedItem struct {
	members []Member
	isSlow  bool
	score   float64 // the lowest is the best
}

func sortItems(items []rankedItem) {
	slices.SortFunc(items, func(a, b rankedItem) int {
		if a.isSlow != b.isSlow && a.isSlow {
			return 1
		}
		if a.isSlow != b.isSlow {
			return -1
		}
		return cmp.Compare(a.score, b.score)
	})
}

// computeScore is weighted rendezvous hashing: an item has the lowest score for a share of the keys that is proportional to weight.
func computeScore(key, itemHash uint64, weight int) float64 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], key)
	binary.BigEndian.PutUint64(input[8:], itemHash)
	uniform := (float64(xxhash.Sum64(input[:])>>11) + 1) / (1 << 53)
	return -math.Log(uniform) / float64(weight)
}

// RankGroups returns the groups that take new segments, in rendezvous order for key: the index of a segment's
// aligned range, or the first eight bytes of a bucket hash. Groups with a store that has HasSlowDisk come last.
func RankGroups(stores []StoreInfo, key uint64) (ranked [][]Member) {
	var items []rankedItem
	for _, group := range ListReplicaGroups(stores) {
		item := rankedItem{members: rankWritableStores(group.Stores, key)}
		if group.Weight == 0 || len(item.members) < len(group.Stores) {
			continue
		}
		var groupHash uint64
		for _, store := range group.Stores {
			groupHash += xxhash.Sum64String(store.Name)
			item.isSlow = item.isSlow || store.HasSlowDisk
		}
		item.score = computeScore(key, groupHash+1, group.Weight) // A group of one must not have its store's score.
		items = append(items, item)
	}
	sortItems(items)
	for _, item := range items {
		ranked = append(ranked, item.members)
	}
	return ranked
}

// RankStores returns the writable stores for key: the first group of RankGroups, and then the others in rendezvous order.
func RankStores(stores []StoreInfo, key uint64) []Member {
	ranked := rankWritableStores(stores, key)
	groups := RankGroups(stores, key)
	if len(groups) == 0 {
		return ranked
	}
	return append(groups[0], slices.DeleteFunc(ranked, func(member Member) bool { return slices.Contains(groups[0], member) })...)
}

func rankWritableStores(stores []StoreInfo, key uint64) (ranked []Member) {
	items := make([]rankedItem, 0, len(stores))
	for _, store := range stores {
		if store.Writable {
			score := computeScore(key, xxhash.Sum64String(store.Name), 1)
			items = append(items, rankedItem{members: []Member{store.Member}, isSlow: store.HasSlowDisk, score: score})
		}
	}
	sortItems(items)
	for _, item := range items {
		ranked = append(ranked, item.members...)
	}
	return ranked
}

// SplitByZone returns the first store of ranked in each zone that has none of used, and the others. Both keep their order.
// A store without a zone shares none.
func SplitByZone(stores []StoreInfo, ranked, used []Member) (preferred, others []Member) {
	zones := map[string]string{} // by store name
	for _, store := range stores {
		zones[store.Name] = store.Zone
	}
	isUsed := map[string]bool{}
	for _, member := range used {
		isUsed[zones[member.Name]] = true
	}
	for _, member := range ranked {
		zone := zones[member.Name]
		if zone != "" && isUsed[zone] {
			others = append(others, member)
			continue
		}
		isUsed[zone] = true
		preferred = append(preferred, member)
	}
	return preferred, others
}
