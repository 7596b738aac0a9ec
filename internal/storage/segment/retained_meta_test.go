package segment_test

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func TestLimitOnRetainedMetaFreesItAndKeepsTheBytes(t *testing.T) {
	const lastOfOpenSpan, maxRetainedCount = 64 + 42, 16 // The span has 31 ledgers by then.
	segment.SetTargetStructuredBytes(t, 64<<10)          // The limit does not cover the open block.
	replayed := segmenttest.ReplayChain(t, generatortest.Generate(t, 191, 100), 191)
	options := replayed.GetWriterOptions(1)
	options.MaxRetainedMetaBytes = 1
	var file bytes.Buffer
	writer, err := segment.NewWriter(&file, options)
	require.NoError(t, err)
	var references []weak.Pointer[byte]
	for sequence := chain.Sequence(1); sequence <= 191; sequence++ {
		batch := replayed.GetBatch(chain.Range{First: sequence, Last: sequence})
		batch.Ledgers = []chain.Ledger{batch.Ledgers[0]}
		batch.Ledgers[0].Meta = bytes.Clone(batch.Ledgers[0].Meta)
		references = append(references, weak.Make(&batch.Ledgers[0].Meta[0]))
		if require.NoError(t, writer.Append(batch)); sequence != lastOfOpenSpan {
			continue
		}
		runtime.GC()
		retainedCount := 0
		for _, reference := range references {
			if reference.Value() != nil {
				retainedCount++
			}
		}
		if retainedCount > maxRetainedCount {
			t.Errorf("expected the meta of at most %d ledgers, actual %d", maxRetainedCount, retainedCount)
		}
	}
	if _, err := writer.Finish(); err != nil || !bytes.Equal(file.Bytes(), replayed.WriteSegment(t, replayed.GetRange())) {
		t.Errorf("the segment differs from one without a limit; error %v", err)
	}
}
