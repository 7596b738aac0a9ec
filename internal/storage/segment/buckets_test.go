package segment_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

// countBuckets returns the number of buckets of the segment of ledgers by their storage.
func countBuckets(t *testing.T, source *segmenttest.Chain, ledgers chain.Range) map[segment.BucketStorage]int {
	reader, counts := source.OpenSegment(t, ledgers), map[segment.BucketStorage]int{}
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		for _, bucket := range source.Snapshots[checkpoint].NewBuckets {
			info, err := reader.FindBucket(bucket.Hash())
			require.NoError(t, err)
			counts[info.Storage]++
		}
	}
	return counts
}

func TestBucketIsStoredUnlessItFollowsFromProvenMeta(t *testing.T) {
	source, ledgers := newReplayedChain(t, 511, 12), chain.Range{First: 256, Last: 511}
	files, proven := source.WriteArchive(t), countBuckets(t, source, ledgers)
	// The first snap of level 2 starts before the segment.
	if proven[segment.StorageLedgers] != 23 || proven[segment.StorageMerge] != 5 || proven[segment.StorageInline] != 1 {
		t.Fatalf("buckets of proven meta by storage: %v", proven)
	}

	// A patch supplies the changes that the meta of one ledger lacks, but not those of a whole span.
	empty := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 1}).GetLedger(1).Meta
	for storedCount, lacking := range [][]chain.Sequence{{350}, {382, 383}} {
		for _, sequence := range lacking {
			source.GetLedger(sequence).Meta = empty
		}
		checkRoundTrip(t, source, files, ledgers)
		if actual := countBuckets(t, source, ledgers); actual[segment.StorageInline] != proven[segment.StorageInline]+storedCount {
			t.Errorf("expected %d more stored buckets than %v, actual %v", storedCount, proven, actual)
		}
	}

	for i := range source.Ledgers {
		source.Ledgers[i].Method = chain.MethodTrustedMeta
	}
	if actual := countBuckets(t, source, ledgers); len(actual) != 1 || actual[segment.StorageInline] == 0 {
		t.Errorf("expected only stored buckets for trusted meta, actual %v", actual)
	}
}

func TestProvenanceIsStoredAndReplaceable(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: segment.MaxLedgerCount})
	var expected []chain.Provenance
	for i := range source.Ledgers {
		ledger := &source.Ledgers[i]
		ledger.Method = []chain.Method{chain.MethodExecuted, chain.MethodProvenMeta}[i%2]
		expected = append(expected, chain.Provenance{Range: chain.Range{First: ledger.Sequence, Last: ledger.Sequence}, Method: ledger.Method})
	}
	version1, err := os.ReadFile("testdata/version-1.segment")
	require.NoError(t, err)
	for _, test := range []struct {
		file     []byte
		expected []chain.Provenance
	}{
		{source.WriteSegment(t, source.GetRange()), expected},
		{version1, []chain.Provenance{{Range: chain.Range{First: 60, Last: 80}, Method: chain.MethodExecuted}}},
	} {
		info, _, err := segment.CopyValidated(io.Discard, bytes.NewReader(test.file))
		if err != nil || !reflect.DeepEqual(info.Receipt.Provenance, test.expected) || info.Capabilities != chain.CapabilityMeta {
			t.Fatalf("version %d: %d elements of provenance, capabilities %d, error %v", info.FormatVersion, len(info.Receipt.Provenance), info.Capabilities, err)
		}
		original, err := segment.Open(bytes.NewReader(test.file), int64(len(test.file)))
		require.NoError(t, err)
		cloned := []chain.Provenance{{Range: info.Receipt.Range, Method: chain.MethodExecuted, ClonedFrom: "https://node.example"}}
		var copied bytes.Buffer
		require.NoError(t, original.CopyWithProvenance(&copied, original.Info().Engine, cloned))
		require.NoError(t, checkFile(t, copied.Bytes()))
		var end bytes.Buffer
		keptBytes, err := original.CopyEndWithProvenance(&end, original.Info().Engine, cloned)
		if err != nil || !bytes.Equal(slices.Concat(test.file[:keptBytes], end.Bytes()), copied.Bytes()) || (keptBytes == 0) != (info.FormatVersion == 1) {
			t.Errorf("end of the copy of version %d: %d bytes kept, %d written, error %v", info.FormatVersion, keptBytes, end.Len(), err)
		}
		actual, _, err := segment.CopyValidated(io.Discard, &copied)
		if err != nil || !actual.Receipt.Equal(&info.Receipt) || !reflect.DeepEqual(actual.Receipt.Provenance, cloned) ||
			actual.FormatVersion != max(info.FormatVersion, 2) {
			t.Errorf("copy of version %d: %+v, error %v", info.FormatVersion, actual, err)
		}
	}
}

func TestDamagedObjectIsDetected(t *testing.T) {
	segment.SetMaxDeferredBytes(t, 100_000)
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 700_000})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	require.NoError(t, checkFile(t, file))
	if len(objects) != 1 {
		t.Fatalf("expected one object, actual %d", len(objects))
	}
	for id, object := range objects {
		require.NoError(t, segment.CheckObject(id, bytes.NewReader(object)))
		var mislabeled bytes.Buffer
		require.NoError(t, segment.WriteObject(&mislabeled, id, func(file io.Writer) error {
			return segment.EncodeFile(file, bytes.NewReader([]byte("\x80\x00\x00\x04abcd")))
		}))
		flipped := slices.Clone(object)
		flipped[len(object)/2] ^= 1
		for name, damaged := range map[string][]byte{
			"empty": nil, "flipped bit": flipped, "cut at a page": object[:8*segment.PageBytes], "last byte missing": object[:len(object)-1], "another bucket": mislabeled.Bytes(),
		} {
			if err := segment.CheckObject(id, bytes.NewReader(damaged)); !errors.Is(err, segment.ErrCorrupt) {
				t.Errorf("%s: expected ErrCorrupt, actual %v", name, err)
			}
		}
		if _, err := segment.OpenObject(id, bytes.NewReader(object), 8*segment.PageBytes); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("open a truncated object: expected ErrCorrupt, actual %v", err)
		}
	}
}

func TestMergesOfRealArchivesFollowFromThePreviousState(t *testing.T) {
	mergeCount := 0
	for _, reference := range testutil.ListReferenceArchives(t) {
		source, contents := segmenttest.LoadChain(t, reference), map[chain.Hash][]byte{}
		var previous *archive.State
		for _, checkpoint := range slices.Sorted(maps.Keys(source.Snapshots)) {
			state, err := archive.ParseState(source.Snapshots[checkpoint].State)
			require.NoError(t, err)
			for _, bucket := range source.Snapshots[checkpoint].NewBuckets {
				contents[bucket.Hash()] = bucket.(segmenttest.Bucket)
				level := slices.IndexFunc(state.Levels[:], func(level archive.Level) bool { return level.Curr == bucket.Hash() })
				info := &segment.BucketInfo{Hash: bucket.Hash(), Checkpoint: checkpoint, Level: level}
				if previous == nil || !segment.IsMergeOfPrevious(info, state) || !bucketlist.HasNoShadows(contents[bucket.Hash()]) {
					continue
				}
				var inputs []io.Reader
				for _, hash := range info.ListMergeInputs(previous) {
					inputs = append(inputs, bytes.NewReader(contents[hash]))
				}
				var merged bytes.Buffer
				if err := bucketlist.MergeStreams(&merged, inputs); err != nil || !bytes.Equal(merged.Bytes(), contents[bucket.Hash()]) {
					t.Errorf("%s: the merge into level %d at checkpoint %d differs; error %v", reference.Name, level, checkpoint, err)
				}
				mergeCount++
			}
			previous = state
		}
	}
	if t.Logf("%d merges", mergeCount); mergeCount == 0 {
		t.Error("the archives have no merge without shadows")
	}
}
