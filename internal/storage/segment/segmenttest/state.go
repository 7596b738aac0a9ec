package segmenttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// EditState replaces the snapshot of checkpoint by one with the state file that edit leaves, without the new buckets that it no longer names.
func (c *Chain) EditState(t testing.TB, checkpoint chain.Sequence, edit func(*archive.State)) {
	t.Helper()
	snapshot := c.Snapshots[checkpoint]
	state, err := archive.ParseState(snapshot.State)
	require.NoError(t, err)
	edit(state)
	c.Snapshots[checkpoint] = &chain.Snapshot{State: state.Encode(), NewBuckets: slices.DeleteFunc(slices.Clone(snapshot.NewBuckets), func(bucket chain.Bucket) bool {
		return !slices.Contains(state.ListBuckets(), bucket.Hash())
	})}
}
