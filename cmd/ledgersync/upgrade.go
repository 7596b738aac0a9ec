package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/migration"
	"ledgersync/internal/migration/configfile"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

var errNoMembers = newUsageError("--data has no record of a cluster's members; give the directory of one of its stores")

func newUpgradeCommand() *cobra.Command {
	var configPath string
	var directories []string
	command := &cobra.Command{
		Use:   "upgrade --config FILE --data DIR",
		Short: "Add node_id and store_names to the configuration of a cluster of an earlier release",
		Long: `Stop every process of the cluster first. Upgrade reads the node's ID and members from the directory of a
store or coordinator, adds them to the configuration file, and turns removed keys into comments. It then
migrates the directory, which earlier releases refuse from then on. Copy the file to every machine.

The other processes migrate their directories when they start. If one asks for it, run this command there
too, with the copied file. Without --config it only prints the keys. A node that sync runs needs no upgrade.`,
		Example: "  ledgersync upgrade --config /etc/ledgersync/ledgersync.toml --data /var/lib/ledgersync/store",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runUpgrade(command, configPath, directories) },
	}
	command.Flags().StringVar(&configPath, config.FileFlag, "", "TOML `file` to rewrite")
	command.Flags().StringArrayVar(&directories, "data", nil, "`directory` of a store or coordinator of the cluster (repeatable)")
	return command
}

func runUpgrade(command *cobra.Command, configPath string, directories []string) error {
	if len(directories) == 0 {
		return newUsageError("--data is required; give the directory of a store or coordinator of the cluster")
	}
	for _, path := range directories {
		if _, err := os.Stat(path); err != nil {
			return newUsageError("--data: %w", err)
		}
	}
	node, err := migration.InspectNode(vfs.OS{}, directories)
	if err != nil {
		return newUsageError("--data: %w", err)
	}
	identity := configfile.Identity{NodeID: node.NodeID, StoreNames: node.StoreNames}
	if configPath == "" {
		if !identity.IsComplete() {
			return errNoMembers
		}
		_, err := io.WriteString(command.OutOrStdout(), identity.Format())
		return err
	}
	if identity, err = upgradeConfiguration(command, configPath, &node); err != nil {
		return err
	}
	for _, path := range directories {
		err := migration.AdoptDirectory(vfs.OS{}, path, identity.NodeID, identity.StoreNames)
		if err = errors.Join(err, vfs.RestoreOwner(path)); migration.IsRefusal(err) { // A failed migration may have written files too.
			return newUsageError("--data %s: %w", path, err)
		} else if err != nil {
			return fmt.Errorf("--data %s: %w", path, err)
		}
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s has:\n\n%s\n"+
		"Check that these are all the stores. Copy the file to every machine, and start every coordinator and every store.\n",
		configPath, identity.Format())
	return err
}

// upgradeConfiguration gives the file at path the keys of node that it lacks, and returns the keys that it then has.
func upgradeConfiguration(command *cobra.Command, path string, node *migration.Node) (identity configfile.Identity, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return identity, newUsageError("--config: %w", err)
	}
	listedNames, err := configfile.ReadMembersFile(path)
	if err != nil {
		return identity, err
	}
	stored := configfile.Identity{NodeID: node.NodeID, StoreNames: addUnknownNames(node.StoreNames, listedNames, &node.Record)}
	upgraded, identity, err := configfile.Upgrade(content, stored)
	switch {
	case err != nil:
		return identity, newUsageError("--config %s: %w", path, err)
	case !identity.IsComplete():
		return identity, errNoMembers
	case node.NodeID != "" && !node.IsGenerated && node.NodeID != identity.NodeID:
		return identity, newUsageError("--config %s has the node_id %q, but --data belongs to the node %q", path, identity.NodeID, node.NodeID)
	case bytes.Equal(upgraded, content):
		return identity, nil
	}
	output, err := prepareOutput(command, "--config", path)
	if err != nil {
		return identity, fmt.Errorf("%w; without --config, this command prints the keys to add", err)
	}
	return identity, output(func(file io.Writer) error {
		_, err := file.Write(upgraded)
		return err
	})
}

// addUnknownNames appends to names those of otherNames that record has never listed. They joined after it was written.
func addUnknownNames(names, otherNames []string, record *protocol.Record) []string {
	return append(names, slices.DeleteFunc(otherNames, func(name string) bool { return record.FindStore(name) != nil })...)
}
