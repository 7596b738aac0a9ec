package main

import (
	"os"
	"path/filepath"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/nodeidentity"
)

// This file has both sides of the rule by which --config names a node: what a store is, and what a client command expects.

// supervisorFileVariable gives the stores of sync the identity of its configuration file.
const supervisorFileVariable = config.EnvironmentPrefix + "SUPERVISOR_FILE"

// listSupervisorVariables returns the environment for the children of a sync command with --config configPath, which may be empty.
func listSupervisorVariables(configPath string) []string {
	if configPath == "" {
		return nil
	}
	return []string{supervisorFileVariable + "=" + string(nodeidentity.FromConfigurationFile(configPath))}
}

// listStoreIdentities returns the identities of the store that runs in this process.
func listStoreIdentities(nodeID, directory, configPath string) nodeidentity.Set {
	identities := nodeidentity.Set{nodeidentity.FromNodeID(nodeID)}
	if cluster.IsSupervised() {
		identities = append(identities, nodeidentity.FromDirectory(filepath.Dir(directory)))
	}
	if inherited := os.Getenv(supervisorFileVariable); inherited != "" {
		identities = append(identities, nodeidentity.Identity(inherited))
	}
	if configPath != "" {
		identities = append(identities, nodeidentity.FromConfigurationFile(configPath))
	}
	return identities
}

// locateNode returns the URL of the node that the file at path names, and the identities of which that node has one.
func (c nodeConfiguration) locateNode(path string) (url string, expected nodeidentity.Set) {
	if c.nodeID != "" {
		expected = append(expected, nodeidentity.FromNodeID(c.nodeID))
	}
	switch {
	case c.dataDirectory != "":
		expected = append(expected, nodeidentity.FromDirectory(c.dataDirectory))
		if address := cluster.ReadQueryAddress(c.dataDirectory); address != "" {
			c.Listen = address
		}
	case c.nodeID == "" && c.Listen != "": // The file names an address and nothing else, as --node does.
	default: // The node's directory was given as a flag.
		expected = append(expected, nodeidentity.FromConfigurationFile(path))
	}
	return c.GetLocalURL(), expected
}
