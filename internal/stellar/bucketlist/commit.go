package bucketlist

import (
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// CommitPendingMerges returns Curr and Snap of the levels after the ledger that follows state. fresh is the bucket of
// the changes of that ledger. state must name the output of each merge that it commits into level 3 or deeper.
func CommitPendingMerges(state *archive.State, fresh chain.Hash) archive.Levels {
	levels := state.Levels
	for index := LevelCount - 1; index > 0; index-- {
		if !isSpillLedger(state.CurrentLedger+1, index-1) {
			continue
		}
		upper, target := &levels[index-1], &levels[index]
		if target.Next.State == archive.NextOutput {
			target.Curr = target.Next.Output
		} else { // Levels 1 and 2 have just spilled, so a merge without shadows has only this input.
			target.Curr = upper.Snap
		}
		upper.Snap = upper.Curr
	}
	levels[0].Curr = fresh
	return levels
}

// ListCommitCheckpoints returns, in ascending order, the checkpoints after ledgers and up to limit
// with a ledger that commits a merge which is pending within ledgers or directly before them.
func ListCommitCheckpoints(ledgers chain.Range, limit chain.Sequence) []chain.Sequence {
	last := ledgers.Last.LastCheckpoint()
	checkpoints := []chain.Sequence{(last + 1).Checkpoint()}
	for index := FirstProvableLevel; hasPendingMerge(last, index); index++ {
		_, after := GetProofCheckpoints(last, index)
		checkpoints = append(checkpoints, after)
	}
	return slices.DeleteFunc(slices.Compact(checkpoints), func(checkpoint chain.Sequence) bool { return checkpoint > limit })
}
