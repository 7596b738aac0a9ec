package inventory

import (
	"maps"
	"slices"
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
	minCopyBackoff = 4 * protocol.HeartbeatInterval
	maxCopyBackoff = 60 * minCopyBackoff
	// failureLifetime is how long a store's failures lower its rank. It exceeds the interval between two attempts.
	failureLifetime = 5 * maxCopyBackoff
)

// copyFailures is a series of failed copies to one store.
type copyFailures struct {
	count    int
	lastTime time.Time
}

func (f copyFailures) countRecent(now time.Time) int {
	if now.Sub(f.lastTime) > failureLifetime {
		return 0
	}
	return f.count
}

func (f copyFailures) isBackingOff(now time.Time) bool {
	return f.count > 0 && now.Sub(f.lastTime) < wait.ComputeBackoff(minCopyBackoff, maxCopyBackoff, f.count)
}

// rankTargets returns the writable stores that lack segment: by ascending count of failed copies, then
// those that are copying it, and then in rendezvous order. A store that has failed may be the only target, so none is omitted.
func (p *planner) rankTargets(index int, segment *Segment) (targets []*Store) {
	for _, member := range protocol.RankStores(p.storeList, uint64(index)) {
		if store := p.findStore(member); !slices.Contains(segment.holders, store) {
			targets = append(targets, store)
		}
	}
	computeRank := func(store *Store) int {
		rank := 2 * (store.failures.countRecent(p.now) + segment.failures[store].count)
		if store.isCopying(segment.Range) {
			rank--
		}
		return rank
	}
	slices.SortStableFunc(targets, func(a, b *Store) int { return computeRank(a) - computeRank(b) })
	return targets
}

func (s *Store) isCopying(ledgers chain.Range) bool {
	releaseTime, isPending := s.copies[ledgers]
	return isPending && releaseTime.IsZero()
}

func (s *Store) isWritable() bool { return s.Condition == Connected && !s.Draining && !s.DiskFull }

// canStartCopy reports whether store may be asked for segment at now.
func (s *Store) canStartCopy(now time.Time, segment *Segment) bool {
	_, isPending := s.copies[segment.Range]
	return !isPending && len(s.copies) < maxCopiesInFlight && !segment.failures[s].isBackingOff(now)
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
	if !store.isCopying(ledgers) {
		return false
	}
	store.copies[ledgers] = now.Add(minCopyBackoff)
	store.failures = copyFailures{store.failures.countRecent(now) + 1, now}
	if segment := t.GetSegment(ledgers); segment != nil {
		if segment.failures == nil {
			segment.failures = map[*Store]copyFailures{}
		}
		segment.failures[store] = copyFailures{segment.failures[store].count + 1, now}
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
