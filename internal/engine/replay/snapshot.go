package replay

import (
	"context"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// restoreList loads the bucket list of start, an anchored checkpoint ledger.
func restoreList(ctx context.Context, directory *bucketlist.Directory, source engine.Source, start *chain.Ledger) (*bucketlist.List, error) {
	data, err := source.GetState(ctx, start)
	if err != nil {
		return nil, err
	}
	published, err := archive.VerifyState(data, start)
	if err != nil {
		return nil, err
	}
	var levels [bucketlist.LevelCount]bucketlist.Level
	for index, level := range published.Levels {
		levels[index] = bucketlist.Level{
			Curr: level.Curr, Snap: level.Snap, Next: level.Next.Output, HasNext: level.Next.State == archive.NextOutput,
		}
	}
	return bucketlist.Restore(ctx, directory, start.Sequence, levels, source.GetBucket)
}

// getSnapshot returns the snapshot of the last closed ledger, or nil if that is not a checkpoint ledger.
func (c *closer) getSnapshot() (*chain.Snapshot, error) {
	if !c.previous.sequence.IsCheckpoint() {
		return nil, nil
	}
	levels, newBuckets, err := c.list.GetSnapshot()
	if err != nil {
		return nil, err
	}
	published := archive.State{CurrentLedger: c.previous.sequence, NetworkPassphrase: c.options.Passphrase}
	for index, level := range levels {
		published.Levels[index] = archive.Level{Curr: level.Curr, Snap: level.Snap}
		if level.HasNext {
			published.Levels[index].Next = archive.Next{State: archive.NextOutput, Output: level.Next}
		}
	}
	return &chain.Snapshot{State: published.Encode(), NewBuckets: newBuckets}, nil
}
