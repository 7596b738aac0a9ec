package mirror_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func TestGetSizeFetchesOneByte(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 100_000)
		pool := newPool(t, newConfig(startServer(t, bucket.serve)))
		sizeBytes, err := pool.GetSize(t.Context(), archive.File{Category: archive.CategoryBucket, Bucket: chain.Hash{1}})
		require.NoError(t, err)
		if stats := pool.GetStats()[0]; sizeBytes != int64(len(bucket.file)) || stats.BytesFetched != 1 || stats.FilesVerified != 0 {
			t.Fatalf("expected size %d from 1 byte and no verified file, actual %d and %+v", len(bucket.file), sizeBytes, stats)
		}
	})
}

func TestUnsatisfiableSizeRequestIsNotRepeated(t *testing.T) {
	const maxRequestCount = 3 // the request and its hedges
	// The reply with status 206 states no total size.
	for _, statusCode := range []int{http.StatusRequestedRangeNotSatisfiable, http.StatusPartialContent} {
		bubble.Run(t, func(t *bubble.T) {
			var requestCount atomic.Int32
			pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				if requestCount.Add(1) <= maxRequestCount {
					writer.WriteHeader(statusCode)
				}
			})))
			_, err := pool.GetSize(t.Context(), archive.File{Category: archive.CategoryTransactions, Checkpoint: 63})
			requireNoGoodCopy(t, err, protocol.AnswerInvalid)
			if actual := requestCount.Load(); actual > maxRequestCount {
				t.Errorf("status %d: expected at most %d requests, actual %d", statusCode, maxRequestCount, actual)
			}
		})
	}
}
