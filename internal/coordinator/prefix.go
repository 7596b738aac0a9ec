package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// prefix is the stitched ledgers from genesis, and the copies of every segment.
type prefix struct {
	size     chain.SegmentSize
	anchors  *trust.Anchors
	table    *inventory.Table
	stitcher *stitcher.Stitcher
	clones   *cloning.Planner
	problems *problemLog

	// floor is the highest watermark that this or an earlier leadership has stitched. The
	// stitcher is behind it until the ledgers are stitched again from the stores' receipts, or replayed.
	floor          chain.Watermark
	hasFloorRaised bool
	// unavailable holds the aligned ranges with stitched ledgers that no connected store has.
	unavailable *roaring.Bitmap
	// replicatedLedger is that of protocol.StoreCommand.Replicated.
	replicatedLedger chain.Sequence
	digestCheck      digestCheck
	rowChecks        rowChecks
	// rejected holds the aligned ranges whose segments were deleted as wrong since the last stitchSegments.
	rejected []int
}

func newPrefix(size chain.SegmentSize, problems *problemLog) *prefix {
	anchors := new(trust.Anchors)
	return &prefix{
		size: size, anchors: anchors, table: inventory.NewTable(size, 1), stitcher: stitcher.New(size, anchors.Check),
		problems: problems, unavailable: roaring.New(), rowChecks: rowChecks{byIndex: map[int]*rowCheck{}},
	}
}

// raiseFloor adopts a watermark that an earlier leadership may have reported.
func (p *prefix) raiseFloor(watermark chain.Watermark) error {
	if watermark.Ledger <= p.floor.Ledger {
		return nil
	}
	if err := p.anchors.Check(chain.Anchor{Ledger: watermark.Ledger, Hash: watermark.Boundary.HeaderHash}); err != nil {
		return newRefusal("the stores hold another chain: %v", err)
	}
	p.floor, p.hasFloorRaised = watermark, true
	for index := range p.size.Index(watermark.Ledger) + 1 {
		p.updateAvailability(index)
	}
	return nil
}

// getStitchedLedger returns the last ledger whose content stands.
func (p *prefix) getStitchedLedger() chain.Sequence {
	return max(p.floor.Ledger, p.stitcher.GetWatermark().Ledger)
}

// updateAvailability records whether the stitched ledgers of an aligned range can be read.
func (p *prefix) updateAvailability(index int) {
	if readable, _ := p.table.GetCoverage(index, inventory.Readable); readable < min(p.getStitchedLedger(), p.size.Range(index).Last) {
		p.unavailable.AddInt(index)
	} else {
		p.unavailable.Remove(uint32(index))
	}
}

// stitchSegments passes the table's changes to replays, and extends the prefix.
func (p *prefix) stitchSegments(now time.Time, replays *scheduler.Scheduler) error {
	for _, index := range p.rejected {
		replays.RejectRange(now, index)
	}
	p.rejected = nil
	changed := p.table.TakeChanged()
	for _, index := range changed {
		covered, isFull := p.table.GetCoverage(int(index), inventory.Existing)
		replays.SetCoverage(int(index), covered, isFull)
		if p.clones.SetCoverage(int(index), covered); covered < p.size.Range(int(index)).Last {
			delete(p.rowChecks.byIndex, int(index)+1) // Its replacement may have another state file.
		}
		p.updateAvailability(int(index))
		p.replicatedLedger = min(p.replicatedLedger, p.size.Range(int(index)).First-1)
	}
	isDue := len(changed) > 0 || p.hasFloorRaised || p.rowChecks.hasResults
	p.hasFloorRaised, p.rowChecks.hasResults = false, false
	for index := -1; isDue && index < len(p.stitcher.GetReceipts()); {
		index = len(p.stitcher.GetReceipts())
		segments := p.table.FindStitchableChain(index, p.floor.Ledger)
		if p.rowChecks.isWaiting = p.findOpenRowCheck(index, segments) != nil; p.rowChecks.isWaiting {
			break
		}
		var path []*chain.Receipt
		for _, segment := range segments {
			path = append(path, segment.Receipt)
		}
		if failure, failed := errors.AsType[*stitcher.BoundaryError](p.stitcher.Extend(path...)); failed {
			p.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: failure.Error() + "; it is replayed again"}, failure.Range)
			p.rejectSegment(failure.Range)
			p.clones.RejectRange(failure.Range)
		}
		if stitched := p.stitcher.GetWatermark(); stitched.Ledger == p.floor.Ledger && stitched != p.floor {
			return newRefusal("the segments give content digest %s at ledger %d, but %s was reported", stitched.ContentDigest, p.floor.Ledger, p.floor.ContentDigest)
		}
		p.advanceFloor()
	}
	p.advanceFloor()
	p.advanceReplicatedLedger()
	return nil
}

func (p *prefix) advanceFloor() {
	if stitched := p.stitcher.GetWatermark(); stitched.Ledger > p.floor.Ledger && p.unavailable.IsEmpty() && !p.digestCheck.holdsBack(stitched.Ledger) {
		p.floor = stitched
	}
}

// applyChanges records the runs of stitched segments that store holds, and its other segments.
func (p *prefix) applyChanges(now time.Time, store *inventory.Store, held []chain.Range, changes []protocol.SegmentChange) {
	for _, run := range held {
		for index := p.size.Index(run.First); index <= p.size.Index(run.Last); index++ {
			p.table.AddCopy(now, store, p.size.Range(index), nil)
		}
	}
	stitched := p.stitcher.GetReceipts()
	for _, change := range changes {
		receipt := change.Receipt
		if receipt == nil {
			p.table.RemoveCopy(store, change.Removed)
			continue
		}
		index := p.size.Index(receipt.Range.First)
		isStitched := index < len(stitched) && p.size.IsFull(receipt.Range)
		if (isStitched && !stitched[index].Equal(receipt)) || !p.table.AddCopy(now, store, receipt.Range, receipt) {
			p.table.DeleteCopy(store, receipt.Range)
			p.resolveConflict(now, store.Name, receipt.Range)
		}
	}
}

// resolveConflict handles two different contents for one range. Stitched content
// stands. Otherwise neither is trusted, and the range is replayed again.
func (p *prefix) resolveConflict(now time.Time, source string, ledgers chain.Range) {
	p.clones.RejectRange(ledgers)
	message := fmt.Sprintf("two different contents exist for segment %s; the stitched one is kept. Meta sources can differ in what no hash covers", ledgers)
	if ledgers.First > p.getStitchedLedger() {
		message = fmt.Sprintf("two different contents exist for segment %s; both are deleted and the range is replayed again", ledgers)
		p.rejectSegment(ledgers)
	}
	p.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Source: source, Message: message}, ledgers)
}

// rejectSegment deletes every copy of a segment that is not stitched, so that its range is replayed again.
func (p *prefix) rejectSegment(ledgers chain.Range) {
	p.table.DeleteSegment(ledgers)
	if index := p.size.Index(ledgers.First); !slices.Contains(p.rejected, index) {
		p.rejected = append(p.rejected, index)
	}
}

// addProblem lists a problem that starts at ledgers until those are stitched, and every stitched segment can be read.
func (p *prefix) addProblem(now time.Time, problem protocol.Problem, ledgers chain.Range) {
	problem.Range = &ledgers
	p.problems.add(now, problem, func() bool {
		durable, _ := p.table.GetCoverage(p.size.Index(ledgers.First), inventory.Durable)
		return p.unavailable.IsEmpty() && min(durable, p.floor.Ledger) >= ledgers.Last
	})
}

// listUnavailableRanges returns the first limit runs of ledgers up to last that no connected store has.
func (p *prefix) listUnavailableRanges(last chain.Sequence, limit int) []chain.Range {
	ranges := []chain.Range{}
	for iterator := p.unavailable.Iterator(); iterator.HasNext(); {
		ledgers := p.size.Range(int(iterator.Next()))
		ledgers.Last = min(ledgers.Last, last)
		switch count := len(ranges); {
		case ledgers.Count() == 0:
			return ranges
		case count > 0 && ranges[count-1].Last+1 == ledgers.First:
			ranges[count-1].Last = ledgers.Last
		case count == limit:
			return ranges
		default:
			ranges = append(ranges, ledgers)
		}
	}
	return ranges
}
