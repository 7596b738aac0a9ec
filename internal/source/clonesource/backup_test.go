package clonesource

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
)

// streamingStore returns streams, as S3 does, and not files.
type streamingStore struct {
	objectstore.Store
	beforeGet func(key string)
}

func (s streamingStore) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	s.beforeGet(key)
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
	writeManifest(t, output, ledgers.Last)
	require.NoError(t, objectstore.WriteAll(t.Context(), output, GetSegmentKey(ledgers), file))
	t.Setenv("TMPDIR", filepath.Join(output.Path, "absent"))
	digests, err := NewBackup(streamingStore{output, func(string) {}}).ListRunningDigests(t.Context(), chain.Range{First: 1, Last: 40})
	require.NoError(t, err)
	require.NoError(t, CheckRunningDigests(digests, chain.Anchor{Ledger: 40, Hash: source.ComputeContentDigest(40)}))
}

func writeManifest(t *testing.T, output objectstore.Store, last chain.Sequence, shortSegments ...chain.Range) {
	manifest, err := json.Marshal(Manifest{Identity: protocol.Identity{SegmentSize: 64}, End: Point{Ledger: last}, ShortSegments: shortSegments})
	require.NoError(t, err)
	require.NoError(t, objectstore.WriteAll(t.Context(), output, ManifestKey, manifest))
}

func TestShortSegmentsAreReadOnceAndMayBeReplacedMeanwhile(t *testing.T) {
	source, output := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63}), &objectstore.Directory{Path: t.TempDir()}
	full, shortSegments := chain.Range{First: 1, Last: 63}, []chain.Range{{First: 1, Last: 10}, {First: 11, Last: 11}, {First: 12, Last: 12}, {First: 13, Last: 13}}
	for _, ledgers := range append([]chain.Range{full}, shortSegments...) {
		require.NoError(t, objectstore.WriteAll(t.Context(), output, GetSegmentKey(ledgers), source.WriteSegment(t, ledgers)))
	}
	writeManifest(t, output, 13, shortSegments...)
	var keys []string
	_, err := NewBackup(streamingStore{output, func(key string) { keys = append(keys, key) }}).ListRunningDigests(t.Context(), chain.Range{First: 1, Last: 13})
	if require.NoError(t, err); len(keys) != 2 {
		t.Errorf("expected one request each for the manifest and the last segment, actual %v", keys)
	}

	segments, err := FetchSegments(t.Context(), NewBackup(streamingStore{output, func(key string) {
		if key == GetSegmentKey(shortSegments[2]) {
			writeManifest(t, output, full.Last)
			require.NoError(t, os.RemoveAll(filepath.Join(output.Path, key)))
		}
	}}), chain.Range{First: 1, Last: 13}, "")
	require.NoError(t, err)
	defer segments.Close()
	if len(segments) != 1 || segments[0].GetRange() != full {
		t.Errorf("expected only segment %s, actual %d segments", full, len(segments))
	}
}

func TestFailureNamesTheBadSegmentOfABackup(t *testing.T) {
	output, ledgers := &objectstore.Directory{Path: t.TempDir()}, chain.Range{First: 1, Last: 10}
	writeManifest(t, output, ledgers.Last, ledgers)
	backup, key := NewBackup(output), GetSegmentKey(ledgers)
	for _, expected := range []protocol.AnswerKind{protocol.AnswerMissing, protocol.AnswerInvalid} {
		_, fetchError := FetchSegments(t.Context(), backup, ledgers, "")
		for _, err := range []error{fetchError, backup.ReadMeta(t.Context(), ledgers, func([]byte) error { return nil })} {
			failure := protocol.FileFailure{Path: "headers", Answers: []protocol.MirrorAnswer{{URL: backup.String(), Kind: protocol.AnswerMissing}}}
			AddAnswer(&failure, backup.String(), err)
			if failure.Path != key || len(failure.Answers) != 1 || failure.Answers[0].Kind != expected {
				t.Errorf("expected one answer %s for %s, actual %+v", expected, key, failure)
			}
			failure = protocol.FileFailure{Path: "headers", Answers: []protocol.MirrorAnswer{{URL: "mirror", Kind: protocol.AnswerMissing}}}
			AddAnswer(&failure, backup.String(), err)
			if failure.Path != "headers" || len(failure.Answers) != 2 || !strings.Contains(failure.Answers[1].Reason, key) {
				t.Errorf("beside a mirror: expected a second answer that names %s, actual %+v", key, failure)
			}
		}
		require.NoError(t, objectstore.WriteAll(t.Context(), output, key, []byte("damaged")))
	}
}

func TestDigestPagesAreReadInParallel(t *testing.T) {
	var requests sync.WaitGroup
	requests.Add(3)
	digests, err := readDigestPages(t.Context(), chain.Range{First: 64, Last: 300}, 128, func(_ context.Context, page chain.Range) (digests []chain.Hash, _ error) {
		requests.Done()
		requests.Wait()
		for _, ledger := range ListDigestLedgers(page) {
			digests = append(digests, chain.Hash{byte(ledger.CheckpointIndex())})
		}
		return digests, nil
	})
	if expected := []chain.Hash{{1}, {2}, {3}, {4}}; err != nil || !slices.Equal(expected, digests) {
		t.Errorf("expected %v, actual %v and error %v", expected, digests, err)
	}
}
