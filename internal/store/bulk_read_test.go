package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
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

// The holder replies after 3 s, as one does whose cores are busy with other buckets.
func TestBucketThatWaitsAtItsHolderCausesNoCallToOtherStores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: int(segmentSize) - 1, BucketBytes: 100 << 10})
		c, ledgers := newCluster(t), source.GetRange()
		registry, options := prometheus.NewRegistry(), newMemoryOptions("asking")
		options.Registerer = registry
		stores := append(c.startStores(2), c.startStore(options))
		for _, s := range stores {
			s.applyState(protocol.StoreState{Stores: listStores(stores...)})
		}
		holder, asking := stores[0], stores[2]
		holder.uploadRanges(source, ledgers)
		path, _ := findLargestFile(source.WriteArchive(t))
		bucket, _ := archive.ParsePath(path)
		require.Equal(t, archive.CategoryBucket, bucket.Category)
		// readBucket returns the number of the store's large calls so far.
		readBucket := func() (callCount uint64) {
			_, err := asking.reader.OpenSegmentFile(t.Context(), bucket, ledgers.Last)
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			families, err := registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				for _, metric := range family.GetMetric() {
					if labels := metric.GetLabel(); len(labels) == 1 && labels[0].GetValue() == string(reader.WaitLargeCall) {
						callCount = metric.GetHistogram().GetSampleCount()
					}
				}
			}
			return callCount
		}
		initialCount := readBucket()
		holder.host.addDelay(asking.host, 3*time.Second)
		require.Equal(t, initialCount+1, readBucket())
	})
}
