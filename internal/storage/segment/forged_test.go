package segment_test

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

// No hash covers the bytes between records. A source could otherwise make each read of a proven ledger decompress 1 GiB.
func TestCheckRejectsAPlainBlockWithBytesOutsideItsRecords(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 140, MaxTransactions: 3})
	reader := source.OpenSegment(t, source.GetRange())
	for name, test := range map[string]struct {
		ledgers                     chain.Range
		leadingBytes, trailingBytes int
		isValid                     bool
	}{
		"exact":                        {chain.Range{First: 10, Last: 63}, 0, 0, true},
		"leading bytes":                {chain.Range{First: 10, Last: 20}, 4, 0, false},
		"trailing bytes":               {chain.Range{First: 10, Last: 20}, 0, 4, false},
		"trailing at a checkpoint":     {chain.Range{First: 120, Last: 127}, 0, 4, false},
		"across a checkpoint":          {chain.Range{First: 60, Last: 70}, 0, 0, false},
		"the end of a truncated clone": {chain.Range{First: 130, Last: 140}, 0, 4, true},
	} {
		file, err := segment.MoveToPlainBlock(reader, source.GetLedgers(test.ledgers), test.leadingBytes, test.trailingBytes)
		require.NoError(t, err)
		err = openFile(t, file).CheckContent(t.Context())
		if (err == nil) != test.isValid || errors.Is(err, segment.ErrCorrupt) == test.isValid {
			t.Errorf("%s: expected valid: %t, actual error %v", name, test.isValid, err)
		}
	}
}

// Forged meta shows only in the digest at the end of its checkpoint, and zeros take no space in the file.
func TestCheckDoesNotHoldTheMetaOfAWholeSpan(t *testing.T) {
	const paddingBytes, spanLedgerCount = 3 << 20, 32
	source := segmenttest.ReplayChain(t, generatortest.Generate(t, 191, 20), 191)
	for sequence := chain.Sequence(128 + 12); sequence < 128+12+spanLedgerCount; sequence++ {
		ledger := source.GetLedger(sequence)
		ledger.Meta = append(bytes.Clone(ledger.Meta), make([]byte, paddingBytes)...)
	}
	reader := source.OpenSegment(t, source.GetRange())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, reader.CheckContent(t.Context()))
	runtime.ReadMemStats(&after)
	if expected, actual := uint64(spanLedgerCount*paddingBytes*2/3), after.TotalAlloc-before.TotalAlloc; actual > expected {
		t.Errorf("expected at most %d allocated bytes, actual %d", expected, actual)
	}
}

func TestCheckDerivesBucketsFromLedgersWhoseMemoryItReuses(t *testing.T) {
	segment.SetMaxUnprovenMetaBytes(t, 1)
	source, ledgers := newReplayedChain(t, 511, 12), chain.Range{First: 256, Last: 511}
	if countBuckets(t, source, ledgers)[segment.StorageLedgers] == 0 {
		t.Fatal("no bucket is derived from ledgers")
	}
	_, err := source.OpenSegment(t, ledgers).Check(t.Context(), segment.CheckOptions{BuildsIndex: true})
	require.NoError(t, err)
}
