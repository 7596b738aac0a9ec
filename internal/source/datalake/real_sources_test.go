package datalake_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

func TestLakeBackedEndpointIsRetriedAfterAnInternalError(t *testing.T) {
	t.Parallel()
	directory := generatortest.GenerateFrom(t, parameters).Directory
	openNetwork := func(retentionLedgers int) *network.Network {
		served, err := network.Open(t.Context(), network.Options{Directory: directory, RetentionLedgers: retentionLedgers})
		require.NoError(t, err)
		t.Cleanup(func() { served.Close() })
		return served
	}
	local, whole := openNetwork(64), openNetwork(lastLedger)
	var failureCount atomic.Int64
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch request.Body = io.NopCloser(bytes.NewReader(body)); {
		case bytes.Contains(body, fmt.Appendf(nil, `"startLedger":%d,`, lastLedger)):
			local.ServeHTTP(writer, request)
		case bytes.Contains(body, []byte(`"startLedger":2,`)) && failureCount.Add(1) <= 3:
			fmt.Fprint(writer, `{"error":{"code":-32603,"message":"error fetching ledgers from the data store"}}`)
		default:
			whole.ServeHTTP(writer, request)
		}
	}))
	require.NoError(t, fetchAll(t, openSource(t, nil, url)))
}

func TestLakeWithoutAManifestIsReadWithLayoutOptions(t *testing.T) {
	t.Parallel()
	directory := writeLake(t, 10, nil)
	fetchWith := func(config protocol.MirrorConfig) error {
		source := datalake.NewSource("")
		defer source.Close()
		require.NoError(t, source.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{config}}))
		return fetchAll(t, source)
	}
	if err := fetchWith(protocol.MirrorConfig{URL: directory, LedgersPerBatch: 64}); err == nil || !strings.Contains(err.Error(), "states ledgersPerBatch 10") {
		t.Errorf("options that contradict the manifest: expected an error that names its layout, actual %v", err)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, sep54.ConfigPath)))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Rename(path, path+"d") // .xdr.zstd
	}))
	if err := fetchWith(protocol.MirrorConfig{URL: directory}); err == nil || !strings.Contains(err.Error(), "#ledgers_per_batch=N") {
		t.Errorf("without options: expected an error that names them, actual %v", err)
	}
	for _, url := range []string{directory, startServer(t, http.FileServer(http.Dir(directory)))} {
		require.NoError(t, fetchWith(protocol.MirrorConfig{URL: url, LedgersPerBatch: 10, BatchesPerPartition: 6400}))
	}
}
