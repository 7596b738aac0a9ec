package prefix

import (
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ApplyChanges records the runs of stitched segments that store holds, and its other
// segments. It returns those that belong to another node or chain.
func (p *Prefix) ApplyChanges(
	now time.Time, store *inventory.Store, held []protocol.HeldRun, changes []protocol.SegmentChange,
) (foreign []chain.SegmentID) {
	stitched := p.Stitcher.GetProvenReceipts()
	for _, run := range held {
		for offset, digest := range run.Digests {
			switch index := p.Size.Index(run.First) + offset; {
			case index >= len(stitched): // not requested
			case stitched[index].GetSegmentID().Digest != digest:
				foreign = append(foreign, chain.SegmentID{Range: p.Size.Range(index), Digest: digest})
			default:
				p.addCopy(now, store, protocol.SegmentChange{Receipt: stitched[index], IsMarked: true, SizeBytes: run.GetSize(offset)})
			}
		}
	}
	var unmarkedForeign []chain.SegmentID
	for _, change := range changes {
		receipt := change.Receipt
		if receipt == nil {
			p.Table.RemoveCopy(store, change.Removed)
			p.Revocations.removeCopy(store, change.Removed)
			continue
		}
		switch index := p.Size.Index(receipt.Range.First); {
		case change.IsMarked && p.isForeignShortSegment(receipt, foreign):
			foreign = append(foreign, receipt.GetSegmentID())
		case index >= len(stitched) || !p.Size.IsFull(receipt.Range) || stitched[index].Equal(receipt):
			p.addCopy(now, store, change)
		case change.IsMarked:
			foreign = append(foreign, receipt.GetSegmentID())
		case stitched[index].End.HeaderHash != receipt.End.HeaderHash:
			unmarkedForeign = append(unmarkedForeign, receipt.GetSegmentID())
		default:
			p.Table.DeleteCopy(store, receipt.GetSegmentID())
			p.ResolveConflict(now, store.Name, receipt.Range)
		}
	}
	for _, id := range foreign {
		p.Revocations.addCopy(store, id.Range)
	}
	return append(foreign, unmarkedForeign...)
}

// isForeignShortSegment reports whether receipt, which its store has marked, is a short segment that contradicts the
// stitched receipts. Those have no digest within a checkpoint, so it is also true after one of that store's foreignMarks.
func (p *Prefix) isForeignShortSegment(receipt *chain.Receipt, foreignMarks []chain.SegmentID) bool {
	ledgers, stitched := receipt.Range, p.Stitcher.GetProvenReceipts()
	if p.Size.IsFull(ledgers) {
		return false
	}
	if known := p.Table.GetSegment(ledgers); known != nil && known.IsStitched && known.Receipt.Equal(receipt) {
		return false
	}
	index := p.Size.Index(ledgers.First)
	aligned := p.Size.Range(index)
	hasPrevious := index > 0 && index <= len(stitched)
	if ledgers.First == aligned.First && hasPrevious && receipt.Start != stitched[index-1].End {
		return true
	}
	if index < len(stitched) && hasOtherDigest(receipt, stitched[index], aligned) {
		return true
	}
	return slices.ContainsFunc(foreignMarks, func(foreign chain.SegmentID) bool { return foreign.Range.Last < ledgers.First })
}

// hasOtherDigest reports whether receipt contradicts full, the receipt of aligned, at a checkpoint.
func hasOtherDigest(receipt, full *chain.Receipt, aligned chain.Range) bool {
	for offset, digest := range receipt.CheckpointDigests {
		ledger := receipt.GetDigestLedger(offset)
		if !ledger.IsCheckpoint() || !aligned.Contains(ledger) {
			continue
		}
		if full.CheckpointDigests[ledger.CheckpointIndex()-aligned.First.CheckpointIndex()] != digest {
			return true
		}
	}
	return false
}

// addCopy records the segment of change. Of two contents for its range, a marked one replaces one that nothing vouches for.
func (p *Prefix) addCopy(now time.Time, store *inventory.Store, change protocol.SegmentChange) {
	receipt := change.Receipt
	other := p.Table.GetSegment(receipt.Range)
	isOtherUnproven := other != nil && !isKnownStitched(other)
	if change.IsMarked && isOtherUnproven && !other.Receipt.Equal(receipt) {
		p.ResolveConflict(now, store.Name, receipt.Range)
		p.Table.DeleteSegment(receipt.Range)
	}
	if isAdded := p.Table.AddCopy(now, store, receipt.Range, receipt); !isAdded {
		if change.IsMarked {
			p.Revocations.addCopy(store, receipt.Range)
		}
		p.Table.DeleteCopy(store, receipt.GetSegmentID())
		p.ResolveConflict(now, store.Name, receipt.Range)
		return
	}
	if !change.HasUnknownOrigin {
		p.Table.GetSegment(receipt.Range).HasKnownOrigin = true
	}
	p.Table.SetSize(receipt.Range, change.SizeBytes)
	p.Table.SetMarked(store, receipt.Range, change.IsMarked)
}

// setAsideUnknown keeps the files that have appeared in an aligned range from extending the prefix.
func (p *Prefix) setAsideUnknown(now time.Time, index int) {
	if len(p.Table.SetAsideUnknown(index, p.GetStitchedLedger())) > 0 {
		p.problems.Add(now, protocol.Problem{
			Party:   protocol.PartyLocalDisk,
			Message: "a store has segment files above the watermark that it has no record of receiving; they move to its directory found/",
		}, problemlog.IsAlwaysResolved)
	}
}

// ResolveConflict handles two different contents for one range. Stitched content
// stands. Otherwise neither is trusted, and the range is replayed again.
func (p *Prefix) ResolveConflict(now time.Time, source string, ledgers chain.Range) {
	p.Clones.RejectRange(ledgers)
	message := fmt.Sprintf("two different contents exist for segment %s; the stitched one is kept. "+
		"Meta sources can differ in what no hash covers", ledgers)
	// A short segment outside every stitched path would otherwise block the upload of the stitched content.
	held := p.Table.GetSegment(ledgers)
	isUnproven := held != nil && !isKnownStitched(held) && !p.Size.IsFull(ledgers)
	if ledgers.First > p.GetStitchedLedger() || isUnproven {
		message = fmt.Sprintf("two different contents exist for segment %s; both are deleted and the range is replayed again", ledgers)
		p.rejectSegment(ledgers)
	}
	p.AddProblem(now, protocol.Problem{Party: protocol.PartyReplay, Source: source, Message: message}, ledgers)
}
