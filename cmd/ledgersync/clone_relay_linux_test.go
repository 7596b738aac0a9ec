package main

import (
	"path/filepath"
	"slices"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// The location of the backup depends on the working directory, which differs for the workers.
func TestRestoreFromABackupThatWorkersCannotRead(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	source, directory := generatortest.Generate(t, 1087, 2), t.TempDir()
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	contentDigest := formatLedgerHash(1087, node.waitForLedger(t, 1087).ContentDigest)
	startCommand(t, "backup", "--node", node.url, "--output", filepath.Join(directory, "backup")).requireExit(t, exitSuccess)

	t.Chdir(directory)
	cluster := startCluster(t, source, "--clone-from", "/proc/self/cwd/backup", "--content-digest", contentDigest)
	cluster.startStore("store-0")
	t.Chdir(t.TempDir())
	status := cluster.waitForStatus("the clone in status", func(status *protocol.Status) bool { return status.Clone != nil && status.Clone.SourceLedger == 1087 })
	if expected := []string{"file:///proc/self/cwd/backup"}; !slices.Equal(expected, status.Clone.Sources) {
		t.Errorf("sources: expected %v, actual %v", expected, status.Clone.Sources)
	}
	cluster.startWorker("worker-a")
	status = cluster.requireSynced(source)
	if run := status.Provenance[0]; run.Range != (chain.Range{First: 1, Last: 1087}) || run.ClonedFrom == "" || len(status.Errors) > 0 {
		t.Errorf("expected only cloned ledgers and no error, actual %+v and %+v", status.Provenance, status.Errors)
	}
}
