package coordinator

import (
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// applyChanges records the runs of stitched segments that store holds, and its other
// segments. It returns the ranges of those that belong to another node or chain.
func (p *prefix) applyChanges(now time.Time, store *inventory.Store, held []protocol.HeldRun, changes []protocol.SegmentChange) (foreign []chain.Range) {
	stitched := p.stitcher.GetProvenReceipts()
	for _, run := range held {
		for offset, digest := range run.Digests {
			switch index := p.size.Index(run.First) + offset; {
			case index >= len(stitched): // not requested
			case stitched[index].GetSegmentID().Digest != digest:
				foreign = append(foreign, p.size.Range(index))
			default:
				p.addCopy(now, store, protocol.SegmentChange{Receipt: stitched[index], IsMarked: true, SizeBytes: run.GetSize(offset)})
			}
		}
	}
	var unmarkedForeign []chain.Range
	for _, change := range changes {
		receipt := change.Receipt
		if receipt == nil {
			p.table.RemoveCopy(store, change.Removed)
			continue
		}
		switch index := p.size.Index(receipt.Range.First); {
		case change.IsMarked && p.isForeignShortSegment(receipt, foreign):
			foreign = append(foreign, receipt.Range)
		case index >= len(stitched) || !p.size.IsFull(receipt.Range) || stitched[index].Equal(receipt):
			p.addCopy(now, store, change)
		case change.IsMarked:
			foreign = append(foreign, receipt.Range)
		case stitched[index].End.HeaderHash != receipt.End.HeaderHash:
			unmarkedForeign = append(unmarkedForeign, receipt.Range)
		default:
			p.table.DeleteCopy(store, receipt.Range)
			p.resolveConflict(now, store.Name, receipt.Range)
		}
	}
	return append(foreign, unmarkedForeign...)
}

// isForeignShortSegment reports whether receipt, which its store has marked, is a short segment that contradicts the
// stitched receipts. Those have no digest within a checkpoint, so it is also true after one of that store's foreignMarks.
func (p *prefix) isForeignShortSegment(receipt *chain.Receipt, foreignMarks []chain.Range) bool {
	ledgers, stitched := receipt.Range, p.stitcher.GetProvenReceipts()
	if known := p.table.GetSegment(ledgers); p.size.IsFull(ledgers) || known != nil && known.IsStitched && known.Receipt.Equal(receipt) {
		return false
	}
	index := p.size.Index(ledgers.First)
	aligned := p.size.Range(index)
	if ledgers.First == aligned.First && index > 0 && index <= len(stitched) && receipt.Start != stitched[index-1].End {
		return true
	}
	for offset, digest := range receipt.CheckpointDigests {
		if ledger := receipt.GetDigestLedger(offset); index < len(stitched) && ledger.IsCheckpoint() && aligned.Contains(ledger) &&
			stitched[index].CheckpointDigests[ledger.CheckpointIndex()-aligned.First.CheckpointIndex()] != digest {
			return true
		}
	}
	return slices.ContainsFunc(foreignMarks, func(foreign chain.Range) bool { return foreign.Last < ledgers.First })
}

// addCopy records the segment of change. Of two contents for its range, a marked one replaces one that nothing vouches for.
func (p *prefix) addCopy(now time.Time, store *inventory.Store, change protocol.SegmentChange) {
	receipt := change.Receipt
	if other := p.table.GetSegment(receipt.Range); change.IsMarked && other != nil && !isKnownStitched(other) && !other.Receipt.Equal(receipt) {
		p.resolveConflict(now, store.Name, receipt.Range)
		p.table.DeleteSegment(receipt.Range)
	}
	if !p.table.AddCopy(now, store, receipt.Range, receipt) {
		p.table.DeleteCopy(store, receipt.Range)
		p.resolveConflict(now, store.Name, receipt.Range)
		return
	}
	if !change.HasUnknownOrigin {
		p.table.GetSegment(receipt.Range).HasKnownOrigin = true
	}
	p.table.SetSize(receipt.Range, change.SizeBytes)
	p.table.SetMarked(store, receipt.Range, change.IsMarked)
}

// setAsideUnknown keeps the files that have appeared in an aligned range from extending the prefix.
func (p *prefix) setAsideUnknown(now time.Time, index int) {
	if len(p.table.SetAsideUnknown(index, p.getStitchedLedger())) > 0 {
		p.problems.Add(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Message: "a store has segment files above the watermark that it has no record of receiving; they move to its directory found/",
		}, problemlog.IsAlwaysResolved)
	}
}

// resolveConflict handles two different contents for one range. Stitched content
// stands. Otherwise neither is trusted, and the range is replayed again.
func (p *prefix) resolveConflict(now time.Time, source string, ledgers chain.Range) {
	p.clones.RejectRange(ledgers)
	message := fmt.Sprintf("two different contents exist for segment %s; the stitched one is kept. Meta sources can differ in what no hash covers", ledgers)
	// A short segment outside every stitched path would otherwise block the upload of the stitched content.
	held := p.table.GetSegment(ledgers)
	isUnproven := held != nil && !isKnownStitched(held) && !p.size.IsFull(ledgers)
	if ledgers.First > p.getStitchedLedger() || isUnproven {
		message = fmt.Sprintf("two different contents exist for segment %s; both are deleted and the range is replayed again", ledgers)
		p.rejectSegment(ledgers)
	}
	p.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Source: source, Message: message}, ledgers)
}
