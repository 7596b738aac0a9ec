package index

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

// setRulesVersion rewrites the trailer of the run at path.
func setRulesVersion(t *testing.T, fileSystem vfs.FS, path string, version uint32) {
	content, err := vfs.ReadFile(fileSystem, path)
	requireNoError(t, err)
	offset := len(content) - trailerBytes
	byteOrder.PutUint32(content[offset+4:], version)
	byteOrder.PutUint32(content[len(content)-checksumBytes:], computeChecksum(content[offset:len(content)-checksumBytes], int64(offset), 0))
	requireNoError(t, vfs.WriteFile(fileSystem, path, content))
}

func TestOutdatedRunServesOnlyStableKeysUntilItIsRebuilt(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount*mergeFanIn)
	x := openTestIndex(t, fileSystem, nil)
	addSegments(t, x, segments)
	path := x.runs[0].path
	requireNoError(t, x.Close())
	setRulesVersion(t, fileSystem, path, 1)

	isLoadAllowed := make(chan struct{})
	opened, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler),
		LoadRun: func(id SegmentID) ([]byte, error) {
			<-isLoadAllowed
			return buildTestRun(id), nil
		},
		ReportDamage: func(err error) { t.Errorf("an outdated run was reported as damage: %v", err) },
	}, segments)
	requireNoError(t, err)
	defer opened.Close()
	snapshot := opened.Acquire()
	keys := listTestKeys(7)
	transactionHits, transactionError := collectSearch(snapshot, keys[0], allLedgers, Ascending)
	accountHits, accountError := collectSearch(snapshot, keys[1], allLedgers, Ascending)
	requireNoError(t, errors.Join(transactionError, accountError, opened.Scrub(t.Context(), io.Discard)))
	if outdated := snapshot.GetCoverage()[PartOutdated].Ranges; !slices.Equal(transactionHits, []chain.Sequence{7}) || len(accountHits) != 0 ||
		len(listCurrentRanges(snapshot)) != 0 || len(outdated) != 1 || opened.CountPendingSegments() != len(segments) {
		t.Errorf("expected only the transaction and outdated coverage, actual hits %v and %v, outdated ranges %v", transactionHits, accountHits, outdated)
	}
	snapshot.Release()

	close(isLoadAllowed)
	opened.waitUntilIdle()
	checkIndex(t, &testIndex{Index: opened}, segments)
	requireNoError(t, opened.Close())
	if _, err := fileSystem.Open(path); err == nil {
		t.Errorf("%s remains after its replacement", path)
	}
}

func TestFailedReadKeepsTheFileUntilItIsReplaced(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount)
	x := openTestIndex(t, fileSystem, nil)
	addSegments(t, x, segments)
	original := x.runs[0]
	failReads := func() {
		t.Helper()
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "read" && strings.HasPrefix(path, original.path) {
				return syscall.EIO
			}
			return nil
		})
		if err := x.Scrub(t.Context(), io.Discard); !errors.Is(err, syscall.EIO) {
			t.Fatalf("expected EIO, actual %v", err)
		}
	}
	failReads()
	failReads()
	requireNoError(t, openTestIndex(t, fileSystem, segments[:1]).Close())
	fileSystem.SetFault(nil)
	requireNoError(t, x.Scrub(t.Context(), io.Discard))
	checkIndex(t, x, segments)
	if x.loadCount.Load() != 0 || x.damageCount.Load() != 0 {
		t.Fatalf("a failed read caused %d loads and %d reports of damage", x.loadCount.Load(), x.damageCount.Load())
	}

	original.failingSince = time.Now().Add(-2 * unreadableTimeout)
	failReads()
	x.waitUntilIdle()
	checkIndex(t, x, segments)
	requireNoError(t, x.Close())
}

func TestSegmentAtTheTipChangesOnlyTheRecentCoverage(t *testing.T) {
	var segments []SegmentID
	for first := chain.Sequence(1); first < 10*recentLedgerCount; first += 4096 {
		segments = append(segments, SegmentID{Range: chain.Range{First: first, Last: first}})
	}
	x := openTestIndex(t, memfs.New(), segments)
	defer x.Close()
	before := x.Acquire()
	defer before.Release()
	tip := segments[len(segments)-1].Range.Last + 1
	segments = append(segments, SegmentID{Range: chain.Range{First: tip, Last: tip}})
	addSegments(t, x, segments[len(segments)-1:])
	after := x.Acquire()
	defer after.Release()
	checkSnapshot(t, after, segments, allLedgers)
	if actual := after.GetCoverage(); actual[PartHistory] != before.GetCoverage()[PartHistory] || len(actual[PartRecent].Ranges) > 8 {
		t.Errorf("expected the same history and at most 8 recent ranges, actual %d recent ranges", len(actual[PartRecent].Ranges))
	}
}
