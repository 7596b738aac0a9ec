package store_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestBucketComesFromTheMirrorsOnlyIfALocalMergeInputIsDamaged(t *testing.T) {
	const level, commitCheckpoint = 5, 1599
	directory := generatortest.Generate(t, commitCheckpoint, 2).ArchiveDirectory
	readState := func(_ context.Context, checkpoint chain.Sequence) (*archive.State, error) {
		data, err := os.ReadFile(filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
		if err != nil {
			return nil, err
		}
		return archive.ParseState(data)
	}
	state, err := readState(t.Context(), commitCheckpoint)
	require.NoError(t, err)
	output := state.Levels[level].Curr
	inputs, err := deeplevels.ListMergeInputs(t.Context(), readState, commitCheckpoint, output, level)
	require.NoError(t, err)

	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		test := func(t *testing.T) {
			var requestedPaths sync.Map
			c := newCluster(t)
			mirror := c.startMirror(func(response http.ResponseWriter, request *http.Request) {
				requestedPaths.Store(request.URL.Path, true)
				http.FileServer(http.Dir(directory)).ServeHTTP(response, request)
			})
			c.mutex.Lock()
			c.settings.ReadThrough, c.settings.RemoteLevel, c.settings.Mirrors = true, level, []protocol.MirrorConfig{{URL: mirror}}
			c.mutex.Unlock()
			s := c.startStore(store.Options{Name: "store", Directory: t.TempDir(), FS: vfs.OS{}}) // The cache maps its files.
			s.applyState(protocol.StoreState{Stores: listStores(s)})
			for _, input := range inputs {
				_, err := c.client.QueryBucket(t.Context(), storeclient.BucketRoute{Address: s.Address}, input.Hash, nil)
				require.NoError(t, err)
			}
			if isDamaged {
				paths, _ := filepath.Glob(filepath.Join(s.options.Directory, "*", "*"+inputs[0].Hash.String()+"*"))
				if len(paths) != 1 {
					t.Fatalf("expected 1 file of input %s, actual %v", inputs[0].Hash, paths)
				}
				flipBit(t, s.options.FS, paths[0], 1000)
			}
			_, err := c.client.QueryBucket(t.Context(), storeclient.BucketRoute{Address: s.Address, CommitCheckpoint: commitCheckpoint}, output, nil)
			require.NoError(t, err)
			if _, isFetched := requestedPaths.Load("/" + archive.GetBucketPath(output)); isFetched != isDamaged {
				t.Errorf("with isDamaged %t, the output was requested from the mirror: %t", isDamaged, isFetched)
			}
			if status := c.client.ProbeBucket(t.Context(), s.Address, inputs[0].Hash); (status == storeclient.BucketAbsent) != isDamaged {
				t.Errorf("with isDamaged %t, the input has the status %s", isDamaged, status)
			}
		}
		t.Run(name, func(t *testing.T) { runInBubble(t, test) })
	}
}
