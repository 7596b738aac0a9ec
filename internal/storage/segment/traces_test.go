package segment_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

// replayBatches returns the chain of an archive that starts at genesis, and the replay engine's batches with their traces.
func replayBatches(t *testing.T, reference testutil.ReferenceArchive) (source *segmenttest.Chain, batches []chain.Batch) {
	source = segmenttest.LoadChain(t, reference)
	session, err := replay.NewEngine(replay.Options{Passphrase: reference.Passphrase}, nil).Open(t.Context(), nil)
	require.NoError(t, err)
	t.Cleanup(session.Close)
	for checkpoint := chain.Sequence(63); checkpoint <= reference.Range.Last; checkpoint += chain.CheckpointLedgers {
		batch, err := session.Advance(t.Context(), source.GetLedgers(checkpoint.CheckpointRange()), reference.Range.Last)
		require.NoError(t, err)
		t.Cleanup(batch.Snapshot.Release)
		batches = append(batches, batch)
	}
	return source, batches
}

func replayGeneratedBatches(t *testing.T, upgrades ...scenario.Upgrade) (*segmenttest.Chain, []chain.Batch) {
	parameters := generatortest.NewPublicParameters(319, 8)
	parameters.Upgrades = upgrades
	generated := generatortest.GenerateFrom(t, parameters)
	return replayBatches(t, testutil.ReferenceArchive{
		Directory: generated.ArchiveDirectory, Passphrase: generated.Manifest.Passphrase, Range: chain.Range{First: 1, Last: 319},
	})
}

// writeCheckedSegment returns the segment of batches, which Check has accepted, and its upload prefix.
func writeCheckedSegment(t *testing.T, source *segmenttest.Chain, batches []chain.Batch) (file, prefix []byte) {
	var output bytes.Buffer
	writer, err := segment.NewWriter(&output, source.GetWriterOptions(batches[0].Ledgers[0].Sequence))
	require.NoError(t, err)
	for _, batch := range batches {
		require.NoError(t, writer.Append(batch))
	}
	_, err = writer.Finish()
	require.NoError(t, err)
	prefix, err = writer.GetUploadPrefix()
	require.NoError(t, err)
	reader, err := segment.Open(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	require.NoError(t, reader.CheckContent(t.Context()))
	return output.Bytes(), prefix
}

func requireSameSegmentWithoutTraces(t *testing.T, source *segmenttest.Chain, batches []chain.Batch) {
	t.Helper()
	actual, actualPrefix := writeCheckedSegment(t, source, batches)
	batches = slices.Clone(batches)
	for index := range batches {
		if len(batches[index].Traces) != len(batches[index].Ledgers) {
			t.Fatalf("batch %d: expected %d traces, actual %d", index, len(batches[index].Ledgers), len(batches[index].Traces))
		}
		batches[index].Traces = nil
	}
	expected, expectedPrefix := writeCheckedSegment(t, source, batches)
	if !bytes.Equal(actual, expected) || !bytes.Equal(actualPrefix, expectedPrefix) {
		t.Errorf("the segment or its index differs: expected %d and %d bytes, actual %d and %d",
			len(expected), len(expectedPrefix), len(actual), len(actualPrefix))
	}
}

func TestTracesDoNotChangeASegmentOfGeneratedLedgers(t *testing.T) {
	t.Parallel()
	source, batches := replayGeneratedBatches(t, scenario.Upgrade{0, 12}, scenario.Upgrade{0.3, 14}, scenario.Upgrade{0.5, 19})
	requireSameSegmentWithoutTraces(t, source, batches[1:])
}

func TestTracesDoNotChangeASegmentOfStellarCore(t *testing.T) {
	t.Parallel()
	for _, recorded := range testutil.ListCoreChains(t) {
		var last chain.Sequence
		_, err := fmt.Sscanf(recorded.TrustedHash, "%d:", &last)
		require.NoError(t, err)
		source, batches := replayBatches(t, testutil.ReferenceArchive{
			Directory: recorded.ArchiveDirectory, Passphrase: recorded.Passphrase, Range: chain.Range{First: 1, Last: last},
		})
		requireSameSegmentWithoutTraces(t, source, batches[len(batches)/2:])
	}
}

func TestSegmentWithSomeTracesIsIntact(t *testing.T) {
	t.Parallel()
	source, batches := replayGeneratedBatches(t, scenario.Upgrade{0, 10}, scenario.Upgrade{0.35, 12})
	batches[3].Traces = batches[3].Traces[:30]
	writeCheckedSegment(t, source, batches)
}

func TestTraceOfReplacedMetaIsIgnored(t *testing.T) {
	t.Parallel()
	source, batches := replayGeneratedBatches(t, scenario.Upgrade{0, 19})
	for index := range batches[2].Ledgers {
		batches[2].Ledgers[index].Meta = bytes.Clone(batches[2].Ledgers[index].Meta)
		slices.Reverse(batches[2].Traces[index].ApplyIndexes)
	}
	writeCheckedSegment(t, source, batches[1:])
}
