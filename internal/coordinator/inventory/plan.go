package inventory

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// uploadGrace is how long a new segment's other uploads may take before it is copied.
	uploadGrace = time.Second
	// maxPlannedRanges and maxUrgentRanges bound the work of one Plan call.
	maxPlannedRanges = 1024
	maxUrgentRanges  = 128
)

// ActionKind is what an Action tells its store to do.
type ActionKind int

// Kinds of actions.
const (
	Copy ActionKind = iota
	CancelCopy
	Delete
)

// Action concerns the segment of Range on Store.
type Action struct {
	Kind    ActionKind
	Store   *Store
	Range   chain.Range
	Sources []protocol.Member // of a Copy
}

// Plan returns the next cancellations, deletions and copies. A copy is deleted only when all
// replicas of its replacement are on connected stores. While a store is Unknown,
// ranges up to watermark are not copied, since it probably holds them.
func (t *Table) Plan(now time.Time, watermark chain.Sequence) []Action {
	cancellations := t.reviseCopies(now)
	planner := planner{Table: t, now: now, storeList: t.ListStores()}
	if t.HasUnknownStore() {
		planner.heldThrough = watermark
	}
	// The watermark waits for the ranges just above it, so a repair of older ones must not take every slot.
	planner.planRanges(uint32(t.size.Index(watermark+1)), maxUrgentRanges)
	t.planCursor = planner.planRanges(t.planCursor, maxPlannedRanges)
	actions := slices.Concat(cancellations, t.deletions, planner.copies)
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

// planRanges examines up to limit unsettled ranges from the index first. It returns the next such index, or 0.
func (p *planner) planRanges(first uint32, limit int) (next uint32) {
	iterator := p.unsettled.Iterator()
	iterator.AdvanceIfNeeded(first)
	var indexes []uint32
	for iterator.HasNext() && len(indexes) < limit {
		indexes = append(indexes, iterator.Next())
	}
	if iterator.HasNext() {
		next = iterator.Next()
	}
	for _, index := range indexes {
		if p.planRange(int(index)) {
			p.unsettled.Remove(index)
		}
	}
	return next
}

// planRange reports whether the range needs no action until its segments or a store change.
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
		case counts.retained < p.replicas && counts.readable > 0 && segment.Range.Last > p.heldThrough && p.hasTarget(segment):
			settled = false
			if p.now.Sub(segment.addedTime) >= uploadGrace && !p.uploading.ContainsInt(index) {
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

func (p *planner) hasTarget(segment *Segment) bool {
	return slices.ContainsFunc(p.stores, func(store *Store) bool { return store.isWritable() && !slices.Contains(segment.holders, store) })
}

func (p *planner) planCopies(index int, segment *Segment, missingCount int) {
	if !slices.ContainsFunc(p.stores, func(store *Store) bool { return store.isWritable() && store.canStartCopy(p.now, segment) }) {
		return
	}
	for _, member := range protocol.RankStores(p.storeList, uint64(index)) {
		store := p.findStore(member)
		if missingCount == 0 || slices.Contains(segment.holders, store) {
			continue
		}
		if missingCount--; store.canStartCopy(p.now, segment) {
			p.copies = append(p.copies, store.startCopy(segment))
		}
	}
}

func (p *planner) findStore(member protocol.Member) *Store {
	return p.stores[slices.IndexFunc(p.stores, func(store *Store) bool { return store.Name == member.Name })]
}
