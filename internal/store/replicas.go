package store

import (
	"context"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
)

// replicaChecker decides whether the node still needs a file that has left this store's inventory. It is safe for concurrent use.
type replicaChecker struct {
	reader       *reader.Reader
	replicaCount atomic.Int32 // 0 until the first settings
	// replicatedLedger is the latest protocol.StoreState.Replicated of the session.
	replicatedLedger atomic.Uint32
}

func (r *replicaChecker) getReplicatedLedger() chain.Sequence {
	return chain.Sequence(r.replicatedLedger.Load())
}

// isReplaced reports whether other stores have just verified all replicas of the stitched content of ledgers.
func (r *replicaChecker) isReplaced(ctx context.Context, ledgers chain.Range) bool {
	return r.hasAllReplicas(ledgers, r.reader.CheckSegments(ctx, ledgers).Segments)
}

// hasAllReplicas reports whether the intact, stitched copies among checks hold each of ledgers on enough stores.
func (r *replicaChecker) hasAllReplicas(ledgers chain.Range, checks []reader.SegmentCheck) bool {
	replicaCount, holders := int(r.replicaCount.Load()), map[string]bool{}
	for offset := range ledgers.Count() {
		clear(holders)
		for _, check := range checks {
			isUsable := check.Receipt != nil && check.IsStitched
			if isUsable && check.Range.Contains(ledgers.First+chain.Sequence(offset)) {
				holders[check.Store] = true
			}
		}
		if len(holders) < replicaCount {
			return false
		}
	}
	return replicaCount > 0
}

// hasStitchedContent compares the running digests of receipt with those of the ledgers that clients read.
func (r *replicaChecker) hasStitchedContent(ctx context.Context, receipt *chain.Receipt) (bool, error) {
	for offset, digest := range receipt.CheckpointDigests {
		ledger, err := r.reader.ReadLedger(ctx, receipt.GetDigestLedger(offset))
		if err != nil {
			return false, err
		}
		if ledger.RunningDigest != digest {
			return false, nil
		}
	}
	return true, nil
}
