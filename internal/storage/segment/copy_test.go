package segment_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func TestCopyOfAPrefixEqualsTheSegmentOfThatPrefix(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 255, MaxTransactions: 2})
	whole := source.OpenSegment(t, chain.Range{First: 64, Last: 255})
	for _, last := range []chain.Sequence{64, 126, 127, 128, 200, 255} {
		ledgers := chain.Range{First: 64, Last: last}
		var file bytes.Buffer
		require.NoError(t, whole.CopyWithProvenance(&file, "meta",
			[]chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted, ClonedFrom: "source"}}))
		copied, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		require.NoError(t, err)
		require.NoError(t, copied.CheckContent(t.Context()))
		if expected, actual := source.OpenSegment(t, ledgers).Info(), copied.Info(); !actual.Receipt.Equal(&expected.Receipt) || actual.Engine != "meta" || actual.Receipt.Provenance[0].ClonedFrom != "source" {
			t.Errorf("ledgers %s: expected %+v, actual %+v", ledgers, expected, actual)
		}
	}
}

func TestCheckBuildsTheRunOfTheSegment(t *testing.T) {
	reader := newReplayedChain(t, 255, 20).OpenSegment(t, chain.Range{First: 1, Last: 200})
	expected, err := reader.BuildIndexRun()
	require.NoError(t, err)
	result, err := reader.Check(t.Context(), segment.CheckOptions{BuildsIndex: true})
	require.NoError(t, err)
	if actual, _, err := segment.SplitUpload(bytes.NewReader(result.UploadPrefix)); err != nil || !bytes.Equal(expected, actual) {
		t.Errorf("expected a run of %d bytes, actual %d and error %v", len(expected), len(actual), err)
	}
}

func TestReceiptHidesAKeyThatTheSegmentRecorded(t *testing.T) {
	ledgers := chain.Range{First: 1, Last: 63}
	original := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63}).OpenSegment(t, ledgers)
	for stored, expected := range map[string]string{
		"https://node.example/v1/SecretKey123": "https://node.example/***3bfc2695/***badd4461",
		"https://node.example/v1/***badd4461":  "https://node.example/***3bfc2695/***badd4461",
		"http://node.example:8000":             "http://node.example:8000",
		"s3://backups/StellarPublic":           "s3://backups/StellarPublic",
		"/backups/StellarPublic":               "/backups/StellarPublic",
	} {
		var file bytes.Buffer
		require.NoError(t, original.CopyWithProvenance(&file, "replay",
			[]chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted, ClonedFrom: stored}}))
		copied, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		require.NoError(t, err)
		if actual := copied.Info().Receipt.Provenance[0].ClonedFrom; actual != expected {
			t.Errorf("stored %q: expected ClonedFrom %q, actual %q", stored, expected, actual)
		}
	}
}
