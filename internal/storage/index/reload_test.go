package index

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
)

// openBlockedIndex returns an index whose calls of LoadRun wait until unblock is closed.
func openBlockedIndex(t *testing.T, fileSystem *memfs.FS, segments []SegmentID) (x *Index, unblock chan struct{}) {
	unblock = make(chan struct{})
	x, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler),
		LoadRun: func(id SegmentID) ([]byte, error) {
			<-unblock
			return buildForkRun(id), nil
		},
	}, segments)
	require.NoError(t, err)
	return x, unblock
}

// writeRules3File writes one file for segments, whose entries are those of buildRun.
func writeRules3File(t *testing.T, fileSystem *memfs.FS, segments []SegmentID, buildRun func(SegmentID) []byte) {
	x := openTestIndex(t, fileSystem, nil)
	for _, id := range segments {
		require.NoError(t, x.Add(id, buildRun(id)))
	}
	x.waitUntilIdle()
	path := x.runs[0].path
	require.NoError(t, x.Close())
	setRulesVersion(t, fileSystem, path, 3)
}

func TestOpenDoesNotWaitForRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // An Open that waits is a deadlock.
		segments := listTestSegments(3)
		x, unblock := openBlockedIndex(t, memfs.New(), segments)
		defer x.Close()
		snapshot := x.Acquire()
		defer snapshot.Release()
		require.Equal(t, []chain.Range{{First: 1, Last: 6}}, snapshot.GetCoverage()[PartUnindexed].Ranges)
		require.Empty(t, listCurrentRanges(snapshot))
		close(unblock)
		x.waitUntilIdle()
		checkAllSearches(t, x, segments)
		require.Empty(t, x.coverage.getCoverage()[PartUnindexed].Ranges)
	})
}

func TestSegmentsWithoutARunAreIndexedFirst(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount+2)
	writeRules3File(t, fileSystem, segments[1:flushRunCount+1], buildForkRun)
	x, unblock := openBlockedIndex(t, fileSystem, segments)
	defer x.Close()
	pending := x.listPendingSegments()
	close(unblock)
	require.Len(t, pending, len(segments))
	require.Equal(t, []SegmentID{segments[flushRunCount+1], segments[0]}, pending[:2])
}

// Key rules 3 merged the entries of a removed segment into the file of its replacement.
func TestFileOfRules3HidesNoMemberAndIsRebuilt(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount)
	writeRules3File(t, fileSystem, segments, func(id SegmentID) []byte {
		falseRemoval := Entry{Key: testList.GetKey(uint64(id.Range.First)), Ledger: id.Range.Last, Flags: flagRemoved}
		return encodeRun(slices.Concat(listOwnEntries(id.Range.First), listOwnEntries(id.Range.Last), []Entry{falseRemoval}))
	})
	x, unblock := openBlockedIndex(t, fileSystem, segments)
	defer x.Close()
	snapshot := x.Acquire()
	defer snapshot.Release()
	close(unblock)
	page, err := snapshot.SearchMembers(testList, 0, allLedgers, 1000)
	require.NoError(t, err)
	require.Len(t, page.ListCandidates(testList), 2*len(segments))
	require.Equal(t, []chain.Range{{First: 1, Last: 2 * flushRunCount}}, snapshot.GetCoverage()[PartRules3].Ranges)
	require.Less(t, PartRules3, CountValidParts(testList.GetKey(1).GetMinRulesVersion()), "rules 3 must answer for lists")
	x.waitUntilIdle()
	checkAllSearches(t, x, segments)
}
