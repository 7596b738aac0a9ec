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
	var deep *bucketlist.DeepOptions
	if provider, ok := source.(engine.DeepProvider); ok {
		if deep, err = provider.GetDeepOptions(ctx, published); err != nil {
			return nil, err
		}
	}
	if deep == nil {
		return bucketlist.RestoreState(ctx, directory, published, source)
	}
	return bucketlist.RestoreShallow(ctx, directory, published, source, *deep)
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
	published := archive.State{CurrentLedger: c.previous.sequence, NetworkPassphrase: c.options.Passphrase, Levels: bucketlist.ConvertLevels(&levels)}
	return &chain.Snapshot{State: published.Encode(), NewBuckets: newBuckets}, nil
}
