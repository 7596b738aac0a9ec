package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/config"
	"ledgersync/internal/engine"
	"ledgersync/internal/migration/configfile"
)

func newRootCommand() *cobra.Command {
	root := newParentCommand("ledgersync", "Sync a full-history Stellar node from history archives in parallel",
		newAuditCommand(),
		newBackupCommand(),
		newBalancesCommand(),
		newCheckCommand(),
		newCoordinatorCommand(),
		newDemoCommand(),
		newDigestCommand(),
		newExportCommand(),
		newHoldersCommand(),
		newInitCommand(),
		newLedgerCommand(),
		newMemberCommand(),
		newMirrorCommand(),
		newProofCommand(),
		newScanCommand(),
		newSecretCommand(),
		newSettingsCommand(),
		newSimCommand(),
		newStateCommand(),
		newStatementCommand(),
		newStatusCommand(),
		newStoreCommand(),
		newSupplyCommand(),
		newSyncCommand(),
		newUpgradeCommand(),
		newVerifyCommand(),
		newVersionCommand(),
		newWorkerCommand(),
	)
	root.Long = `ledgersync replays ranges of Stellar history in parallel, proves them against
trusted hashes, stitches them into one node and serves queries.

Exit codes: 0 success, 1 failure, 2 usage, 3 the node is halted (sync exits 1 for
an unsupported or diverged ledger), 4 'member remove' waits for another member.`
	root.Example = `  ledgersync demo
  ledgersync sync --data node --mirror https://archive.example --trusted-hashes hashes.json`
	root.SilenceErrors = true
	root.SilenceUsage = true
	root.SetFlagErrorFunc(explainRemovedFlag)

	flags := root.PersistentFlags()
	flags.String("log-format", getEnvironmentValue("LEDGERSYNC_LOG_FORMAT", "text"), "log `format`: text or json")
	flags.String("log-level", getEnvironmentValue("LEDGERSYNC_LOG_LEVEL", "info"), "lowest `level` to log: debug, info, warn or error")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		return cmp.Or(configureLogging(command), config.CheckFlags(command.Flags()))
	}
	prepareFlags(root)
	return root
}

func newSimCommand() *cobra.Command {
	return newParentCommand("sim", "Generate chains, serve faulty mirrors and run fault scenarios",
		newSimBenchCommand(),
		newSimCampaignCommand(),
		newSimCheckCommand(),
		newSimGenerateCommand(),
		newSimLakeCommand(),
		newSimMirrorCommand(),
		newSimModelCommand(),
		newSimNetworkCommand(),
		newSimReplayCommand(),
		newSimRunCommand(),
		newSimWorkerCommand(),
	)
}

// explainRemovedFlag replaces the error for a flag of an earlier release by one that names the upgrade step.
func explainRemovedFlag(_ *cobra.Command, err error) error {
	if unknown, isUnknown := errors.AsType[*pflag.NotExistError](err); isUnknown {
		return cmp.Or(configfile.CheckRemovedFlag("--"+unknown.GetSpecifiedName(), unknown.GetSpecifiedName()), err)
	}
	return err
}

// flagValues lists the values of each flag that has a fixed set.
var flagValues = map[string][]string{
	"engine":     engine.ListNames(),
	"log-format": {"text", "json"},
	"log-level":  {"debug", "info", "warn", "error"},
}

// prepareFlags makes the shell complete flagValues for command and its
// descendants, keeps a second trusted hash file from replacing the first, and
// makes zero-padded integers decimal.
func prepareFlags(command *cobra.Command) {
	config.UseDecimalIntegers(command.Flags())
	if flag := command.Flags().Lookup("trusted-hashes"); flag != nil {
		config.RefuseRepetition(flag)
	}
	for name, values := range flagValues {
		// It fails for a flag that the command lacks, or inherits from one that has registered it.
		_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp))
	}
	for _, child := range command.Commands() {
		prepareFlags(child)
	}
}

// newParentCommand returns a command that only groups others. An unknown
// subcommand is a usage error.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %q; did you mean %s?", arguments[0], strings.Join(suggestions, " or "))
			}
			return fmt.Errorf("unknown command %q", arguments[0])
		},
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(children...)
	return parent
}

// observeStart sets started when command or a descendant passes cobra's validation and runs.
func observeStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*started = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeStart(child, started)
	}
}

func getEnvironmentValue(name, defaultValue string) string {
	if value := os.Getenv(name); value != "" {
		return value
	}
	return defaultValue
}

func configureLogging(command *cobra.Command) error {
	output, format, levelName := command.ErrOrStderr(), command.Flag("log-format").Value.String(), command.Flag("log-level").Value.String()
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(output, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
