package main

import (
	"fmt"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/preflight"
	"ledgersync/internal/command/statustext"
)

func newCheckCommand() *cobra.Command {
	var node config.Node
	var directory string
	command := &cobra.Command{
		Use:   "check --config FILE [--disk DIR]",
		Short: "Check the mirrors, the source of trust and the disk space before a sync",
		Long: `Check runs the checks that sync starts with, for a cluster on several machines. It also
compares every trusted hash with the mirrors and samples their history. It
writes nothing, estimates the space that each store needs, and exits 1 on any problem.`,
		Example: `  ledgersync check --config ledgersync.toml --disk /var/lib/ledgersync
  ledgersync check --mirror https://archive.example --trusted-hashes hashes.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command, &node, directory) },
	}
	node.AddFlags(command.Flags())
	command.Flags().StringVar(&directory, "disk", "", "`directory` on the disk of a store, whose free space is compared with the estimate")
	return makeConfigurable(command)
}

func runCheck(command *cobra.Command, node *config.Node, directory string) error {
	sources, err := node.Resolve()
	if err != nil {
		return newUsageError("%w", err)
	}
	if _, err := os.Stat(directory); directory != "" && err != nil {
		return newUsageError("--disk: %w", err)
	}
	if err := preflight.AdoptCloneSources(command.Context(), node, sources); err != nil {
		return err
	}
	var mutex sync.Mutex
	lineCounts := map[string]int{}
	newPrinter := func(label string) func(string) {
		return func(message string) {
			mutex.Lock()
			defer mutex.Unlock()
			lineCounts[label]++
			fmt.Fprintf(command.OutOrStdout(), "%-8s %s\n", label, statustext.Sanitize(message))
		}
	}
	err = preflight.RunAll(command.Context(), preflight.Options{
		MetaSources: sources.MetaSources, CloneSources: sources.CloneSources, ContentDigest: sources.ContentDigest,
		Mirrors: sources.Mirrors, Anchors: sources.Anchors, NetworkURLs: node.NetworkURLs, Passphrase: node.Passphrase, PassphraseSource: "--network-passphrase",
		Engine: node.Engine, Directory: directory, Replicas: node.Replicas, DiskCount: node.Stores, Inform: newPrinter("ok"), Warn: newPrinter("problem"),
	})
	if err == nil && lineCounts["problem"] > 0 {
		err = fmt.Errorf("%d of the checks found a problem", lineCounts["problem"])
	}
	return err
}
