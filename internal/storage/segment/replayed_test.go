package segment_test

import (
	"testing"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

// newReplayedChain returns a generated chain with the replay engine's output.
func newReplayedChain(t testing.TB, last chain.Sequence, transactionsPerLedger float64) *segmenttest.Chain {
	generated := generatortest.Generate(t, last, transactionsPerLedger)
	source := segmenttest.LoadChain(t, testutil.ReferenceArchive{
		Directory: generated.ArchiveDirectory, Passphrase: generated.Manifest.Passphrase, Range: chain.Range{First: 1, Last: last},
	})
	session, err := replay.NewEngine(replay.Options{Passphrase: generated.Manifest.Passphrase}, nil).Open(t.Context(), nil)
	requireNoError(t, err)
	defer session.Close()
	for checkpoint := chain.Sequence(63); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		ledgers := source.GetLedgers(checkpoint.CheckpointRange())
		batch, err := session.Advance(t.Context(), ledgers, last)
		requireNoError(t, err)
		batch.Snapshot.Release()
		copy(ledgers, batch.Ledgers)
	}
	return source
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
