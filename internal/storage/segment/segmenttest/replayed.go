package segmenttest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

// ReplayChain returns the ledgers of generated up to checkpoint last, with the replay engine's output.
func ReplayChain(t testing.TB, generated *generatortest.Chain, last chain.Sequence) *Chain {
	t.Helper()
	source := LoadChain(t, testutil.ReferenceArchive{
		Directory: generated.ArchiveDirectory, Passphrase: generated.Manifest.Passphrase, Range: chain.Range{First: 1, Last: last},
	})
	session, err := replay.NewEngine(replay.Options{Passphrase: generated.Manifest.Passphrase}, nil).Open(t.Context(), nil)
	require.NoError(t, err)
	defer session.Close()
	for checkpoint := chain.Sequence(63); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		ledgers := source.GetLedgers(checkpoint.CheckpointRange())
		batch, err := session.Advance(t.Context(), ledgers, last)
		require.NoError(t, err)
		batch.Snapshot.Release()
		copy(ledgers, batch.Ledgers)
	}
	return source
}
