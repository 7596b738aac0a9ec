package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

func TestRepairFromMirrorsWithOnlyHeadersHalts(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 2047, 1), filepath.Join(t.TempDir(), "node")
	runSync := func(mirror string) *commandProcess {
		return startCommand(t, "sync", "--data", directory, "--listen", "127.0.0.1:0", "--workers", "2", "--exit-when-synced",
			"--mirror", mirror, "--trusted-hashes", source.TrustedHashesPath)
	}
	runSync(source.ArchiveDirectory).requireExit(t, exitSuccess)
	paths := listSegmentFiles(t, directory)
	for _, index := range []int{2, 3, 6} {
		require.NoError(t, os.Remove(paths[index]))
	}

	var requestCount atomic.Int64
	files := http.FileServer(http.Dir(source.ArchiveDirectory))
	headers := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1); strings.HasPrefix(request.URL.Path, "/ledger/") || strings.HasPrefix(request.URL.Path, "/.well-known/") {
			files.ServeHTTP(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	}))
	t.Cleanup(headers.Close)
	runSync(headers.URL).requireExit(t, exitNoGoodCopy, "Halted", "transactions-")
	if count := requestCount.Load(); count > 1500 {
		t.Errorf("requests until the halt: expected at most 1500, actual %d", count)
	}
	t.Logf("%d requests", requestCount.Load())
	runSync(source.ArchiveDirectory).requireExit(t, exitSuccess)
}
