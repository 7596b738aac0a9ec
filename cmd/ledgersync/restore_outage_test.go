package main

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

func TestRestoreWaitsForTheSegmentSizeOfItsBackup(t *testing.T) {
	t.Parallel()
	generated, backup := generatortest.Generate(t, 255, 1), t.TempDir()
	source := startNode(t, "", "--engine", "none", "--segment-ledgers", "128", "--mirror", generated.ArchiveDirectory, "--trusted-hashes", generated.TrustedHashesPath)
	source.waitForLedger(t, 255)
	startCommand(t, "backup", "--node", source.url, "--output", backup).requireExit(t, exitSuccess)
	var isAvailable atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isAvailable.Load() {
			http.StripPrefix("/bucket/", http.FileServer(http.Dir(backup))).ServeHTTP(writer, request)
		} else {
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	restored := startNode(t, "", "--engine", "none", "--trusted-hashes", generated.TrustedHashesPath,
		"--clone-from", "s3://bucket?anonymous=true&region=us-east-1&endpoint="+server.URL)
	testutil.WaitUntil(t, "the leader reports status", func() bool {
		_, err := restored.client.GetStatus(t.Context())
		return err == nil
	})
	isAvailable.Store(true)
	if actual := restored.waitForLedger(t, 255).Identity.SegmentSize; actual != 128 {
		t.Errorf("segment size: expected 128, actual %d", actual)
	}
}
