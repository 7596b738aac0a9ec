package segment_test

import (
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

// newReplayedChain returns a generated chain with the replay engine's output.
func newReplayedChain(t testing.TB, last chain.Sequence, transactionsPerLedger float64) *segmenttest.Chain {
	return segmenttest.ReplayChain(t, generatortest.Generate(t, last, transactionsPerLedger), last)
}

func TestRoundTripOfAReplayedChain(t *testing.T) {
	source := newReplayedChain(t, 255, 6)
	checkRoundTrip(t, source, source.WriteArchive(t), source.GetRange())
	for _, ledger := range source.Ledgers {
		if !segment.IsInMeta(&ledger) {
			t.Fatalf("header and transactions of ledger %d are stored twice", ledger.Sequence)
		}
	}
}
