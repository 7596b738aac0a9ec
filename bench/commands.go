package main

import (
	"context"
	"path/filepath"

	"ledgersync/internal/sim/generator"
)

// runCommandsRound times generate, a sync, a restart of the synced node, verify
// and export. The export must equal the archive.
func (c *comparison) runCommandsRound(ctx context.Context) error {
	directory, err := c.makeEmptyDirectory()
	if err != nil {
		return err
	}
	if err := c.measureCommand(ctx, "generate", c.binaryPath, "sim", "generate", "--scenario", c.scenarioPath, "--output", directory); err != nil {
		return err
	}
	if directory, err = c.makeEmptyDirectory(); err != nil {
		return err
	}
	var node *server
	var nodeURL string
	defer func() { node.stop() }()
	startNode := func() (err error) {
		if node, err = c.startServer(ctx, c.listSyncArguments(directory, c.mirrorURLs)...); err != nil {
			return err
		}
		if nodeURL, err = node.readAfter("Query endpoint: "); err == nil {
			_, err = node.readAfter("Synced to ledger")
		}
		return err
	}
	if err := c.measureStep("sync", startNode); err != nil {
		return err
	}
	node.stop()
	if err := c.measureStep("restart", startNode); err != nil {
		return err
	}
	if err := c.measureCommand(ctx, "verify", c.binaryPath, "verify", "--node", nodeURL); err != nil {
		return err
	}
	exportDirectory := filepath.Join(directory, "export")
	if err := c.measureCommand(ctx, "export", c.binaryPath, "export", "--node", nodeURL, "--output", exportDirectory); err != nil {
		return err
	}
	return compareExport(ctx, generator.GetArchiveDirectory(c.chainDirectory), exportDirectory)
}

// compareExport fails unless exportDirectory equals archiveDirectory, apart from the trusted hash that export adds.
func compareExport(ctx context.Context, archiveDirectory, exportDirectory string) error {
	_, err := runCommand(ctx, "diff", "-r", "-x", "trusted-hashes.json", archiveDirectory, exportDirectory)
	return err
}
