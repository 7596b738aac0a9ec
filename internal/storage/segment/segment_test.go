package segment_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

func newTestChain(t testing.TB) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 400, MaxTransactions: 4, BucketBytes: 300_000})
}

// checkRoundTrip compares everything that the segment of ledgers returns with source.
func checkRoundTrip(t *testing.T, source *segmenttest.Chain, files map[string][]byte, ledgers chain.Range) {
	t.Helper()
	reader := source.OpenSegment(t, ledgers)
	require.NoError(t, reader.CheckContent(t.Context()))
	options := source.GetWriterOptions(ledgers.First)
	expected := chain.Receipt{Range: ledgers, Start: options.Start}
	var running chain.Hash
	for i := range options.Earlier {
		running = chain.ComputeRunningDigest(running, &options.Earlier[i])
	}
	var read []chain.Ledger
	for ledger, err := range reader.ReadLedgers(ledgers) {
		require.NoError(t, err)
		read = append(read, ledger)
		header, err := archive.ParseHeader(ledger.Header)
		require.NoError(t, err)
		running = chain.ComputeRunningDigest(running, &ledger)
		summary, err := reader.ReadSummary(ledger.Sequence)
		require.NoError(t, err)
		if expected := (segment.Summary{RunningDigest: running, CloseTime: header.CloseTime}); summary != expected {
			t.Fatalf("summary of ledger %d: expected %v, actual %v", ledger.Sequence, expected, summary)
		}
		expected.End, expected.CloseTime = chain.Boundary{HeaderHash: ledger.Hash, StateHash: ledger.StateHash}, header.CloseTime
		expected.TransactionCount += uint64(archive.CountResults(ledger.Results))
		if ledger.Sequence.IsCheckpoint() || ledger.Sequence == ledgers.Last {
			expected.CheckpointDigests = append(expected.CheckpointDigests, running)
		}
		if snapshot := source.Snapshots[ledger.Sequence]; snapshot != nil {
			checkFiles(t, reader, files, ledger.Sequence, snapshot)
		}
	}
	if !reflect.DeepEqual(read, source.GetLedgers(ledgers)) {
		t.Fatalf("ledgers %s differ from those written", ledgers)
	}
	if info := reader.Info(); !info.Receipt.Equal(&expected) || info.Engine != options.Engine || info.NetworkID != source.NetworkID {
		t.Fatalf("expected receipt %+v, actual %+v", expected, info)
	}
}

func checkFiles(t *testing.T, reader *segment.Reader, files map[string][]byte, checkpoint chain.Sequence, snapshot *chain.Snapshot) {
	t.Helper()
	var expectedFiles []archive.File
	for _, category := range []archive.Category{archive.CategoryHistory, archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
		expectedFiles = append(expectedFiles, archive.File{Category: category, Checkpoint: checkpoint})
	}
	for _, bucket := range snapshot.NewBuckets {
		if info, err := reader.FindBucket(bucket.Hash()); err == nil && info.Storage == segment.StorageMerge {
			continue // Its inputs are in other segments; the tests of the store derive it.
		}
		expectedFiles = append(expectedFiles, archive.File{Category: archive.CategoryBucket, Bucket: bucket.Hash()})
	}
	for _, file := range expectedFiles {
		if actual, err := readArchiveFile(reader, file); err != nil || !bytes.Equal(actual, files[file.Path()]) {
			t.Fatalf("%s differs from the archive's file; error %v", file.Path(), err)
		}
		stored, err := reader.OpenFile(file)
		require.NoError(t, err)
		expected, err := io.ReadAll(stored)
		require.NoError(t, err)
		offset := stored.Size() / 3
		actual := make([]byte, stored.Size()-offset)
		if _, err := stored.ReadAt(actual, offset); err != nil || !bytes.Equal(actual, expected[offset:]) {
			t.Fatalf("%s from offset %d differs from a read of the whole file; error %v", file.Path(), offset, err)
		}
	}
}

// readArchiveFile returns the bytes that an archive serves for file.
func readArchiveFile(reader *segment.Reader, file archive.File) ([]byte, error) {
	stored, err := reader.OpenFile(file)
	if err != nil {
		return nil, err
	}
	prefix := make([]byte, 1)
	if _, err := stored.ReadAt(prefix, 0); err != nil {
		return nil, err
	}
	if segment.IsArchiveFile(prefix) {
		return io.ReadAll(stored)
	}
	var converted bytes.Buffer
	err = segment.ConvertFile(&converted, stored)
	return converted.Bytes(), err
}

func TestOnlyLargeFilesAreStoredAsGzip(t *testing.T) {
	source, ledgers := newTestChain(t), chain.Range{First: 64, Last: 127}
	for limitBytes, expected := range map[int64]bool{0: true, 1 << 20: false} {
		segment.SetMaxDeferredBytes(t, limitBytes)
		checkRoundTrip(t, source, source.WriteArchive(t), ledgers)
		for _, file := range []archive.File{
			{Category: archive.CategoryTransactions, Checkpoint: 127}, {Category: archive.CategoryResults, Checkpoint: 127},
			{Category: archive.CategoryBucket, Bucket: source.Snapshots[127].NewBuckets[0].Hash()},
		} {
			stored, err := source.OpenSegment(t, ledgers).OpenFile(file)
			require.NoError(t, err)
			content, err := io.ReadAll(stored)
			if actual := stored.Derived == nil && segment.IsArchiveFile(content); err != nil || actual != expected {
				t.Errorf("limit %d, %s: stored as gzip: expected %t, actual %t, error %v", limitBytes, file.Path(), expected, actual, err)
			}
		}
	}
}

// dividedBucket writes its content in pieces of pieceBytes.
type dividedBucket struct {
	segmenttest.Bucket
	pieceBytes int
}

func (b dividedBucket) WriteTo(output io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{output}, io.LimitReader(bytes.NewReader(b.Bucket), b.SizeBytes()), make([]byte, b.pieceBytes))
}

func TestBytesDoNotDependOnBucketWrites(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 2 << 20})
	expected, buckets := source.WriteSegment(t, source.GetRange()), slices.Clone(source.Snapshots[63].NewBuckets)
	for _, pieceBytes := range []int{1000, 256 << 10, 300_000} {
		for i, bucket := range buckets {
			source.Snapshots[63].NewBuckets[i] = dividedBucket{bucket.(segmenttest.Bucket), pieceBytes}
		}
		if !bytes.Equal(source.WriteSegment(t, source.GetRange()), expected) {
			t.Errorf("writes of %d bytes give another segment than one write", pieceBytes)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	source := newTestChain(t)
	files := source.WriteArchive(t)
	for _, ledgers := range []chain.Range{
		{First: 1, Last: 255}, {First: 1, Last: 1}, {First: 256, Last: 400}, {First: 300, Last: 300},
		{First: 319, Last: 319}, {First: 320, Last: 320}, {First: 100, Last: 200},
	} {
		t.Run(ledgers.String(), func(t *testing.T) { checkRoundTrip(t, source, files, ledgers) })
	}
}

func TestLedgerAboveTheBlockLimitOfMinLZ(t *testing.T) {
	plain := bytes.Repeat([]byte("ledger"), 2<<20)
	compressed, err := segment.CompressBlock(nil, plain)
	require.NoError(t, err)
	if actual, err := segment.DecompressBlock(nil, compressed); err != nil || !bytes.Equal(actual, plain) {
		t.Fatalf("expected the %d bytes back, actual %d, error %v", len(plain), len(actual), err)
	}
}

func TestRoundTripOfRealArchives(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t) {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			source := segmenttest.LoadChain(t, reference)
			checkRoundTrip(t, source, source.WriteArchive(t), source.GetRange())
		})
	}
}

func TestLargestSegmentKeepsItsReceiptInTheLastPage(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: segment.MaxLedgerCount + 2})
	checkRoundTrip(t, source, source.WriteArchive(t), chain.Range{First: 2, Last: segment.MaxLedgerCount + 1})
}

func TestBytesDoNotDependOnBatchesOrConcurrency(t *testing.T) {
	source := newTestChain(t)
	rapid.Check(t, func(r *rapid.T) {
		first := chain.Sequence(rapid.IntRange(1, 400).Draw(r, "first"))
		last := chain.Sequence(rapid.IntRange(int(first), min(int(first)+130, 400)).Draw(r, "last"))
		options := source.GetWriterOptions(first)
		options.Concurrency = rapid.IntRange(0, 5).Draw(r, "concurrency")
		var file bytes.Buffer
		writer, err := segment.NewWriter(&file, options)
		for next := first; err == nil && next <= last; {
			end := min(next+chain.Sequence(rapid.IntRange(0, 63).Draw(r, "extraLedgers")), next.Checkpoint(), last)
			err = writer.Append(source.GetBatch(chain.Range{First: next, Last: end}))
			next = end + 1
		}
		if err != nil {
			r.Fatal(err)
		}
		receipt, err := writer.Finish()
		if err != nil || !bytes.Equal(file.Bytes(), source.WriteSegment(t, chain.Range{First: first, Last: last})) {
			r.Fatalf("bytes differ from those of whole checkpoints on one goroutine; error %v", err)
		}
		var copied bytes.Buffer
		info, sizeBytes, err := segment.CopyValidated(&copied, bytes.NewReader(file.Bytes()))
		if err != nil || !info.Receipt.Equal(&receipt) || sizeBytes != int64(file.Len()) || !bytes.Equal(copied.Bytes(), file.Bytes()) {
			r.Fatalf("CopyValidated: receipt %+v, size %d, error %v", info.Receipt, sizeBytes, err)
		}
	})
}

func TestAbsentItemsAreNotFound(t *testing.T) {
	reader := newTestChain(t).OpenSegment(t, chain.Range{First: 64, Last: 130})
	_, belowErr := reader.ReadLedger(63)
	_, aboveErr := reader.ReadSummary(131)
	_, fileErr := reader.OpenFile(archive.File{Category: archive.CategoryLedger, Checkpoint: 191})
	_, bucketErr := reader.OpenFile(archive.File{Category: archive.CategoryBucket})
	for i, err := range []error{belowErr, aboveErr, fileErr, bucketErr} {
		if !errors.Is(err, segment.ErrNotFound) {
			t.Errorf("case %d: expected ErrNotFound, actual %v", i, err)
		}
	}
}

func TestFindLedgerByTime(t *testing.T) {
	reader := newTestChain(t).OpenSegment(t, chain.Range{First: 11, Last: 21})
	for seconds, expected := range map[int64]chain.Sequence{49: 0, 50: 11, 54: 11, 55: 12, 100: 21, 9999: 21} {
		if actual, err := reader.FindLedgerByTime(segmenttest.GenesisCloseTime + seconds); err != nil || actual != expected {
			t.Errorf("%d seconds after genesis: expected ledger %d, actual %d, error %v", seconds, expected, actual, err)
		}
	}
}

func TestWriterRejectsInvalidInput(t *testing.T) {
	source, fork := newTestChain(t), segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 70})
	for expected, batch := range map[string]chain.Batch{
		"does not follow ledger 59":    source.GetBatch(chain.Range{First: 61, Last: 62}),
		"ledger 60 with previous hash": fork.GetBatch(chain.Range{First: 60, Last: 62}),
		"spans checkpoints":            source.GetBatch(chain.Range{First: 60, Last: 64}),
		"must have a snapshot":         {Ledgers: source.GetLedgers(chain.Range{First: 60, Last: 63})},
		"no ledger was appended":       {},
	} {
		writer, err := segment.NewWriter(io.Discard, source.GetWriterOptions(60))
		require.NoError(t, err)
		_ = writer.Append(batch) // Finish repeats the error.
		if _, err := writer.Finish(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	for _, earlier := range [][]chain.Ledger{nil, fork.Ledgers[:59]} {
		options := source.GetWriterOptions(60)
		options.Earlier = earlier
		if _, err := segment.NewWriter(io.Discard, options); err == nil {
			t.Errorf("%d wrong earlier ledgers were accepted", len(earlier))
		}
	}
}

var errInjected = errors.New("injected failure")

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errInjected }

type failingBucket struct{ segmenttest.Bucket }

func (failingBucket) WriteTo(io.Writer) (int64, error) { return 0, errInjected }

func TestWriterReportsTheCauseOfAFailure(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 2 << 20})
	intact := source.GetBatch(source.GetRange())
	damaged := chain.Batch{Ledgers: intact.Ledgers, Snapshot: &chain.Snapshot{
		State: intact.Snapshot.State, NewBuckets: slices.Insert(slices.Clone(intact.Snapshot.NewBuckets), 1, chain.Bucket(failingBucket{})),
	}}
	for _, concurrency := range []int{1, 4} {
		for output, batch := range map[io.Writer]chain.Batch{failingWriter{}: intact, io.Discard: damaged} {
			options := source.GetWriterOptions(1)
			options.Concurrency = concurrency
			writer, err := segment.NewWriter(output, options)
			require.NoError(t, err)
			if err := writer.Append(batch); !errors.Is(err, errInjected) {
				t.Errorf("concurrency %d, output %T: expected the injected error, actual %v", concurrency, output, err)
			}
		}
	}
}
