// Package prefix extends the stitched ledgers with the segments that the stores report, and rejects those that contradict them.
package prefix

import (
	"fmt"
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

// Prefix is the stitched ledgers from genesis, and the copies of every segment.
type Prefix struct {
	Size     chain.SegmentSize
	Anchors  *trust.Anchors
	Table    *inventory.Table
	Stitcher *stitcher.Stitcher
	Clones   *cloning.Planner
	problems *problemlog.Log

	// Floor is the highest watermark that this or an earlier leadership has stitched. The
	// stitcher is behind it until the ledgers are stitched again from the stores' receipts, or replayed.
	Floor chain.Watermark
	// IsStitchingDue is true if the floor or the receipts have changed since the last StitchSegments, or if that has stopped at its limit.
	IsStitchingDue bool
	// unavailable holds the aligned ranges with stitched ledgers that no connected store has.
	unavailable *roaring.Bitmap
	// ReplicatedLedger is that of protocol.StoreState.Replicated.
	ReplicatedLedger chain.Sequence
	Revocations      Revocations
	digestCheck      digestCheck
	rowChecks        rowChecks
	ledgerReads      ledgerReads
	trustedHashes    trustedHashCheck
	// comparedCount is the number of completed aligned ranges that compareRange has seen.
	comparedCount int
	// rejected holds the aligned ranges whose segments were deleted as wrong since the last StitchSegments.
	rejected []int
}

// Options configures a prefix.
type Options struct {
	Size chain.SegmentSize
	// HasMeta is true if the engine's segments have meta.
	HasMeta bool
	// TrustedHashes is in ascending order.
	TrustedHashes []chain.Anchor
	// ContentDigest, unless it is zero, must be that of the stitched ledgers.
	ContentDigest chain.Anchor
	// Problems receives the errors of rejected segments.
	Problems *problemlog.Log
}

// New returns an empty prefix, or an error if the trusted hashes contradict each other.
func New(options Options) (*Prefix, error) {
	size, anchors := options.Size, new(trust.Anchors)
	return &Prefix{
		Size: size, Anchors: anchors, Table: inventory.NewTable(size, 1), Stitcher: stitcher.New(size, anchors.Check),
		Clones:   cloning.New(size, anchors, options.ContentDigest, options.HasMeta),
		problems: options.Problems, unavailable: roaring.New(), rowChecks: rowChecks{byIndex: map[int]*rowCheck{}},
		ledgerReads: ledgerReads{byQuery: map[protocol.LedgerQuery]*ledgerRead{}},
		digestCheck: digestCheck{expected: options.ContentDigest}, trustedHashes: trustedHashCheck{anchors: options.TrustedHashes},
	}, anchors.Add(options.TrustedHashes...)
}

// IsAvailable reports whether a connected store has each stitched ledger.
func (p *Prefix) IsAvailable() bool { return p.unavailable.IsEmpty() }

// CountUnavailable returns the number of aligned ranges with stitched ledgers that no connected store has.
func (p *Prefix) CountUnavailable() uint64 { return p.unavailable.GetCardinality() }

// RaiseFloor adopts a watermark that an earlier leadership may have reported.
func (p *Prefix) RaiseFloor(watermark chain.Watermark) error {
	if watermark.Ledger <= p.Floor.Ledger {
		return nil
	}
	if err := p.Anchors.Check(chain.Anchor{Ledger: watermark.Ledger, Hash: watermark.Boundary.HeaderHash}); err != nil {
		return fmt.Errorf("the stores hold another chain: %w", err)
	}
	p.Floor = watermark
	p.IsStitchingDue = true
	p.Stitcher.SetFloor(watermark)
	for index := range p.Size.Index(watermark.Ledger) + 1 {
		p.updateAvailability(index)
	}
	return nil
}

// GetStitchedLedger returns the last ledger whose content stands.
func (p *Prefix) GetStitchedLedger() chain.Sequence {
	return max(p.Floor.Ledger, p.Stitcher.GetWatermark().Ledger)
}

// findReadableChain returns the adjacent segments from the start of the aligned range with index that serve stitched ledgers.
func (p *Prefix) findReadableChain(index int) []*inventory.Segment {
	stitched := p.GetStitchedLedger()
	return p.Table.FindMatchingChain(index, func(segment *inventory.Segment) bool {
		return segment.Range.Last <= stitched && p.Table.IsStitchable(segment, stitched)
	})
}

// updateAvailability records whether the stitched ledgers of an aligned range can be read.
func (p *Prefix) updateAvailability(index int) {
	stitched, readable := p.GetStitchedLedger(), p.Size.Range(index).First-1
	for _, segment := range p.findReadableChain(index) {
		readable = segment.Range.Last
	}
	if readable < min(stitched, p.Size.Range(index).Last) {
		p.unavailable.AddInt(index)
	} else {
		p.unavailable.Remove(uint32(index))
	}
}

// StitchSegments passes the table's changes to replays, and extends the prefix.
func (p *Prefix) StitchSegments(now time.Time, replays *scheduler.Scheduler) error {
	for _, index := range p.rejected {
		replays.RejectRange(now, index)
	}
	p.rejected = nil
	changed := p.Table.TakeChanged()
	for _, index := range changed {
		p.setAsideUnknown(now, int(index))
		if int(index) < p.comparedCount {
			p.compareRange(now, int(index))
		}
		covered, isFull := p.Table.GetAwaitedCoverage(int(index), p.GetStitchedLedger())
		replays.SetCoverage(int(index), covered, isFull)
		p.Clones.SetCoverage(int(index), covered)
		if covered < p.Size.Range(int(index)).Last {
			delete(p.rowChecks.byIndex, int(index)+1) // Its replacement may have another state file.
		}
		p.updateAvailability(int(index))
		p.ReplicatedLedger = min(p.ReplicatedLedger, p.Size.Range(int(index)).First-1)
	}
	hasResults := p.rowChecks.hasResults || p.ledgerReads.hasResults
	isDue := len(changed) > 0 || p.IsStitchingDue || hasResults
	p.IsStitchingDue, p.rowChecks.hasResults, p.ledgerReads.hasResults = false, false, false
	// The ledgers up to the floor are reported, so status must not wait for further steps to stitch them again.
	endIndex := p.Size.Index(p.GetStitchedLedger()) + maxStitchedRanges
	p.compareCompleted(now)
	for isDue {
		if len(p.Stitcher.GetReceipts()) >= endIndex {
			p.IsStitchingDue = true
			break
		}
		var err error
		isDue, err = p.extendPrefix(now)
		if err != nil {
			return err
		}
		p.compareCompleted(now)
	}
	p.advanceFloor()
	p.advanceReplicatedLedger()
	return nil
}

// compareCompleted examines each aligned range once it is completed. Restored receipts may reach beyond every segment.
func (p *Prefix) compareCompleted(now time.Time) {
	for ; p.comparedCount < len(p.Stitcher.GetProvenReceipts()); p.comparedCount++ {
		p.compareRange(now, p.comparedCount)
		p.updateAvailability(p.comparedCount)
	}
}

func (p *Prefix) advanceFloor() {
	if stitched := p.Stitcher.GetWatermark(); stitched.Ledger > p.Floor.Ledger && p.unavailable.IsEmpty() && !p.IsUnproven(stitched.Ledger) {
		p.Floor = stitched
	}
}

// rejectSegment deletes every copy of a segment that is not stitched, so that its range is replayed again.
func (p *Prefix) rejectSegment(ledgers chain.Range) {
	p.Table.DeleteSegment(ledgers)
	if index := p.Size.Index(ledgers.First); !slices.Contains(p.rejected, index) {
		p.rejected = append(p.rejected, index)
	}
}

// AddProblem lists a problem that starts at ledgers until those are stitched, and every stitched segment can be read.
func (p *Prefix) AddProblem(now time.Time, problem protocol.Problem, ledgers chain.Range) {
	problem.Range = &ledgers
	p.problems.Add(now, problem, func() bool {
		durable, _ := p.Table.GetCoverage(p.Size.Index(ledgers.First), inventory.Durable)
		return p.unavailable.IsEmpty() && min(durable, p.Floor.Ledger) >= ledgers.Last
	})
}

// ListUnavailableRanges returns the first limit runs of ledgers up to last that no connected store has.
func (p *Prefix) ListUnavailableRanges(last chain.Sequence, limit int) []chain.Range {
	ranges := []chain.Range{}
	for iterator := p.unavailable.Iterator(); iterator.HasNext(); {
		ledgers := p.Size.Range(int(iterator.Next()))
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

// AnchorFloor lets a repair verify the lost ledgers against the header hash of the watermark. Followed
// ledgers are stitched without an anchor, and the source of trust that supplied them may be gone.
func (p *Prefix) AnchorFloor() {
	if !p.unavailable.IsEmpty() {
		_ = p.Anchors.Add(chain.Anchor{Ledger: p.Floor.Ledger, Hash: p.Floor.Boundary.HeaderHash}) // It fails only if the ledger has an anchor.
	}
}

// GetStitchedDigests returns the digests that a repair must match.
// The floor has that of short segments which were lost before this leadership.
func (p *Prefix) GetStitchedDigests() cloning.ContentDigests {
	end := p.Stitcher.GetWatermark()
	if p.Floor.Ledger > end.Ledger && p.Size.Index(p.Floor.Ledger) == len(p.Stitcher.GetReceipts()) {
		end = p.Floor
	}
	return cloning.ContentDigests{Checkpoints: p.Stitcher.GetDigests(), End: chain.Anchor{Ledger: end.Ledger, Hash: end.ContentDigest}}
}

// ListProvenance returns how the ledgers up to last were obtained, in at most limit elements.
func (p *Prefix) ListProvenance(last chain.Sequence, limit int, defaultMethod chain.Method) []chain.Provenance {
	runs := p.Stitcher.ListProvenance(last, limit, defaultMethod)
	return p.Stitcher.AppendFloorProvenance(runs, last, limit, func(index int) []*chain.Receipt {
		return collectReceipts(p.findReadableChain(index))
	})
}
