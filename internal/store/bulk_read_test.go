package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment/segmenttest"
)

// Eight workers get a bucket through a store, from the only running holder, whose connections each carry 1 MB a second.
func TestClientsReadDoesNotQueueBehindBucketsOnOneConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: int(segmentSize) - 1, BucketBytes: 1 << 20})
		_, stores := startReplicatedCluster(t, source)
		freezeStore(stores, stores[1])
		readFile := listReadsOfLedger(source.GetRange().Last)["file"]
		readFile(t, stores[2].reader)
		stores[0].host.limitRate(stores[2].host, 1_000_000)
		path, _ := findLargestFile(source.WriteArchive(t))
		bucket, _ := archive.ParsePath(path)
		var workers sync.WaitGroup
		defer workers.Wait()
		for range 8 {
			workers.Go(func() {
				_, err := stores[2].reader.OpenSegmentFile(t.Context(), bucket, source.GetRange().Last)
				assert.NoError(t, err)
			})
		}
		time.Sleep(100 * time.Millisecond)
		require.Less(t, <-startTimed(func() { readFile(t, stores[2].reader) }), 50*time.Millisecond)
	})
}
