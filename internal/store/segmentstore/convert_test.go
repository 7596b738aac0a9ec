package segmentstore

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

const testDirectory = "/store-0"

// runOnEarlierFormats runs test as a subtest for the stored node of each earlier format.
func runOnEarlierFormats(t *testing.T, test func(t *testing.T, fixture string)) {
	for _, fixture := range []string{"node-format-1.zip", "node-format-2.zip"} {
		t.Run(fixture, func(t *testing.T) { test(t, fixture) })
	}
}

// loadStoredNode returns the store directory of a node that a release wrote.
func loadStoredNode(t *testing.T, fixture string) (*memfs.FS, protocol.Identity) {
	node, err := zip.OpenReader(filepath.Join(testutil.GetModuleDirectory(), "cmd/ledgersync/testdata", fixture))
	require.NoError(t, err)
	defer node.Close()
	fileSystem := memfs.New()
	require.NoError(t, fs.WalkDir(node, path.Base(testDirectory), func(name string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return errors.Join(err, fileSystem.MkdirAll("/"+name))
		}
		content, err := fs.ReadFile(node, name)
		return errors.Join(err, vfs.WriteFile(fileSystem, "/"+name, content))
	}))
	var identity protocol.Identity
	content, err := vfs.ReadFile(fileSystem, path.Join(testDirectory, "identity.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &identity)))
	return fileSystem, identity
}

func openTestStore(t *testing.T, fileSystem vfs.FS, identity protocol.Identity) *Store {
	s, err := Open(Options{FS: fileSystem, Directory: testDirectory, Identity: identity, ReportProblem: func(protocol.Problem) {}})
	require.NoError(t, err)
	return s
}

// checkStore returns the receipts of s after a check of every hash, and how many segments have an earlier format version.
func checkStore(t *testing.T, s *Store) (receipts []*chain.Receipt, oldCount int) {
	t.Helper()
	checks, err := s.CheckSegments(t.Context(), chain.Range{First: 1, Last: 1 << 20})
	require.NoError(t, err)
	for _, check := range checks {
		if check.Receipt == nil {
			t.Fatal(check.Damage)
		}
		receipts = append(receipts, check.Receipt)
		require.NoError(t, s.Read(check.Range.First, func(reader *segment.Reader) error {
			oldCount += min(segment.FormatVersion-reader.Info().FormatVersion, 1)
			return nil
		}))
	}
	return receipts, oldCount
}

func TestConversionSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	runOnEarlierFormats(t, testConversionSurvivesAPowerLossAtEveryWrite)
}

func testConversionSurvivesAPowerLossAtEveryWrite(t *testing.T, fixture string) {
	original, identity := loadStoredNode(t, fixture)
	s := openTestStore(t, original, identity)
	expected, oldCount := checkStore(t, s)
	_, oldBytes := s.GetUsage()
	if require.NoError(t, s.Close()); oldCount != 3 {
		t.Fatalf("expected 3 segments of an earlier format version, actual %d", oldCount)
	}
	for writeCount, hasLostPower := 0, true; hasLostPower; writeCount++ {
		fileSystem, _ := loadStoredNode(t, fixture)
		s := openTestStore(t, fileSystem, identity)
		fileSystem.CutPowerAfter(writeCount)
		NewConverter(s).ConvertSegments(t.Context())
		require.NoError(t, s.Close())
		hasLostPower = fileSystem.HasLostPower()

		fileSystem = fileSystem.Reboot(rand.New(rand.NewPCG(uint64(writeCount), 0)))
		s = openTestStore(t, fileSystem, identity)
		before, _ := checkStore(t, s)
		NewConverter(s).ConvertSegments(t.Context())
		after, oldCount := checkStore(t, s)
		names, err := fileSystem.List(s.files.directory)
		_, storedBytes := s.GetUsage()
		if require.NoError(t, errors.Join(err, s.Close())); !slices.EqualFunc(before, expected, (*chain.Receipt).Equal) ||
			!slices.EqualFunc(after, expected, (*chain.Receipt).Equal) || oldCount != 0 || len(names) != len(expected) || storedBytes >= oldBytes {
			t.Fatalf("power loss after %d writes: %d and %d receipts, %d unconverted, files %v, %d of %d bytes", writeCount, len(before), len(after), oldCount, names, storedBytes, oldBytes)
		}
	}
}

func TestConversionNeedsSpaceForOneSegment(t *testing.T) {
	runOnEarlierFormats(t, testConversionNeedsSpaceForOneSegment)
}

func testConversionNeedsSpaceForOneSegment(t *testing.T, fixture string) {
	fileSystem, identity := loadStoredNode(t, fixture)
	s := openTestStore(t, fileSystem, identity)
	defer s.Close()
	// The rebuild of the earlier index runs in the background, and competes for the space.
	testutil.WaitUntil(t, "the index has every segment", func() bool { return s.CountUnindexed() == 0 })
	freeBytes, err := fileSystem.GetFreeBytes(testDirectory)
	require.NoError(t, err)
	usedBytes := 1<<40 - int64(freeBytes)
	fileSystem.SetCapacity(usedBytes + localdisk.ReservedBytes)
	converter := NewConverter(s)
	if count := converter.ConvertSegments(t.Context()); count != 0 || converter.CountUnconverted() != 3 || s.Disk.GetSpace().FullError != nil {
		t.Fatalf("expected no conversion and no full disk, actual %d converted, %d left and %v",
			count, converter.CountUnconverted(), s.Disk.GetSpace().FullError)
	}
	largest := slices.MaxFunc(s.ListSegments(), func(a, b SegmentFile) int { return int(a.SizeBytes - b.SizeBytes) })
	fileSystem.SetCapacity(usedBytes + int64(s.Disk.ComputeRequiredBytes(largest.SizeBytes)))
	if count := converter.ConvertSegments(t.Context()); count != 3 || converter.CountUnconverted() != 0 {
		t.Fatalf("expected 3 conversions in one pass, actual %d with %d left", count, converter.CountUnconverted())
	}
}

func TestConversionSurvivesAFullDiskFromEveryOperationOn(t *testing.T) {
	for failedIndex, hasFailed := int64(0), true; hasFailed; failedIndex++ {
		fileSystem, identity := loadStoredNode(t, "node-format-2.zip")
		s := openTestStore(t, fileSystem, identity)
		expected, _ := checkStore(t, s)
		var operationCount atomic.Int64
		fileSystem.SetFault(func(operation, _ string) error {
			if slices.Contains([]string{"write", "sync", "rename"}, operation) && operationCount.Add(1) > failedIndex {
				return syscall.ENOSPC
			}
			return nil
		})
		NewConverter(s).ConvertSegments(t.Context())
		hasFailed = operationCount.Load() > failedIndex
		during, _ := checkStore(t, s)
		fileSystem.SetFault(func(string, string) error { return nil })
		NewConverter(s).ConvertSegments(t.Context())
		after, oldCount := checkStore(t, s)
		names, err := fileSystem.List(s.files.directory)
		if require.NoError(t, errors.Join(err, s.Close())); !slices.EqualFunc(during, expected, (*chain.Receipt).Equal) ||
			!slices.EqualFunc(after, expected, (*chain.Receipt).Equal) || oldCount != 0 || len(names) != len(expected) {
			t.Fatalf("full after %d operations: %d and %d receipts, %d unconverted, files %v", failedIndex, len(during), len(after), oldCount, names)
		} else if failedIndex == 0 && !hasFailed {
			t.Fatal("no operation has failed")
		}
	}
}

func TestReplicasOfMixedFormatsRepairEachOther(t *testing.T) {
	var stores [2]*Store
	for index := range stores {
		fileSystem, identity := loadStoredNode(t, "node-format-2.zip")
		stores[index] = openTestStore(t, fileSystem, identity)
		defer stores[index].Close()
	}
	NewConverter(stores[1]).ConvertSegments(t.Context())
	expected, _ := checkStore(t, stores[0])
	for target, expectedOldCount := range []int{2, 1} {
		// Each store receives a copy that it has, and one that it has lost.
		lost := expected[target].Range
		stores[target].Delete(stores[target].getHeldID(lost))
		for _, ledgers := range []chain.Range{expected[2].Range, lost} {
			var file bytes.Buffer
			require.NoError(t, stores[1-target].WriteSegment(ledgers, &file, func(int64) {}))
			require.NoError(t, stores[target].Put(&file, 0))
		}
		actual, oldCount := checkStore(t, stores[target])
		if !slices.EqualFunc(actual, expected, (*chain.Receipt).Equal) || oldCount != expectedOldCount {
			t.Fatalf("store %d: expected 3 receipts and %d of format 2, actual %d and %d", target, expectedOldCount, len(actual), oldCount)
		}
	}
	if count := NewConverter(stores[1]).ConvertSegments(t.Context()); count != 1 {
		t.Errorf("expected the conversion of the received copy, actual %d conversions", count)
	}
}

func TestObjectIsRemovedWithoutItsSegment(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	fileSystem, identity := memfs.New(), protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64}
	s := openTestStore(t, fileSystem, identity)
	for id, object := range objects {
		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(len(object)), bytes.NewReader(object)))
		require.NoError(t, errors.Join(s.Put(bytes.NewReader(file), 0), s.Close()))

		s = openTestStore(t, fileSystem.Reboot(nil), identity)
		s.orphanTimeout = -1
		// The object stays with its segment, and then until the node has replaced that.
		for step, expectedBytes := range []int{len(file) + len(object), len(object), 0} {
			isAwaited := func(checkpoint chain.Sequence) bool { return checkpoint > 63-chain.Sequence(step%2) }
			s.ReconcileDirectory(t.Context(), isAwaited)
			s.ReconcileDirectory(t.Context(), isAwaited)
			if _, actual := s.GetUsage(); actual != int64(expectedBytes) || s.Objects.HoldsObject(id) != (expectedBytes > 0) {
				t.Fatalf("stored bytes: expected %d, actual %d", expectedBytes, actual)
			}
			s.Delete(s.getHeldID(source.GetRange()))
		}
	}
	require.NoError(t, s.Close())
}

func TestConversionRemovesTheKeyOfACloneSource(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63}), memfs.New()
	ledgers := source.GetRange()
	s := openTestStore(t, fileSystem, testChainIdentity)
	require.NoError(t, errors.Join(s.Put(bytes.NewReader(source.WriteClonedSegment(t, ledgers, segmenttest.SourceURLWithKey)), 0), s.Close()))
	s = openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	NewConverter(s).ConvertSegments(t.Context())
	names, err := fileSystem.List(s.files.directory)
	require.NoError(t, err)
	actual, err := vfs.ReadFile(fileSystem, s.files.getPath(s.table.findExact(ledgers)))
	if err != nil || len(names) != 1 || !bytes.Equal(actual, source.WriteClonedSegment(t, ledgers, segmenttest.RedactedSourceURL)) {
		t.Fatalf("expected one file with a redacted source, actual files %v, error %v", names, err)
	}
	checkStore(t, s)
}
