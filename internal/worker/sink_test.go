package worker

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// blockingBucket stands for a bucket that takes long to compress. Its start can be read at once.
type blockingBucket struct {
	segmenttest.Bucket
	isReleased chan struct{}
	sizeBytes  int64
}

func (b blockingBucket) SizeBytes() int64 { return b.sizeBytes }

func (b blockingBucket) WriteTo(output io.Writer) (int64, error) {
	content := bytes.NewReader(b.Bucket)
	if count, err := io.CopyN(output, content, 64); err != nil {
		return count, err
	}
	<-b.isReleased
	count, err := content.WriteTo(output)
	return 64 + count, err
}

func TestLedgersAtTheTipDoNotWaitForAStoredMerge(t *testing.T) {
	t.Run("within the segment", func(t *testing.T) { requireTipPassesStoredMerge(t, 1<<20, 1<<30) })
	t.Run("an object, with a budget of one ledger", func(t *testing.T) { requireTipPassesStoredMerge(t, 64<<20, 1) })
}

func requireTipPassesStoredMerge(t *testing.T, bucketBytes, budgetBytes int64) {
	// The curr of level 5 that is new at this checkpoint becomes a snap, so the full segment stores it.
	const first, checkpoint, last = 1536, 1599, 1663
	f := newFixture(t, last)
	source := segmenttest.ReplayChain(t, f.chain, last)
	buckets, isReleased := source.Snapshots[checkpoint].NewBuckets, make(chan struct{})
	largest := slices.MaxFunc(buckets, func(a, b chain.Bucket) int { return int(a.SizeBytes() - b.SizeBytes()) })
	buckets[slices.IndexFunc(buckets, func(bucket chain.Bucket) bool { return bucket.Hash() == largest.Hash() })] = blockingBucket{largest.(segmenttest.Bucket), isReleased, bucketBytes}

	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(t, err)
	require.NoError(t, w.applyCommand(t.Context(), &protocol.WorkerCommand{Settings: &f.settings, Stores: f.infos}))
	defer w.node.close()
	l := newLease(t.Context(), w, protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: first}})
	sink := startSink(l, newByteBudget(budgetBytes), source.GetWriterOptions(first).Start)
	for sequence := chain.Sequence(first); sequence <= last; sequence++ {
		sink.addBatch(source.GetBatch(chain.Range{First: sequence, Last: sequence}), sequence)
	}
	testutil.WaitUntil(t, "every short segment is uploaded", func() bool { return l.uploaded.Load() == last })
	full := chain.Range{First: first, Last: last}
	if slices.Contains(f.stores[0].listRanges(), full) {
		t.Fatal("the full segment did not wait for its bucket")
	}
	close(isReleased)
	sink.finish()
	if require.NoError(t, context.Cause(l.ctx)); !slices.Contains(f.stores[0].listRanges(), full) || l.uploaded.Load() != last {
		t.Fatalf("expected the full segment and progress %d, actual progress %d", last, l.uploaded.Load())
	}
	requireEqual(t, "the store has an object", segment.NeedsObject(bucketBytes), f.stores[0].objectCount.Load() == 1)
}

func TestSegmentsAfterARemoteObjectDoNotWaitForItsLoad(t *testing.T) {
	// The curr of level 5 that is new at this checkpoint becomes a snap, so the full segment stores it.
	const first, checkpoint, last = 1536, 1599, 1791
	const bucketBytes = 64 << 20
	f := newFixture(t, last)
	isLoaded := make(chan struct{})
	f.infos[0].Address = f.serve(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch hash, _ := chain.ParseHash(path.Base(request.URL.Path)); {
		case strings.HasSuffix(request.URL.Path, storeclient.ProgressSuffix):
			_, _ = io.WriteString(response, "1")
		case request.Method == http.MethodPost:
			keepAlive := transport.StartKeepAlive(response, func() bool { return true })
			<-isLoaded
			if keepAlive.Stop(); strings.HasPrefix(request.URL.Path, storeclient.ObjectsPath) {
				_, _ = io.WriteString(response, "1")
			} else {
				_ = segment.EncodeFile(response, bytes.NewReader(storeclient.AppendAnswerHeader(nil, hash, bucketBytes)))
			}
		default:
			f.stores[0].ServeHTTP(response, request)
		}
	}))
	source := segmenttest.ReplayChain(t, f.chain, last)
	buckets := source.Snapshots[checkpoint].NewBuckets
	hash := slices.MaxFunc(buckets, func(a, b chain.Bucket) int { return int(a.SizeBytes() - b.SizeBytes()) }).Hash()
	buckets[slices.IndexFunc(buckets, func(bucket chain.Bucket) bool { return bucket.Hash() == hash })] =
		&remoteBucket{id: segment.ObjectID{Checkpoint: checkpoint, Hash: hash}, hasShadows: true}

	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(t, err)
	require.NoError(t, w.applyCommand(t.Context(), &protocol.WorkerCommand{Settings: &f.settings, Stores: f.infos}))
	defer w.node.close()
	l := newLease(t.Context(), w, protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: first, Last: last}})
	sink := startSink(l, newByteBudget(1), source.GetWriterOptions(first).Start)
	for sequence := chain.Sequence(first); sequence <= last; sequence += chain.CheckpointLedgers {
		sink.addBatch(source.GetBatch(sequence.CheckpointRange()), 0)
	}
	testutil.WaitUntil(t, "the second segment is uploaded", func() bool { return len(f.stores[0].listRanges()) > 0 })
	requireEqual(t, "segments before the load", []chain.Range{{First: first + testSegmentSize, Last: last}}, f.stores[0].listRanges())
	close(isLoaded)
	sink.finish()
	require.NoError(t, context.Cause(l.ctx))
	content := f.stores[0].takeSegments()[chain.Range{First: first, Last: first + testSegmentSize - 1}]
	reader, err := segment.Open(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	info, err := reader.FindBucket(hash)
	if err != nil || info.Storage != segment.StorageObject || info.SizeBytes != bucketBytes || l.uploaded.Load() != last {
		t.Fatalf("expected an object of %d bytes and progress %d, actual %+v and %d, error %v", bucketBytes, last, info, l.uploaded.Load(), err)
	}
}
