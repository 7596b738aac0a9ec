package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

// The header walk ends at the stored ledgers, so the earlier checkpoints that a chunk's start needs have no anchor.
func TestRestartWithOneLaterHashReadsEarlierHeadersFromTheStores(t *testing.T) {
	t.Parallel()
	for name, upgrade := range map[string]scenario.Upgrade{"pending merges": {0, 9}, "deep levels": {0, 19}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parameters := generatortest.NewPublicParameters(2943, 1)
			parameters.Upgrades = []scenario.Upgrade{upgrade}
			source, directory := generatortest.GenerateFrom(t, parameters), t.TempDir()
			anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
			require.NoError(t, err)
			var output string
			for _, indexes := range [][2]int{{0, len(anchors) - 2}, {len(anchors) - 1, len(anchors)}} {
				arguments := []string{"--mirror", source.ArchiveDirectory, "--remote-level", "5", "--exit-when-synced"}
				for _, anchor := range anchors[indexes[0]:indexes[1]] {
					arguments = append(arguments, "--trusted-hash", formatLedgerHash(anchor.Ledger, anchor.Hash))
				}
				output = startCommand(t, listSyncArguments(directory, arguments)...).requireExit(t, exitSuccess)
			}
			paths, err := filepath.Glob(filepath.Join(directory, "logs", "worker*"))
			require.NoError(t, err)
			for _, path := range paths {
				output += readTextFile(t, path)
			}
			if strings.Contains(output, "is not anchored") || !strings.Contains(output, "2816..2943") {
				t.Fatalf("expected ledgers 2816..2943 to start from their own snapshot without a fallback:\n%s", output)
			}
		})
	}
}
