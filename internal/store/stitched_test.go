package store_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
	command := &protocol.StoreCommand{
		Digests: computeDigests(source)[:(last + 1).CheckpointIndex()], Reported: last,
		Publish: &protocol.Record{NodeID: s.cluster.nodeID, Epoch: 1, Watermark: chain.Watermark{Ledger: last, ContentDigest: source.ComputeContentDigest(last)}},
	}
	for _, ledgers := range ranges {
		command.Stitched = append(command.Stitched, source.OpenSegment(t, ledgers).Info().Receipt.GetSegmentID())
	}
	s.cluster.watermark.Store(uint32(last))
	s.publish(command)
	testutil.WaitUntilWithin(t, testTimeout, "the watermark is reported", func() bool { return s.reader.GetReportedLedger() == last })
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
		requireNoError(t, err)
		requireNoError(t, vfs.WriteFile(target.options.FS, path, content))
	}
}

func TestClientsReadNoUnmarkedSegment(t *testing.T) {
	t.Parallel()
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
	requireNoError(t, err)
	s.send(&protocol.StoreCommand{ReadLedgers: []protocol.LedgerQuery{query}})
	view := s.waitForView("it answers the leader's query", func(view *sessionView) bool { return len(view.ledgers) > 0 })
	if expected := (protocol.LedgerHashes{Query: query, HeaderHash: other.GetLedger(80).Hash, RunningDigest: summary.RunningDigest}); view.ledgers[0] != expected {
		t.Fatalf("hashes: expected %+v, actual %+v", expected, view.ledgers[0])
	}
}

func TestRestartKeepsOnlyTheStitchedContent(t *testing.T) {
	source, other := newChain(t, 3), newOtherChain(t, 3)
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1), {First: 128, Last: 140}, {First: 141, Last: 141}}
	for name, hasMarks := range map[string]bool{"with marks": true, "after an upgrade": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, foreign := startStitchedStore(t, source, ranges...), startStitchedStore(t, other, ranges...)
			s.stop()
			foreign.stop()
			copyFiles(t, foreign, s, foreign.listFiles("segments")...)
			if hasMarks {
				copyFiles(t, foreign, s, filepath.Join(s.options.Directory, "digests"))
			} else {
				requireNoError(t, s.options.FS.Remove(filepath.Join(s.options.Directory, "stitched")))
			}
			s = s.cluster.startStore(s.options)
			s.waitForDiskProblem("4 segment files of another node or chain")
			if hasMarks {
				s.waitForDiskProblem("the checkpoint digests")
				s.send(&protocol.StoreCommand{Digests: computeDigests(source)[:2]})
			}
			for _, ledgers := range ranges {
				requireLedger(t, s, source, ledgers.Last)
			}
		})
	}
}

func TestVerificationFindsUnreadDamage(t *testing.T) {
	t.Parallel()
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1)}
	s := startStitchedStore(t, newChain(t, 2), ranges...)
	flipBit(t, s.options.FS, s.listFiles("segments")[0], 100)
	s.send(&protocol.StoreCommand{Verify: ranges})
	for _, result := range s.waitForView("both are verified", func(view *sessionView) bool { return len(view.verified) == 2 }).verified {
		if result.IsIntact != (result.Range == ranges[1]) {
			t.Errorf("expected only segment %s to be intact, actual %+v", ranges[1], result)
		}
	}
	s.waitForSegments(ranges[1])
}

func TestInventoryTellsCopiedFilesFromUploads(t *testing.T) {
	t.Parallel()
	source, uploaded, copied := newChain(t, 3), segmentSize.Range(1), segmentSize.Range(2)
	s, other := startStitchedStore(t, source, segmentSize.Range(0)), startStitchedStore(t, source, copied)
	s.uploadRanges(source, uploaded)
	for _, isUpgrade := range []bool{false, true} {
		s.stop()
		copyFiles(t, other, s, other.listFiles("segments")...)
		if isUpgrade {
			requireNoError(t, s.options.FS.Remove(filepath.Join(s.options.Directory, "received")))
		}
		s = s.cluster.startStore(s.options)
		if unknown := s.getView().unknownOrigins; isUpgrade && len(unknown) > 0 || !isUpgrade && !slices.Equal(unknown, []chain.Range{copied}) {
			t.Fatalf("upgrade is %v, and the segments of unknown origin are %v", isUpgrade, unknown)
		}
	}
}

func TestPeerProvesSegmentsThatNoLeaderHasMarked(t *testing.T) {
	t.Parallel()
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
