package clonesource

import (
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"testing"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
)

// streamingStore returns streams, as S3 does, and not files.
type streamingStore struct{ objectstore.Store }

func (s streamingStore) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	body, sizeBytes, err := s.Store.Get(ctx, key, offset)
	return struct{ io.ReadCloser }{body}, sizeBytes, err
}

func TestDigestWithinALargeSegmentNeedsNoTemporaryFile(t *testing.T) {
	ledgers, output := chain.Range{First: 1, Last: 63}, &objectstore.Directory{Path: t.TempDir()}
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 2 * maxMemoryBytes})
	file := source.WriteSegment(t, ledgers)
	if len(file) <= maxMemoryBytes {
		t.Fatalf("expected a segment above %d bytes, actual %d", maxMemoryBytes, len(file))
	}
	manifest, err := json.Marshal(Manifest{Identity: protocol.Identity{SegmentSize: 64}, End: Point{Ledger: ledgers.Last}})
	segmenttest.RequireNoError(t, err)
	segmenttest.RequireNoError(t, objectstore.WriteAll(t.Context(), output, ManifestKey, manifest))
	segmenttest.RequireNoError(t, objectstore.WriteAll(t.Context(), output, GetSegmentKey(ledgers), file))
	t.Setenv("TMPDIR", filepath.Join(output.Path, "absent"))
	digests, err := NewBackup(streamingStore{output}).ListRunningDigests(t.Context(), chain.Range{First: 1, Last: 40})
	segmenttest.RequireNoError(t, err)
	segmenttest.RequireNoError(t, CheckRunningDigests(digests, chain.Anchor{Ledger: 40, Hash: source.ComputeContentDigest(40)}))
}
