package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestCheckReportsEachSourceOfAConfiguration(t *testing.T) {
	t.Parallel()
	source, directory, empty := generatortest.Generate(t, 255, 1), t.TempDir(), t.TempDir()
	startCommand(t, "init", "--output", directory, "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--stores", "4").requireExit(t, exitSuccess)
	startCommand(t, "check", "--config", filepath.Join(directory, "ledgersync.toml"), "--disk", directory).
		requireExit(t, exitSuccess, source.ArchiveDirectory+" answers", "trusted hash of ledger 255 matches", "on each of 4 stores")
	startCommand(t, "check", "--mirror", source.ArchiveDirectory, "--mirror", empty, "--trusted-hash", "255:"+strings.Repeat("ab", 32)).
		requireExit(t, exitFailure, empty+": not a history archive", "no mirror matches the trusted hash 255:abab", "2 of the checks")
	startCommand(t, "check", "--mirror", source.ArchiveDirectory, "--trusted-hash", "319:"+strings.Repeat("ab", 32)).
		requireExit(t, exitFailure, "no mirror has published trusted ledger 319")
}

func TestWorkerNamesAWrongSecret(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 0)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	worker := cluster.startWorker("worker", "--secret-file", writeTestFile(t, "secret", strings.Repeat("AB", 32)+"\r\n"))
	worker.waitForOutput(t, "the peer has another cluster secret")
}

func TestCheckFindsALakeThatLacksNeededLedgers(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-22")
	firstNeeded := n.Ledgers[slices.IndexFunc(n.Ledgers, func(ledger chain.Ledger) bool {
		header, err := archive.ParseHeader(ledger.Header)
		return err == nil && !replay.IsProtocolSupported(header.Version)
	})].Sequence
	checkWithout := func(engineName string, absent chain.Range) *commandProcess {
		directory := copyDirectory(t, n.lakeDirectory)
		for ledger := absent.First; ledger <= absent.Last; ledger++ {
			require.NoError(t, os.Remove(filepath.Join(directory, lake.NewConfig("", 1).GetPath(ledger))))
		}
		return startCommand(t, "check", "--mirror", n.archiveDirectory, "--trusted-hash", formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash),
			"--engine", engineName, "--meta-source", directory)
	}
	checkWithout("meta", chain.Range{First: 2, Last: 127}).requireExit(t, exitFailure, "ledgers 2..191 need meta", "the meta of ledger 2")
	checkWithout("meta", chain.Range{First: 191, Last: 191}).requireExit(t, exitFailure, "the meta of ledger 191")
	checkWithout("replay", chain.Range{First: 2, Last: firstNeeded}).requireExit(t, exitFailure, fmt.Sprint("the meta of ledger ", firstNeeded))
	checkWithout("replay", chain.Range{First: 2, Last: firstNeeded - 1}).requireExit(t, exitSuccess, "the meta sources have")
}
