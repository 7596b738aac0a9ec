package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

func TestConfigurationSelectsOnlyItsOwnNode(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 63, 1), filepath.Join(t.TempDir(), "node")
	// Neither file has the port that the node will take, and the first command starts before the node.
	ownPath := writeTestFile(t, "own.toml", fmt.Sprintf("data = %q\n", directory))
	waiting := startCommand(t, "status", "--wait", "--config", writeTestFile(t, "waiting.toml",
		fmt.Sprintf("data = %q\nlisten = '127.0.0.1:0'\n", directory)))
	startedPath := writeTestFile(t, "started.toml", "node_id = 'unused'\n")
	address := strings.TrimPrefix(startSync(t, directory, source, "--config", startedPath).waitForEndpoint(t, 63), "http://")
	waiting.requireExit(t, exitSuccess, "synced")

	require.NoError(t, os.WriteFile(startedPath, fmt.Appendf(nil, "node_id = 'unused'\nlisten = %q\n", address), 0o600))
	for _, path := range []string{ownPath, startedPath, writeTestFile(t, "address.toml", fmt.Sprintf("listen = %q\n", address))} {
		startCommand(t, "digest", "--config", path).requireExit(t, exitSuccess, "63:")
	}

	copyDirectory := t.TempDir()
	for _, name := range []string{"running", "layout.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(copyDirectory, name), []byte(readTextFile(t, filepath.Join(directory, name))), 0o600))
	}
	const refusal = "is not the node of --config"
	for _, content := range []string{
		fmt.Sprintf("data = 'absent'\nlisten = %q\n", address),
		fmt.Sprintf("node_id = 'other'\nlisten = %q\n", address),
		fmt.Sprintf("data = %q\n", copyDirectory),
	} {
		path, output := writeTestFile(t, "other.toml", content), filepath.Join(t.TempDir(), "output")
		for _, arguments := range [][]string{
			{"status"}, {"verify"}, {"audit"}, {"digest", "--ledger", "63"}, {"ledger", "--at", "2030-01-01"},
			{"backup", "--output", output}, {"export", "--output", output},
		} {
			startCommand(t, append(arguments, "--config", path)...).requireExit(t, exitFailure, refusal)
		}
		startCommand(t, "digest", "--config", path, "--node", "http://"+address).requireExit(t, exitSuccess, "63:")
	}
}
