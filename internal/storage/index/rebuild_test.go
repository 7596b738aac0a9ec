package index

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

// setRulesVersion rewrites the trailer of the run at path.
func setRulesVersion(t *testing.T, fileSystem vfs.FS, path string, version uint32) {
	content, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	offset := len(content) - trailerBytes
	byteOrder.PutUint32(content[offset+4:], version)
	byteOrder.PutUint32(content[len(content)-checksumBytes:], computeChecksum(content[offset:len(content)-checksumBytes], int64(offset), 0))
	require.NoError(t, vfs.WriteFile(fileSystem, path, content))
}

func TestOutdatedRunServesTheKeysOfItsRulesUntilItIsRebuilt(t *testing.T) {
	for version, part := range map[uint32]int{1: PartRules1, 2: PartRules2} {
		checkOutdatedRun(t, version, part)
	}
}

func TestKeysThatLaterRulesAddNeedThoseRules(t *testing.T) {
	account := getTestHash(0)
	require.EqualValues(t, 3, NewAccountTopicKey(account).GetMinRulesVersion(), "topics with a muxed address")
	require.EqualValues(t, 4, NewContractAccountKey(account).GetMinRulesVersion(), "footprints")
	for role, expected := range map[Role]uint32{RoleTransaction: 4, RoleOperation: 4, RolePayment: 3} {
		for _, includesFailed := range []bool{false, true} {
			require.Equal(t, expected, NewParticipantKey(account, role, includesFailed).GetMinRulesVersion(), "role %d", role)
		}
	}
}

// checkOutdatedRun uses a file that the last release wrote. Versions 1 and 2 have one layout.
func checkOutdatedRun(t *testing.T, version uint32, part int) {
	fileSystem, segments, path := memfs.New(), listTestSegments(flushRunCount*mergeFanIn), testDirectory+"/0000000000000001.run"
	content, err := os.ReadFile("testdata/rules-2.run")
	require.NoError(t, errors.Join(err, fileSystem.MkdirAll(testDirectory), vfs.WriteFile(fileSystem, path, content)))
	setRulesVersion(t, fileSystem, path, version)

	isLoadAllowed := make(chan struct{})
	opened, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler),
		LoadRun: func(id SegmentID) ([]byte, error) {
			<-isLoadAllowed
			return buildTestRun(id), nil
		},
		ReportDamage: func(err error) { t.Errorf("an outdated run was reported as damage: %v", err) },
	}, segments)
	require.NoError(t, err)
	defer opened.Close()
	snapshot := opened.Acquire()
	keys := append(listTestKeys(7), NewParticipantKey(getTestHash(0), RolePayment, true))
	for i, minVersion := range []uint32{1, 2, 2, 1, 3} {
		hits, err := collectSearch(snapshot, keys[i], chain.Range{First: 7, Last: 7}, Ascending)
		isCovered := part < CountValidParts(keys[i].GetMinRulesVersion())
		if expected := version >= minVersion; err != nil || (len(hits) == 1) != expected || isCovered != expected {
			t.Errorf("rules %d, key %d: expected an answer: %t; actual hits %v, coverage %t, error %v", version, i, expected, hits, isCovered, err)
		}
	}
	require.NoError(t, opened.Scrub(t.Context(), io.Discard))
	outdated := snapshot.GetCoverage()[part].Ranges
	if len(listCurrentRanges(snapshot)) != 0 || len(outdated) != 1 || opened.CountPendingSegments() != len(segments) {
		t.Errorf("rules %d: expected only outdated coverage, actual outdated ranges %v", version, outdated)
	}
	snapshot.Release()

	close(isLoadAllowed)
	opened.waitUntilIdle()
	checkIndex(t, &testIndex{Index: opened}, segments)
	require.NoError(t, opened.Close())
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
	require.NoError(t, openTestIndex(t, fileSystem, segments[:1]).Close())
	fileSystem.SetFault(nil)
	require.NoError(t, x.Scrub(t.Context(), io.Discard))
	checkIndex(t, x, segments)
	if x.loadCount.Load() != 0 || x.damageCount.Load() != 0 {
		t.Fatalf("a failed read caused %d loads and %d reports of damage", x.loadCount.Load(), x.damageCount.Load())
	}

	original.failingSince = time.Now().Add(-2 * unreadableTimeout)
	failReads()
	x.waitUntilIdle()
	checkIndex(t, x, segments)
	require.NoError(t, x.Close())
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
