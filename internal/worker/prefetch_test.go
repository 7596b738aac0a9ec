package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestLargeCheckpointKeepsItsReservationUntilTheNextIsNeeded(t *testing.T) {
	memory := newMemoryPlan(128<<20, 1)
	for sizeBytes, expected := range map[int]bool{9 << 20: true, 16 << 20: false} {
		fetched := &prefetchedCheckpoint{
			anchor: chain.Anchor{Ledger: 63}, budget: memory.input, cancel: func() {}, admit: func() {}, done: make(chan struct{}),
			ledgers: []chain.Ledger{{Transactions: make([]byte, sizeBytes)}}, reservedBytes: memory.input.reserveBytes(t.Context(), int64(sizeBytes)),
		}
		close(fetched.done)
		input := &prefetcher{lease: &lease{worker: &worker{memory: memory}}, budget: memory.input, window: []*prefetchedCheckpoint{fetched}}
		_, err := input.takeCheckpoint(127)
		require.NoError(t, err)
		mayFetchAhead := memory.input.tryReserveBytes(1)
		if requireEqual(t, "the next checkpoint may be fetched", expected, mayFetchAhead); mayFetchAhead {
			memory.input.releaseBytes(1)
		}
		input.stop()
		requireEqual(t, "the budget is free", true, memory.input.tryReserveBytes(memory.input.capacityBytes))
		memory.input.releaseBytes(memory.input.capacityBytes)
	}
}

func TestEstimateIsScaledByTheErrorOfTheLastCheckpoint(t *testing.T) {
	const mebibyte = 1 << 20
	contractFees := &sizeSample{estimatedBytes: 1000 * mebibyte, actualBytes: 10 * mebibyte}
	requireEqual(t, "first estimate", int64(mebibyte), (*sizeSample)(nil).correctEstimate(mebibyte))
	requireEqual(t, "estimate for twice the fees", int64(20*mebibyte), contractFees.correctEstimate(2000*mebibyte))
	requireEqual(t, "estimate after the fees have fallen", int64(10*mebibyte), contractFees.correctEstimate(50*mebibyte))
	requireEqual(t, "estimate after empty ledgers", int64(50*mebibyte), (&sizeSample{6000, 1000}).correctEstimate(50*mebibyte))
}
