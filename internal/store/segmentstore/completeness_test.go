package segmentstore

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func isAlwaysAwaited(chain.Sequence) bool { return true }

func isNeverAwaited(chain.Sequence) bool { return false }

// getHeldID returns the ID of the segment of ledgers, or one that the store does not hold.
func (s *Store) getHeldID(ledgers chain.Range) chain.SegmentID {
	if held := s.table.findExact(ledgers); held != nil {
		return held.id
	}
	return chain.SegmentID{Range: ledgers}
}

// openStitchedStore opens a store whose record has stitched ledgers 1 to 63.
func openStitchedStore(t *testing.T, fileSystem *memfs.FS) *Store {
	s, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, Identity: testChainIdentity, Committed: 63, ReportProblem: func(protocol.Problem) {},
	})
	require.NoError(t, err)
	return s
}

// storeStitchedSegment returns a store with ledgers 1 to 63, and the paths of their objects.
func storeStitchedSegment(t *testing.T, fileSystem *memfs.FS, bucketBytes int) (s *Store, objectPaths []string) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: bucketBytes})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	s = openStitchedStore(t, fileSystem)
	for id, object := range objects {
		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(len(object)), bytes.NewReader(object)))
	}
	require.NoError(t, s.Put(bytes.NewReader(file), 0))
	s.MarkStitched(s.ListUnmarked())
	require.NoError(t, s.FlushMarks())
	return s, s.Objects.ListPaths()
}

func countReportedSegments(t *testing.T, s *Store) (count int) {
	subscription := s.Subscribe(func() {})
	defer subscription.Close()
	for batch, err := range subscription.ReadInventory(64) {
		require.NoError(t, err)
		count += len(batch.Held) + len(batch.Changes)
	}
	return count
}

func TestSegmentIsAReplicaOnlyWithItsObjects(t *testing.T) {
	for name, test := range map[string]struct {
		damage        func(fileSystem *memfs.FS, path string) error
		expectedCount int
	}{
		"intact":  {func(*memfs.FS, string) error { return nil }, 1},
		"deleted": {(*memfs.FS).Remove, 0},
		"emptied": {func(fileSystem *memfs.FS, path string) error {
			file, err := fileSystem.Create(path)
			return errors.Join(err, file.Close())
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			s, paths := storeStitchedSegment(t, fileSystem, 33<<20)
			require.NoError(t, errors.Join(s.Close(), test.damage(fileSystem, paths[0])))
			s = openStitchedStore(t, fileSystem)
			defer s.Close()
			require.Equal(t, test.expectedCount, countReportedSegments(t, s))
		})
	}
}

func TestObjectThatIsDeletedWhileTheStoreRunsIsFoundWithoutARead(t *testing.T) {
	fileSystem := memfs.New()
	s, paths := storeStitchedSegment(t, fileSystem, 33<<20)
	defer s.Close()
	s.ReconcileDirectory(t.Context(), isAlwaysAwaited)
	require.Equal(t, 1, countReportedSegments(t, s))
	require.NoError(t, fileSystem.Remove(paths[0]))
	s.ReconcileDirectory(t.Context(), isAlwaysAwaited)
	require.Zero(t, countReportedSegments(t, s))
}

func TestInventoryRereadsASegmentWithoutObjectsOnlyIfTheLogLacksIt(t *testing.T) {
	fileSystem := memfs.New()
	s, _ := storeStitchedSegment(t, fileSystem, 2000)
	require.NoError(t, errors.Join(s.Close(), fileSystem.Remove(filepath.Join(testDirectory, statefile.ObjectlessFileName))))
	for _, expectedOpenCount := range []int32{1, 0} {
		s = openStitchedStore(t, fileSystem)
		testutil.WaitUntil(t, "the index has the segment", func() bool { return s.CountUnindexed() == 0 })
		var openCount atomic.Int32
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "open" && strings.HasSuffix(path, segmentSuffix) {
				openCount.Add(1)
			}
			return nil
		})
		require.Equal(t, 1, countReportedSegments(t, s))
		require.Equal(t, expectedOpenCount, openCount.Load())
		require.NoError(t, errors.Join(s.FlushMarks(), s.Close()))
	}
}

func TestObjectsStayWhileTheForeignDirectoryCannotBeListed(t *testing.T) {
	fileSystem := memfs.New()
	s, paths := storeStitchedSegment(t, fileSystem, 33<<20)
	defer s.Close()
	s.orphanTimeout = -1
	s.RemoveForeign(s.table.listEntries()[0].id)
	fileSystem.SetFault(func(operation, path string) error {
		if operation == "list" && filepath.Base(path) == foreignDirectoryName {
			return syscall.EACCES
		}
		return nil
	})
	for range 3 {
		s.ReconcileDirectory(t.Context(), isNeverAwaited)
	}
	require.ElementsMatch(t, paths, s.Objects.ListPaths())
}

func TestRemovalsAndVerificationsOfOtherContentChangeNothing(t *testing.T) {
	s, _ := storeStitchedSegment(t, memfs.New(), 2000)
	defer s.Close()
	other := s.table.listEntries()[0].id
	other.Digest++
	s.Delete(other)
	s.SetAside(other)
	s.RemoveForeign(other)
	require.True(t, s.Holds(other.Range))
	require.ErrorIs(t, s.VerifySegment(t.Context(), other), ErrNotHeld)
}

// An ID is the XOR of parts of the checkpoint digests, so a forger can choose it.
func TestMarkOfASegmentDoesNotProveAnotherWithItsID(t *testing.T) {
	s, _ := storeStitchedSegment(t, memfs.New(), 2000)
	defer s.Close()
	digests, err := statefile.OpenDigestLog(s.options.FS, testDirectory)
	require.NoError(t, err)
	s.options.Digests = digests
	stored, err := s.files.readReceipt(s.table.listEntries()[0])
	require.NoError(t, err)
	forged := *stored
	forged.CheckpointDigests = []chain.Hash{stored.CheckpointDigests[0]}
	forged.CheckpointDigests[0][31]++
	require.Len(t, s.SelectStitched([]*chain.Receipt{stored}, chain.Watermark{}), 1)
	require.Empty(t, s.SelectStitched([]*chain.Receipt{&forged}, chain.Watermark{}))
}
