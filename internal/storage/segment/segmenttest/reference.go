package segmenttest

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

// LoadChain reads a real archive. Its ledgers have no meta.
func LoadChain(t testing.TB, reference testutil.ReferenceArchive) *Chain {
	t.Helper()
	readFile := func(path string) []byte {
		content, err := os.ReadFile(filepath.Join(reference.Directory, path))
		require.NoError(t, err)
		return content
	}
	inflateFile := func(path string) *bytes.Buffer {
		decompressor := archive.NewDecompressor(bytes.NewReader(readFile(path)))
		defer decompressor.Close()
		content, err := io.ReadAll(decompressor)
		require.NoError(t, err)
		return bytes.NewBuffer(content)
	}
	c := &Chain{NetworkID: archive.ComputeNetworkID(reference.Passphrase), Snapshots: map[chain.Sequence]*chain.Snapshot{}}
	var previousState *archive.State
	for checkpoint := reference.Range.First.Checkpoint(); checkpoint <= reference.Range.Last; checkpoint += chain.CheckpointLedgers {
		ledgers, err := archive.ReadHeaders(inflateFile(archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)), checkpoint, nil)
		require.NoError(t, err)
		require.NoError(t, archive.ReadTransactions(inflateFile(archive.GetCheckpointPath(archive.CategoryTransactions, checkpoint)), ledgers))
		require.NoError(t, archive.ReadResults(inflateFile(archive.GetCheckpointPath(archive.CategoryResults, checkpoint)), ledgers))
		state, err := archive.ParseState(readFile(archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
		require.NoError(t, err)
		snapshot := &chain.Snapshot{State: state.Encode()}
		for _, hash := range state.ListNewBuckets(previousState) {
			snapshot.NewBuckets = append(snapshot.NewBuckets, Bucket(inflateFile(archive.GetBucketPath(hash)).Bytes()))
		}
		c.Ledgers, c.Snapshots[checkpoint], previousState = append(c.Ledgers, ledgers...), snapshot, state
	}
	return c
}
