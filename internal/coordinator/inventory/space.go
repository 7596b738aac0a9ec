package inventory

import (
	"math"
	"slices"
)

// Repairs, drains and moves share one account of each disk. It reserves
// space for new ledgers, so that no copy of old ones stops the watermark.

const (
	// reserveDivisor gives the part of a disk that is reserved. It is less than what Store.hasSpace keeps free.
	reserveDivisor = 20
	// unlimitedBytes is the space of a store that has not reported its disk. A sum over all stores does not overflow.
	unlimitedBytes = math.MaxInt64 >> 16
)

// SetExpectsLedgers sets whether the node has ledgers to come, for which each disk keeps a reserve.
func (t *Table) SetExpectsLedgers(expectsLedgers bool) { t.expectsLedgers = expectsLedgers }

// GetAvailableBytes returns the space of store that copies of old segments may take.
func (t *Table) GetAvailableBytes(store *Store) int64 {
	capacityBytes := int64(store.StoredBytes + store.FreeBytes + store.CacheBytes)
	if capacityBytes == 0 {
		return unlimitedBytes
	}
	availableBytes := int64(store.FreeBytes+store.CacheBytes) - int64(store.RequiredBytes)
	if t.expectsLedgers {
		availableBytes -= capacityBytes / reserveDivisor
	}
	return max(availableBytes, 0)
}

// SumWaitingBytes returns the bytes of the missing copies that fit on no store.
func (t *Table) SumWaitingBytes() (sumBytes int64) {
	for _, waitingBytes := range t.waitingBytes {
		sumBytes += waitingBytes
	}
	return sumBytes
}

// updateAvailableBytes charges each store for its copies in flight.
func (t *Table) updateAvailableBytes() {
	for _, store := range t.stores {
		store.availableBytes = t.GetAvailableBytes(store)
		for ledgers := range store.copies {
			if segment := t.GetSegment(ledgers); segment != nil && store.isCopying(ledgers) {
				store.availableBytes -= segment.load
			}
		}
	}
}

// isNew reports whether segment may use the reserve: the watermark waits for it, or it replaces the short segments of the tip.
func (p *planner) isNew(segment *Segment) bool {
	if segment.Range.Last > p.watermark {
		return true
	}
	return !p.size.IsFull(segment.Range) || len(p.getSegments(p.size.Index(segment.Range.First))) > 1
}

// hasSpaceFor reports whether store may be given a copy of segment, or keep the one in flight.
func (p *planner) hasSpaceFor(store *Store, segment *Segment) bool {
	return store.availableBytes >= segment.load || store.isCopying(segment.Range) || p.isNew(segment)
}

// canReceive reports whether store lacks segment, and could take a copy of it.
func (p *planner) canReceive(store *Store, segment *Segment) bool {
	return store.isWritable() && !slices.Contains(segment.holders, store) && p.hasSpaceFor(store, segment)
}

// recordWaitingBytes adds those of the missingCount copies of segment that only lack space.
func (p *planner) recordWaitingBytes(index int, segment *Segment, missingCount int) {
	var receiverCount, limitedCount int
	for _, store := range p.stores {
		switch {
		case p.canReceive(store, segment):
			receiverCount++
			if receiverCount == missingCount {
				return
			}
		case store.isWritable() && !slices.Contains(segment.holders, store):
			limitedCount++
		}
	}
	if limitedCount > 0 {
		p.waitingBytes[index] += int64(min(limitedCount, missingCount-receiverCount)) * segment.load
	}
}
