package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"ledgersync/internal/sim/generator"
)

// runArchivistRound times ledgersync, with its defaults, and stellar-archivist at
// each --concurrency. Both read the archive directory and the first mirror.
func (c *comparison) runArchivistRound(ctx context.Context) error {
	output, err := runCommand(ctx, "go", "tool", "-n", "stellar-archivist")
	if err != nil {
		return err
	}
	archivistPath := strings.TrimSpace(output[strings.LastIndexByte(strings.TrimSpace(output), '\n')+1:])
	archiveDirectory, err := filepath.Abs(generator.GetArchiveDirectory(c.chainDirectory))
	if err != nil {
		return err
	}
	// A generated archive has no SCP files, so asking for them would only cost stellar-archivist time.
	measureArchivist := func(name string, concurrency int, arguments ...string) error {
		return c.measureCommand(ctx, name, archivistPath, append(arguments, "--skip-optional", "--concurrency", strconv.Itoa(concurrency))...)
	}
	for _, url := range []string{"file://" + archiveDirectory, c.mirrorURLs[0]} {
		scheme, _, _ := strings.Cut(url, ":")
		if err := c.measureCommand(ctx, "scan "+scheme, c.binaryPath, "scan", url); err != nil {
			return err
		}
		for _, concurrency := range c.concurrencies {
			name := fmt.Sprintf("archivist -c %d scan %s", concurrency, scheme)
			if err := measureArchivist(name, concurrency, "scan", "--verify", url); err != nil {
				return err
			}
			c.addGain(fmt.Sprintf("scan %s against -c %d", scheme, concurrency), []string{name}, "scan "+scheme)
		}
	}

	const syncName = "sync --engine none"
	directory, err := c.makeEmptyDirectory()
	if err != nil {
		return err
	}
	if err := c.measureCommand(ctx, syncName, c.binaryPath, c.listSyncArguments(directory, c.mirrorURLs[:1], "--engine", "none", "--exit-when-synced")...); err != nil {
		return err
	}
	for _, concurrency := range c.concurrencies {
		if directory, err = c.makeEmptyDirectory(); err != nil {
			return err
		}
		mirrorName, scanName := fmt.Sprintf("archivist -c %d mirror", concurrency), fmt.Sprintf("archivist -c %d scan copy", concurrency)
		if err := measureArchivist(mirrorName, concurrency, "mirror", c.mirrorURLs[0], "file://"+directory); err != nil {
			return err
		}
		if err := measureArchivist(scanName, concurrency, "scan", "--verify", "file://"+directory); err != nil {
			return err
		}
		c.addGain(fmt.Sprintf("sync against -c %d", concurrency), []string{mirrorName, scanName}, syncName)
	}
	return nil
}
