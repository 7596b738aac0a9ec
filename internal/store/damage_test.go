package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// segmentFaults damages the file at path.
var segmentFaults = map[string]func(t *testing.T, s *testStore, path string){
	"flipped bit": func(t *testing.T, s *testStore, path string) { flipBit(t, s.options.FS, path, 100) },
	"deleted":     func(t *testing.T, s *testStore, path string) { require.NoError(t, s.options.FS.Remove(path)) },
	"truncated": func(t *testing.T, s *testStore, path string) {
		content, err := vfs.ReadFile(s.options.FS, path)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(s.options.FS, path, content[:len(content)/2]))
	},
	"replaced by another segment": func(t *testing.T, s *testStore, path string) {
		content, err := vfs.ReadFile(s.options.FS, s.listFiles("segments")[1])
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(s.options.FS, path, content))
	},
}

func TestDamagedSegmentIsDiscardedAndBlamedOnTheDisk(t *testing.T) {
	t.Parallel()
	source := newChain(t, 3)
	detectors := map[string]func(t *testing.T, stores []*testStore){
		"read": func(t *testing.T, stores []*testStore) { requireLedger(t, stores[0], source, 1) },
		"verify": func(t *testing.T, stores []*testStore) {
			result := stores[2].reader.CheckSegments(t.Context(), chain.Range{First: 5, Last: 64})
			for _, check := range result.Segments {
				expected := check.Store == stores[0].Name && check.Range == segmentSize.Range(0)
				if strings.Contains(check.Damage, "local disk") != expected || (check.Receipt == nil) != expected {
					t.Errorf("unexpected check %+v", check)
				}
			}
			if len(result.Segments) != 4 || len(result.Problems) != 0 {
				t.Fatalf("expected 4 replicas and no problem, actual %+v", result)
			}
		},
	}
	for faultName, injectFault := range segmentFaults {
		for detectorName, detect := range detectors {
			runSubtest(t, faultName+"/"+detectorName, func(t *testing.T) {
				_, stores := startReplicatedCluster(t, source)
				injectFault(t, stores[0], stores[0].listFiles("segments")[0])
				detect(t, stores)
				stores[0].waitForDiskProblem("segment 1..63 is damaged")
				stores[0].waitForSegments(segmentSize.Range(2))
				requireAllReads(t, stores[0], source)
			})
		}
		runSubtest(t, faultName+"/scrub", func(t *testing.T) {
			options := newMemoryOptions("store")
			options.ScrubInterval = 20 * time.Millisecond
			s := newCluster(t).startStore(options)
			s.uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
			injectFault(t, s, s.listFiles("segments")[0])
			s.waitForDiskProblem("segment 1..63 is damaged")
			s.waitForSegments(segmentSize.Range(1))
			s.cluster.watermark.Store(127)
			_, err := s.reader.FindTransaction(t.Context(), findFirstTransaction(t, source, 1).Hash)
			requireError(t, err, reader.ErrUnavailable)
		})
		runSubtest(t, faultName+"/upload", func(t *testing.T) {
			s := newCluster(t).startStore(newMemoryOptions("store"))
			s.uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
			injectFault(t, s, s.listFiles("segments")[0])
			s.uploadRanges(source, segmentSize.Range(0))
			s.cluster.watermark.Store(127)
			requireLedger(t, s, source, 1)
		})
	}
}

func TestDamagedIndexIsFoundAndRebuilt(t *testing.T) {
	runInBubble(t, testDamagedIndexIsFoundAndRebuilt)
}

func testDamagedIndexIsFoundAndRebuilt(t *testing.T) {
	source := newChain(t, 3)
	s := newCluster(t).startStore(newMemoryOptions("store"))
	findIndexFile := func() string {
		for _, path := range s.listFiles("index") {
			if strings.HasSuffix(path, ".run") {
				return path
			}
		}
		return ""
	}
	for sequence := chain.Sequence(1); sequence <= source.GetRange().Last; sequence++ {
		s.uploadRanges(source, chain.Range{First: sequence, Last: sequence})
	}
	s.sendState(protocol.StoreState{Digests: computeDigests(source)})
	s.cluster.watermark.Store(uint32(source.GetRange().Last))
	// A merge may replace the damaged file before the check reaches it.
	testutil.WaitUntilWithin(t, testTimeout, "the check finds a damaged index file", func() bool {
		if path := findIndexFile(); path != "" {
			_ = s.options.FS.Remove(path)
		}
		problems := s.reader.CheckDerivedFiles(t.Context())
		return len(problems) == 1 && problems[0].Party == protocol.PartyLocalDisk
	})
	s.waitForDiskProblem("index file is damaged")
	testutil.WaitUntilWithin(t, testTimeout, "the index is rebuilt", func() bool {
		_, err := s.reader.SearchNewest(t.Context(), []index.KeySet{index.NewTrustLineSet([32]byte{})}, source.GetRange().Last)
		return err == nil
	})
	requireAllReads(t, s, source)
}

func TestCheckNamesAnUnreachableStore(t *testing.T) {
	runInBubble(t, testCheckNamesAnUnreachableStore)
}

func testCheckNamesAnUnreachableStore(t *testing.T) {
	source := newChain(t, 1)
	_, stores := startReplicatedCluster(t, source)
	stores[1].stop()
	result := stores[0].reader.CheckSegments(t.Context(), source.GetRange())
	if len(result.Segments) != 1 || len(result.Problems) != 1 || result.Problems[0].Source != stores[1].Name {
		t.Fatalf("expected one replica and one problem of %s, actual %+v", stores[1].Name, result)
	}
}
