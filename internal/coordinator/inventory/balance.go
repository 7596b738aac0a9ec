package inventory

import (
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
)

const (
	// maxMovesInFlight leaves most of a store's bandwidth to queries.
	maxMovesInFlight = 8
	// scanStride is a prime above any number of aligned ranges. Its multiples visit each once, evenly over
	// history, so that equal counts of segments are about equal bytes although late segments are larger.
	scanStride = 2654435761
)

// balancer is the state of the moves to the store that is below its share.
type balancer struct {
	receiver *Store
	// moves holds the segments that the receiver is copying.
	moves  []chain.Range
	cursor uint64
}

// PlanMoves returns copies that give a store far below the mean number of full segments, such as an added one, its
// share of those up to watermark. Plan then deletes each from the holder with the most segments.
func (t *Table) PlanMoves(now time.Time, watermark chain.Sequence) (actions []Action) {
	b := &t.balancer
	totalCount := 0
	for _, store := range t.stores {
		if store.Condition != Connected || store.Draining {
			b.moves = nil
			return nil // a repair or a drain comes first
		}
		totalCount += store.fullCount
	}
	share := totalCount / max(1, len(t.stores))
	// The deletion that follows a verification may take a moved segment from the receiver again.
	isVerifying := slices.ContainsFunc(t.stores, func(store *Store) bool { return len(store.verifications) > 0 })
	if b.receiver == nil || !slices.Contains(t.stores, b.receiver) || !b.receiver.hasSpace() || b.receiver.isInaccessible || b.receiver.fullCount >= share && !isVerifying {
		b.receiver, b.moves = nil, nil
	}
	for _, store := range t.stores {
		// Uploads spread unevenly too, and a small difference is not worth its traffic.
		isCandidate := store.hasSpace() && !store.isInaccessible && store.fullCount < max(share/4, share-share/4-maxMovesInFlight)
		if isCandidate && (b.receiver == nil || b.receiver.fullCount >= share || store.failures.countRecent(now) < b.receiver.failures.countRecent(now)) {
			b.receiver, b.moves = store, nil
		}
	}
	if b.receiver == nil {
		return nil
	}
	b.moves = slices.DeleteFunc(b.moves, func(ledgers chain.Range) bool {
		return t.HasCopy(b.receiver, ledgers) || t.findMovable(ledgers, 0) == nil
	})
	for range min(len(t.ranges), maxPlannedRanges) {
		if len(b.moves) >= min(maxMovesInFlight, share-b.receiver.fullCount) {
			break
		}
		b.cursor++
		ledgers := t.size.Range(int(b.cursor % uint64(len(t.ranges)) * scanStride % uint64(len(t.ranges))))
		if ledgers.Last <= watermark && !slices.Contains(b.moves, ledgers) && !t.HasCopy(b.receiver, ledgers) && t.findMovable(ledgers, share) != nil {
			b.moves = append(b.moves, ledgers)
		}
	}
	for _, ledgers := range b.moves {
		if segment := t.GetSegment(ledgers); b.receiver.canStartCopy(now, segment) {
			actions = append(actions, b.receiver.startCopy(segment))
		}
	}
	return actions
}

func (b *balancer) isMoving(store *Store, ledgers chain.Range) bool {
	return store == b.receiver && slices.Contains(b.moves, ledgers)
}

// findMovable returns the segment of ledgers if a store with more than segmentCount full segments holds it, or nil.
func (t *Table) findMovable(ledgers chain.Range, segmentCount int) *Segment {
	segment := t.GetSegment(ledgers)
	if segment == nil || !slices.ContainsFunc(segment.holders, func(store *Store) bool { return store.fullCount > segmentCount }) {
		return nil
	}
	return segment
}

// hasSpace reports whether moves leave the store room for new segments.
func (s *Store) hasSpace() bool { return !s.DiskFull && s.FreeBytes >= s.StoredBytes/8 }
