package worker

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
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

// countingPreparer is an engine whose PrepareInput has the result hasWork.
type countingPreparer struct {
	engine.Engine
	hasWork   bool
	callCount int
}

func (p *countingPreparer) PrepareInput([]chain.Ledger) bool {
	p.callCount++
	return p.hasWork
}

func TestPreparationLeavesASlowMirrorToTheLoadsOfBuckets(t *testing.T) {
	const checkpointCount = 10
	for name, test := range map[string]struct {
		hasWork       bool
		fetchTime     time.Duration
		expectedCount int
	}{
		"fast mirror":        {true, maxPreparationWait / 2, checkpointCount},
		"slow mirror":        {true, 4 * maxPreparationWait, 1},
		"nothing to prepare": {false, maxPreparationWait / 2, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 12*maxPreparationWait)
			defer cancel()
			preparer, budget := &countingPreparer{hasWork: test.hasWork}, newByteBudget(1<<30)
			l := &lease{worker: &worker{memory: &memoryPlan{preparedInput: budget}}, node: &node{engine: preparer}}
			l.last.Store(math.MaxUint32)
			l.storeWaitCount.Add(1)
			input := &prefetcher{lease: l}
			for index := range checkpointCount {
				checkpoint := &prefetchedCheckpoint{done: make(chan struct{}), budget: budget}
				time.AfterFunc(time.Duration(index+1)*test.fetchTime, func() { close(checkpoint.done) })
				input.window = append(input.window, checkpoint)
			}
			input.prepareAhead(ctx)
			requireEqual(t, name+": calls of PrepareInput", test.expectedCount, preparer.callCount)
		})
	}
}
