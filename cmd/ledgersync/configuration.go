package main

import (
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
)

// configurationSections lists the commands that have a section in the configuration file.
var configurationSections = []string{"coordinator", "store", "worker", config.SyncSection}

// makeConfigurable gives command the --config flag, and fills its other flags
// from the environment and that file before it runs.
func makeConfigurable(command *cobra.Command) *cobra.Command {
	command.Flags().String(config.FileFlag, "", "TOML `file`, as written by init; flags and LEDGERSYNC_* variables override it")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		section := command.Name()
		if slices.Contains(configurationSections, section) {
			logHangups()
		}
		if section == "check" { // it checks what sync and the coordinators would use
			section = config.SyncSection
		}
		if err := applyConfiguration(command, command.Flags(), section); err != nil {
			return err
		}
		if err := configureLogging(command); err != nil {
			return newUsageError("%w", err)
		}
		return run(command, arguments)
	}
	return command
}

// logHangups keeps this process running at SIGHUP, which operators and log rotation send to a server as a request to reload.
func logHangups() {
	signals := subscribeToHangups()
	go func() {
		for range signals {
			slog.Info("received SIGHUP, which reloads only the tokens and the certificate of a query endpoint")
		}
	}()
}

func subscribeToHangups() <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	if cluster.IsSupervised() {
		signal.Notify(signals, cluster.ReloadSignal)
	}
	return signals
}

// applyConfiguration fills flags from the environment and from section of the configuration file.
func applyConfiguration(command *cobra.Command, flags *pflag.FlagSet, section string) error {
	schema := config.Schema{}
	for _, section := range configurationSections {
		owner, _, err := command.Root().Find([]string{section})
		if err != nil {
			return err
		}
		schema[section] = pflag.NewFlagSet(section, pflag.ContinueOnError)
		schema[section].AddFlagSet(owner.Flags())
		schema[section].AddFlagSet(command.Root().PersistentFlags())
	}
	if err := config.Apply(flags, section, schema); err != nil {
		return newUsageError("%w", err)
	}
	return nil
}
