package worker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestWaitingChunkPreparesItsInputWithinTheBudget(t *testing.T) {
	const checkpointCount = 4 * initialWindow
	for name, test := range map[string]struct {
		budgetBytes   int64
		expectedCount int
	}{"large budget": {1 << 30, checkpointCount}, "no budget": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, checkpointCount*chain.CheckpointLedgers-1)
			f.memory.preparedInput = newByteBudget(test.budgetBytes)
			w, err := newWorker(f.options, f.memory, f.fs)
			require.NoError(t, err)
			require.NoError(t, w.applySettings(&f.settings))
			defer w.node.close()
			ledgers := chain.Range{First: 1, Last: checkpointCount*chain.CheckpointLedgers - 1}
			l := newLease(t.Context(), w, protocol.Lease{Kind: protocol.LeaseReplay, Range: ledgers})
			_, anchors, err := splitAnchors(ledgers, f.anchors)
			require.NoError(t, err)

			input := startPrefetcher(l, anchors, f.memory.input)
			l.storeWaitCount.Add(1)
			requireEqual(t, "prepared checkpoints", test.expectedCount, input.prepareAhead(l.ctx))
			requireEqual(t, "announced checkpoints stay within the window", true, len(slices.Collect(input.iterateReady)) <= initialWindow)
			for index := range checkpointCount / 2 {
				taken, err := input.takeCheckpoint(ledgers.Last)
				require.NoError(t, err)
				isPrepared := slices.ContainsFunc(taken, func(ledger chain.Ledger) bool { return len(ledger.VerifiedSignatures) > 0 })
				requireEqual(t, "the checkpoint is prepared", index < test.expectedCount, isPrepared)
			}
			input.stop()
			requireEqual(t, "input is released", true, f.memory.input.tryReserveBytes(f.memory.input.capacityBytes))
			requireEqual(t, "preparedInput is released", true, f.memory.preparedInput.tryReserveBytes(test.budgetBytes))
		})
	}
}
