package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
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

// generateAnchoredArchive returns an archive of one checkpoint, and the --trusted-hash of ledger.
func generateAnchoredArchive(t *testing.T, ledger int) (archiveDirectory, anchor string) {
	generated := generatortest.Generate(t, 63, 1)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: generated.ArchiveDirectory}}})
	require.NoError(t, err)
	defer pool.Close()
	ledgers, _, err := pool.GetHeaders(t.Context(), mirror.HeaderRequest{Checkpoint: 63})
	require.NoError(t, err)
	return generated.ArchiveDirectory, fmt.Sprintf("%d:%s", ledger, ledgers[ledger-1].Hash)
}

func TestBackupBelowTheFirstCheckpointIsRestored(t *testing.T) {
	t.Parallel()
	archiveDirectory, anchor := generateAnchoredArchive(t, 40)
	backup := t.TempDir()
	source := startNode(t, "", "--mirror", archiveDirectory, "--trusted-hash", anchor)
	source.waitForLedger(t, 40)
	startCommand(t, "backup", "--node", source.url, "--output", backup).requireExit(t, exitSuccess)
	startNode(t, "", "--clone-from", backup, "--trusted-hash", anchor).waitForLedger(t, 40)
}
