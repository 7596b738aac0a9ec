package segment_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func TestCopyWithMetaFromASourceHasFingerprints(t *testing.T) {
	original := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 127}).OpenSegment(t, chain.Range{First: 64, Last: 127})
	if actual := original.Info().Receipt.Fingerprints; actual != nil {
		t.Errorf("executed ledgers: expected no fingerprints, actual %x", actual)
	}
	var file bytes.Buffer
	require.NoError(t, original.CopyWithProvenance(&file, "meta", []chain.Provenance{
		{Range: chain.Range{First: 64, Last: 70}, Method: chain.MethodExecuted}, {Range: chain.Range{First: 71, Last: 100}, Method: chain.MethodProvenMeta},
	}))
	copied, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	var expected []byte
	for ledger := chain.Sequence(64); ledger <= 100; ledger++ {
		summary, err := original.ReadSummary(ledger)
		require.NoError(t, err)
		expected = append(expected, chain.GetFingerprint(summary.RunningDigest))
	}
	if actual := copied.Info().Receipt.Fingerprints; !bytes.Equal(expected, actual) {
		t.Errorf("fingerprints: expected %x, actual %x", expected, actual)
	}
}
