package store_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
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
	t.Parallel()
	_, stores := startReplicatedCluster(t, newChain(t, 2))
	stores[2].stop() // Only stores[1] has the second segment.
	file := archive.File{Category: archive.CategoryTransactions, Checkpoint: segmentSize.Range(1).Last}
	requireBoundedReads(t, stores[1], func() { _, _ = stores[0].reader.OpenArchiveFile(t.Context(), file, reader.AccessRandom) })
	_, err := stores[0].reader.OpenArchiveFile(t.Context(), file, reader.AccessRandom)
	requireNoError(t, err)
}

func TestSegmentChecksOfAllRequestsShareTheMemoryBudget(t *testing.T) {
	t.Parallel()
	_, stores := startReplicatedCluster(t, newChain(t, 1))
	requireBoundedReads(t, stores[0], func() {
		if result := stores[0].reader.CheckSegments(t.Context(), segmentSize.Range(0)); len(result.Segments) == 0 {
			t.Errorf("expected a checked segment, actual %+v", result)
		}
	})
}
