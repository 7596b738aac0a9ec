package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// RankStores returns the writable stores in rendezvous order for key: the index
// of a segment's aligned range, or the first eight bytes of a bucket hash. The
// first Settings.Replicas stores that accept a segment hold it.
func RankStores(stores []StoreInfo, key uint64) []Member {
	var ranked []Member
	for _, store := range stores {
		if store.Writable {
			ranked = append(ranked, store.Member)
		}
	}
	computeScore := func(member Member) uint64 {
		var input [16]byte
		binary.BigEndian.PutUint64(input[:], key)
		binary.BigEndian.PutUint64(input[8:], xxhash.Sum64String(member.Name))
		return xxhash.Sum64(input[:])
	}
	slices.SortFunc(ranked, func(a, b Member) int { return cmp.Compare(computeScore(b), computeScore(a)) })
	return ranked
}
