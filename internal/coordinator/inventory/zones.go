package inventory

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// placementCounts holds sets of aligned ranges, by their reported segments. They are up to date but for Table.uncounted.
type placementCounts struct {
	misplaced, sharingZone roaring.Bitmap
	// confined holds, by zone, the ranges with ledgers that no connected store of another zone has.
	confined map[string]*roaring.Bitmap
}

// Placement counts the aligned ranges up to SetReported by where their copies are.
type Placement struct {
	// MisplacedCount is of those that are outside every replica group, or have copies beside those of their group.
	MisplacedCount int
	// SharingZoneCount is of those with two copies in one zone.
	SharingZoneCount int
	// ConfinedCounts is, by zone, of those that would be unavailable without the zone.
	ConfinedCounts map[string]int
}

// CountPlacement examines only the ranges that have changed since its last call.
func (t *Table) CountPlacement() Placement {
	t.findUnderReplicated()
	counts := Placement{
		MisplacedCount: int(t.counts.misplaced.GetCardinality()), SharingZoneCount: int(t.counts.sharingZone.GetCardinality()),
		ConfinedCounts: map[string]int{},
	}
	for zone, indexes := range t.counts.confined {
		counts.ConfinedCounts[zone] = int(indexes.GetCardinality())
	}
	return counts
}

func (s *Segment) listHolders(isListed func(*Store) bool) []*Store {
	return slices.DeleteFunc(slices.Clone(s.holders), func(store *Store) bool { return !isListed(store) })
}

func (s *Store) isConnected() bool { return s.Condition == Connected }

func (s *Store) isRetained() bool { return s.Condition != Lost && !s.Draining }

// countPlacement updates t.counts for the aligned range with index.
func (t *Table) countPlacement(index uint32) {
	t.counts.misplaced.Remove(index)
	t.counts.sharingZone.Remove(index)
	for _, indexes := range t.counts.confined {
		indexes.Remove(index)
	}
	findChain := func(isSource func(*Store) bool) []*Segment {
		return t.FindMatchingChain(int(index), func(segment *Segment) bool {
			return segment.Range.Last <= t.reported && slices.ContainsFunc(segment.holders, isSource)
		})
	}
	readable := findChain((*Store).isConnected)
	last, _ := t.measureChain(int(index), readable)
	var zones []string
	for _, segment := range readable {
		retained := segment.listHolders((*Store).isRetained)
		if !segment.isPlaced() || len(retained) > t.replicas {
			t.counts.misplaced.Add(index)
		}
		// A move adds its copies before it deletes any, so those of its group are compared once they are complete.
		if segment.isPlaced() {
			retained = segment.group.stores
		}
		if slices.ContainsFunc(retained, func(store *Store) bool { return store.sharesZone(retained) }) && len(retained) <= t.replicas {
			t.counts.sharingZone.Add(index)
		}
		if connected := segment.listHolders((*Store).isConnected); areInOneZone(connected) && !slices.Contains(zones, connected[0].Zone) {
			zones = append(zones, connected[0].Zone)
		}
	}
	for _, zone := range zones {
		remaining, _ := t.measureChain(int(index), findChain(func(store *Store) bool { return store.isConnected() && store.Zone != zone }))
		if remaining >= last {
			continue
		}
		if t.counts.confined[zone] == nil {
			t.counts.confined[zone] = roaring.New()
		}
		t.counts.confined[zone].Add(index)
	}
}
