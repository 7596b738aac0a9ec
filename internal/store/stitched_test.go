package store_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func newOtherChain(t testing.TB, segmentCount int) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{Seed: 2, LedgerCount: segmentCount*int(segmentSize) - 1, MaxTransactions: 2, BucketBytes: 2000})
}

// stitch marks the segments of ranges, which ascend, and reports the end of the last.
func (s *testStore) stitch(source *segmenttest.Chain, ranges ...chain.Range) {
	t, last := s.cluster.t, ranges[len(ranges)-1].Last
	command := &protocol.StoreCommand{State: protocol.StoreState{Digests: computeDigests(source)[:(last + 1).CheckpointIndex()]}}
	command.State.Stitched = listSegmentIDs(t, source, ranges...)
	s.apply(command)
	s.cluster.commitWatermark(newWatermark(source, last))
	s.waitForRecord()
}

// startStitchedStore returns the only store of a cluster whose coordinator marks nothing but ranges.
func startStitchedStore(t *testing.T, source *segmenttest.Chain, ranges ...chain.Range) *testStore {
	c := newCluster(t)
	c.withholdsMarks.Store(true)
	s := c.startStore(newMemoryOptions("store"))
	s.uploadRanges(source, ranges...)
	s.stitch(source, ranges...)
	return s
}

func copyFiles(t *testing.T, source, target *testStore, paths ...string) {
	for _, path := range paths {
		content, err := vfs.ReadFile(source.options.FS, path)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(target.options.FS, path, content))
	}
}

func TestClientsReadNoUnmarkedSegment(t *testing.T) {
	runInBubble(t, testClientsReadNoUnmarkedSegment)
}

func testClientsReadNoUnmarkedSegment(t *testing.T) {
	source, other := newChain(t, 2), newOtherChain(t, 2)
	s := startStitchedStore(t, source, chain.Range{First: 64, Last: 80})
	s.uploadRanges(other, segmentSize.Range(0), segmentSize.Range(1))
	requireLedger(t, s, source, 70)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond) // ends the wait for a mark
	defer cancel()
	_, err := s.reader.FindTransaction(ctx, chain.Hash{1})
	requireError(t, err, reader.ErrUnavailable)
	_, err = s.reader.ReadLedger(ctx, 30)
	requireError(t, err, reader.ErrUnavailable)
	_, err = s.reader.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: 63}, reader.AccessRandom)
	requireError(t, err, reader.ErrUnavailable)

	held := other.OpenSegment(t, segmentSize.Range(1))
	query := protocol.LedgerQuery{Segment: held.Info().Receipt.GetSegmentID(), Ledger: 80}
	summary, err := held.ReadSummary(80)
	require.NoError(t, err)
	s.send(&protocol.StoreCommand{Requests: protocol.StoreRequests{Reads: protocol.ReadRequests{Ledgers: []protocol.LedgerQuery{query}}}})
	view := s.waitForView("it answers the leader's query", func(view *sessionView) bool { return len(view.ledgers) > 0 })
	if expected := (protocol.LedgerHashes{Query: query, HeaderHash: other.GetLedger(80).Hash, RunningDigest: summary.RunningDigest}); view.ledgers[0] != expected {
		t.Fatalf("hashes: expected %+v, actual %+v", expected, view.ledgers[0])
	}
}

func TestRestartKeepsOnlyTheStitchedContent(t *testing.T) {
	source, other := newChain(t, 3), newOtherChain(t, 3)
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1), {First: 128, Last: 140}, {First: 141, Last: 141}}
	for name, hasMarks := range map[string]bool{"with marks": true, "after an upgrade": false} {
		runSubtest(t, name, func(t *testing.T) {
			s, foreign := startStitchedStore(t, source, ranges...), startStitchedStore(t, other, ranges...)
			s.stop()
			foreign.stop()
			copyFiles(t, foreign, s, foreign.listFiles("segments")...)
			if hasMarks {
				copyFiles(t, foreign, s, filepath.Join(s.options.Directory, "digests"))
			} else {
				require.NoError(t, s.options.FS.Remove(filepath.Join(s.options.Directory, "stitched")))
			}
			s = s.cluster.startStore(s.options)
			s.waitForDiskProblem("4 segment files of another node or chain")
			if hasMarks {
				s.waitForDiskProblem("the checkpoint digests")
				s.sendState(protocol.StoreState{Digests: computeDigests(source)[:2]})
			}
			for _, ledgers := range ranges {
				requireLedger(t, s, source, ledgers.Last)
			}
		})
	}
}

func TestVerificationFindsUnreadDamage(t *testing.T) {
	runInBubble(t, testVerificationFindsUnreadDamage)
}

func testVerificationFindsUnreadDamage(t *testing.T) {
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1)}
	source := newChain(t, 2)
	s := startStitchedStore(t, source, ranges...)
	flipBit(t, s.options.FS, s.listFiles("segments")[0], 100)
	reads := protocol.ReadRequests{Verify: listSegmentIDs(t, source, ranges...)}
	s.send(&protocol.StoreCommand{Requests: protocol.StoreRequests{Reads: reads}})
	for _, result := range s.waitForView("both are verified", func(view *sessionView) bool { return len(view.verified) == 2 }).verified {
		if result.IsIntact != (result.Segment.Range == ranges[1]) {
			t.Errorf("expected only segment %s to be intact, actual %+v", ranges[1], result)
		}
	}
	s.waitForSegments(ranges[1])
}

func TestOnlyTheOwnLogProvesTheOriginOfASegment(t *testing.T) {
	t.Parallel()
	source, uploaded, copied := newChain(t, 3), segmentSize.Range(1), segmentSize.Range(2)
	for name, expected := range map[string][]chain.Range{
		"own log": {copied}, "deleted record": {copied}, "foreign log": {uploaded, copied}, "deleted log": {uploaded, copied},
	} {
		runSubtest(t, name, func(t *testing.T) {
			s, options := startStitchedStore(t, source, segmentSize.Range(0)), newMemoryOptions("store")
			s.uploadRanges(source, uploaded)
			options.NodeID = "other"
			otherCluster := newCluster(t)
			otherCluster.withholdsMarks.Store(true)
			other := otherCluster.startStore(options)
			other.uploadRanges(source, copied)
			other.stop()
			s.stop()
			copyFiles(t, other, s, other.listFiles("segments")...)
			switch name {
			case "foreign log":
				copyFiles(t, other, s, "/store/received")
			case "deleted log":
				require.NoError(t, s.options.FS.Remove("/store/received"))
			case "deleted record": // The stitched segment is then above the stored watermark.
				require.NoError(t, s.options.FS.Remove("/store/record"))
			}
			if actual := s.cluster.startStore(s.options).getView().unknownOrigins; !slices.Equal(actual, expected) {
				t.Fatalf("segments of unknown origin: expected %v, actual %v", expected, actual)
			}
		})
	}
}

func TestStoreAtTheAddressOfAnotherIsCheckedOnce(t *testing.T) {
	runInBubble(t, testStoreAtTheAddressOfAnotherIsCheckedOnce)
}

func testStoreAtTheAddressOfAnotherIsCheckedOnce(t *testing.T) {
	s := startStitchedStore(t, newChain(t, 1), segmentSize.Range(0))
	s.reader.SetStores(append(listStores(s), protocol.StoreInfo{Member: protocol.Member{Name: "lost", Address: s.Address}}))
	if result := s.reader.CheckSegments(t.Context(), segmentSize.Range(0)); len(result.Segments) != 1 || len(result.Problems) != 1 {
		t.Fatalf("expected 1 copy and 1 store that cannot be checked, actual %+v", result)
	}
}

func TestPeerProvesSegmentsThatNoLeaderHasMarked(t *testing.T) {
	runInBubble(t, testPeerProvesSegmentsThatNoLeaderHasMarked)
}

func testPeerProvesSegmentsThatNoLeaderHasMarked(t *testing.T) {
	source, c := newChain(t, 3), newCluster(t)
	c.withholdsMarks.Store(true)
	stores := c.startStores(2)
	stores[0].uploadRanges(source, segmentSize.Range(0))
	stores[0].uploadRanges(newOtherChain(t, 3), segmentSize.Range(1))
	stores[1].uploadRanges(source, segmentSize.Range(2))
	stores[1].stitch(source, segmentSize.Range(2))
	testutil.WaitUntilWithin(t, testTimeout, "ledger 30 is readable", func() bool {
		_, err := stores[1].reader.ReadLedger(t.Context(), 30)
		return err == nil
	})
	requireLedger(t, stores[1], source, 30)
	_, err := stores[1].reader.ReadLedger(t.Context(), 70)
	requireError(t, err, reader.ErrUnavailable)
}
