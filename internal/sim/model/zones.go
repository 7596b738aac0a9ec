package model

import (
	"cmp"
	"maps"
	"slices"
)

// loseZoneIfDue loses a zone once Parameters.ZoneLossFraction of the transactions are in committed segments.
func (s *simulation) loseZoneIfDue() {
	if s.isZoneLost || s.parameters.ZoneLossFraction == 0 {
		return
	}
	var committedCount float64
	for index, isCommitted := range s.committed {
		if ledgers := s.size.Range(index); isCommitted {
			committedCount += s.countBetween(ledgers.First-1, min(ledgers.Last, s.tip))
		}
	}
	if committedCount >= s.parameters.ZoneLossFraction*s.countThrough(s.tip) {
		s.loseZone()
	}
}

// loseZone permanently removes the workers and the stores of one zone. Each running chunk waits until the other
// stores have loaded the buckets that it lost. The copies that restore the lost replicas are not simulated.
func (s *simulation) loseZone() {
	zoneCount := s.parameters.Zones
	survivingShare := 1 - 1/float64(zoneCount)
	s.isZoneLost, s.storeCount = true, s.storeCount*survivingShare
	for _, resource := range []int{storeNetwork, storeEgress, storeDisk, storeReads, storeCPU} {
		s.capacity[resource] *= survivingShare
	}
	compareBuckets := func(a, b bucket) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.from, b.from)) }
	for index, b := range slices.SortedFunc(maps.Keys(s.bucketLoads), compareBuckets) {
		if index%zoneCount != 0 {
			continue
		}
		if load := s.bucketLoads[b]; load.isDone() {
			delete(s.bucketLoads, b)
		} else {
			load.remainingShare = 1
		}
	}
	for index, w := range s.ordered {
		if index%zoneCount == zoneCount-1 {
			w.isLost = true
			s.crashWorker(w)
		}
		for _, l := range w.leases {
			if l.isShallow && len(l.awaited) == 0 {
				s.awaitDeepBuckets(l)
			}
		}
	}
}
