package reader

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Stores check their copies at different times, so a segment that moves, or that a longer one replaces, can be absent from every
// reply. The replies therefore count only for the aligned ranges in which two later listings of all stores show the same copies.

const (
	listingCount = 2
	// maxCheckAttempts bounds the checks of an aligned range whose copies keep changing.
	maxCheckAttempts = 8
)

// segmentCopy identifies one segment on one store.
type segmentCopy struct {
	store   string
	ledgers chain.Range
}

type listSegmentsReply struct{ Ranges []chain.Range }

var listSegmentsOperation = operation[chain.Range, listSegmentsReply]{"ListSegments", execution.listSegments}

func (e execution) listSegments(within *chain.Range) (*listSegmentsReply, error) {
	var reply listSegmentsReply
	for _, file := range e.segments.ListSegments() {
		if areIntersecting(file.Range, *within) {
			reply.Ranges = append(reply.Ranges, file.Range)
		}
	}
	return &reply, nil
}

func areIntersecting(a, b chain.Range) bool { return max(a.First, b.First) <= min(a.Last, b.Last) }

// CheckSegments rereads, on every store, each segment that intersects within
// and recomputes its checksums and hashes. Segments may overlap and need not be
// stitched. A damaged replica is quarantined, so the coordinator repairs it.
// Without Problems, the intact copies of each aligned range are all that the stores held at one time.
func (r *Reader) CheckSegments(ctx context.Context, within chain.Range) (result CheckResult) {
	pending := []chain.Range{within}
	for attempt := 1; len(pending) > 0; attempt++ {
		var changed []chain.Range
		for _, ledgers := range pending {
			changed = append(changed, r.checkUnchangedRanges(ctx, ledgers, attempt == maxCheckAttempts, &result)...)
		}
		pending = changed
	}
	return result
}

// checkUnchangedRanges checks ledgers once, and returns the aligned parts that must be checked again. It adds the damaged copies
// and the checks of the other parts to result. An incomplete or last attempt adds every check, and a problem if they prove no absence.
func (r *Reader) checkUnchangedRanges(ctx context.Context, ledgers chain.Range, isLast bool, result *CheckResult) (changed []chain.Range) {
	current := r.collectChecks(ctx, &checkSegmentsRequest{Within: ledgers, IsDeep: true})
	if len(current.Problems) == 0 {
		changed, current.Problems = r.findChangedRanges(ctx, ledgers, current.Segments)
	}
	if isLast {
		for _, part := range changed {
			message := fmt.Sprintf("the stores or copies of ledgers %s changed during each of %d checks", part, maxCheckAttempts)
			current.Problems = append(current.Problems, protocol.Problem{Party: protocol.PartyCluster, Message: message, Time: time.Now()})
		}
		changed = nil
	}
	result.Problems = append(result.Problems, current.Problems...)
	for _, check := range current.Segments {
		isRepeated := slices.ContainsFunc(changed, func(part chain.Range) bool { return areIntersecting(part, check.Range) })
		if !isRepeated || check.Receipt == nil { // A damaged copy is quarantined, so no later check finds it.
			result.Segments = append(result.Segments, check)
		}
	}
	return changed
}

// findChangedRanges returns the aligned parts of ledgers in which the stores now hold other copies than the intact ones of checks.
func (r *Reader) findChangedRanges(ctx context.Context, ledgers chain.Range, checks []SegmentCheck) ([]chain.Range, []protocol.Problem) {
	differing := map[segmentCopy]bool{}
	for range listingCount {
		listed := map[segmentCopy]bool{}
		problems := listSegmentsOperation.broadcast(ctx, r, &ledgers, func(store string, reply *listSegmentsReply) {
			for _, held := range reply.Ranges {
				listed[segmentCopy{store, held}] = true
			}
		})
		if len(problems) > 0 {
			return nil, problems
		}
		for _, check := range checks {
			key := segmentCopy{check.Store, check.Range}
			if listed[key] != (check.Receipt != nil) {
				differing[key] = true
			}
			delete(listed, key)
		}
		maps.Copy(differing, listed)
	}
	// A copy may have moved to a store that the leader's session has yet to announce.
	if r.hasUnannouncedMember() {
		wait.Sleep(ctx, protocol.HeartbeatInterval)
		return []chain.Range{ledgers}, nil
	}
	return r.listAlignedParts(ledgers, differing), nil
}

// hasUnannouncedMember reports whether the record has another store that is not among the peers.
func (r *Reader) hasUnannouncedMember() bool {
	peers := *r.peers.Load()
	return slices.ContainsFunc(r.ListMembers(), func(member protocol.Member) bool {
		return member.Name != r.options.Name && !slices.ContainsFunc(peers, func(known *peer) bool { return known.Name == member.Name })
	})
}

// listAlignedParts returns, in ascending order, the intersection of ledgers with each aligned range that has one of copies.
func (r *Reader) listAlignedParts(ledgers chain.Range, copies map[segmentCopy]bool) (parts []chain.Range) {
	identity, _ := r.GetIdentity() // This store has just listed its segments, so it has one.
	indexes := map[int]bool{}
	for held := range copies {
		indexes[identity.SegmentSize.Index(held.ledgers.First)] = true
	}
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		aligned := identity.SegmentSize.Range(index)
		parts = append(parts, chain.Range{First: max(aligned.First, ledgers.First), Last: min(aligned.Last, ledgers.Last)})
	}
	return parts
}
