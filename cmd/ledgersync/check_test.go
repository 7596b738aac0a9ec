package main

import (
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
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
