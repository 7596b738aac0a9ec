package meta_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/wire/protocol"
)

// encodeBatch returns the block of each ledger of batch, followed by their index run.
func encodeBatch(t *testing.T, networkID chain.Hash, batch chain.Batch) []byte {
	var output bytes.Buffer
	builder := index.NewBuilder(networkID)
	for position := range batch.Ledgers {
		applyIndexes := batch.GetTrace(position).ApplyIndexes
		block, err := ledgercodec.AppendBlock(nil, networkID, batch.Ledgers[position:position+1], [][]int32{applyIndexes})
		require.NoError(t, err)
		output.Write(block)
		builder.SetApplyIndexes(applyIndexes)
		require.NoError(t, builder.AddLedger(&batch.Ledgers[position]))
	}
	require.NoError(t, builder.Finish(&output))
	return output.Bytes()
}

func TestTracesOfProvenLedgersDoNotChangeStoredBytes(t *testing.T) {
	t.Parallel()
	const last = 703
	generated := generatortest.GenerateFrom(t, generatortest.NewContractParameters(last, 10))
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: generated.ArchiveDirectory}}})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f := &shallowFixture{passphrase: generated.Manifest.Passphrase, pool: pool, lake: datalake.NewSource("")}
	t.Cleanup(f.lake.Close)
	require.NoError(t, f.lake.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{{URL: generated.LakeDirectory}}}))
	networkID := archive.ComputeNetworkID(f.passphrase)

	session, _ := f.openSession(t, 63, -1)
	provenCount := 0
	for checkpoint := chain.Sequence(127); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		batch, err := session.Advance(t.Context(), f.readCheckpoint(t, checkpoint), last)
		require.NoError(t, err)
		batch.Snapshot.Release()
		for position, ledger := range batch.Ledgers {
			if ledger.Method == chain.MethodProvenMeta {
				trace := batch.GetTrace(position)
				require.Len(t, trace.ApplyIndexes, archive.CountResults(ledger.Results), "ledger %d", ledger.Sequence)
				require.False(t, trace.HasAllChanges, "ledger %d", ledger.Sequence)
				provenCount++
			}
		}
		isEqual := bytes.Equal(encodeBatch(t, networkID, chain.Batch{Ledgers: batch.Ledgers}), encodeBatch(t, networkID, batch))
		require.True(t, isEqual, "the traces change the blocks or the index run of checkpoint %d", checkpoint)
	}
	require.Greater(t, provenCount, last/2)
}
