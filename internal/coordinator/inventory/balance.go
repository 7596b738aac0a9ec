package inventory

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
)

const (
	// A move starts only while its store has fewer copies in flight than these. Repairs have the other slots.
	maxMovesInFlight        = maxCopiesInFlight * 3 / 4
	maxMovesInFlightSyncing = 4
	// balanceSlack is a difference, in segments of the mean load, that is not worth its traffic.
	balanceSlack = 8
	// scanStride is a prime above any number of aligned ranges. Its multiples visit each once, evenly over
	// history, so that a receiver gets old and new segments alike.
	scanStride = 2654435761
)

// balancer is the state of the moves between groups.
type balancer struct {
	// isActive is true from a large deviation of a store from its share, or from an empty store, until no segment is left to move.
	isActive bool
	cursor   uint64
	// idleCount is the number of aligned ranges that the cursor has passed since a move last started or was in flight.
	idleCount int
}

// SetSize records the bytes of the segment of ledgers with its objects, which AddCopy must have added.
// Short segments are small and soon replaced, so they weigh nothing.
func (t *Table) SetSize(ledgers chain.Range, sizeBytes int64) {
	segment := t.GetSegment(ledgers)
	if sizeBytes <= 0 || !t.size.IsFull(ledgers) {
		return
	}
	t.load += sizeBytes - segment.load
	if segment.group != nil {
		segment.group.load += sizeBytes - segment.load
	}
	t.changeHolding(segment, func() { segment.load = sizeBytes })
}

// SetSyncing sets whether workers are uploading history. Moves then leave them most of the stores' bandwidth.
func (t *Table) SetSyncing(isSyncing bool) { t.isSyncing = isSyncing }

// hasSpace reports whether a ninth of the disk is free. Otherwise segments move away from the store.
func (s *Store) hasSpace() bool { return !s.DiskFull && s.FreeBytes >= s.StoredBytes/8 }

// hasSpareSpace reports whether a fifth of the disk is free after the copies in flight and one more,
// so that a segment that moves to the store does not move away again.
func (p *planner) hasSpareSpace(store *Store) bool {
	pendingBytes := uint64(len(store.copies)+1) * p.meanSegmentBytes
	return store.FreeBytes >= pendingBytes+(store.StoredBytes+pendingBytes)/4
}

// canReceiveMoves reports whether s has space, and a disk and a link that work.
func (s *Store) canReceiveMoves() bool {
	if s.HasFailingDisk || s.HasSlowDisk {
		return false
	}
	if s.isInaccessible {
		return false
	}
	return s.isWritable() && s.hasSpace()
}

// updateReceivers records which stores may receive a segment that has all its replicas.
func (p *planner) updateReceivers() {
	var storedBytes, fullCount uint64
	for _, store := range p.stores {
		isReceiver := store.canReceiveMoves() && p.GetAvailableBytes(store) > 0
		if isReceiver && !store.isReceiver {
			p.unsettled.AddRange(0, uint64(len(p.ranges)))
		}
		store.isReceiver = isReceiver
		// A new store gets its whole share, and not only enough to be within the tolerance of isUnbalanced.
		if isReceiver && store.fullCount == 0 {
			p.balancer.isActive = true
		}
		storedBytes += store.StoredBytes
		fullCount += uint64(store.fullCount)
	}
	p.meanSegmentBytes = storedBytes / max(fullCount, 1)
	homeWeight := 0
	for _, g := range p.groups {
		homeWeight += g.weight
	}
	p.meanLoad = max(1, float64(p.load)/float64(max(p.fullCount, 1)))
	p.segmentsPerWeight = float64(p.fullCount) / float64(max(homeWeight, 1))
}

// countSegments returns the load of g in segments of the mean load, which is the unit of shares and excesses too.
func (p *planner) countSegments(g *group) float64 { return float64(g.load) / p.meanLoad }

func (p *planner) computeShare(g *group) float64 {
	return p.segmentsPerWeight * float64(cmp.Or(g.weight, g.uploadWeight))
}

func (p *planner) computeExcess(g *group) float64 { return p.countSegments(g) - p.computeShare(g) }

// canJoin reports whether each store of g holds segment or satisfies canReceive.
func (g *group) canJoin(segment *Segment, canReceive func(*Store) bool) bool {
	return !slices.ContainsFunc(g.stores, func(store *Store) bool {
		if slices.Contains(segment.holders, store) {
			return store.Condition != Connected || store.Draining
		}
		return !canReceive(store)
	})
}

// assignGroup gives segment a group that it can reach, if it has none. Among those that are not above their share,
// it prefers home groups, then those that need the fewest copies, and then the emptiest.
func (p *planner) assignGroup(segment *Segment, canReceive func(*Store) bool) {
	if segment.group != nil && segment.group.canJoin(segment, canReceive) {
		return
	}
	p.setGroup(segment, nil)
	if held := segment.findHeldGroup(); held != nil && held.canJoin(segment, canReceive) {
		p.setGroup(segment, held)
		return
	}
	var best *group
	var bestRank [4]float64
	for _, g := range p.groups {
		if !g.canJoin(segment, canReceive) {
			continue
		}
		count, share := p.countSegments(g), p.computeShare(g)
		rank := [...]float64{rankLast(count > share*1.1+1), rankLast(g.weight == 0), float64(g.countMissing(segment)), count / (share + 1)}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best = g
			bestRank = rank
		}
	}
	p.setGroup(segment, best)
}

// assignPartlyHeld gives groups first to the segments that one group needs fewer copies for. Those that cost
// the same anywhere then fill what is left of the shares, so that no group has to copy more than the others.
func (p *planner) assignPartlyHeld() {
	for range min(p.partlyHeld.GetCardinality(), maxPlannedRanges) {
		index := p.partlyHeld.Minimum()
		p.partlyHeld.Remove(index)
		if segment := p.GetSegment(p.size.Range(int(index))); segment != nil && segment.hasLostGroup && p.mayMove(segment) {
			p.assignGroup(segment, isReceiver)
		}
	}
}

// rankLast is an element of a rank that sorts those with the property after the others.
func rankLast(hasProperty bool) float64 {
	if hasProperty {
		return 1
	}
	return 0
}

func isReceiver(store *Store) bool { return store.isReceiver }

// mayMove reports whether segment, which has all its replicas on connected stores, may be copied to others.
func (p *planner) mayMove(segment *Segment) bool {
	return !p.keepsSurplus && segment.Range.Last > p.reservedThrough
}

// planMove copies segment to the stores of its group. It returns false if the segment stays where it is.
func (p *planner) planMove(index int, segment *Segment) (isMoving bool) {
	if segment.isPlaced() || !p.mayMove(segment) {
		return false
	}
	p.assignGroup(segment, func(store *Store) bool { return store.isReceiver && p.hasSpaceFor(store, segment) })
	if segment.group == nil || segment.isPlaced() {
		return false
	}
	// The stores of the group copy it one after another, so that a later one can take it from an earlier one.
	// Otherwise the links of a few full stores would carry every copy to many new ones.
	if !p.isUploaded(index, segment) || segment.group.isCopying(segment) {
		return true
	}
	targets := slices.DeleteFunc(slices.Clone(segment.group.stores), func(store *Store) bool {
		return slices.Contains(segment.holders, store) || !p.hasMoveSlot(len(store.copies)) || !store.canStartCopy(p.now, segment)
	})
	if len(targets) > 0 {
		idlest := slices.MinFunc(targets, func(a, b *Store) int { return cmp.Compare(len(a.copies), len(b.copies)) })
		p.copies = append(p.copies, p.startCopy(idlest, segment))
	}
	return true
}

// hasMoveSlot reports whether a move may start beside copyCount copies in flight.
func (p *planner) hasMoveSlot(copyCount int) bool {
	if p.isSyncing {
		return copyCount < maxMovesInFlightSyncing
	}
	return copyCount < maxMovesInFlight && !p.isFinishingSync
}

// isUnbalanced reports whether a store is far from its share. Uploads spread unevenly, since a slow store gets fewer.
func (p *planner) isUnbalanced(groups []*group) bool {
	counts, excesses := map[*Store]float64{}, map[*Store]float64{}
	for _, g := range groups {
		for _, store := range g.stores {
			counts[store] += p.countSegments(g)
			excesses[store] += p.computeExcess(g)
		}
	}
	for store, count := range counts {
		share := count - excesses[store]
		low, high := max(share/4-0.99, share*3/4-balanceSlack), share*5/4+balanceSlack
		if p.isSyncing {
			low = share/2 - balanceSlack
			high = 2*share + balanceSlack
		}
		if count < low || count > high {
			return true
		}
	}
	return false
}

func (g *group) lacksSpace() bool {
	return slices.ContainsFunc(g.stores, func(store *Store) bool { return !store.hasSpace() })
}

// isWorthMoving reports whether a segment of source with the given load belongs in target, to free a disk or to even the shares.
func (p *planner) isWorthMoving(source, target *group, load float64) bool {
	if source.load == 0 {
		return false
	}
	if slices.ContainsFunc(source.stores, func(store *Store) bool { return !store.hasSpace() && !target.hasStore(store) }) {
		return true
	}
	if !p.balancer.isActive {
		return false
	}
	sourceExcess, targetExcess := p.computeExcess(source), p.computeExcess(target)
	if sourceExcess <= 0 || targetExcess >= 0 {
		return false
	}
	return sourceExcess-targetExcess > 1.01*max(1, load/p.meanLoad)
}

// listTargets returns the groups to which segments of source should move. Those that need the fewest copies exclude the others.
func (p *planner) listTargets(source *group, groups []*group, isOpen map[*Store]bool) (targets []*group) {
	if !source.lacksSpace() && (!p.balancer.isActive || p.computeExcess(source) <= 0) {
		return nil
	}
	minCopyCount := p.replicas
	for _, target := range groups {
		added := slices.DeleteFunc(slices.Clone(target.stores), source.hasStore)
		isBlocked := slices.ContainsFunc(added, func(store *Store) bool { return !isOpen[store] })
		if isBlocked || len(added) > minCopyCount || !p.isWorthMoving(source, target, 0) {
			continue
		}
		if len(added) < minCopyCount {
			minCopyCount = len(added)
			targets = nil
		}
		targets = append(targets, target)
	}
	return targets
}

// hasStalled reports whether so many copies to the store have failed in a row that it is given no further segments.
func (s *Store) hasStalled(now time.Time) bool {
	return s.failures.countRecent(now) >= maxMovesInFlightSyncing
}

// balanceGroups starts moves from the groups that lack space or are above their share, to all the others at once.
func (p *planner) balanceGroups() {
	groups := slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool {
		return g.weight == 0 || slices.ContainsFunc(g.stores, func(store *Store) bool { return store.Condition != Connected || store.Draining })
	})
	p.balancer.isActive = p.balancer.isActive && !p.isSyncing || p.isUnbalanced(groups)
	isOpen := map[*Store]bool{}
	for _, store := range p.stores {
		isOpen[store] = store.isReceiver && p.hasSpareSpace(store) && !store.hasStalled(p.now)
	}
	targets := map[*group][]*group{}
	for _, source := range groups {
		if listed := p.listTargets(source, groups, isOpen); len(listed) > 0 {
			targets[source] = listed
		}
	}
	if slices.ContainsFunc(p.stores, func(store *Store) bool { return len(store.copies) > 0 }) {
		p.balancer.idleCount = 0
	}
	// The segments that are left may all be larger than the differences.
	if len(targets) == 0 || p.balancer.idleCount > len(p.ranges) {
		p.balancer = balancer{cursor: p.balancer.cursor}
		return
	}
	for range min(len(p.ranges), maxPlannedRanges) {
		p.balancer.cursor++
		p.balancer.idleCount++
		index := int(p.balancer.cursor % uint64(len(p.ranges)) * scanStride % uint64(len(p.ranges)))
		segment := p.GetSegment(p.size.Range(index))
		if segment != nil && len(targets[segment.group]) > 0 {
			p.moveSegment(index, segment, targets[segment.group])
		}
	}
}

func (p *planner) canStartMove(index int, segment *Segment) bool {
	// An earlier move must have ended with its deletion.
	if !segment.isPlaced() || segment.countCopies().replicated != p.replicas {
		return false
	}
	return p.mayMove(segment) && p.isUploaded(index, segment)
}

// moveSegment starts to move segment to the emptiest of targets that can copy it at once.
func (p *planner) moveSegment(index int, segment *Segment, targets []*group) {
	if !p.canStartMove(index, segment) {
		p.balancer.idleCount = 0 // It can move later, so the balancing has not ended.
		return
	}
	var best *group
	for _, target := range targets {
		// The stores that lack it share their slots, since each of their copies is followed by one to the others.
		copyCount := 0
		isFree := target.canJoin(segment, func(store *Store) bool {
			copyCount += len(store.copies)
			return p.hasMoveSlot(copyCount) && p.hasSpareSpace(store) && p.hasSpaceFor(store, segment)
		})
		isEligible := isFree && p.isWorthMoving(segment.group, target, float64(segment.load))
		if isEligible && (best == nil || p.computeExcess(target) < p.computeExcess(best)) {
			best = target
		}
	}
	if best != nil {
		p.setGroup(segment, best)
		p.unsettled.AddInt(index)
		p.planMove(index, segment)
	}
}
