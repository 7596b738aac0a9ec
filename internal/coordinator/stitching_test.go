package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// waitForStitched waits until the store holds exactly expected, and has marked each as stitched.
func (s *fakeStore) waitForStitched(expected ...*chain.Receipt) {
	s.node.Helper()
	testutil.WaitUntil(s.node.T, s.hello.Name+" holds only the stitched segments", func() (isEqual bool) {
		s.update(func() {
			isEqual = len(s.receipts) == len(expected) && !slices.ContainsFunc(expected, func(receipt *chain.Receipt) bool {
				return s.receipts[receipt.Range] == nil || !s.receipts[receipt.Range].Equal(receipt) || !s.marks[receipt.GetSegmentID()]
			})
		})
		return isEqual
	})
}

func (s *fakeStore) requireUnmarked(receipts ...*chain.Receipt) {
	s.node.Helper()
	s.update(func() {
		for _, receipt := range receipts {
			if s.marks[receipt.GetSegmentID()] {
				s.node.Errorf("segment %s has other content, but was marked as stitched", receipt.Range)
			}
		}
	})
}

func TestOtherMetaNeverReplacesStitchedShortSegments(t *testing.T) {
	for name, others := range map[string][]*chain.Receipt{
		"passes the watermark":   {newForkedReceipt(1, 30, 15)},
		"fills the range":        {newForkedReceipt(1, 63, 15)},
		"ends below it":          {newForkedReceipt(1, 19, 15)},
		"continues another path": {newForkedReceipt(21, 21, 15), newForkedReceipt(22, 22, 15)},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			stitched := []*chain.Receipt{newReceipt(1, 10), newReceipt(11, 19), newReceipt(20, 20)}
			upload(stitched, stores...)
			n.waitForWatermark(20)
			upload(others, stores...)
			stores[0].waitForStitched(stitched...)
			stores[0].requireUnmarked(others...)
			n.waitForWatermark(20)

			longer := newForkedReceipt(1, 40, 21)
			upload([]*chain.Receipt{longer}, stores...)
			n.waitForWatermark(40)
			stores[0].waitForStitched(longer)
		})
	}
}

func TestNewLeaderKeepsTheContentOfLostShortSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload([]*chain.Receipt{newReceipt(1, 20)}, stores...)
		n.waitForWatermark(20)
		_ = stores[0].stop()
		clear(stores[0].receipts)
		n.restart()
		stores[0].start()
		n.waitForWatermark(20)
		for _, other := range []*chain.Receipt{newForkedReceipt(1, 30, 15), newForkedReceipt(1, 20, 15)} {
			upload([]*chain.Receipt{other}, stores...)
			stores[0].waitForStitched()
			stores[0].requireUnmarked(other)
		}
		upload([]*chain.Receipt{newReceipt(1, 25)}, stores...)
		n.waitForWatermark(25)
	})
}

func TestLeaderWithoutReceiptsChecksARepairWithTheStoresDigests(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		stitched := listReceipts(0, 3)
		upload(stitched, stores...)
		n.waitForWatermark(255)
		_ = stores[0].stop()
		delete(stores[0].receipts, stitched[1].Range)
		stores[0].wipeReplica()
		n.restartEmpty()
		stores[0].start()
		n.waitForWatermark(255)
		other := newForkedReceipt(64, 127, 100)
		upload([]*chain.Receipt{other}, stores...)
		stores[0].waitForStitched(stitched[0], stitched[2], stitched[3])
		stores[0].requireUnmarked(other)
		upload(listReceipts(1, 4), stores...)
		n.waitForWatermark(319)
	})
}

func TestSegmentsOfAnotherChainAreNoReplicas(t *testing.T) {
	for name, isMarked := range map[string]bool{"copied files": false, "with their marks": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 2)
			stitched := listReceipts(0, 2)
			upload(stitched, stores...)
			n.waitForWatermark(191)
			_ = stores[1].stop()
			other := newForkedReceipt(64, 127, 100)
			other.End.HeaderHash[31]++
			stores[1].receipts[other.Range], stores[1].marks[other.GetSegmentID()] = other, isMarked
			stores[1].start()
			stores[1].waitForStitched(stitched...)
			stores[1].update(func() {
				if !slices.Equal(stores[1].foreign, []chain.Range{other.Range}) {
					t.Errorf("foreign segments: expected %s, actual %v", other.Range, stores[1].foreign)
				}
			})
		})
	}
}

func TestDigestsOfAnotherNodeAreReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 2), stores...)
		n.waitForWatermark(191)
		for _, count := range []int{2, 3, 5} {
			_ = stores[0].stop()
			expected := stores[0].digests
			stores[0].digests = slices.Repeat([]chain.Hash{{9}}, count)
			stores[0].start()
			testutil.WaitUntil(t, "the store has the stitched digests", func() (isEqual bool) {
				stores[0].update(func() { isEqual = len(expected) == 3 && slices.Equal(stores[0].digests, expected) })
				return isEqual
			})
		}
	})
}

func TestNewSegmentIsComparedWithATrustedHashWithinIt(t *testing.T) {
	for _, ledger := range []chain.Sequence{100, 110} {
		runSubtestInBubble(t, fmt.Sprint("ledger ", ledger), func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			n.options.TrustedHashes = []chain.Anchor{newTrueAnchor(30), newFalseAnchor(ledger), newTrueAnchor(511)}
			n.restart()
			first, contradicting := newReceipt(1, 63), newReceipt(64, 110)
			upload([]*chain.Receipt{first, contradicting}, stores...)
			n.waitForProblem(protocol.PartyReplay, "different chains")
			stores[0].waitForStitched(first)
			n.waitForWatermark(63)
			upload([]*chain.Receipt{contradicting}, stores...)
			requireRefusal(t, n.done, n.stop, fmt.Sprint("different chains: ledger ", ledger))
		})
	}
}

func TestTrustedHashesOfASegmentAreReadInBoundedBatches(t *testing.T) {
	var everyLedger []chain.Anchor
	for ledger := range chain.Sequence(200) {
		everyLedger = append(everyLedger, newFalseAnchor(ledger+1))
	}
	for name, test := range map[string]struct {
		trusted           []chain.Anchor
		expectedReadCount int
		expectedLedger    chain.Sequence
	}{
		"one checkpoint":   {[]chain.Anchor{newFalseAnchor(127)}, 1, 127},
		"every checkpoint": {[]chain.Anchor{newTrueAnchor(63), newTrueAnchor(127), newFalseAnchor(191), newFalseAnchor(255)}, 1, 191},
		"every ledger":     {everyLedger, maxAnchorReads, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p, segment := newPrefix(256, &problemlog.Log{}), &inventory.Segment{Range: chain.Range{First: 1, Last: 220}, Receipt: newReceipt(1, 220)}
			p.trustedHashes.anchors = test.trusted
			_, _ = p.compareTrustedHashes(segment)
			queries := slices.SortedFunc(maps.Keys(p.ledgerReads.byQuery), func(a, b protocol.LedgerQuery) int { return cmp.Compare(b.Ledger, a.Ledger) })
			if len(queries) != test.expectedReadCount {
				t.Fatalf("reads: expected %d, actual %d", test.expectedReadCount, len(queries))
			}
			for _, query := range queries { // highest first
				if conflict, isKnown := p.compareTrustedHashes(segment); isKnown {
					t.Fatalf("expected no result before the answer for ledger %d, actual %v", query.Ledger, conflict)
				}
				p.ledgerReads.applyAnswers([]protocol.LedgerHashes{{Query: query, HeaderHash: newBoundary(query.Ledger).HeaderHash}})
			}
			if conflict, _ := p.compareTrustedHashes(segment); conflict == nil || conflict.Ledger != test.expectedLedger {
				t.Errorf("expected a conflict at ledger %d, actual %v", test.expectedLedger, conflict)
			}
		})
	}
}

func TestNewLeaderComparesASingleTrustedHashBelowManyCheckpoints(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		receipts := listReceipts(0, maxAnchorReads+1)
		n.options.TrustedHashes = nil
		for _, receipt := range receipts {
			n.options.TrustedHashes = append(n.options.TrustedHashes, newTrueAnchor(receipt.Range.Last))
		}
		n.restart()
		upload(receipts, stores...)
		n.waitForWatermark(receipts[len(receipts)-1].Range.Last)
		n.options.TrustedHashes = append([]chain.Anchor{newFalseAnchor(30)}, n.options.TrustedHashes...)
		n.restart()
		requireRefusal(t, n.done, n.stop, "their ledger 30 has the hash")
	})
}

func TestTrustedHashOfAnotherChainWithinASegmentIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 2), stores...)
		n.waitForWatermark(191)
		n.options.TrustedHashes = []chain.Anchor{{Ledger: 100, Hash: newBoundary(100).HeaderHash}}
		n.restart()
		n.waitForWatermark(191)
		n.options.TrustedHashes = []chain.Anchor{{Ledger: 101, Hash: chain.Hash{9}}}
		n.restart()
		requireRefusal(t, n.done, n.stop, "their ledger 101 has the hash")
	})
}

func TestNewLeaderDoesNotPassSegmentsThatOnlyTheReceiptsHave(t *testing.T) {
	t.Parallel()
	p := newTestPrefix()
	for _, receipt := range listReceipts(0, 2) {
		requireNoError(t, p.stitcher.Extend(receipt))
		if receipt.Range.Last == 63 {
			requireNoError(t, p.raiseFloor(p.stitcher.GetWatermark()))
		}
	}
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: newReceipt(1, 63)})
	if p.floor.Ledger != 63 {
		t.Fatalf("floor: expected 63, actual %d", p.floor.Ledger)
	}
}

func TestNewLeaderPrefersTheMarkedContentOfARange(t *testing.T) {
	t.Parallel()
	p, stitched := newTestPrefix(), []*chain.Receipt{newReceipt(1, 10), newReceipt(11, 20)}
	floor := chain.Watermark{Ledger: 20, Boundary: newBoundary(20), ContentDigest: chain.ComputeContentDigest(chain.Hash{}, newRunningDigest(20, 0))}
	requireNoError(t, p.raiseFloor(floor))
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: newForkedReceipt(1, 10, 5)})
	p.addSegments(t, "store-b", protocol.SegmentChange{Receipt: stitched[0], IsMarked: true}, protocol.SegmentChange{Receipt: stitched[1], IsMarked: true})
	if actual := p.stitcher.GetWatermark(); actual != floor {
		t.Fatalf("watermark: expected %+v, actual %+v", floor, actual)
	}
}

func TestFileOfUnknownOriginDoesNotExtendThePrefix(t *testing.T) {
	t.Parallel()
	p, receipts := newTestPrefix(), listReceipts(0, 1)
	p.addSegments(t, "store-a", protocol.SegmentChange{Receipt: receipts[0]}, protocol.SegmentChange{Receipt: receipts[1], HasUnknownOrigin: true})
	actions := p.table.Plan(time.Now(), p.floor.Ledger)
	if p.floor.Ledger != 63 || len(actions) != 1 || actions[0].Kind != inventory.SetAside || actions[0].Range != receipts[1].Range {
		t.Fatalf("expected floor 63 and segment %s set aside, actual %d and %+v", receipts[1].Range, p.floor.Ledger, actions)
	}
}

func newTestPrefix() *prefix {
	p := newPrefix(testSegmentSize, new(problemlog.Log))
	p.clones = cloning.New(p.size, p.anchors, chain.Anchor{}, true)
	return p
}

// addSegments connects a store with changes as its inventory, and stitches.
func (p *prefix) addSegments(t *testing.T, name string, changes ...protocol.SegmentChange) {
	store := p.table.AddStore(protocol.Member{Name: name})
	p.table.SetCondition(store, inventory.Connected)
	p.applyChanges(time.Now(), store, nil, changes)
	requireNoError(t, p.stitchSegments(time.Now(), newWorkerSet(newHub(testIdentity, new(protocol.Record)), p, 0, 0).scheduler))
}

func TestWrongRepairIsRejectedWithoutTheStoresDigests(t *testing.T) {
	var changes []protocol.SegmentChange
	for _, receipt := range listReceipts(0, 3) {
		changes = append(changes, protocol.SegmentChange{Receipt: receipt, IsMarked: true})
	}
	original, p := newTestPrefix(), newTestPrefix()
	original.addSegments(t, "a", changes...)
	requireNoError(t, p.raiseFloor(original.floor))
	repair := changes[1].Receipt
	changes[1] = protocol.SegmentChange{Receipt: newForkedReceipt(64, 127, 100)}
	p.addSegments(t, "a", changes...)
	for _, change := range changes {
		if isHeld := p.table.GetSegment(change.Receipt.Range) != nil; isHeld != change.IsMarked {
			t.Fatalf("segment %s is held: expected %v, actual %v", change.Receipt.Range, change.IsMarked, isHeld)
		}
	}
	p.addSegments(t, "b", protocol.SegmentChange{Receipt: repair})
	if p.stitcher.GetWatermark() != original.floor || !slices.Equal(p.stitcher.GetDigests(), original.stitcher.GetDigests()) ||
		p.stitcher.CountTransactions() != original.stitcher.CountTransactions() {
		t.Fatalf("prefix: expected %+v, actual %+v", original.stitcher, p.stitcher)
	}
}

func TestMarkedShortSegmentOfAnotherChainIsForeign(t *testing.T) {
	otherStart := newReceipt(64, 80)
	otherStart.Start.HeaderHash[0]++
	for name, receipts := range map[string][]*chain.Receipt{
		"after a foreign segment": {newForkedReceipt(1, 63, 15), newForkedReceipt(70, 80, 15)},
		"with another start":      {otherStart},
	} {
		p := newTestPrefix()
		p.addSegments(t, "a", protocol.SegmentChange{Receipt: newReceipt(1, 63)}, protocol.SegmentChange{Receipt: newReceipt(64, 127)})
		changes := []protocol.SegmentChange{{Receipt: newReceipt(1, 10), IsMarked: true}}
		var expected []chain.Range
		for _, receipt := range receipts {
			changes, expected = append(changes, protocol.SegmentChange{Receipt: receipt, IsMarked: true}), append(expected, receipt.Range)
		}
		if actual := p.applyChanges(time.Now(), p.table.AddStore(protocol.Member{Name: "b"}), nil, changes); !slices.Equal(actual, expected) {
			t.Errorf("%s: expected the foreign segments %v, actual %v", name, expected, actual)
		}
	}
}
