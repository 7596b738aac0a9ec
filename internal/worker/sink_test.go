package worker

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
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
	requireNoError(t, err)
	requireNoError(t, w.applyCommand(t.Context(), &protocol.WorkerCommand{Settings: &f.settings, Stores: f.infos}))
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
	if requireNoError(t, context.Cause(l.ctx)); !slices.Contains(f.stores[0].listRanges(), full) || l.uploaded.Load() != last {
		t.Fatalf("expected the full segment and progress %d, actual progress %d", last, l.uploaded.Load())
	}
	requireEqual(t, "the store has an object", segment.NeedsObject(bucketBytes), f.stores[0].objectCount.Load() == 1)
}
