package datalake_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func fetchLedger(ctx context.Context, source *datalake.Source) error {
	ledger := getLedgers()[99]
	ledger.Meta = nil
	return source.GetMeta(ctx, []chain.Ledger{ledger})
}

func openConfiguredSource(t testing.TB, config protocol.MirrorConfig) *datalake.Source {
	source := openSource(t, nil, config.URL)
	require.NoError(t, source.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{config}, TransientTimeout: time.Second}))
	return source
}

func TestRepairedManifestIsReadAgain(t *testing.T) {
	t.Parallel()
	directory := writeLake(t, 64, nil)
	path := filepath.Join(directory, sep54.ConfigPath)
	manifest, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(manifest, []byte("64,"), []byte("65,"), 1), 0o644))
	source := openSource(t, nil, directory)
	if fetchLedger(t.Context(), source) == nil {
		t.Fatal("expected a missing object")
	}
	require.NoError(t, os.WriteFile(path, manifest, 0o644))
	testutil.WaitUntil(t, "the lake is read", func() bool { return fetchLedger(t.Context(), source) == nil })
}

func TestFailedManifestRequestDoesNotFixTheLayout(t *testing.T) {
	t.Parallel()
	directory := writeLake(t, 64, nil)
	manifest, err := os.ReadFile(filepath.Join(directory, sep54.ConfigPath))
	require.NoError(t, err)
	written, err := sep54.ParseConfig(manifest)
	require.NoError(t, err)
	var requestCount atomic.Int32
	source := openConfiguredSource(t, protocol.MirrorConfig{LedgersPerBatch: 64, URL: startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path[1:]; {
		case requestCount.Add(1) == 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case path == sep54.ConfigPath:
			_, _ = writer.Write([]byte(`{"version":"1.0","compression":"zstd","ledgersPerBatch":64,"batchesPerPartition":7}`))
		case path == sep54.NewLayout(64, 7).GetPath(100):
			http.ServeFile(writer, request, filepath.Join(directory, written.GetPath(100)))
		default:
			http.NotFound(writer, request)
		}
	}))})
	testutil.WaitUntil(t, "the lake is read", func() bool { return fetchLedger(t.Context(), source) == nil })
}

func TestPathStyleIsFoundOnAServerThatForbidsAbsentObjects(t *testing.T) {
	t.Parallel()
	directory := writeLake(t, 64, nil)
	manifest, err := os.ReadFile(filepath.Join(directory, sep54.ConfigPath))
	require.NoError(t, err)
	written, err := sep54.ParseConfig(manifest)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, sep54.ConfigPath)))
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, err := os.ReadFile(filepath.Join(directory, request.URL.Path))
		if err != nil {
			writer.WriteHeader(http.StatusForbidden)
		}
		_, _ = writer.Write(content)
	}))
	require.NoError(t, fetchLedger(t.Context(), openConfiguredSource(t,
		protocol.MirrorConfig{URL: url, LedgersPerBatch: 64, BatchesPerPartition: written.BatchesPerPartition})))
}

func TestFirstObjectHasTheLimitsOfAnyOther(t *testing.T) {
	t.Parallel()
	const limitBytes = 512 << 20
	files := http.FileServer(http.Dir(writeLake(t, 1, nil)))
	var sentBytes atomic.Int64
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, sep54.ConfigPath) {
			files.ServeHTTP(writer, request)
			return
		}
		for block := make([]byte, 1<<20); sentBytes.Add(int64(len(block))) < limitBytes; {
			if _, err := writer.Write(block); err != nil {
				return
			}
		}
	}))
	if err := fetchLedger(t.Context(), openSource(t, nil, url)); err == nil || sentBytes.Load() >= limitBytes {
		t.Fatalf("expected a refusal before %d bytes, actual %v after %d", limitBytes, err, sentBytes.Load())
	}
}

func TestRetryAfterOfTheManifestIsHonored(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int32
		url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
		if err := fetchLedger(t.Context(), openConfiguredSource(t, protocol.MirrorConfig{URL: url})); err == nil || requestCount.Load() != 1 {
			t.Fatalf("expected a failure after 1 request, actual %v after %d", err, requestCount.Load())
		}
	})
}
