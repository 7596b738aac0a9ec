package derivation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
)

const segmentSize = chain.DefaultSegmentSize

var errLost = errors.New("the segment is lost")

// testSource is a Source of the full segments of a chain.
type testSource struct {
	segments []*segment.Reader // nil if lost
	buckets  []segment.BucketInfo
	// replaceFile, if not nil, may return other content for a stored bucket.
	replaceFile func(hash chain.Hash) io.ReadSeeker
	// checked holds the checkpoints of the calls of CheckSegment.
	checked sync.Map
}

func newTestSource(t *testing.T, source *segmenttest.Chain) *testSource {
	s := new(testSource)
	for index := 0; index <= segmentSize.Index(source.GetRange().Last); index++ {
		ledgers := segmentSize.Range(index)
		reader := source.OpenSegment(t, ledgers)
		require.NoError(t, reader.CheckContent(t.Context()))
		s.segments = append(s.segments, reader)
		for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
			for _, bucket := range source.Snapshots[checkpoint].NewBuckets {
				info, err := reader.FindBucket(bucket.Hash())
				require.NoError(t, err)
				s.buckets = append(s.buckets, info)
			}
		}
	}
	return s
}

func (s *testSource) FindBucket(_ context.Context, hash chain.Hash, last chain.Sequence) (segment.BucketInfo, error) {
	index := slices.IndexFunc(s.buckets, func(bucket segment.BucketInfo) bool { return bucket.Hash == hash && bucket.Checkpoint <= last })
	if index < 0 {
		return segment.BucketInfo{}, segment.ErrNotFound
	}
	return s.buckets[index], nil
}

func (s *testSource) OpenStoredFile(_ context.Context, name archive.File, checkpoint chain.Sequence) (io.ReadSeeker, *segment.BucketInfo, error) {
	reader := s.segments[segmentSize.Index(checkpoint)]
	if reader == nil {
		return nil, nil, errLost
	}
	if s.replaceFile != nil && name.Category == archive.CategoryBucket {
		return s.replaceFile(name.Bucket), nil, nil
	}
	file, err := reader.OpenFile(name)
	return file, file.External, err
}

func (s *testSource) CheckSegment(_ context.Context, checkpoint chain.Sequence) {
	s.checked.Store(checkpoint, nil)
}

func newTestDeriver(t *testing.T, source Source, maxMemoryBucketBytes, cacheBytes int64) (*Deriver, *memfs.FS) {
	fileSystem := memfs.New()
	d := New(Options{Source: source, FS: fileSystem, Directory: "/", MemoryBytes: 1 << 20, CacheBytes: cacheBytes, GetSpareBytes: func() int64 { return 1 << 40 }})
	d.maxMemoryBucketBytes = maxMemoryBucketBytes
	t.Cleanup(d.Close)
	return d, fileSystem
}

func readBucket(d *Deriver, bucket segment.BucketInfo) ([]byte, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	file, err := d.Open(ctx, bucket, EncodingArchive, AccessRandom)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

// The chain has every operation, and changes from merges with shadows to merges without them.
func TestEveryDerivedBucketEqualsTheArchiveFile(t *testing.T) {
	t.Parallel()
	const last = 10495
	parameters := generatortest.NewPublicParameters(last, 0.6)
	parameters.Upgrades = slices.Clone(scenario.PublicUpgrades)
	for i := range parameters.Upgrades {
		parameters.Upgrades[i][0] /= 3
	}
	replayed := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), last)
	source, expected := newTestSource(t, replayed), replayed.WriteArchive(t)
	derivedCounts := map[int]int{} // by level; 0 for those from ledgers
	inMemory, _ := newTestDeriver(t, source, maxMemoryBucketBytes, 1<<20)
	streaming, fileSystem := newTestDeriver(t, source, 10_000, 100_000)
	var group sync.WaitGroup
	for _, bucket := range source.buckets {
		if !bucket.IsDerived() {
			continue
		}
		derivedCounts[bucket.Level]++
		if bucket.Level >= maxLevelFromMeta && bucket.Checkpoint>>(2*bucket.Level-1)%4 == 3 {
			t.Errorf("the snap of level %d at checkpoint %d is not stored", bucket.Level, bucket.Checkpoint)
		}
		derivers := []*Deriver{inMemory}
		if bucket.Storage == segment.StorageMerge {
			derivers = append(derivers, streaming, streaming)
		}
		for _, d := range derivers {
			group.Go(func() {
				if actual, err := readBucket(d, bucket); err != nil || !bytes.Equal(actual, expected[archive.GetBucketPath(bucket.Hash)]) {
					t.Errorf("%+v differs from the archive's file; error %v", bucket, err)
				}
			})
		}
	}
	group.Wait()
	for _, level := range []int{0, 3, 4, 5, 6} {
		if derivedCounts[level] == 0 {
			t.Errorf("no bucket of level %d is derived: %v", level, derivedCounts)
		}
	}
	testutil.WaitUntil(t, "only idle files are open", func() bool { return fileSystem.GetOpenFileCount() <= maxIdleSpoolCount })
}

func TestMissingOrWrongInputGivesNoFile(t *testing.T) {
	t.Parallel()
	replayed := segmenttest.ReplayChain(t, generatortest.Generate(t, 767, 3), 767)
	source := newTestSource(t, replayed)
	bucket := source.buckets[slices.IndexFunc(source.buckets, func(bucket segment.BucketInfo) bool { return bucket.Level == 4 && bucket.Checkpoint > 511 })]
	for _, limitBytes := range []int64{0, maxMemoryBucketBytes} {
		d, _ := newTestDeriver(t, source, limitBytes, 0)
		kept := source.segments[1]
		source.segments[1] = nil
		_, lostError := readBucket(d, bucket)
		source.segments[1] = kept
		source.replaceFile = func(chain.Hash) io.ReadSeeker {
			var empty bytes.Buffer
			require.NoError(t, segment.EncodeFile(&empty,
				bytes.NewReader([]byte("\x80\x00\x00\x0c\xff\xff\xff\xff\x00\x00\x00\x13\x00\x00\x00\x00"))))
			return bytes.NewReader(empty.Bytes())
		}
		_, wrongError := readBucket(d, bucket)
		source.replaceFile = nil
		if _, err := readBucket(d, bucket); !errors.Is(lostError, errLost) || !errors.Is(wrongError, archive.ErrHashMismatch) || err != nil {
			t.Errorf("limit %d: expected a lost input, a hash mismatch and success, actual %v, %v and %v", limitBytes, lostError, wrongError, err)
		}
	}
}

// Few accounts and transactions make entries that are created and removed without a shadow, and merges that cancel.
func TestEveryBucketOfSparseChainsIsDerived(t *testing.T) {
	t.Parallel()
	const last = 2559
	for seed := range int64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			parameters := generatortest.NewPublicParameters(last, 0.15*float64(1+seed%4))
			parameters.Seed, parameters.Accounts = seed, 200
			source := newTestSource(t, segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), last))
			d, _ := newTestDeriver(t, source, maxMemoryBucketBytes>>(12*(seed%2)), 0)
			for _, bucket := range source.buckets {
				if !bucket.IsDerived() {
					continue
				}
				if _, err := readBucket(d, bucket); err != nil { // A result is proven by its hash.
					t.Errorf("%+v: %v", bucket, err)
				}
			}
		})
	}
}
