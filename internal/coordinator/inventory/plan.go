package inventory

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// uploadGrace is how long a new segment's other uploads may take before it is copied.
	uploadGrace = 4 * protocol.HeartbeatInterval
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
	Verify
	SetAside
)

// Action concerns the segment of Range on Store.
type Action struct {
	Kind    ActionKind
	Store   *Store
	Range   chain.Range
	Sources []protocol.Member // of a Copy
	// Digest is that of the chain.SegmentID, for a Delete, a SetAside and a Verify.
	Digest uint64
}

func newContentAction(kind ActionKind, store *Store, id chain.SegmentID) Action {
	return Action{Kind: kind, Store: store, Range: id.Range, Digest: id.Digest}
}

// GetSegmentID returns the content that a Delete, a SetAside or a Verify concerns.
func (a *Action) GetSegmentID() chain.SegmentID {
	return chain.SegmentID{Range: a.Range, Digest: a.Digest}
}

// Plan returns the next cancellations, deletions, copies and verifications. A copy is deleted only when
// connected stores have just verified all replicas of its replacement. While a store is Unknown,
// ranges up to watermark are not copied, since it probably holds them.
func (t *Table) Plan(now time.Time, watermark chain.Sequence) []Action {
	t.updateGroups()
	cancellations := t.reviseCopies(now)
	t.releaseVerificationSlots(now)
	planner := planner{Table: t, now: now, watermark: watermark}
	t.updateAvailableBytes()
	planner.updateReceivers()
	planner.isFinishingSync = !t.isSyncing && planner.lacksUnstitchedReplica()
	if t.HasUnknownStore() {
		planner.reservedThrough = watermark
	}
	planner.assignPartlyHeld()
	for index := range roaring.Values(t.completed) {
		planner.planRange(int(index))
	}
	t.completed.Clear()
	// The watermark waits for the ranges just above it, so a repair of older ones must not take every slot.
	planner.planRanges(uint32(t.size.Index(watermark+1)), maxUrgentRanges)
	t.planCursor = planner.planRanges(t.planCursor, maxPlannedRanges)
	if !planner.isFinishingSync {
		planner.balanceGroups()
	}
	actions := slices.Concat(cancellations, t.deletions, planner.copies, planner.verifications)
	t.deletions = nil
	return actions
}

type planner struct {
	*Table
	now                   time.Time
	reservedThrough       chain.Sequence
	watermark             chain.Sequence
	copies, verifications []Action
	meanSegmentBytes      uint64
	meanLoad              float64
	// segmentsPerWeight gives a group's share of the full segments.
	segmentsPerWeight float64
	// isFinishingSync is true while the watermark waits only for replicas. No move starts then: the store that is
	// last is the slowest, so it is also the furthest below its share, and moves would take its link.
	isFinishingSync bool
}

// lacksUnstitchedReplica reports whether a full segment that the watermark is about to reach has too few replicas, and could have more.
func (p *planner) lacksUnstitchedReplica() bool {
	iterator := p.unsettled.Iterator()
	iterator.AdvanceIfNeeded(uint32(p.size.Index(p.watermark + 1)))
	for count := 0; count < maxUrgentRanges && iterator.HasNext(); count++ {
		segment := p.GetSegment(p.size.Range(int(iterator.Next())))
		if segment != nil && segment.countCopies().replicated < p.replicas && p.hasTarget(segment) {
			return true
		}
	}
	return false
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
	delete(p.waitingBytes, index)
	superseded := p.deleteSuperseded(index)
	settled := p.releaseDrained(index) && len(superseded) == 0
	for _, segment := range slices.Clone(p.getSegments(index)) {
		counts := segment.countCopies()
		switch {
		case slices.Contains(superseded, segment):
		case counts.replicated >= p.replicas:
			settled = p.placeSegment(index, segment, counts.replicated) && settled
		case counts.retained >= p.replicas, counts.readable == 0: // It needs no copy, or has no source for one.
		case segment.Range.Last > p.reservedThrough && p.hasTarget(segment):
			settled = false
			p.recordWaitingBytes(index, segment, p.replicas-counts.retained)
			if p.isUploaded(index, segment) {
				p.planCopies(segment, p.replicas-counts.retained)
			}
		}
	}
	return settled
}

// placeSegment moves segment, which has copyCount copies on connected stores, to its group. It deletes the
// surplus only after every copy of the move. It reports whether nothing is left to do.
func (p *planner) placeSegment(index int, segment *Segment, copyCount int) bool {
	if isMoving := p.planMove(index, segment); isMoving {
		return false
	}
	if copyCount == p.replicas || p.keepsSurplus {
		return true
	}
	return p.deleteSurplus(segment)
}

// isUploaded reports whether no more copies of segment are expected from its worker.
func (p *planner) isUploaded(index int, segment *Segment) bool {
	return p.now.Sub(segment.addedTime) >= uploadGrace && !p.uploading.ContainsInt(index)
}

func (p *planner) hasTarget(segment *Segment) bool {
	return slices.ContainsFunc(p.stores, func(store *Store) bool { return store.isWritable() && !slices.Contains(segment.holders, store) })
}

func (p *planner) planCopies(segment *Segment, missingCount int) {
	canReceive := func(store *Store) bool { return p.canReceive(store, segment) }
	if !slices.ContainsFunc(p.stores, func(store *Store) bool { return canReceive(store) && store.canStartCopy(p.now, segment) }) {
		return
	}
	p.assignGroup(segment, canReceive)
	for _, store := range p.selectTargets(segment, missingCount) {
		if store.canStartCopy(p.now, segment) {
			p.copies = append(p.copies, p.startCopy(store, segment))
		}
	}
}
