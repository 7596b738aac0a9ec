package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/coordinator/prefix"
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
			time.Sleep(quietDuration)
			generation := stores[0].getRecord().ContentGeneration
			if (generation > 0) != isMarked || generation%2 != 0 {
				t.Errorf("expected an even content generation that has changed only for a marked segment, actual %d", generation)
			}
		})
	}
}

func TestRepeatedReportOfARefutedSegmentChangesTheGenerationOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, 2), stores...)
		n.waitForWatermark(191)
		for range 2 {
			stores[0].update(func() { stores[0].pending.MinContentGeneration = 1 })
			time.Sleep(quietDuration)
			if generation := stores[0].getRecord().ContentGeneration; generation != 2 {
				t.Fatalf("content generation: expected 2, actual %d", generation)
			}
		}
	})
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

func TestNewLeaderComparesASingleTrustedHashBelowManyCheckpoints(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		receipts := listReceipts(0, prefix.MaxAnchorReads+1)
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
