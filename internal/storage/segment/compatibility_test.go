package segment_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/segment"
)

// The file holds ledgers 60..80 of a generated chain. It is never regenerated:
// CheckContent would report every stored segment as damaged if a change to the
// digests or the layout made this test fail.
func TestSegmentOfVersion1StillVerifies(t *testing.T) {
	const expected = "3de3e0a9d7971e0a6c0ec6e239c30b5b2225b6ba93adcd180eb635dfe7c4500f"
	file, err := os.ReadFile("testdata/version-1.segment")
	require.NoError(t, err)
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	require.NoError(t, reader.CheckContent(t.Context()))
	if actual := reader.Info().Receipt.CheckpointDigests[1].String(); actual != expected {
		t.Errorf("running digest of the last ledger: expected %s, actual %s", expected, actual)
	}
}
