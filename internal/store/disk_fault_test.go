package store_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// startScrubbedStore returns the only store of a node that has stitched two segments of source.
func startScrubbedStore(t *testing.T, source *segmenttest.Chain) (*testStore, *memfs.FS) {
	options := newMemoryOptions("store")
	options.ScrubInterval = 10 * time.Millisecond
	s := newCluster(t).startStore(options)
	s.uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
	s.sendState(protocol.StoreState{Digests: computeDigests(source)})
	s.waitForView("it has the digests", func(view *sessionView) bool { return view.lastReport.DigestCount > 0 })
	s.cluster.watermark.Store(127)
	return s, options.FS.(*memfs.FS)
}

func TestReadErrorsRemoveNothing(t *testing.T) {
	runInBubble(t, testReadErrorsRemoveNothing)
}

func testReadErrorsRemoveNothing(t *testing.T) {
	source := newChain(t, 2)
	s, fileSystem := startScrubbedStore(t, source)
	expected := s.listFiles("segments")
	fileSystem.SetFault(func(operation, _ string) error {
		if operation == "read" {
			return syscall.EIO
		}
		return nil
	})
	_, err := s.reader.ReadLedger(t.Context(), 5)
	requireError(t, err, reader.ErrUnavailable)
	_, err = s.reader.FindTransaction(t.Context(), findFirstTransaction(t, source, 64).Hash)
	requireError(t, err, reader.ErrUnavailable)
	if result := s.reader.CheckSegments(t.Context(), source.GetRange()); len(result.Segments) != 0 || len(result.Problems) != 1 {
		t.Errorf("expected one problem and no verdict, actual %+v", result)
	}
	s.waitForDiskProblem("input/output error")
	fileSystem.SetFault(nil)
	if actual := s.listFiles("segments"); !slices.Equal(actual, expected) {
		t.Fatalf("segment files: expected %v, actual %v", expected, actual)
	}
	requireAllReads(t, s, source)
}

func TestDamagedCopyIsKeptUntilItIsReplacedOrReadsCorrectly(t *testing.T) {
	runInBubble(t, testDamagedCopyIsKeptUntilItIsReplacedOrReadsCorrectly)
}

func testDamagedCopyIsKeptUntilItIsReplacedOrReadsCorrectly(t *testing.T) {
	source := newChain(t, 2)
	for name, repair := range map[string]func(s *testStore, path string){
		"replaced":        func(s *testStore, _ string) { s.uploadRanges(source, segmentSize.Range(0)) },
		"reads correctly": func(s *testStore, path string) { flipBit(t, s.options.FS, path, 100) },
	} {
		s, fileSystem := startScrubbedStore(t, source)
		flipBit(t, fileSystem, s.listFiles("segments")[0], 100)
		s.waitForDiskProblem("segment 1..63 is damaged")
		s.stop()
		s = s.cluster.startStore(s.options)
		s.waitForSegments(segmentSize.Range(1))
		paths := s.listFiles("quarantine")
		if len(paths) != 1 {
			t.Fatalf("%s: expected one quarantined file, actual %v", name, paths)
		}
		repair(s, paths[0])
		s.waitForSegments(segmentSize.Range(0), segmentSize.Range(1))
		testutil.WaitUntil(t, "the quarantine is empty", func() bool { return len(s.listFiles("quarantine")) == 0 })
		requireAllReads(t, s, source)
	}
}

func TestSegmentFileThatReturnsIsServedAgain(t *testing.T) {
	runInBubble(t, testSegmentFileThatReturnsIsServedAgain)
}

func testSegmentFileThatReturnsIsServedAgain(t *testing.T) {
	source := newChain(t, 2)
	s, fileSystem := startScrubbedStore(t, source)
	path := s.listFiles("segments")[0]
	require.NoError(t, fileSystem.Rename(path, "/absent"))
	s.waitForSegments(segmentSize.Range(1))
	require.NoError(t, fileSystem.Rename("/absent", path))
	s.waitForSegments(segmentSize.Range(0), segmentSize.Range(1))
	requireAllReads(t, s, source)
}

func TestBlockedSyncFailsUploadsAndNamesTheDisk(t *testing.T) {
	runInBubble(t, testBlockedSyncFailsUploadsAndNamesTheDisk)
}

func testBlockedSyncFailsUploadsAndNamesTheDisk(t *testing.T) {
	source := newChain(t, 3)
	s, fileSystem := startScrubbedStore(t, source)
	s.applyState(protocol.StoreState{Stores: listStores(s, s.cluster.startStore(newMemoryOptions("peer")))})
	isResumed := make(chan struct{})
	fileSystem.SetFault(func(operation, _ string) error {
		if operation == "sync" {
			<-isResumed
		}
		return nil
	})
	s.cluster.commitWatermark(newWatermark(source, 127))
	content := source.WriteSegment(t, segmentSize.Range(2))
	if err := s.upload(content); err == nil || !strings.Contains(err.Error(), vfs.ErrBlocked.Error()) {
		t.Fatalf("expected a blocked disk, actual %v", err)
	}
	s.waitForDiskProblem("the disk of /store does not respond")
	if view := s.getView(); !view.lastReport.Disk.RefusesUploads() || !view.lastReport.Disk.HasBlockedWrite || s.hasSavedRecord() {
		t.Errorf("expected an unwritable store without an acknowledgement, actual %+v", view.lastReport)
	}
	if s.getView().lastReport.Disk.IsFull {
		t.Error("Disk.IsFull: expected false while HasBlockedWrite is true, since status shows it as a full disk")
	}
	requireLedger(t, s, source, 100)

	close(isResumed)
	s.waitForView("it has recovered", func(view *sessionView) bool {
		return !view.lastReport.Disk.RefusesUploads() && len(view.lastReport.Problems) == 0 && s.hasSavedRecord()
	})
	require.NoError(t, s.upload(content))
}

func TestDamagedCopyIsDeletedOnceOtherStoresHaveAllReplicas(t *testing.T) {
	runInBubble(t, testDamagedCopyIsDeletedOnceOtherStoresHaveAllReplicas)
}

func testDamagedCopyIsDeletedOnceOtherStoresHaveAllReplicas(t *testing.T) {
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	_, stores := startReplicatedCluster(t, source)
	flipBit(t, stores[0].options.FS, stores[0].listFiles("segments")[0], 100)
	requireLedger(t, stores[0], source, 1)
	time.Sleep(1500 * time.Millisecond) // longer than the interval of the rechecks
	if paths := stores[0].listFiles("quarantine"); len(paths) != 1 {
		t.Fatalf("with one of two replicas: expected a quarantined file, actual %v", paths)
	}
	stores[2].uploadRanges(source, ledgers)
	testutil.WaitUntil(t, "the quarantine is empty", func() bool { return len(stores[0].listFiles("quarantine")) == 0 })
}
