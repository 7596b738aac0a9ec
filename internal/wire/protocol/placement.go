package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// RankStores returns the writable stores in rendezvous order for key: the index
// of a segment's aligned range, or the first eight bytes of a bucket hash. The
// first Settings.Replicas stores that accept a segment hold it. Stores with HasSlowDisk come last.
func RankStores(stores []StoreInfo, key uint64) []Member {
	var ranked, slow []Member
	for _, store := range stores {
		if store.Writable && store.HasSlowDisk {
			slow = append(slow, store.Member)
		} else if store.Writable {
			ranked = append(ranked, store.Member)
		}
	}
	computeScore := func(member Member) uint64 {
		var input [16]byte
		binary.BigEndian.PutUint64(input[:], key)
		binary.BigEndian.PutUint64(input[8:], xxhash.Sum64String(member.Name))
		return xxhash.Sum64(input[:])
	}
	for _, members := range [...][]Member{ranked, slow} {
		slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(computeScore(b), computeScore(a)) })
	}
	return append(ranked, slow...)
}
