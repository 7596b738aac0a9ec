package main

import (
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/export"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
)

// findLogLines returns the lines with text in the logs of the node in directory.
func findLogLines(t *testing.T, directory, text string) (lines []string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, cluster.LogDirectoryName, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, text) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

func countLogLines(t *testing.T, directory, text string) int {
	t.Helper()
	return len(findLogLines(t, directory, text))
}

func requireEqualFiles(t *testing.T, description string, expected, actual map[string]chain.Hash) {
	t.Helper()
	for path, hash := range expected {
		if actual[path] != hash {
			t.Fatalf("%s: %s: expected SHA-256 %s, actual %s", description, path, hash, actual[path])
		}
	}
	if len(expected) == 0 || !maps.Equal(expected, actual) {
		t.Fatalf("%s: expected %d files, actual %d", description, len(expected), len(actual))
	}
}

// A segment file holds its file rows and state files, so equal files prove both. Protocol 12 starts at
// ledger 20,000: level 8 receives a merge with shadows from 32,768 to 65,536, and level 9 its first at 131,072.
func TestRemoteLevelDoesNotChangeTheSegmentsOrTheArchive(t *testing.T) {
	t.Parallel()
	const lastLedger = 528*256 - 1
	parameters := generatortest.NewPublicParameters(lastLedger, 0.4)
	parameters.Upgrades = []scenario.Upgrade{{0, 9}, {0.05, 10}, {0.1, 11}, {0.148, 12}, {0.3, 13}, {0.4, 15}, {0.5, 17}, {0.6, 18}, {0.8, 19}}
	source := generatortest.GenerateFrom(t, parameters)
	wholeDirectory := t.TempDir()
	startSync(t, wholeDirectory, source, "--workers", "4", "--exit-when-synced").requireExit(t, exitSuccess, source.Manifest.TipStateHash.String())
	expectedSegments, expectedArchive := hashFiles(t, wholeDirectory, segmentstore.FileSuffix), hashFiles(t, source.ArchiveDirectory, "")
	for _, level := range []string{"5", "8"} {
		directory, exportDirectory := t.TempDir(), filepath.Join(t.TempDir(), "export")
		node := startSync(t, directory, source, "--workers", "12", "--remote-level", level)
		node.waitForOutput(t, "Synced to ledger "+strconv.Itoa(lastLedger))
		if shallowCount, fallbackCount := countLogLines(t, directory, "remote_level="+level), countLogLines(t, directory, "from a whole snapshot"); shallowCount < 4 || fallbackCount > 0 {
			t.Fatalf("level %s: expected at least 4 chunks without the deep levels and no fallback, actual %d and %d", level, shallowCount, fallbackCount)
		}
		requireEqualFiles(t, "segments of level "+level, expectedSegments, hashFiles(t, directory, segmentstore.FileSuffix))
		startCommand(t, "export", "--node", node.waitForOutput(t, endpointMarker), "--output", exportDirectory).requireExit(t, exitSuccess)
		require.NoError(t, os.Remove(filepath.Join(exportDirectory, export.TrustedHashesName)))
		requireEqualFiles(t, "archive of level "+level, expectedArchive, hashFiles(t, exportDirectory, ""))
		node.terminate(t)
	}
}
