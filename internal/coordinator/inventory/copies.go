package inventory

import (
	"cmp"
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

// selectTargets returns up to count stores that can receive segment. It prefers those with the fewest failed copies, then those
// that are copying it, those in a zone without a copy, those with a fast disk, those of its group, and the emptiest.
func (p *planner) selectTargets(segment *Segment, count int) []*Store {
	targets := slices.DeleteFunc(slices.Clone(p.stores), func(store *Store) bool { return !p.canReceive(store, segment) })
	used := segment.listHolders((*Store).isRetained)
	computeRank := func(store *Store) [6]float64 {
		return [...]float64{
			float64(store.failures.countRecent(p.now) + segment.failures[store].count), rankLast(!store.isCopying(segment.Range)),
			rankLast(store.sharesZone(used)), rankLast(store.HasSlowDisk), rankLast(!segment.group.hasStore(store)), float64(store.fullCount),
		}
	}
	count = min(count, len(targets))
	for range count {
		best := slices.MinFunc(targets, func(a, b *Store) int {
			rankA, rankB := computeRank(a), computeRank(b)
			return slices.Compare(rankA[:], rankB[:])
		})
		targets = slices.DeleteFunc(targets, func(store *Store) bool { return store == best })
		used = append(used, best)
	}
	return used[len(used)-count:]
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

// startCopy asks store for segment. The holders take turns as the first source.
func (p *planner) startCopy(store *Store, segment *Segment) Action {
	store.copies[segment.Range] = time.Time{}
	store.availableBytes -= segment.load
	holders := segment.listHolders((*Store).isConnected)
	slices.SortStableFunc(holders, func(a, b *Store) int {
		return cmp.Or(cmp.Compare(rankLast(a.isSlowSource()), rankLast(b.isSlowSource())), cmp.Compare(a.lastSourceTurn, b.lastSourceTurn))
	})
	p.sourceTurn++
	holders[0].lastSourceTurn = p.sourceTurn
	action := Action{Kind: Copy, Store: store, Range: segment.Range}
	for _, holder := range holders {
		action.Sources = append(action.Sources, holder.Member)
	}
	return action
}

func (s *Store) isSlowSource() bool { return s.isInaccessible || s.HasSlowDisk }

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
	if segment == nil || store.Draining {
		return false
	}
	if segment.group.hasStore(store) && !segment.isPlaced() {
		return true
	}
	// While a draining store still has the segment, a copy for a dissolved group is not worth the second move that would follow.
	counts := segment.countCopies()
	isObsolete := counts.readable >= t.replicas && segment.hasLostGroup
	return counts.retained < t.replicas && !isObsolete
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
