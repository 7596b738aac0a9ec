package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/config"
)

func TestDataFlagOverridesTheConfiguredCluster(t *testing.T) {
	t.Parallel()
	syncDirectory, roleDirectory := filepath.Dir(writeTestFile(t, "endpoints.json", `{"coordinators": ["sync:1"]}`)), t.TempDir()
	for _, c := range []struct {
		arguments                []string
		configuredData, expected string
	}{
		{[]string{"--data", syncDirectory}, "", "[sync:1]"},
		{[]string{"--data", roleDirectory}, "", roleDirectory + " is not the data directory"},
		{[]string{"--data", syncDirectory, "--coordinator-addresses", "flag:1"}, "", "data "},
		{[]string{"--coordinator-addresses", "flag:1"}, syncDirectory, "[flag:1]"},
		{nil, syncDirectory, "data "},
		{nil, roleDirectory, "[file:1]"},
	} {
		var target clusterSelector
		var membership config.Membership
		command := &cobra.Command{RunE: func(command *cobra.Command, _ []string) (err error) {
			require.NoError(t, config.Apply(command.Flags(), "store", config.Schema{"store": command.Flags()}))
			membership, err = target.selectMembership()
			return err
		}}
		target.addFlags(command)
		content := fmt.Sprintf("coordinator_addresses = ['file:1']\ndata = %q\n", cmp.Or(c.configuredData, roleDirectory))
		command.Flags().String(config.FileFlag, writeTestFile(t, "ledgersync.toml", content), "")
		command.SetArgs(append([]string{}, c.arguments...))
		command.SetErr(io.Discard)
		command.SetOut(io.Discard)
		err := command.Execute()
		actual := fmt.Sprint(membership.CoordinatorAddresses)
		if err != nil {
			actual = err.Error()
		}
		if !strings.HasPrefix(actual, c.expected) {
			t.Errorf("arguments %q with the configured data %q: expected the prefix %q, actual %q", c.arguments, c.configuredData, c.expected, actual)
		}
	}
}

func TestConfiguredDataIsRelativeToTheFile(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "ledgersync.toml", "data = 'node'\n")
	startCommand(t, "store", "drain", "--config", path, "store-2").requireExit(t, exitUsage, filepath.Join(filepath.Dir(path), "node")+" is not the data directory")
}
