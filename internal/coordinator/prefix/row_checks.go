package prefix

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// rowCheckWindow is how many aligned ranges beyond the stitched ones are checked at once.
	rowCheckWindow = 512
	// rowCheckTimeout is when a check without a result is requested again.
	rowCheckTimeout = 2 * timers.ReplyTimeout
)

// rowChecks holds a segment whose pending merges an earlier release cloned without a proof back, until a store has compared its rows
// with the previous state file as this node stores it.
// The worker had the source's copy, and each pending merge excuses the absence of a row.
// The segment that follows such a one is checked too, since its worker assumed the true pending merges.
type rowChecks struct {
	byIndex map[int]*rowCheck // by aligned range
	// isWaiting is true while the next segment to stitch lacks its result, and hasResults after one has arrived.
	isWaiting, hasResults bool
}

type rowCheck struct {
	receipt     *chain.Receipt
	source      string // the clone source that is at fault if a row is missing
	requestTime time.Time
	isPassed    bool
}

// ListUnprovenStates returns protocol.Lease.UnprovenStates for a lease of ledgers. An open-ended lease has no last ledger.
func (p *Prefix) ListUnprovenStates(ledgers chain.Range) (checkpoints []chain.Sequence) {
	if ledgers.First == 0 {
		return nil
	}
	stitched, startIndex := p.Stitcher.GetReceipts(), p.Size.Index(ledgers.First)-1
	if startIndex >= len(stitched) { // The start snapshot may come from a segment that is not stitched yet.
		for _, segment := range p.Table.FindChain(startIndex, inventory.Existing) {
			if segment.Receipt != nil && segment.Receipt.IsCloned(segment.Range.Last) {
				return []chain.Sequence{p.Size.Range(startIndex).Last}
			}
		}
	}
	end := len(stitched)
	if ledgers.Count() > 0 {
		end = min(end, p.Size.Index(ledgers.Last))
	}
	for index := max(startIndex, 0); index < end; index++ {
		if stitched[index].IsCloned(stitched[index].Range.Last) {
			checkpoints = append(checkpoints, stitched[index].Range.Last)
		}
	}
	return checkpoints
}

// findOpenRowCheck returns the check that path, the stitchable segments of the aligned range with the given index, has yet to pass, or nil.
func (p *Prefix) findOpenRowCheck(index int, path []*inventory.Segment) *rowCheck {
	checkpoint := p.Size.Range(index).First.Checkpoint()
	pathIndex := slices.IndexFunc(path, func(segment *inventory.Segment) bool { return segment.Range.Contains(checkpoint) })
	if index == 0 || checkpoint <= p.GetStitchedLedger() || pathIndex < 0 {
		return nil
	}
	receipt := path[pathIndex].Receipt
	if receipt == nil {
		return nil
	}
	source := stitcher.FindMergeSource(receipt)
	if stitched := p.Stitcher.GetReceipts(); source == "" && index == len(stitched) {
		// After a failure the previous segment is stitched, so the next lease lists it in UnprovenStates.
		source = stitcher.FindMergeSource(stitched[index-1])
	}
	if source == "" {
		return nil
	}
	check := p.rowChecks.byIndex[index]
	if check == nil || check.receipt != receipt {
		check = &rowCheck{receipt: receipt, source: source}
		p.rowChecks.byIndex[index] = check
	}
	if check.isPassed {
		return nil
	}
	return check
}

// TakeRowChecks returns the segments that the stitcher waits for, and whose holders must be asked to check their rows.
func (p *Prefix) TakeRowChecks(now time.Time) (due []chain.Range) {
	next := len(p.Stitcher.GetReceipts())
	maps.DeleteFunc(p.rowChecks.byIndex, func(index int, _ *rowCheck) bool { return index < next })
	if !p.rowChecks.isWaiting {
		return nil
	}
	for index := next; index < next+rowCheckWindow; index++ {
		check := p.findOpenRowCheck(index, p.Table.FindStitchableChain(index, p.Floor.Ledger))
		if check != nil && now.Sub(check.requestTime) > rowCheckTimeout {
			check.requestTime = now
			due = append(due, check.receipt.Range)
		} else if covered, _ := p.Table.GetCoverage(index, inventory.Durable); covered < p.Size.Range(index).Last {
			break // The later segments lack a previous one.
		}
	}
	return due
}

// ApplyRowChecks has a segment replayed if it lacks a row. It reports whether any of results was awaited.
func (p *Prefix) ApplyRowChecks(now time.Time, results []protocol.RowCheck) (hasApplied bool) {
	for _, result := range results {
		index := p.Size.Index(result.Segment.First)
		check := p.rowChecks.byIndex[index]
		if check == nil || check.receipt.Range != result.Segment || result.Segment.First.Checkpoint() <= p.GetStitchedLedger() {
			continue
		}
		check.isPassed = result.Failure == ""
		if !check.isPassed {
			delete(p.rowChecks.byIndex, index)
			message := fmt.Sprintf("clone of ledgers %s from %s: %s", result.Segment, check.source, result.Failure)
			p.AddProblem(now, protocol.Problem{Party: protocol.PartyCloneSource, Message: message}, result.Segment)
			p.rejectSegment(result.Segment)
			p.Clones.RejectRange(result.Segment)
		}
		p.rowChecks.hasResults = true
		hasApplied = true
	}
	return hasApplied
}
