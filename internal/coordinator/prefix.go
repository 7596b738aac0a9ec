package coordinator

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// maxStitchedRanges bounds the time for which one step holds the mutex. When the first chunk ends, all others can be stitched at once.
const maxStitchedRanges = 32768

// prefix is the stitched ledgers from genesis, and the copies of every segment.
type prefix struct {
	size     chain.SegmentSize
	anchors  *trust.Anchors
	table    *inventory.Table
	stitcher *stitcher.Stitcher
	clones   *cloning.Planner
	problems *problemlog.Log

	// floor is the highest watermark that this or an earlier leadership has stitched. The
	// stitcher is behind it until the ledgers are stitched again from the stores' receipts, or replayed.
	floor chain.Watermark
	// isStitchingDue is true if the floor or the receipts have changed since the last stitchSegments, or if that has stopped at its limit.
	isStitchingDue bool
	// unavailable holds the aligned ranges with stitched ledgers that no connected store has.
	unavailable *roaring.Bitmap
	// replicatedLedger is that of protocol.StoreState.Replicated.
	replicatedLedger chain.Sequence
	digestCheck      digestCheck
	rowChecks        rowChecks
	ledgerReads      ledgerReads
	trustedHashes    trustedHashCheck
	// comparedCount is the number of completed aligned ranges that compareRange has seen.
	comparedCount int
	// rejected holds the aligned ranges whose segments were deleted as wrong since the last stitchSegments.
	rejected []int
}

func newPrefix(size chain.SegmentSize, problems *problemlog.Log) *prefix {
	anchors := new(trust.Anchors)
	return &prefix{
		size: size, anchors: anchors, table: inventory.NewTable(size, 1), stitcher: stitcher.New(size, anchors.Check),
		problems: problems, unavailable: roaring.New(), rowChecks: rowChecks{byIndex: map[int]*rowCheck{}},
		ledgerReads: ledgerReads{byQuery: map[protocol.LedgerQuery]*ledgerRead{}},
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
	p.floor, p.isStitchingDue = watermark, true
	p.stitcher.SetFloor(watermark)
	for index := range p.size.Index(watermark.Ledger) + 1 {
		p.updateAvailability(index)
	}
	return nil
}

// getStitchedLedger returns the last ledger whose content stands.
func (p *prefix) getStitchedLedger() chain.Sequence {
	return max(p.floor.Ledger, p.stitcher.GetWatermark().Ledger)
}

// findReadableChain returns the adjacent segments from the start of the aligned range with index that serve stitched ledgers.
func (p *prefix) findReadableChain(index int) []*inventory.Segment {
	stitched := p.getStitchedLedger()
	return p.table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
		return segment.Range.Last <= stitched && p.table.IsStitchable(segment, stitched)
	})
}

// updateAvailability records whether the stitched ledgers of an aligned range can be read.
func (p *prefix) updateAvailability(index int) {
	stitched, readable := p.getStitchedLedger(), p.size.Range(index).First-1
	for _, segment := range p.findReadableChain(index) {
		readable = segment.Range.Last
	}
	if readable < min(stitched, p.size.Range(index).Last) {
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
		p.setAsideUnknown(now, int(index))
		if int(index) < p.comparedCount {
			p.compareRange(now, int(index))
		}
		covered, isFull := p.table.GetAwaitedCoverage(int(index), p.getStitchedLedger())
		replays.SetCoverage(int(index), covered, isFull)
		if p.clones.SetCoverage(int(index), covered); covered < p.size.Range(int(index)).Last {
			delete(p.rowChecks.byIndex, int(index)+1) // Its replacement may have another state file.
		}
		p.updateAvailability(int(index))
		p.replicatedLedger = min(p.replicatedLedger, p.size.Range(int(index)).First-1)
	}
	isDue := len(changed) > 0 || p.isStitchingDue || p.rowChecks.hasResults || p.ledgerReads.hasResults
	p.isStitchingDue, p.rowChecks.hasResults, p.ledgerReads.hasResults = false, false, false
	// The ledgers up to the floor are reported, so status must not wait for further steps to stitch them again.
	endIndex := p.size.Index(p.getStitchedLedger()) + maxStitchedRanges
	for p.compareCompleted(now); isDue; p.compareCompleted(now) {
		if len(p.stitcher.GetReceipts()) >= endIndex {
			p.isStitchingDue = true
			break
		}
		var err error
		if isDue, err = p.extendPrefix(now); err != nil {
			return err
		}
	}
	p.advanceFloor()
	p.advanceReplicatedLedger()
	return nil
}

// compareCompleted examines each aligned range once it is completed. Restored receipts may reach beyond every segment.
func (p *prefix) compareCompleted(now time.Time) {
	for ; p.comparedCount < len(p.stitcher.GetProvenReceipts()); p.comparedCount++ {
		p.compareRange(now, p.comparedCount)
		p.updateAvailability(p.comparedCount)
	}
}

func (p *prefix) advanceFloor() {
	if stitched := p.stitcher.GetWatermark(); stitched.Ledger > p.floor.Ledger && p.unavailable.IsEmpty() && !p.digestCheck.holdsBack(stitched.Ledger) {
		p.floor = stitched
	}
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
	p.problems.Add(now, problem, func() bool {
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
