package derivation

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

// observedSource calls onBucket before it opens a bucket.
type observedSource struct {
	*testSource
	onBucket func(ctx context.Context)
}

func (s observedSource) OpenStoredFile(ctx context.Context, name archive.File, checkpoint chain.Sequence) (io.ReadSeeker, *segment.BucketInfo, error) {
	if name.Category == archive.CategoryBucket {
		s.onBucket(ctx)
	}
	return s.testSource.OpenStoredFile(ctx, name, checkpoint)
}

// largeMergeFixture has merges of level 4, which count as too large for memory and for the serial gzip writer.
type largeMergeFixture struct {
	source   *testSource
	merges   []segment.BucketInfo
	expected map[string][]byte
}

func newLargeMergeFixture(t *testing.T) *largeMergeFixture {
	t.Parallel()
	replayed := segmenttest.ReplayChain(t, generatortest.Generate(t, 1279, 5), 1279)
	f := &largeMergeFixture{source: newTestSource(t, replayed), expected: replayed.WriteArchive(t)}
	f.merges = slices.DeleteFunc(slices.Clone(f.source.buckets), func(bucket segment.BucketInfo) bool { return bucket.Level != 4 || bucket.Checkpoint < 512 })
	return f
}

func (f *largeMergeFixture) getFile(bucket segment.BucketInfo) []byte {
	return f.expected[archive.GetBucketPath(bucket.Hash)]
}

func newStreamingDeriver(t *testing.T, source Source) *Deriver {
	d, _ := newTestDeriver(t, source, 1000, 0)
	d.maxSerialBucketBytes = 2000
	return d
}

func TestLargeBucketIsStreamedWithoutDiskSpace(t *testing.T) {
	f := newLargeMergeFixture(t)
	for _, maxSerialBytes := range []int64{2000, archive.MaxSerialBucketBytes} {
		d := newStreamingDeriver(t, f.source)
		d.maxSerialBucketBytes, d.options.GetSpareBytes = maxSerialBytes, func() int64 { return 0 }
		for _, bucket := range f.merges {
			file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSequential)
			require.NoError(t, err)
			var actual bytes.Buffer
			if err := file.WriteStream(&actual); err != nil || !bytes.Equal(actual.Bytes(), f.getFile(bucket)) {
				t.Errorf("%+v with a serial limit of %d differs from the archive's file; error %v", bucket, maxSerialBytes, err)
			}
		}
	}
}

func TestBucketForTheSerialWriterIsMergedOnce(t *testing.T) {
	f := newLargeMergeFixture(t)
	bucket := f.merges[len(f.merges)-1]
	var openCount atomic.Int32
	d := newStreamingDeriver(t, observedSource{f.source, func(context.Context) { openCount.Add(1) }})
	d.maxSerialBucketBytes = archive.MaxSerialBucketBytes
	_, err := d.newJob().openMergeInputs(t.Context(), bucket)
	require.NoError(t, err)
	inputCount := openCount.Swap(0)
	_, err = d.newJob().estimateInputBytes(t.Context(), bucket, d.maxSerialBucketBytes)
	require.NoError(t, err)
	maxCount := 2*inputCount + openCount.Swap(0) // The attempt in memory opens the inputs too.
	file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSequential)
	require.NoError(t, err)
	if file.SectionReader == nil || openCount.Load() > maxCount {
		t.Fatalf("expected a whole file after at most %d opened inputs, actual %v after %d", maxCount, file.SectionReader, openCount.Load())
	}
	if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, f.getFile(bucket)) {
		t.Errorf("%+v differs from the archive's file; error %v", bucket, err)
	}
}

func TestBucketForTheParallelWriterIsStreamedAndLeavesNoFile(t *testing.T) {
	f := newLargeMergeFixture(t)
	d, bucket := newStreamingDeriver(t, f.source), f.merges[0]
	file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSequential)
	if err != nil || file.WriteStream == nil {
		t.Fatalf("expected a stream, actual %+v and error %v", file, err)
	}
	testutil.WaitUntil(t, "no file is left", func() bool { return d.spools.sizeBytes.Load() == 0 })
	var actual bytes.Buffer
	if err := file.WriteStream(&actual); err != nil || !bytes.Equal(actual.Bytes(), f.getFile(bucket)) {
		t.Errorf("%+v differs from the archive's file; error %v", bucket, err)
	}
}

func TestStreamWithAnotherHashIsNoCompleteGzipFile(t *testing.T) {
	f := newLargeMergeFixture(t)
	d, bucket := newStreamingDeriver(t, f.source), f.merges[0]
	bucket.Hash[0]++
	for _, contentBytes := range []int64{1, archive.MaxSerialBucketBytes + 1} {
		file, err := d.openStream(t.Context(), bucket, EncodingArchive, contentBytes)
		require.NoError(t, err)
		var sent bytes.Buffer
		streamError := file.WriteStream(&sent)
		content, readError := gzip.NewReader(&sent)
		if readError == nil {
			_, readError = io.Copy(io.Discard, content)
		}
		if !errors.Is(streamError, archive.ErrHashMismatch) || readError == nil {
			t.Errorf("size %d: expected a hash mismatch and a truncated file, actual %v and %v", contentBytes, streamError, readError)
		}
	}
}

func TestSizeOfALargeBucketDerivesNothing(t *testing.T) {
	f := newLargeMergeFixture(t)
	bucket := f.merges[len(f.merges)-1]
	var openCount atomic.Int32
	d := newStreamingDeriver(t, observedSource{f.source, func(context.Context) { openCount.Add(1) }})
	if file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSize); err != nil || file.SectionReader != nil || openCount.Load() != 0 {
		t.Errorf("expected no file and no opened input, actual %v, %d inputs and error %v", file.SectionReader, openCount.Load(), err)
	}
	d.maxMemoryBucketBytes = maxMemoryBucketBytes
	if file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSize); err != nil || file.Size() != int64(len(f.getFile(bucket))) {
		t.Errorf("a small bucket: expected %d bytes, actual %v and error %v", len(f.getFile(bucket)), file.SectionReader, err)
	}
}

func TestDerivationEndsWithItsLastRequest(t *testing.T) {
	f := newLargeMergeFixture(t)
	bucket := f.merges[0]
	for name, open := range map[string]func(context.Context, *Deriver) error{
		"load": func(ctx context.Context, d *Deriver) error {
			_, err := d.Open(ctx, bucket, EncodingArchive, AccessRandom)
			return err
		},
		"measurement": func(ctx context.Context, d *Deriver) error {
			_, err := d.measureBucket(ctx, bucket)
			return err
		},
		"spool": func(ctx context.Context, d *Deriver) error {
			_, err := d.openSpool(ctx, bucket, EncodingFast, 0)
			return err
		},
	} {
		var blockedCount atomic.Int32
		d := newStreamingDeriver(t, observedSource{f.source, func(ctx context.Context) {
			blockedCount.Add(1)
			<-ctx.Done()
			blockedCount.Add(-1)
		}})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- open(ctx, d) }()
		testutil.WaitUntil(t, name+" reads an input", func() bool { return blockedCount.Load() > 0 })
		if cancel(); !errors.Is(<-result, context.Canceled) {
			t.Errorf("%s: expected context.Canceled", name)
		}
		testutil.WaitUntil(t, name+" has ended", func() bool { return blockedCount.Load() == 0 })
	}
}

func TestCancelledRequestLeavesASharedSpoolToTheOthers(t *testing.T) {
	f := newLargeMergeFixture(t)
	bucket, isReadAllowed := f.merges[0], make(chan struct{})
	d := newStreamingDeriver(t, observedSource{f.source, func(context.Context) { <-isReadAllowed }})
	ctx, cancel := context.WithCancel(t.Context())
	waitForReferences := func(expected int) {
		testutil.WaitUntil(t, "the spool has the expected references", func() bool {
			d.spools.mutex.Lock()
			defer d.spools.mutex.Unlock()
			current := d.spools.files[spoolKey{bucket.Hash, EncodingArchive}]
			return current != nil && current.referenceCount == expected
		})
	}
	var requests sync.WaitGroup
	requests.Go(func() { _, _ = d.openSpool(ctx, bucket, EncodingArchive, 1) })
	waitForReferences(1)
	requests.Go(func() {
		if file, err := d.openSpool(t.Context(), bucket, EncodingArchive, 1); err != nil || file.Size() != int64(len(f.getFile(bucket))) {
			t.Errorf("the remaining request failed: %v", err)
		}
	})
	waitForReferences(2)
	cancel()
	waitForReferences(1)
	close(isReadAllowed)
	requests.Wait()
}

func TestSpoolsTakeAtMostHalfOfTheSpareSpace(t *testing.T) {
	f := newLargeMergeFixture(t)
	d, fileSystem := newTestDeriver(t, f.source, 1000, 0)
	largest := slices.MaxFunc(f.merges, func(a, b segment.BucketInfo) int { return len(f.getFile(a)) - len(f.getFile(b)) })
	spareBytes := 3 * int64(len(f.getFile(largest)))
	d.options.GetSpareBytes = func() int64 { return spareBytes - d.spools.sizeBytes.Load() }
	ctx, cancel := context.WithCancel(t.Context())
	var heldBytes int64
	var refused []segment.BucketInfo
	for _, bucket := range f.merges {
		if file, err := d.Open(ctx, bucket, EncodingArchive, AccessRandom); errors.Is(err, errNoSpace) {
			refused = append(refused, bucket)
		} else {
			require.NoError(t, err)
			heldBytes += file.Size()
		}
	}
	if heldBytes == 0 || heldBytes > spareBytes/2 || len(refused) == 0 || fileSystem.GetOpenFileCount() != len(f.merges)-len(refused) {
		t.Fatalf("%d of %d spare bytes in %d open files, and %d refusals", heldBytes, spareBytes, fileSystem.GetOpenFileCount(), len(refused))
	}
	if file, err := d.Open(ctx, refused[0], EncodingArchive, AccessSequential); err != nil || file.WriteStream == nil {
		t.Errorf("a prefix without space: expected a stream, actual error %v", err)
	}
	cancel()
	testutil.WaitUntil(t, "idle files have made way", func() bool {
		actual, _ := readBucket(d, refused[0])
		return bytes.Equal(actual, f.getFile(refused[0]))
	})
}

func TestRangeRequestsThatTimeOutShareOneDerivation(t *testing.T) {
	f := newLargeMergeFixture(t)
	bucket := f.merges[0]
	for _, maxSerialBytes := range []int64{2000, archive.MaxSerialBucketBytes} {
		synctest.Test(t, func(t *testing.T) {
			d := newSlowDiskDeriver(t, f.source, 20*time.Second)
			d.maxSerialBucketBytes = maxSerialBytes
			for range 1000 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				file, err := d.Open(ctx, bucket, EncodingArchive, AccessRandom)
				if err == nil {
					if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, f.getFile(bucket)) {
						t.Errorf("%+v differs from the archive's file; error %v", bucket, err)
					}
					cancel()
					requireIdleDeriver(t, d)
					return
				}
				cancel()
				time.Sleep(7 * time.Second)
			}
			t.Errorf("serial limit %d: no request has received the file", maxSerialBytes)
			requireIdleDeriver(t, d)
		})
	}
}

func TestAbandonedDerivationEndsAfterTheIdleTimeout(t *testing.T) {
	f := newLargeMergeFixture(t)
	synctest.Test(t, func(t *testing.T) {
		d := newSlowDiskDeriver(t, f.source, 2*idleSpoolTimeout)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = d.Open(ctx, f.merges[0], EncodingArchive, AccessRandom)
		time.Sleep(idleSpoolTimeout + time.Second)
		if _, isFound := d.spools.openExistingSpool(t.Context(), spoolKey{f.merges[0].Hash, EncodingArchive}, AccessRandom); isFound {
			t.Error("the derivation has continued without a request")
		}
		requireIdleDeriver(t, d)
	})
}

// newSlowDiskDeriver returns a deriver with one slot of each kind, whose writes each take writeDelay.
func newSlowDiskDeriver(t *testing.T, source Source, writeDelay time.Duration) *Deriver {
	d := newStreamingDeriver(t, source)
	d.boundedSlots.freeCount, d.unboundedSlots.freeCount = 1, 1
	d.options.GetSpareBytes = func() int64 {
		time.Sleep(writeDelay)
		return 1 << 40
	}
	return d
}

// requireIdleDeriver advances the clock of a synctest bubble, and then expects no file and no slot in use.
func requireIdleDeriver(t *testing.T, d *Deriver) {
	t.Helper()
	time.Sleep(time.Hour)
	synctest.Wait()
	if sizeBytes, freeCount := d.spools.sizeBytes.Load(), d.boundedSlots.freeCount+d.unboundedSlots.freeCount; sizeBytes != 0 || freeCount != 2 {
		t.Errorf("expected no file and 2 free slots, actual %d bytes and %d slots", sizeBytes, freeCount)
	}
}
