package inventory

import (
	"maps"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// maxCopiesInFlight is for one store. A copy is in flight until the store reports
	// its end or disconnects, or the copy is cancelled. Elapsed time never ends it.
	maxCopiesInFlight = 32
	// A failed copy keeps its slot for minCopyBackoff, which bounds the rate of a store's
	// failures. Its segment waits longer each time, so that others get the slot.
	minCopyBackoff = time.Second
	maxCopyBackoff = time.Minute
)

func (s *Store) isWritable() bool { return s.Condition == Connected && !s.Draining && !s.DiskFull }

// canStartCopy reports whether store may be asked for segment at now.
func (s *Store) canStartCopy(now time.Time, segment *Segment) bool {
	_, isPending := s.copies[segment.Range]
	return !isPending && len(s.copies) < maxCopiesInFlight && !now.Before(segment.retryTime)
}

func (s *Store) startCopy(segment *Segment) Action {
	s.copies[segment.Range] = time.Time{}
	return Action{Kind: Copy, Store: s, Range: segment.Range, Sources: segment.listSources()}
}

func (s *Segment) listSources() (sources []protocol.Member) {
	for _, store := range s.holders {
		if store.Condition == Connected {
			sources = append(sources, store.Member)
		}
	}
	return sources
}

// EndCopy records that store has stopped copying ledgers. Unless AddCopy has recorded the
// segment or does so soon, Plan tries again after a backoff. It returns false if the copy was not in flight.
func (t *Table) EndCopy(now time.Time, store *Store, ledgers chain.Range) bool {
	if releaseTime, isPending := store.copies[ledgers]; !isPending || !releaseTime.IsZero() {
		return false
	}
	store.copies[ledgers] = now.Add(minCopyBackoff)
	if segment := t.GetSegment(ledgers); segment != nil {
		segment.failureCount++
		segment.retryTime = now.Add(wait.ComputeBackoff(minCopyBackoff, maxCopyBackoff, segment.failureCount))
	}
	return true
}

// AwaitsCopy reports whether the segment of ledgers still lacks a replica, or is being moved to store.
func (t *Table) AwaitsCopy(store *Store, ledgers chain.Range) bool {
	segment := t.GetSegment(ledgers)
	return segment != nil && !store.Draining && (segment.countCopies().retained < t.replicas || t.balancer.isMoving(store, ledgers))
}

// reviseCopies frees the slots of failed copies, and cancels the copies that are no longer needed.
func (t *Table) reviseCopies(now time.Time) (cancellations []Action) {
	for _, store := range t.stores {
		maps.DeleteFunc(store.copies, func(ledgers chain.Range, releaseTime time.Time) bool {
			if !releaseTime.IsZero() {
				return !now.Before(releaseTime)
			}
			isNeeded := t.AwaitsCopy(store, ledgers)
			if !isNeeded {
				cancellations = append(cancellations, Action{Kind: CancelCopy, Store: store, Range: ledgers})
			}
			return !isNeeded
		})
	}
	return cancellations
}
