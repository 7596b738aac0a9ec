package replay_test

import (
	"bytes"
	"testing"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/chain"
)

// TestChunkBoundariesDoNotChangeMeta closes each checkpoint both in one long session and in a session that starts at its snapshot.
func TestChunkBoundariesDoNotChangeMeta(t *testing.T) {
	t.Parallel()
	generated := generatortest.GenerateFrom(t, generatortest.NewPublicParameters(1983, 5))
	chains, err := recording.Read(generated.ArchiveDirectory)
	if err != nil {
		t.Fatal(err)
	}
	ledgers := chains[0].Ledgers
	replayEngine := replay.NewEngine(replay.Options{Passphrase: generated.Manifest.Passphrase}, chains[0].Archive)
	long, err := replayEngine.Open(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer long.Close()
	var start *chain.Ledger
	for first := chain.Sequence(1); int(first) <= len(ledgers); first = start.Sequence + 1 {
		input := ledgers[first-1 : first.Checkpoint()]
		short, err := replayEngine.Open(t.Context(), start)
		if err != nil {
			t.Fatal(err)
		}
		expected, longErr := long.Advance(t.Context(), input, 0)
		actual, shortErr := short.Advance(t.Context(), input, 0)
		if short.Close(); longErr != nil || shortErr != nil {
			t.Fatal(longErr, shortErr)
		}
		for index, ledger := range expected.Ledgers {
			if !bytes.Equal(ledger.Meta, actual.Ledgers[index].Meta) || !bytes.Equal(ledger.Results, input[index].Results) {
				t.Fatalf("ledger %d differs in a chunk that starts at ledger %d", ledger.Sequence, first)
			}
		}
		expected.Snapshot.Release()
		actual.Snapshot.Release()
		start = &input[len(input)-1]
	}
}
