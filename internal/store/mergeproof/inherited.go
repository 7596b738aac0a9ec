package mergeproof

import (
	"context"
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// proveInheritedMerges proves content, a replayed state file of source. The origin of a merge is the checkpoint in which it began.
// Replay has computed the merges whose origin it closed, and may have inherited the others, which hasInherited reports.
// The error matches segment.ErrCorrupt for a false merge, and wraps nothing if there is no proof.
func (p *Prover) proveInheritedMerges(ctx context.Context, source *segment.Reader, content []byte) (hasInherited bool, _ error) {
	state, err := archive.ParseState(content)
	if err != nil {
		return false, fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
	}
	receipt, checkpoint := &source.Info().Receipt, state.CurrentLedger
	var unprovenError error
	for level := bucketlist.FirstProvableLevel; level < archive.LevelCount; level++ {
		actual := state.Levels[level].Next
		if actual == (archive.Next{}) || bucketlist.GetPendingInputLedger(level, checkpoint) == 0 {
			continue
		}
		before, _ := bucketlist.GetProofCheckpoints(checkpoint, level)
		origin := before + chain.CheckpointLedgers
		if receipt.Range.Contains(origin) && !receipt.IsCloned(origin) {
			continue
		}
		expected, originError := p.readOriginMerge(ctx, origin, level)
		if originError != nil {
			if expected, err = p.history.FindCommittedMerge(ctx, source, checkpoint, p.options.Reader.GetReportedLedger(), level); err != nil {
				unprovenError = fmt.Errorf("the merge into level %d: %s, and %s", level, originError.Error(), err.Error())
				continue // Another level may be false.
			}
		}
		if actual != expected {
			return true, fmt.Errorf("%w: the state file of checkpoint %d has a false pending merge of level %d: expected output %s, actual %s",
				segment.ErrCorrupt, checkpoint, level, expected.Output, actual.Output)
		}
		hasInherited = true
	}
	return hasInherited, unprovenError
}

// readOriginMerge returns the merge into level that replay has computed in the checkpoint origin.
func (p *Prover) readOriginMerge(ctx context.Context, origin chain.Sequence, level int) (_ archive.Next, err error) {
	state := p.origins[level].Load()
	if state == nil || state.CurrentLedger != origin {
		if state, err = p.options.Reader.ReadReplayedState(ctx, origin); err != nil {
			return archive.Next{}, err
		}
		p.origins[level].Store(state)
	}
	return state.Levels[level].Next, nil
}
