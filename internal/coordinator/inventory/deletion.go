package inventory

import (
	"maps"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A copy may have been damaged since it was written, so the copies that stay are reread before another is given up.
const (
	// maxVerifications is for one store. A failed verification keeps its slot for verificationBackoff.
	maxVerifications    = 16
	verificationBackoff = 20 * protocol.HeartbeatInterval
	// verificationLifetime is how long the results for a segment count after the last has arrived.
	verificationLifetime = 2 * verificationBackoff
)

// SetReported sets the ledger up to which the stores are told which segments are stitched.
func (t *Table) SetReported(ledger chain.Sequence) {
	if ledger > t.reported {
		t.unsettled.AddRange(uint64(t.size.Index(t.reported+1)), uint64(t.size.Index(ledger))+1)
		t.uncounted.AddRange(uint64(t.size.Index(t.reported+1)), uint64(t.size.Index(ledger))+1)
		t.reported = ledger
	}
}

// EndVerification records the result of a Verify action.
func (t *Table) EndVerification(now time.Time, store *Store, id chain.SegmentID, isIntact bool) {
	ledgers := id.Range
	if !store.isVerifying(ledgers) {
		return
	}
	segment := t.GetSegment(ledgers) // RemoveCopy has not ended the verification
	// A late result for content that the store has lost since must not justify a deletion.
	if segment.Receipt.GetSegmentID() != id {
		return
	}
	if !isIntact {
		store.verifications[ledgers] = now.Add(verificationBackoff)
		return
	}
	delete(store.verifications, ledgers)
	segment.verifiers = append(segment.verifiers, store)
	index := t.size.Index(ledgers.First)
	for _, other := range t.getSegments(index) { // A chain of short segments is verified as a whole.
		other.verificationTime = now
	}
	t.completed.AddInt(index)
}

// releaseVerificationSlots ends the backoffs that have passed.
func (t *Table) releaseVerificationSlots(now time.Time) {
	for _, store := range t.stores {
		maps.DeleteFunc(store.verifications, func(_ chain.Range, retryTime time.Time) bool { return !retryTime.IsZero() && !now.Before(retryTime) })
	}
}

func (s *Store) isVerifying(ledgers chain.Range) bool {
	retryTime, isPending := s.verifications[ledgers]
	return isPending && retryTime.IsZero()
}

// selectKeepers returns the connected holders that are not draining, in the order in which they keep their copy: those
// of the segment's group, those in another zone than the earlier ones, those that verify it or have done so, and then those with the
// fewest full segments. Those with a failing disk follow, and inaccessible ones are last.
func (s *Segment) selectKeepers() []*Store {
	keepers := s.listHolders(func(store *Store) bool { return store.Condition == Connected && !store.Draining })
	for index := range keepers {
		computeRank := func(store *Store) []float64 {
			isVerifier := store.isVerifying(s.Range) || slices.Contains(s.verifiers, store)
			return []float64{
				rankLast(store.isInaccessible), rankLast(store.HasFailingDisk), rankLast(!s.group.hasStore(store)),
				rankLast(store.sharesZone(keepers[:index])), rankLast(!isVerifier), float64(store.fullCount),
			}
		}
		slices.SortStableFunc(keepers[index:], func(a, b *Store) int { return slices.Compare(computeRank(a), computeRank(b)) })
	}
	return keepers
}

// verifyCopies reports whether the first keeperCount keepers of each segment have just verified it, and otherwise asks
// them to. The segments are Replicated and in one aligned range. A result justifies only one deletion.
func (p *planner) verifyCopies(keeperCount int, segments ...*Segment) bool {
	isRunning := slices.ContainsFunc(segments, func(segment *Segment) bool {
		return slices.ContainsFunc(segment.holders, func(store *Store) bool { return store.isVerifying(segment.Range) })
	})
	isVerified := true
	for _, segment := range segments {
		if !isRunning && p.now.Sub(segment.verificationTime) > verificationLifetime {
			segment.verifiers = nil
		}
		missing := slices.DeleteFunc(segment.selectKeepers()[:keeperCount], func(store *Store) bool { return slices.Contains(segment.verifiers, store) })
		isVerified = isVerified && len(missing) == 0
		// All start together, so that no result expires while another store has no free slot.
		if !slices.ContainsFunc(missing, func(store *Store) bool {
			_, isPending := store.verifications[segment.Range]
			return isPending || len(store.verifications) >= maxVerifications
		}) {
			for _, store := range missing {
				store.verifications[segment.Range] = time.Time{}
				p.verifications = append(p.verifications, newContentAction(Verify, store, segment.Receipt.GetSegmentID()))
			}
		}
	}
	for _, segment := range segments {
		if isVerified {
			segment.verifiers = nil
		}
	}
	return isVerified
}

// deleteSuperseded deletes the short segments that a replicated chain replaces, and returns those that wait for its
// verification. Stitched ledgers are replaced only by segments that clients can read already.
func (p *planner) deleteSuperseded(index int) (waiting []*Segment) {
	segments := p.getSegments(index)
	if len(segments) < 2 {
		return nil
	}
	isReported := p.size.Range(index).First <= p.watermark
	isStitched := isReported || slices.ContainsFunc(segments, func(segment *Segment) bool { return segment.IsStitched })
	kept := slices.Clone(p.FindMatchingChain(index, func(segment *Segment) bool {
		if isStitched && !segment.IsStitched {
			return false
		}
		if isReported && segment.Range.Last > p.reported {
			return false
		}
		return p.meetsRequirement(segment, Replicated)
	}))
	superseded := slices.DeleteFunc(slices.Clone(segments), func(segment *Segment) bool {
		if len(kept) == 0 || segment.Range.Last > kept[len(kept)-1].Range.Last {
			return true // The kept segments do not cover it.
		}
		return slices.Contains(kept, segment) || p.size.IsFull(segment.Range)
	})
	replacements := slices.DeleteFunc(kept, func(replacement *Segment) bool {
		return !slices.ContainsFunc(superseded, func(segment *Segment) bool {
			return segment.Range.First <= replacement.Range.Last && replacement.Range.First <= segment.Range.Last
		})
	})
	if !p.verifyCopies(p.replicas, replacements...) {
		return superseded
	}
	for _, segment := range superseded {
		p.DeleteSegment(segment.Range)
	}
	return nil
}

// deleteSurplus deletes the copies beyond the replicas. It returns false while those are being verified.
func (p *planner) deleteSurplus(segment *Segment) bool {
	keepers := segment.selectKeepers()
	// Invariant 12: the only copy in another zone stays, even on a failing disk.
	if p.replicas > 1 && areInOneZone(keepers[:p.replicas]) && !areInOneZone(keepers) {
		return false
	}
	if keepers[p.replicas-1].isInaccessible || !p.verifyCopies(p.replicas, segment) {
		return false
	}
	for _, store := range keepers[p.replicas:] {
		p.DeleteCopy(store, segment.Receipt.GetSegmentID())
	}
	return true
}

// releaseDrained lets the draining stores leave an aligned range once another copy is verified. It returns false meanwhile.
func (p *planner) releaseDrained(index int) bool {
	if !p.drainsToVerify.ContainsInt(index) {
		return true
	}
	existing, _ := p.GetCoverage(index, Existing)
	if replicated, _ := p.GetCoverage(index, Replicated); replicated < existing {
		return true
	}
	kept := p.FindChain(index, Replicated)
	if slices.ContainsFunc(kept, func(segment *Segment) bool { return segment.selectKeepers()[0].isInaccessible }) || !p.verifyCopies(1, kept...) {
		return false
	}
	p.drainsToVerify.Remove(uint32(index))
	return true
}
