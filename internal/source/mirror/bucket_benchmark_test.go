package mirror_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkBucketFromHealthyMirrors fetches a bucket that is large enough for size requests, over loopback.
func BenchmarkBucketFromHealthyMirrors(b *testing.B) {
	bucket := newTestBucket(b, 48<<20)
	for _, mirrorCount := range []int{1, 2} {
		b.Run(fmt.Sprint("mirrors=", mirrorCount), func(b *testing.B) {
			var urls []string
			for range mirrorCount {
				server := httptest.NewServer(http.HandlerFunc(bucket.serve))
				b.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			pool := newPool(b, newConfig(urls...))
			b.SetBytes(int64(len(bucket.file)))
			for b.Loop() {
				require.NoError(b, pool.GetBucket(b.Context(), bucket.hash, func(content io.Reader) error {
					_, err := io.Copy(io.Discard, content)
					return err
				}))
			}
			var fetchedBytes uint64
			for _, stats := range pool.GetStats() {
				fetchedBytes += stats.BytesFetched
			}
			b.ReportMetric(float64(fetchedBytes)/float64(b.N*len(bucket.file)), "fetched/needed")
		})
	}
}
