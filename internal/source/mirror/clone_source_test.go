package mirror_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
)

func TestCloneSourceIsPreferredForHeaderFilesUnlessItFails(t *testing.T) {
	const fileCount = 200
	for _, isSilent := range []bool{false, true} {
		bubble.Run(t, func(t *bubble.T) {
			var requestCount atomic.Int32
			healthyURL := startServer(t, func(http.ResponseWriter, *http.Request) {})
			config := newConfig(healthyURL, startServer(t, func(_ http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1); isSilent {
					<-request.Context().Done()
				}
			}))
			config.Mirrors[1].IsCloneSource = true
			pool := newPool(t, config)
			for index := range chain.Sequence(fileCount) {
				file := archive.File{Category: archive.CategoryLedger, Checkpoint: (index * chain.CheckpointLedgers).Checkpoint()}
				_, err := pool.Fetch(t.Context(), mirror.Request{File: file}, func(io.Reader) error { return nil })
				require.NoError(t, err)
			}
			if actual := requestCount.Load(); isSilent && actual > fileCount/4 || !isSilent && actual != fileCount {
				t.Errorf("isSilent=%v: the clone source has received %d requests for %d files", isSilent, actual, fileCount)
			}
		})
	}
}
