package worker

import (
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// The endpoint lags the watermark, so the follower closes the stitched ledgers in several batches.
func TestStitchedLedgersAreUploadedOnlyWithTheirDigest(t *testing.T) {
	t.Parallel()
	const tip, watermark = 300, 302
	var digests map[chain.Sequence]chain.Hash
	follow := func(t *testing.T, digests map[chain.Sequence]chain.Hash) (*fixture, protocol.LeaseID) {
		f := newFixture(t, tip)
		live := f.startNetwork(0)
		f.startWorker()
		id := f.assignLease(protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: 256}, StitchedDigests: digests})
		for ledger := chain.Sequence(tip); ledger < watermark; ledger++ {
			f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Replayed == ledger })
			requireNoError(t, live.CloseLedger(t.Context()))
		}
		return f, id
	}
	t.Run("reference", func(t *testing.T) { // It returns once its parallel subtest has ended.
		t.Run("unstitched", func(t *testing.T) {
			f, id := follow(t, nil)
			f.waitForUploaded(id, watermark)
			running := f.stores[0].receipts[chain.Range{First: watermark, Last: watermark}].CheckpointDigests[0]
			digests = map[chain.Sequence]chain.Hash{255: {1}, watermark: chain.ComputeContentDigest(chain.Hash{1}, running)}
		})
	})
	t.Run("stitched content", func(t *testing.T) {
		f, id := follow(t, digests)
		f.waitForUploaded(id, watermark)
		requireEqual(t, "segments", makeRanges(256, watermark), f.stores[0].listRanges())
	})
	t.Run("other content", func(t *testing.T) {
		f, id := follow(t, map[chain.Sequence]chain.Hash{255: {1}, watermark: {2}})
		f.waitForResult(id, protocol.OutcomeNoGoodCopy)
		requireEqual(t, "segment count", 0, len(f.stores[0].listRanges()))
	})
}

// The catalog of an earlier release lacks the digests between the last full segment and the watermark.
func TestRepairChainsOverCheckpointsWithoutAStitchedDigest(t *testing.T) {
	f, ledgers := newFixture(t, 575), chain.Range{First: 1, Last: 127}
	f.startWorker()
	f.waitForResult(f.assignReplay(ledgers.First, ledgers.Last), protocol.OutcomeDone)
	var stitched chain.Hash
	for _, running := range f.stores[0].receipts[ledgers].CheckpointDigests {
		stitched = chain.ComputeContentDigest(stitched, running)
	}
	for digest, expected := range map[chain.Hash]protocol.Outcome{stitched: protocol.OutcomeDone, {1}: protocol.OutcomeNoGoodCopy} {
		f.waitForResult(f.assignLease(protocol.Lease{
			Kind: protocol.LeaseReplay, Range: ledgers, StitchedDigests: map[chain.Sequence]chain.Hash{0: {}, ledgers.Last: digest},
		}), expected)
	}
}
