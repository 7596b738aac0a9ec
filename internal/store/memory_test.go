package store_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
)

// requireBoundedReads runs 32 requests at once, and checks how many reads of holder's segments overlap.
func requireBoundedReads(t *testing.T, holder *testStore, sendRequest func()) {
	var runningCount, maximum atomic.Int32
	holder.options.FS.(*memfs.FS).SetFault(func(_, path string) error {
		if strings.HasSuffix(path, ".segment") {
			maximum.Store(max(runningCount.Add(1), maximum.Load()))
			time.Sleep(2 * time.Millisecond)
			runningCount.Add(-1)
		}
		return nil
	})
	var requests sync.WaitGroup
	for range 32 {
		requests.Go(sendRequest)
	}
	// The budget allows 2. The index and the scrub may also read.
	if requests.Wait(); maximum.Load() < 1 || maximum.Load() > 8 {
		t.Errorf("expected 1 to 8 concurrent reads, actual %d", maximum.Load())
	}
}

func TestFilesAreDerivedForPeersWithinTheMemoryBudget(t *testing.T) {
	runInBubble(t, testFilesAreDerivedForPeersWithinTheMemoryBudget)
}

func testFilesAreDerivedForPeersWithinTheMemoryBudget(t *testing.T) {
	_, stores := startReplicatedCluster(t, newChain(t, 2))
	stores[2].stop() // Only stores[1] has the second segment.
	file := archive.File{Category: archive.CategoryTransactions, Checkpoint: segmentSize.Range(1).Last}
	requireBoundedReads(t, stores[1], func() { _, _ = stores[0].reader.OpenArchiveFile(t.Context(), file, reader.AccessRandom) })
	_, err := stores[0].reader.OpenArchiveFile(t.Context(), file, reader.AccessRandom)
	require.NoError(t, err)
}

func TestSegmentChecksOfAllRequestsShareTheMemoryBudget(t *testing.T) {
	runInBubble(t, testSegmentChecksOfAllRequestsShareTheMemoryBudget)
}

func testSegmentChecksOfAllRequestsShareTheMemoryBudget(t *testing.T) {
	_, stores := startReplicatedCluster(t, newChain(t, 1))
	requireBoundedReads(t, stores[0], func() {
		if result := stores[0].reader.CheckSegments(t.Context(), segmentSize.Range(0)); len(result.Segments) == 0 {
			t.Errorf("expected a checked segment, actual %+v", result)
		}
	})
}

func TestStitchedMetaIsReadWithinTheMemoryBudget(t *testing.T) {
	runInBubble(t, testStitchedMetaIsReadWithinTheMemoryBudget)
}

func testStitchedMetaIsReadWithinTheMemoryBudget(t *testing.T) {
	source, options := newChain(t, 1), newMemoryOptions("store")
	options.RequestMemoryBytes, options.CacheBytes = 6<<20, 1
	s := newCluster(t).startStore(options)
	s.uploadRanges(source, segmentSize.Range(0))
	s.stitch(source, segmentSize.Range(0))
	requireBoundedReads(t, s, func() {
		if records, err := s.cluster.client.FetchStitchedMeta(t.Context(), listStores(s), segmentSize.Range(0)); err != nil || len(records) != 63 {
			t.Errorf("expected 63 records, actual %d and error %v", len(records), err)
		}
	})
}

func TestAbandonedDerivationOfAFileStops(t *testing.T) {
	runInBubble(t, testAbandonedDerivationOfAFileStops)
}

func testAbandonedDerivationOfAFileStops(t *testing.T) {
	s := startStitchedStore(t, newChain(t, 1), segmentSize.Range(0))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s.options.FS.(*memfs.FS).SetFault(func(_, path string) error {
		if strings.HasSuffix(path, ".segment") {
			cancel()
		}
		return nil
	})
	_, err := s.reader.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryTransactions, Checkpoint: 63}, reader.AccessRandom)
	requireError(t, err, context.Canceled)
}

func TestSmallLedgerDoesNotLowerTheEstimateForDenseSegments(t *testing.T) {
	runInBubble(t, testSmallLedgerDoesNotLowerTheEstimateForDenseSegments)
}

func testSmallLedgerDoesNotLowerTheEstimateForDenseSegments(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 63, MaxTransactions: 500, BucketBytes: 2000})
	s := startStitchedStore(t, source, segmentSize.Range(0))
	requireLedger(t, s, source, 1)
	estimatedBytes, totalBytes := s.reader.GetLargestLedgerBytes(), int64(0)
	for ledger, err := range s.reader.ReadAllLedgers(t.Context(), segmentSize.Range(0)) {
		require.NoError(t, err)
		totalBytes += ledger.GetMemoryBytes()
	}
	if meanBytes := totalBytes / 63; estimatedBytes < meanBytes/2 {
		t.Fatalf("expected an estimate near the mean of %d bytes, actual %d", meanBytes, estimatedBytes)
	}
}

func TestBlockedReadsOfOneSegmentLeaveMemoryForThePeersOtherReads(t *testing.T) {
	runInBubble(t, testBlockedReadsOfOneSegmentLeaveMemoryForThePeersOtherReads)
}

func testBlockedReadsOfOneSegmentLeaveMemoryForThePeersOtherReads(t *testing.T) {
	_, stores := startReplicatedCluster(t, newChain(t, 5))
	stores[2].stop() // Only stores[1] has the segments 1 and 4.
	readFile := func(ctx context.Context, segmentIndex int) error {
		_, err := stores[0].reader.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryTransactions, Checkpoint: segmentSize.Range(segmentIndex).Last}, reader.AccessRandom)
		return err
	}
	isUnblocked := make(chan struct{})
	defer close(isUnblocked)
	blockedName := fmt.Sprintf("%010d-", segmentSize.Range(1).First)
	var blockedCount atomic.Int32
	stores[1].options.FS.(*memfs.FS).SetFault(func(_, path string) error {
		if strings.HasSuffix(path, ".segment") && strings.Contains(path, blockedName) {
			blockedCount.Add(1)
			<-isUnblocked
		}
		return nil
	})
	attemptCount := 0
	testutil.WaitUntil(t, "a client has abandoned several blocked reads", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_ = readFile(ctx, 1)
		attemptCount++
		return attemptCount >= 8 && blockedCount.Load() > 0
	})
	require.NoError(t, readFile(t.Context(), 4))
}
