package store_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// countingSource counts the bytes that are read from it.
type countingSource struct {
	io.ReaderAt
	byteCount atomic.Int64
}

func (s *countingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.byteCount.Add(int64(len(buffer)))
	return s.ReaderAt.ReadAt(buffer, offset)
}

func readServedBucket(t *testing.T, s *testStore, hash chain.Hash) ([]byte, error) {
	file, err := s.reader.OpenArchiveFile(t.Context(), archive.File{Category: archive.CategoryBucket, Bucket: hash}, reader.AccessRandom)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func TestObjectIsResumedCopiedServedAndRepaired(t *testing.T) {
	runInBubble(t, testObjectIsResumedCopiedServedAndRepaired)
}

func testObjectIsResumedCopiedServedAndRepaired(t *testing.T) {
	source, ledgers := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20}), segmentSize.Range(0)
	file, objects := source.WriteSegmentWithObjects(t, ledgers)
	c := newCluster(t)
	stores := c.startStores(2)
	c.watermark.Store(63)
	requireError(t, stores[0].upload(file), storeclient.ErrMissingObject)
	for id, object := range objects {
		uploadObject := func(content io.ReaderAt) error {
			return c.client.UploadObject(t.Context(), stores[0].Address, id.String(), content, int64(len(object)), nil)
		}
		if uploadObject(brokenSource{object[:len(object)/2]}) == nil {
			t.Fatal("an incomplete upload succeeded")
		}
		testutil.WaitUntil(t, "the store has ended the broken upload", func() bool {
			const maxUnsentBytes = 1 << 20 // in the buffers of a sender whose source fails
			offset, err := c.client.FetchObjectOffset(t.Context(), stores[0].Address, id.String(), int64(len(object)))
			return err == nil && offset > int64(len(object)/2-maxUnsentBytes)
		})
		for _, limitBytes := range []int{len(object) * 3 / 4, 0} {
			content := &countingSource{ReaderAt: bytes.NewReader(object)}
			if err := uploadObject(content); err != nil || content.byteCount.Load() > int64(limitBytes) {
				t.Fatalf("expected at most %d more bytes, actual %d, error %v", limitBytes, content.byteCount.Load(), err)
			}
		}
		require.NoError(t, stores[0].upload(file))
		copyTo := func(target, from *testStore) {
			target.requestCopies(protocol.CopyRequest{Range: ledgers, Sources: []protocol.Member{from.Member}})
			target.waitForSegments(ledgers)
		}
		copyTo(stores[1], stores[0])

		flipBit(t, stores[0].options.FS, stores[0].listFiles("objects")[0], 1<<20)
		if actual, err := readServedBucket(t, stores[0], id.Hash); err != nil || !bytes.Equal(actual, source.WriteArchive(t)[archive.GetBucketPath(id.Hash)]) {
			t.Fatalf("the bucket differs from the archive's file; error %v", err)
		}
		stores[0].waitForDiskProblem("segment 1..63 is damaged")
		stores[0].waitForSegments()
		copyTo(stores[0], stores[1])
	}
	if result := stores[0].reader.CheckSegments(t.Context(), ledgers); len(result.Segments) != 2 || result.Segments[0].Damage+result.Segments[1].Damage != "" {
		t.Fatalf("expected two intact copies, actual %+v", result)
	}
}

func TestRetryOfAnObjectSucceedsBeforeTheStoreHasReadTheBrokenUpload(t *testing.T) {
	runInBubble(t, testRetryOfAnObjectSucceedsBeforeTheStoreHasReadTheBrokenUpload)
}

func testRetryOfAnObjectSucceedsBeforeTheStoreHasReadTheBrokenUpload(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, segmentSize.Range(0))
	s := newCluster(t).startStore(newMemoryOptions("store"))
	s.cluster.watermark.Store(63)
	for id, object := range objects {
		uploadObject := func(content io.ReaderAt) error {
			return s.cluster.client.UploadObject(t.Context(), s.Address, id.String(), content, int64(len(object)), nil)
		}
		// The store stands in its first write while the sender fails and starts again.
		var isDelayed atomic.Bool
		s.options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
			if operation == "write" && strings.Contains(path, "/objects/") && !isDelayed.Swap(true) {
				time.Sleep(time.Second)
			}
			return nil
		})
		if uploadObject(brokenSource{object[:1<<20]}) == nil {
			t.Fatal("an incomplete upload succeeded")
		}
		require.NoError(t, uploadObject(bytes.NewReader(object)))
		require.NoError(t, s.upload(file))
		actual, err := readServedBucket(t, s, id.Hash)
		if err != nil || !isDelayed.Load() || !bytes.Equal(actual, source.WriteArchive(t)[archive.GetBucketPath(id.Hash)]) {
			t.Fatalf("expected the archive's file after a delayed write; error %v, isDelayed %v", err, isDelayed.Load())
		}
	}
}

func TestDerivedBucketsAreServedByEveryStoreOrUnavailable(t *testing.T) {
	runInBubble(t, testDerivedBucketsAreServedByEveryStoreOrUnavailable)
}

func testDerivedBucketsAreServedByEveryStoreOrUnavailable(t *testing.T) {
	const last = 767
	source := segmenttest.ReplayChain(t, generatortest.Generate(t, last, 4), last)
	source.NetworkID = archive.ComputeNetworkID(segmenttest.Passphrase)
	c, stores := startReplicatedCluster(t, source)
	expected := source.WriteArchive(t)
	for checkpoint, snapshot := range source.Snapshots {
		for _, bucket := range snapshot.NewBuckets {
			if actual, err := readServedBucket(t, stores[checkpoint.CheckpointIndex()%2], bucket.Hash()); err != nil || !bytes.Equal(actual, expected[archive.GetBucketPath(bucket.Hash())]) {
				t.Fatalf("bucket %s of checkpoint %d differs from the archive's file; error %v", bucket.Hash(), checkpoint, err)
			}
		}
	}
	state, err := archive.ParseState(source.Snapshots[447].State)
	require.NoError(t, err)
	merged := state.Levels[4].Curr
	routes := storeclient.ListBucketRoutes(listStores(stores[0]), 0)
	require.NoError(t, c.client.FetchBucket(t.Context(), routes, merged, storeclient.ScopeMirrors, func(stored io.Reader) error {
		return segment.DecodeFile(stored, func(content io.Reader) error {
			return segment.CopyBlocks(io.Discard, archive.NewBucketReader(content, merged))
		})
	}))

	// A new store has cached nothing, and knows only a store that lacks a third of the inputs.
	late := c.startStore(newMemoryOptions("late"))
	late.applyState(protocol.StoreState{Stores: listStores(late, stores[0])})
	if _, err := readServedBucket(t, late, merged); !errors.Is(err, reader.ErrUnavailable) || errors.Is(err, reader.ErrNotFound) || !strings.Contains(err.Error(), "derive bucket") {
		t.Fatalf("expected an unavailable input, actual %v", err)
	}
}

func TestGzipObjectOfFormat2IsServedAsItIs(t *testing.T) {
	runInBubble(t, testGzipObjectOfFormat2IsServedAsItIs)
}

func testGzipObjectOfFormat2IsServedAsItIs(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, segmentSize.Range(0))
	s := newCluster(t).startStore(newMemoryOptions("store"))
	s.cluster.watermark.Store(63)
	for id := range objects {
		name := archive.File{Category: archive.CategoryBucket, Bucket: id.Hash}
		expected := source.WriteArchive(t)[name.Path()]
		var object bytes.Buffer
		require.NoError(t, segment.WriteObject(&object, id, func(output io.Writer) error {
			_, err := output.Write(expected)
			return err
		}))
		content := bytes.NewReader(object.Bytes())
		require.NoError(t, s.cluster.client.UploadObject(t.Context(), s.Address, id.String(), content, content.Size(), nil))
		require.NoError(t, s.upload(file))
		served, err := s.reader.OpenArchiveFile(t.Context(), name, reader.AccessSize)
		require.NoError(t, err)
		if actual, err := io.ReadAll(served); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("expected the stored file of %d bytes, actual %d bytes, error %v", len(expected), len(actual), err)
		}
	}
}

func TestObjectStaysForAsLongAsItsSegmentIsCopied(t *testing.T) {
	runInBubble(t, testObjectStaysForAsLongAsItsSegmentIsCopied)
}

func testObjectStaysForAsLongAsItsSegmentIsCopied(t *testing.T) {
	const orphanTimeout = 11 * time.Minute
	s, ledgers := newCluster(t).startStore(newMemoryOptions("store")), segmentSize.Range(0)
	id := segment.ObjectID{Checkpoint: ledgers.Last}
	require.NoError(t, s.uploadObject(id, forgeObject(t, id)))
	silent := s.cluster.startHost("silent")
	silent.setPaused(true)
	sources := slices.Repeat([]protocol.Member{{Name: "silent", Address: silent.listener.Addr().String()}}, 2000)
	s.requestCopies(protocol.CopyRequest{Range: ledgers, Sources: sources})
	countObjectsAfterTimeout := func() int {
		deadline := time.Now().Add(orphanTimeout)
		// Each command states the replicated ledger anew.
		for ; time.Now().Before(deadline); time.Sleep(protocol.HeartbeatInterval / 2) {
			s.sendState(protocol.StoreState{Replicated: ledgers.Last})
		}
		return len(s.listFiles("objects"))
	}
	require.Equal(t, 1, countObjectsAfterTimeout(), "objects during the copy")
	s.send(&protocol.StoreCommand{Requests: protocol.StoreRequests{Copies: protocol.CopyRequests{Cancel: []chain.Range{ledgers}}}})
	require.Zero(t, countObjectsAfterTimeout(), "objects after the copy")
}
