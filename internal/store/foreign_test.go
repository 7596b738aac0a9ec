package store_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// writeSegmentFile puts a segment into a subdirectory of the stopped store, and returns its name.
func (s *testStore) writeSegmentFile(subdirectory string, source *segmenttest.Chain, ledgers chain.Range) string {
	t, directory := s.cluster.t, filepath.Join(s.options.Directory, subdirectory)
	var file bytes.Buffer
	original := source.OpenSegment(t, ledgers)
	provenance := []chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted, ClonedFrom: "https://node.example"}} // gives it another size than an upload
	require.NoError(t, original.CopyWithProvenance(&file, original.Info().Engine, provenance))
	content := file.Bytes()
	name := fmt.Sprintf("%010d-%010d-%016x-%d.segment", ledgers.First, ledgers.Last, original.Info().Receipt.GetSegmentID().Digest, len(content))
	require.NoError(t, s.options.FS.MkdirAll(directory))
	require.NoError(t, vfs.WriteFile(s.options.FS, filepath.Join(directory, name), content))
	return name
}

// prepareDiskStore is startStitchedStore on the real file system, from which found files are read. It stops the store.
func prepareDiskStore(t *testing.T, source *segmenttest.Chain, ranges ...chain.Range) *testStore {
	options := store.Options{Name: "store", Directory: t.TempDir(), FS: vfs.OS{}}
	c := newCluster(t)
	c.withholdsMarks.Store(true)
	s := c.startStore(options)
	s.uploadRanges(source, ranges...)
	s.stitch(source, ranges...)
	s.stop()
	return s
}

// reportReplicatedUntil repeats that ledger has its one replica, since each command replaces that statement.
func (s *testStore) reportReplicatedUntil(ledger chain.Sequence, description string, condition func() bool) {
	s.cluster.t.Helper()
	testutil.WaitUntilWithin(s.cluster.t, testTimeout, description, func() bool {
		settings := &protocol.Settings{Identity: testIdentity}
		settings.Replicas = 1
		select {
		case s.getView().commands <- &protocol.StoreCommand{State: protocol.StoreState{Settings: settings, Replicated: ledger}}:
		default:
		}
		return condition()
	})
}

func (s *testStore) hasFile(subdirectory, name string) bool {
	_, err := os.Stat(filepath.Join(s.options.Directory, subdirectory, name))
	return err == nil
}

func TestFilesOfAnotherChainAreNeverDeleted(t *testing.T) {
	runInBubble(t, testFilesOfAnotherChainAreNeverDeleted)
}

func testFilesOfAnotherChainAreNeverDeleted(t *testing.T) {
	source, other, short := newChain(t, 2), newOtherChain(t, 2), chain.Range{First: 64, Last: 80}
	s := prepareDiskStore(t, source, segmentSize.Range(0), segmentSize.Range(1))
	foundName, shortName := s.writeSegmentFile("found/segments", other, segmentSize.Range(0)), s.writeSegmentFile("segments", other, short)
	s.writeSegmentFile("found/segments", source, chain.Range{First: 64, Last: 70})
	s = s.cluster.startStore(s.options)
	s.apply(newDeleteCommand(t, other, short))
	s.reportReplicatedUntil(127, "found/ is empty", func() bool { return !s.hasFile("segments", shortName) && len(s.listFiles("found/segments")) == 0 })
	if !s.hasFile("foreign", foundName) || !s.hasFile("foreign", shortName) || len(s.listFiles("foreign")) != 2 {
		t.Fatalf("expected exactly %s and %s in foreign/", foundName, shortName)
	}
}

func TestFoundFileOutlastsADamagedReplacement(t *testing.T) {
	runInBubble(t, testFoundFileOutlastsADamagedReplacement)
}

func testFoundFileOutlastsADamagedReplacement(t *testing.T) {
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	s := prepareDiskStore(t, source, ledgers)
	name := s.writeSegmentFile("found/segments", source, ledgers)
	s = s.cluster.startStore(s.options)
	flipBit(t, s.options.FS, s.listFiles("segments")[0], 100)
	s.reportReplicatedUntil(63, "one copy is removed", func() bool { return len(s.listFiles("segments")) == 0 || !s.hasFile("found/segments", name) })
	if !s.hasFile("found/segments", name) {
		t.Fatal("the only intact copy is deleted")
	}
	s.uploadRanges(source, ledgers)
	s.stitch(source, ledgers)
	s.reportReplicatedUntil(63, "the found file is deleted", func() bool { return !s.hasFile("found/segments", name) })
}

func TestFileOfAnotherEngineIsNoCopy(t *testing.T) {
	runInBubble(t, testFileOfAnotherEngineIsNoCopy)
}

func testFileOfAnotherEngineIsNoCopy(t *testing.T) {
	source, other := newChain(t, 2), newChain(t, 2)
	other.Engine = "other"
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1)}
	s := startStitchedStore(t, source, ranges...)
	s.stop()
	ownPaths := s.listFiles("segments")
	require.NoError(t, s.options.FS.Remove(ownPaths[1])) // Its mark stays.
	for _, ledgers := range ranges {
		s.writeSegmentFile("segments", other, ledgers)
	}
	s = s.cluster.startStore(s.options)
	s.reader.CheckSegments(t.Context(), ranges[1])
	if actual := s.listFiles("segments"); !slices.Contains(actual, ownPaths[0]) {
		t.Fatalf("segment files: expected %s, actual %v", ownPaths[0], actual)
	}
	s.waitForDiskProblem("2 segment files of another node or chain")
	s.waitForSegments(ranges[0])
}
