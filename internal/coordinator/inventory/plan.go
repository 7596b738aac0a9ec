package inventory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// uploadGrace is how long a new segment's other uploads may take before it is copied.
	uploadGrace = time.Second
	// copyTimeout is when a copy that has not been reported is requested again.
	copyTimeout       = 5 * time.Second
	maxCopiesInFlight = 32
	// maxPlannedRanges bounds the work of one Plan call.
	maxPlannedRanges = 4096
)

// Action tells Store to copy the segment of Range from Sources, or to delete it
// if Sources is empty.
type Action struct {
	Store   *Store
	Range   chain.Range
	Sources []protocol.Member
}

// Plan returns the next copies and deletions. A copy is deleted only when all
// replicas of its replacement are on connected stores. While a store is Unknown,
// ranges up to watermark are not copied, since it probably holds them.
func (t *Table) Plan(now time.Time, watermark chain.Sequence) []Action {
	for _, store := range t.stores {
		maps.DeleteFunc(store.copiesInFlight, func(_ chain.Range, start time.Time) bool { return now.Sub(start) > copyTimeout })
	}
	planner := planner{Table: t, now: now, storeList: t.ListStores()}
	if t.HasUnknownStore() {
		planner.heldThrough = watermark
	}
	iterator := t.unsettled.Iterator()
	iterator.AdvanceIfNeeded(t.planCursor)
	var indexes []uint32
	for iterator.HasNext() && len(indexes) < maxPlannedRanges {
		indexes = append(indexes, iterator.Next())
	}
	t.planCursor = 0
	if iterator.HasNext() {
		t.planCursor = iterator.Next()
	}
	for _, index := range indexes {
		if planner.planRange(int(index)) {
			t.unsettled.Remove(index)
		}
	}
	actions := slices.Concat(t.deletions, planner.copies)
	t.deletions = nil
	return actions
}

type planner struct {
	*Table
	now         time.Time
	storeList   []protocol.StoreInfo
	heldThrough chain.Sequence
	copies      []Action
}

// planRange reports whether the range needs no further action.
func (p *planner) planRange(index int) bool {
	if segments := p.getSegments(index); len(segments) > 1 {
		kept := slices.Clone(p.FindChain(index, Replicated))
		for _, segment := range slices.Clone(segments) {
			superseded := len(kept) > 0 && segment.Range.Last <= kept[len(kept)-1].Range.Last
			if superseded && !p.size.IsFull(segment.Range) && !slices.Contains(kept, segment) {
				p.DeleteSegment(segment.Range)
			}
		}
	}
	settled := true
	for _, segment := range slices.Clone(p.getSegments(index)) {
		counts := segment.countCopies()
		switch {
		case counts.replicated > p.replicas && !p.keepsSurplus:
			p.deleteSurplus(segment)
		case counts.replicated < p.replicas:
			settled = false
			isArriving := p.now.Sub(segment.addedTime) < uploadGrace || p.uploading.ContainsInt(index)
			if counts.retained < p.replicas && counts.readable > 0 && segment.Range.Last > p.heldThrough && !isArriving {
				p.planCopies(index, segment, p.replicas-counts.retained)
			}
		}
	}
	return settled
}

// deleteSurplus deletes the excess copies from the stores with the most full segments.
func (p *planner) deleteSurplus(segment *Segment) {
	holders := slices.DeleteFunc(slices.Clone(segment.holders), func(store *Store) bool { return store.Condition != Connected || store.Draining })
	slices.SortStableFunc(holders, func(a, b *Store) int { return cmp.Compare(a.fullCount, b.fullCount) })
	for _, store := range holders[p.replicas:] {
		p.DeleteCopy(store, segment.Range)
	}
}

func (s *Segment) listSources() (sources []protocol.Member) {
	for _, store := range s.holders {
		if store.Condition == Connected {
			sources = append(sources, store.Member)
		}
	}
	return sources
}

func (p *planner) planCopies(index int, segment *Segment, missingCount int) {
	if !slices.ContainsFunc(p.stores, func(store *Store) bool { return len(store.copiesInFlight) < maxCopiesInFlight }) {
		return
	}
	sources := segment.listSources()
	for _, member := range protocol.RankStores(p.storeList, uint64(index)) {
		store := p.findStore(member)
		if missingCount == 0 || slices.Contains(segment.holders, store) {
			continue
		}
		missingCount--
		if _, inFlight := store.copiesInFlight[segment.Range]; !inFlight && len(store.copiesInFlight) < maxCopiesInFlight {
			store.copiesInFlight[segment.Range] = p.now
			p.copies = append(p.copies, Action{Store: store, Range: segment.Range, Sources: sources})
		}
	}
}

func (p *planner) findStore(member protocol.Member) *Store {
	return p.stores[slices.IndexFunc(p.stores, func(store *Store) bool { return store.Name == member.Name })]
}
