package mirror_test

import (
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestGetSizeFetchesOneByte(t *testing.T) {
	bucket := newTestBucket(t, 100_000)
	pool := newPool(t, newConfig(startServer(t, bucket.serve)))
	sizeBytes, err := pool.GetSize(t.Context(), archive.File{Category: archive.CategoryBucket, Bucket: chain.Hash{1}})
	requireNoError(t, err)
	if stats := pool.GetStats()[0]; sizeBytes != int64(len(bucket.file)) || stats.BytesFetched != 1 || stats.FilesVerified != 0 {
		t.Fatalf("expected size %d from 1 byte and no verified file, actual %d and %+v", len(bucket.file), sizeBytes, stats)
	}
}
