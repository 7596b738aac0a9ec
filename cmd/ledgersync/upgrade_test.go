package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/wire/transport"
)

func TestRemovedSettingsNameTheUpgradeStep(t *testing.T) {
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, transport.CreateSecretFile(secretPath))
	role := " --data " + filepath.Join(t.TempDir(), "absent") + " --coordinator-addresses 127.0.0.1:1 --secret-file " + secretPath
	requireRefusal := func(arguments, expected string) {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr)
		if actual := stderr.String(); code != exitUsage || !strings.Contains(actual, expected) ||
			!strings.Contains(actual, "ledgersync upgrade") {
			t.Errorf("%s: expected exit code 2, %q and the upgrade step, actual %d and %q", arguments, expected, code, actual)
		}
	}
	for arguments, expected := range map[string]string{
		"coordinator --reform":                      "member remove --lost",
		"coordinator --peer-listen :1":              "--peer-listen was removed",
		"coordinator --peer-addresses=a:1":          "--peer-addresses was removed",
		"store --admission-directory=a":             "--admission-directory was removed",
		"store" + role:                              "--node-id is required",
		"coordinator --store-names a" + role:        "--node-id is required",
		"coordinator --node-id n --stores 3" + role: "--store-names is required",

		"store --config " + writeTestFile(t, "c.toml", "[store]\nadmission_directory = 'a'"): "the key admission_directory was removed",
	} {
		requireRefusal(arguments, expected)
	}
	t.Setenv("LEDGERSYNC_REFORM", "true")
	requireRefusal("coordinator", "the variable LEDGERSYNC_REFORM was removed")
}

func TestUpgradeOpensAClusterThatWasConfiguredByCount(t *testing.T) {
	t.Parallel()
	for _, stored := range storedNodes[:2] {
		directory, syncArguments := extractStoredNode(t, stored.file, stored.trustedHash)
		c := newMemberCluster(t, generatortest.Generate(t, 63, 1), 1)
		require.NoError(t, os.CopyFS(c.directory, os.DirFS(directory)))
		earlier := fmt.Sprintf("coordinator_addresses = [%q]\nsecret_file = 'secret'\nmirror = [%q]\ntrusted_hash = [%q]\nstores = 1\n"+
			"[coordinator]\npeer_listen = ':1'\n", c.addresses[0], syncArguments[4], stored.trustedHash)
		require.NoError(t, os.WriteFile(c.configPath, []byte(earlier), 0o600))
		startCommand(t, c.listArguments("coordinator-0")...).requireExit(t, exitUsage, "ledgersync upgrade")

		c.administer("upgrade", "--data", t.TempDir()).requireExit(t, exitUsage, "no record")
		storePath := filepath.Join(c.directory, "store-0")
		before := describeTree(t, c.directory)
		startCommand(t, "upgrade", "--data", storePath).requireExit(t, exitSuccess, "node_id = ", `store_names = ["store-0"]`)
		if after := describeTree(t, c.directory); after != before {
			t.Fatalf("upgrade without --config modified a file: expected\n%s\nactual\n%s", before, after)
		}
		c.administer("upgrade", "--data", storePath).requireExit(t, exitSuccess, `store_names = ["store-0"]`)
		upgraded := readTextFile(t, c.configPath)
		c.administer("upgrade", "--data", filepath.Join(c.directory, "coordinator-0"), "--data", storePath).requireExit(t, exitSuccess)
		if actual := readTextFile(t, c.configPath); actual != upgraded {
			t.Errorf("expected no change by the second upgrade, actual:\n%s", actual)
		}
		c.start("coordinator-0", "store-0")
		if status := c.waitUntilSynced(2); status.Watermark != 703 || status.ContentDigest.String() != stored.contentDigest {
			t.Errorf("%s: expected watermark 703 with digest %s, actual %+v", stored.file, stored.contentDigest, status)
		}
	}
}

func TestUpgradeByRootLeavesTheFilesToTheOwnerOfTheDirectory(t *testing.T) {
	t.Parallel()
	const serviceUserID = 65534
	directory, _ := extractStoredNode(t, storedNodes[1].file, storedNodes[1].trustedHash)
	storePath := filepath.Join(directory, "store-0")
	if err := os.Chown(storePath, serviceUserID, serviceUserID); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs root, and another user ID")
	}
	startCommand(t, "upgrade", "--config", writeTestFile(t, "c.toml", "stores = 1\n"), "--data", storePath).requireExit(t, exitSuccess)
	require.NoError(t, filepath.Walk(storePath, func(path string, info os.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, serviceUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
