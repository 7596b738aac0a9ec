package datalake_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/datalake"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestRunningFetchUsesAnAddedSource(t *testing.T) {
	t.Parallel()
	var isAsked atomic.Bool
	lake, failing := writeLake(t, 64, nil), startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		isAsked.Store(true)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	source, result := openSource(t, nil, failing), make(chan error, 1)
	go func() { result <- fetchLedger(t.Context(), source) }()
	testutil.WaitUntil(t, "the fetch asks the first source", isAsked.Load)
	sources := []protocol.MirrorConfig{{URL: failing}, {URL: lake}}
	require.NoError(t, source.Configure(datalake.Settings{Sources: sources, TransientTimeout: time.Minute}))
	require.NoError(t, <-result)
}
