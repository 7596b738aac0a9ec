package mirror_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
)

func TestConcurrentTransfersNeverExceedALowCap(t *testing.T) {
	const bytesPerSecond = 62_500
	bucket, directory := newTestBucket(t, 50_000), t.TempDir()
	path := filepath.Join(directory, archive.GetBucketPath(bucket.hash))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, bucket.file, 0o600))
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(directory)
		config.Mirrors[0].MaxMbitPerSecond = bytesPerSecond * 8 / 1e6
		pool, start := newPool(t, config), time.Now()
		var fetches sync.WaitGroup
		defer fetches.Wait()
		for range 8 {
			fetches.Go(func() { _ = bucket.fetch(t, pool) })
		}
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			expected, actual := bytesPerSecond*time.Since(start).Seconds(), float64(pool.GetStats()[0].BytesFetched)
			if actual > expected+bytesPerSecond/10 || actual < expected-bytesPerSecond/10 {
				t.Fatalf("after %v: expected about %.0f bytes, actual %.0f", time.Since(start), expected, actual)
			}
		}
	})
}
