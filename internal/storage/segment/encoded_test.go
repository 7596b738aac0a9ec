package segment_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

func TestEncodedLedgersEqualStoredOnes(t *testing.T) {
	reader := newTestChain(t).OpenSegment(t, chain.Range{First: 1, Last: 255})
	for _, targetBytes := range []int{0, 100_000, 1 << 30} {
		batchCount := 0
		for remaining := (chain.Range{First: 7, Last: 250}); remaining.Count() > 0; batchCount++ {
			encoded, err := reader.ReadEncodedLedgers(remaining, targetBytes)
			require.NoError(t, err)
			require.NoError(t, encoded.VisitLedgers(func(located *segment.LocatedLedger) bool {
				actual, actualSummary := located.Ledger, located.Summary
				expected, ledgerError := reader.ReadLedger(remaining.First)
				expectedSummary, summaryError := reader.ReadSummary(remaining.First)
				if err := errors.Join(ledgerError, summaryError); err != nil || remaining.Count() == 0 || !reflect.DeepEqual(expected, actual) || expectedSummary != actualSummary {
					t.Fatalf("targetBytes=%d: ledger %d differs or is outside the range; error %v", targetBytes, remaining.First, err)
				}
				remaining.First++
				return true
			}))
		}
		if (batchCount == 1) != (targetBytes == 1<<30) {
			t.Errorf("targetBytes=%d: %d batches", targetBytes, batchCount)
		}
	}
}

func TestMalformedEncodedLedgersAreRefused(t *testing.T) {
	reader := newTestChain(t).OpenSegment(t, chain.Range{First: 1, Last: 255})
	for name, damage := range map[string]func(*segment.EncodedLedgers){
		"no rows":         func(e *segment.EncodedLedgers) { e.Rows = nil },
		"partial row":     func(e *segment.EncodedLedgers) { e.Rows = e.Rows[1:] },
		"missing block":   func(e *segment.EncodedLedgers) { e.Blocks = e.Blocks[:len(e.Blocks)-1] },
		"truncated block": func(e *segment.EncodedLedgers) { e.Blocks[0] = e.Blocks[0][:10] },
		"other ledgers":   func(e *segment.EncodedLedgers) { e.First++ },
	} {
		encoded, err := reader.ReadEncodedLedgers(chain.Range{First: 1, Last: 255}, 1<<30)
		require.NoError(t, err)
		damage(encoded)
		if err := encoded.VisitLedgers(func(*segment.LocatedLedger) bool { return true }); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("%s: expected ErrCorrupt, actual %v", name, err)
		}
	}
}
