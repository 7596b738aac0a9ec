package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// replaceWithCopy gives the files of directory new inodes, as a restore does.
func replaceWithCopy(t *testing.T, directory string) {
	t.Helper()
	original := filepath.Join(t.TempDir(), "original")
	require.NoError(t, os.Rename(directory, original))
	output, err := exec.CommandContext(t.Context(), "cp", "-a", original, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCommandsWorkOnAHaltedNodeThatWithholdsItsWatermark(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 511, 1)
	recovered := moveFile(t, source, archive.GetCheckpointPath(archive.CategoryTransactions, 255))
	c := newMemberCluster(t, source, 1, "--stores", "2", "--replicas", "1")
	members := []string{"coordinator-0", "store-0", "store-1"}
	storeAddresses := listFreeAddresses(t, 2) // A copy at another address would need --unsafe.
	startMembers := func() {
		c.start(members[0])
		for index, name := range members[1:] {
			c.processes[name] = startCommand(t, append(c.listArguments(name), "--internal-listen", storeAddresses[index])...)
			c.urls[name] = c.processes[name].waitForOutput(t, queryMarker)
		}
	}
	startMembers()
	c.start("worker-0")
	c.waitForStatus("a settled halt", func(status *protocol.Status) bool { return status.Halt != nil && status.Halt.Settled })
	c.kill(members...)
	for _, name := range members {
		replaceWithCopy(t, filepath.Join(c.directory, name))
	}
	startMembers()
	c.waitForRefusal(protocol.WithheldCause, `"halt":{"cause":"no_good_copy","settled":true}`)

	url := c.urls["store-0"]
	c.administer("status", "--wait").requireExit(t, exitNoGoodCopy, protocol.WithheldCause)
	for _, arguments := range [][]string{{"status", "--wait"}, {"audit"}, {"backup", "--output", t.TempDir()}} {
		startCommand(t, append(arguments, "--node", url)...).requireExit(t, exitNoGoodCopy, protocol.WithheldCause)
	}
	c.administer("settings", "apply").requireExit(t, exitSuccess)
	c.administer("settings", "set", "network=none").requireExit(t, exitSuccess)
	c.administer("store", "drain", "--wait", "store-1").requireExit(t, exitSuccess, "may be stopped")
	c.waitForRefusal(protocol.WithheldCause)
	c.administer("mirror", "add", recovered).requireExit(t, exitSuccess)
	status := c.waitForStatus("a status", acceptAnyStatus)
	require.EqualValues(t, 511, status.Watermark)
}

func TestSyncExitsAtAHaltBehindAWithheldWatermark(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 511, 1)
	moveFile(t, source, archive.GetCheckpointPath(archive.CategoryTransactions, 255))
	directory := filepath.Join(t.TempDir(), "node")
	startSync(t, directory, source, "--exit-when-synced").requireExit(t, exitNoGoodCopy, "Halted at ledger")
	replaceWithCopy(t, directory)
	output := startSync(t, directory, source, "--exit-when-synced").requireExit(t, exitNoGoodCopy, protocol.WithheldCause)
	require.NotContains(t, output, "Halted at ledger")
}

func TestOnlyAnExplicitRemovalOfTheNetworkEndsARecovery(t *testing.T) {
	reply := &protocol.AdminStatus{Status: &protocol.Status{Following: true}, IsWatermarkWithheld: true}
	require.NoError(t, checkRemovalRequest(&protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{RemoveNetwork: true}}, reply))
	require.ErrorContains(t, checkRemovalRequest(&protocol.AdminRequest{ApplySettings: new(protocol.NodeSettings)}, reply), "network=none")
}
