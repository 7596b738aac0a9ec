package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

const syncSecretFileName = "run-secret"

func TestSyncKeepsItsReplicasWithoutItsLayout(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 255, 1), t.TempDir()
	startSync(t, directory, source, "--exit-when-synced", "--stores", "3", "--replicas", "3").requireExit(t, exitSuccess)
	path := filepath.Join(directory, "layout.json")
	expected := readTextFile(t, path)
	require.NoError(t, os.Remove(path))
	startSync(t, directory, source, "--exit-when-synced").requireExit(t, exitSuccess)
	require.Equal(t, expected, readTextFile(t, path))
}

func TestCopyOfARunningSyncIsANodeOfItsOwn(t *testing.T) {
	t.Parallel()
	source, directory, copyDirectory := generatortest.Generate(t, 255, 1), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	original := startSync(t, directory, source, "--stores", "3")
	url := original.waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--wait", "--node", url).requireExit(t, exitSuccess)
	// As with a snapshot of the file system, a temporary file may be missing.
	_ = exec.CommandContext(t.Context(), "cp", "-a", directory, copyDirectory).Run()

	refusal := startCommand(t, "store", "drain", "--data", copyDirectory, "store-2")
	refusal.requireExit(t, exitUsage, "is a copy of "+directory)
	startSync(t, copyDirectory, source, "--replicas", "1", "--exit-when-synced").requireExit(t, exitSuccess, "Synced to ledger 255")
	startCommand(t, "status", "--json", "--node", url).requireExit(t, exitSuccess, `"replicas": 2`)
}
