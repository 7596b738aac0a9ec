package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/migration/migrationtest"
)

// requireFixtureNode runs sync with arguments, and checks that it has the chain of the fixtures.
func requireFixtureNode(t *testing.T, arguments ...string) {
	t.Helper()
	trustedHash := "--trusted-hash=" + migrationtest.TrustedHash
	running := startCommand(t, append([]string{"sync", trustedHash, "--listen", "127.0.0.1:0", "--workers", "1"}, arguments...)...)
	running.waitForOutput(t, "Synced to ledger")
	endpoint := running.waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--node", endpoint).requireExit(t, exitSuccess, migrationtest.ContentDigest)
	startCommand(t, "verify", "--node", endpoint, trustedHash).requireExit(t, exitSuccess)
	require.NoError(t, running.Process.Signal(os.Interrupt))
	running.requireExit(t, exitSuccess)
}

func TestNodeAndBackupOfEachReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range migrationtest.Releases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			directory := release.Extract(t)
			for range 2 { // The second run opens the migrated directory.
				requireFixtureNode(t, "--data", filepath.Join(directory, "node"), "--mirror", createEmptyMirror(t), "--replicas", "2")
			}
			if !release.IsFormat1 {
				requireFixtureNode(t, "--data", filepath.Join(directory, "restored"), "--clone-from", filepath.Join(directory, "backup"))
			}
		})
	}
}
