package prefix

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/chaintest"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func newTestPrefix(t *testing.T, size chain.SegmentSize) *Prefix {
	t.Helper()
	p, err := New(Options{Size: size, HasMeta: true, Problems: new(problemlog.Log)})
	require.NoError(t, err)
	return p
}

func (p *Prefix) newScheduler() *scheduler.Scheduler {
	return scheduler.New(scheduler.Config{SegmentSize: p.Size, Anchors: p.Anchors})
}

// addSegments connects a store with changes as its inventory, and stitches.
func (p *Prefix) addSegments(t *testing.T, name string, changes ...protocol.SegmentChange) {
	store := p.Table.AddStore(protocol.Member{Name: name})
	p.Table.SetCondition(store, inventory.Connected)
	p.ApplyChanges(time.Now(), store, nil, changes)
	require.NoError(t, p.StitchSegments(time.Now(), p.newScheduler()))
}

func TestTrustedHashesOfASegmentAreReadInBoundedBatches(t *testing.T) {
	var everyLedger []chain.Anchor
	for ledger := range chain.Sequence(200) {
		everyLedger = append(everyLedger, chaintest.NewFalseAnchor(ledger+1))
	}
	for name, test := range map[string]struct {
		trusted           []chain.Anchor
		expectedReadCount int
		expectedLedger    chain.Sequence
	}{
		"one checkpoint": {[]chain.Anchor{chaintest.NewFalseAnchor(127)}, 1, 127},
		"every checkpoint": {
			[]chain.Anchor{
				chaintest.NewTrueAnchor(63), chaintest.NewTrueAnchor(127), chaintest.NewFalseAnchor(191), chaintest.NewFalseAnchor(255),
			}, 1, 191,
		},
		"every ledger": {everyLedger, MaxAnchorReads, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p, segment := newTestPrefix(t, 256), &inventory.Segment{Range: chain.Range{First: 1, Last: 220}, Receipt: chaintest.NewReceipt(1, 220)}
			p.trustedHashes.anchors = test.trusted
			_, _ = p.compareTrustedHashes(segment)
			queries := slices.SortedFunc(maps.Keys(p.ledgerReads.byQuery),
				func(a, b protocol.LedgerQuery) int { return cmp.Compare(b.Ledger, a.Ledger) })
			if len(queries) != test.expectedReadCount {
				t.Fatalf("reads: expected %d, actual %d", test.expectedReadCount, len(queries))
			}
			for _, query := range queries { // highest first
				if conflict, isKnown := p.compareTrustedHashes(segment); isKnown {
					t.Fatalf("expected no result before the answer for ledger %d, actual %v", query.Ledger, conflict)
				}
				p.ApplyLedgerHashes([]protocol.LedgerHashes{{Query: query, HeaderHash: chaintest.NewBoundary(query.Ledger).HeaderHash}})
			}
			if conflict, _ := p.compareTrustedHashes(segment); conflict == nil || conflict.Ledger != test.expectedLedger {
				t.Errorf("expected a conflict at ledger %d, actual %v", test.expectedLedger, conflict)
			}
		})
	}
}

func TestNewLeaderDoesNotPassSegmentsThatOnlyTheReceiptsHave(t *testing.T) {
	t.Parallel()
	p := newTestPrefix(t, chaintest.SegmentSize)
	for _, receipt := range chaintest.ListReceipts(0, 2) {
		require.NoError(t, p.Stitcher.Extend(receipt))
		if receipt.Range.Last == 63 {
			require.NoError(t, p.RaiseFloor(p.Stitcher.GetWatermark()))
		}
	}
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: chaintest.NewReceipt(1, 63)})
	if p.Floor.Ledger != 63 {
		t.Fatalf("floor: expected 63, actual %d", p.Floor.Ledger)
	}
}

func TestNewLeaderPrefersTheMarkedContentOfARange(t *testing.T) {
	t.Parallel()
	p, stitched := newTestPrefix(t, chaintest.SegmentSize), []*chain.Receipt{chaintest.NewReceipt(1, 10), chaintest.NewReceipt(11, 20)}
	floor := chain.Watermark{
		Ledger: 20, Boundary: chaintest.NewBoundary(20),
		ContentDigest: chain.ComputeContentDigest(chain.Hash{}, chaintest.NewRunningDigest(20, 0)),
	}
	require.NoError(t, p.RaiseFloor(floor))
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: chaintest.NewForkedReceipt(1, 10, 5)})
	p.addSegments(t, "store-b", protocol.SegmentChange{Receipt: stitched[0], IsMarked: true},
		protocol.SegmentChange{Receipt: stitched[1], IsMarked: true})
	if actual := p.Stitcher.GetWatermark(); actual != floor {
		t.Fatalf("watermark: expected %+v, actual %+v", floor, actual)
	}
}

func TestFileOfUnknownOriginDoesNotExtendThePrefix(t *testing.T) {
	t.Parallel()
	p, receipts := newTestPrefix(t, chaintest.SegmentSize), chaintest.ListReceipts(0, 1)
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: receipts[0]},
		protocol.SegmentChange{Receipt: receipts[1], HasUnknownOrigin: true})
	actions := p.Table.Plan(time.Now(), p.Floor.Ledger)
	if p.Floor.Ledger != 63 || len(actions) != 1 || actions[0].Kind != inventory.SetAside || actions[0].Range != receipts[1].Range {
		t.Fatalf("expected floor 63 and segment %s set aside, actual %d and %+v", receipts[1].Range, p.Floor.Ledger, actions)
	}
}

func TestWrongRepairIsRejectedWithoutTheStoresDigests(t *testing.T) {
	var changes []protocol.SegmentChange
	for _, receipt := range chaintest.ListReceipts(0, 3) {
		changes = append(changes, protocol.SegmentChange{Receipt: receipt, IsMarked: true})
	}
	original, p := newTestPrefix(t, chaintest.SegmentSize), newTestPrefix(t, chaintest.SegmentSize)
	original.addSegments(t, "a", changes...)
	require.NoError(t, p.RaiseFloor(original.Floor))
	repair := changes[1].Receipt
	changes[1] = protocol.SegmentChange{Receipt: chaintest.NewForkedReceipt(64, 127, 100)}
	p.addSegments(t, "a", changes...)
	for _, change := range changes {
		if isHeld := p.Table.GetSegment(change.Receipt.Range) != nil; isHeld != change.IsMarked {
			t.Fatalf("segment %s is held: expected %v, actual %v", change.Receipt.Range, change.IsMarked, isHeld)
		}
	}
	p.addSegments(t, "b", protocol.SegmentChange{Receipt: repair})
	if p.Stitcher.GetWatermark() != original.Floor || !slices.Equal(p.Stitcher.GetDigests(), original.Stitcher.GetDigests()) ||
		p.Stitcher.CountTransactions() != original.Stitcher.CountTransactions() {
		t.Fatalf("prefix: expected %+v, actual %+v", original.Stitcher, p.Stitcher)
	}
}

func TestMarkedShortSegmentOfAnotherChainIsForeign(t *testing.T) {
	otherStart := chaintest.NewReceipt(64, 80)
	otherStart.Start.HeaderHash[0]++
	for name, receipts := range map[string][]*chain.Receipt{
		"after a foreign segment": {chaintest.NewForkedReceipt(1, 63, 15), chaintest.NewForkedReceipt(70, 80, 15)},
		"with another start":      {otherStart},
	} {
		p := newTestPrefix(t, chaintest.SegmentSize)
		p.addSegments(t, "a", protocol.SegmentChange{Receipt: chaintest.NewReceipt(1, 63)},
			protocol.SegmentChange{Receipt: chaintest.NewReceipt(64, 127)})
		changes := []protocol.SegmentChange{{Receipt: chaintest.NewReceipt(1, 10), IsMarked: true}}
		var expected []chain.SegmentID
		for _, receipt := range receipts {
			changes = append(changes, protocol.SegmentChange{Receipt: receipt, IsMarked: true})
			expected = append(expected, receipt.GetSegmentID())
		}
		if actual := p.ApplyChanges(time.Now(), p.Table.AddStore(protocol.Member{Name: "b"}), nil, changes); !slices.Equal(actual, expected) {
			t.Errorf("%s: expected the foreign segments %v, actual %v", name, expected, actual)
		}
	}
}

func TestOneStepStitchesALimitedNumberOfRanges(t *testing.T) {
	p := newTestPrefix(t, chaintest.SegmentSize)
	replays := p.newScheduler()
	store := p.Table.AddStore(protocol.Member{Name: "store"})
	p.Table.SetCondition(store, inventory.Connected)
	for _, receipt := range chaintest.ListReceipts(0, maxStitchedRanges+9) {
		p.addCopy(time.Now(), store, protocol.SegmentChange{Receipt: receipt})
	}
	for _, expected := range []int{maxStitchedRanges, maxStitchedRanges + 10} {
		require.NoError(t, p.StitchSegments(time.Now(), replays))
		if actual := p.Size.Index(p.Floor.Ledger + 1); actual != expected {
			t.Fatalf("stitched ranges: expected %d, actual %d", expected, actual)
		}
	}
}
