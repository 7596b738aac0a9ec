package deeplevels

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// ErrNotMergeable reports a bucket that is not a merge of snaps without shadows.
var ErrNotMergeable = errors.New("the bucket is no merge of the snaps of a deep level")

// StateFunc returns a state file of a checkpoint, which need not be proven.
type StateFunc func(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error)

// ListMergeInputs returns, newest first, the non-empty snaps whose merge is the bucket with hash. That bucket is committed at checkpoint
// into a level from firstLevel on. The result is only as true as the files of getState, so the hash of the merge must prove it.
func ListMergeInputs(ctx context.Context, getState StateFunc, checkpoint chain.Sequence, hash chain.Hash, firstLevel int) ([]Part, error) {
	if firstLevel == 0 || bucketlist.GetNextDeepChange(checkpoint-chain.CheckpointLedgers, firstLevel) != checkpoint {
		return nil, ErrNotMergeable
	}
	state, err := getState(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	for _, isHotArchive := range []bool{false, true} {
		// The last level also merges its previous curr, so its merges would wait for each other.
		for level := firstLevel; level < bucketlist.LevelCount-1; level++ {
			if selectLevels(state, isHotArchive)[level].Curr == hash {
				return resolveInputs(ctx, getState, bucketlist.ListCurrInputs(checkpoint, level), isHotArchive, hash)
			}
		}
	}
	return nil, ErrNotMergeable
}

func selectLevels(state *archive.State, isHotArchive bool) *archive.Levels {
	switch {
	case !isHotArchive:
		return &state.Levels
	case state.HotArchive == nil:
		return new(archive.Levels)
	}
	return state.HotArchive
}

func resolveInputs(
	ctx context.Context, getState StateFunc, positions []bucketlist.Position, isHotArchive bool, output chain.Hash,
) ([]Part, error) {
	inputs := make([]Part, len(positions))
	group, ctx := errgroup.WithContext(ctx)
	for index, position := range positions {
		group.Go(func() error {
			state, err := getState(ctx, position.Checkpoint)
			if err != nil {
				return err
			}
			levels := selectLevels(state, isHotArchive)
			inputs[index] = Part{Position: position, Hash: levels[position.Level].Snap}
			// A state file describes only a merge with shadows. A store that waited for its own output would stall.
			if levels[position.Level+1].Next.State != archive.NextClear && !inputs[index].Hash.IsZero() || inputs[index].Hash == output {
				return ErrNotMergeable
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if inputs = slices.DeleteFunc(inputs, func(input Part) bool { return input.Hash.IsZero() }); len(inputs) < 2 {
		return nil, ErrNotMergeable
	}
	return inputs, nil
}
