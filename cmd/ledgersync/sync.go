package main

import (
	"errors"
	"io"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/localsync"
	"ledgersync/internal/migration"
	"ledgersync/internal/wire/protocol"
)

func newSyncCommand() *cobra.Command {
	var options localsync.Options
	var workerMemoryMB uint32
	var auditReportPath string
	command := &cobra.Command{
		Use:   "sync --data DIR (--mirror URL... | --clone-from URL...) (--trusted-hashes FILE | --trusted-hash LEDGER:HASH | --network URL)",
		Short: "Sync a node on this machine, then serve queries and follow the tip",
		Long: `Sync starts coordinators, stores and workers as child processes, restarts those that
die, and runs until it is interrupted. Running it again resumes.

Exit codes: 0 success, 1 failure, 2 usage, 3 halted because no good copy exists or
--content-digest differs. A halt at an unsupported or diverged ledger is a failure.`,
		Example: `  ledgersync sync --data node --mirror https://a.example --mirror https://b.example \
    --trusted-hashes hashes.json --network https://rpc.example
  ledgersync sync --data node --mirror chain/archive --trusted-hashes chain/trusted-hashes.json --exit-when-synced`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSync(command, options, workerMemoryMB, auditReportPath)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data", "", "`directory` of the node")
	flags.IntVar(&options.Spec.Coordinators, "coordinators", 0, "number of coordinators, 1 or 3 (default 1)")
	flags.BoolVar(&options.ExitWhenSynced, "exit-when-synced", false, "exit at the target, or at a halt once no other work remains")
	flags.StringVar(&auditReportPath, "audit-report", "", "`file` that receives the JSON audit report when the command ends")
	options.Spec.Node.AddFlags(flags)
	options.Spec.Query.AddFlags(flags)
	addYesFlag(command)
	addWorkerMemoryFlag(flags, &workerMemoryMB)
	config.MarkPaths(flags, "data", "audit-report")
	return makeConfigurable(command)
}

func runSync(command *cobra.Command, options localsync.Options, workerMemoryMB uint32, auditReportPath string) error {
	if options.Directory == "" {
		return newUsageError("--data is required; give the directory of the node")
	}
	if err := errors.Join(rejectZeroCounts(command, "coordinators", "stores", "workers", "replicas"), checkWorkerMemory(workerMemoryMB)); err != nil {
		return err
	}
	if auditReportPath != "" {
		options.PrepareAuditReport = func() (func(func(io.Writer) error) error, error) {
			return prepareOutput(command, "--audit-report", auditReportPath)
		}
	}
	options.Hangups = subscribeToHangups()
	access, err := options.Spec.Query.LoadAccess()
	if err != nil {
		return newUsageError("%w", err)
	}
	// The stores reload the files themselves. This reports the result here too.
	go access.WatchFiles(command.Context(), subscribeToHangups(), nil)
	options.Spec.WorkerMemoryMB, options.Spec.Environment = int(workerMemoryMB), listLogVariables(command)
	options.Spec.Environment = append(options.Spec.Environment, listSupervisorVariables(command.Flag(config.FileFlag).Value.String())...)
	if options.Spec.RoleEnvironment, err = listRoleVariables(command); err != nil {
		return err
	}
	options.ConfirmReplicas = func(presentCount, newCount int) error { return confirmReplicaCount(command, presentCount, newCount) }
	options.Output, options.Diagnostics = command.OutOrStdout(), command.ErrOrStderr()
	options.Listen = func() (*net.TCPListener, string, error) {
		listener, err := openListener("--listen", options.Spec.Query.Listen, config.DefaultQueryAddress)
		if err != nil {
			return nil, "", err
		}
		tcpListener, isTCP := listener.(*net.TCPListener)
		if !isTCP {
			return nil, "", errors.Join(newUsageError("--listen %s is not a TCP socket", options.Spec.Query.Listen), listener.Close())
		}
		return tcpListener, access.FormatURL(listener), nil
	}
	err = localsync.Run(command.Context(), options)
	if _, isInput := errors.AsType[*localsync.InputError](err); isInput || migration.IsRefusal(err) {
		return &exitError{exitUsage, err}
	}
	halt, isHalt := errors.AsType[*localsync.HaltError](err)
	if isHalt && (halt.Cause == protocol.OutcomeNoGoodCopy || halt.Cause == protocol.OutcomeOtherDigest) {
		return &exitError{exitNoGoodCopy, err}
	}
	return err
}

// rejectZeroCounts refuses an explicit 0, which would otherwise select the default.
func rejectZeroCounts(command *cobra.Command, flagNames ...string) error {
	for _, name := range flagNames {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() == "0" {
			return newUsageError("--%s is 0, expected at least 1", name)
		}
	}
	return nil
}

// listLogVariables returns the environment that gives a child the log settings of command.
func listLogVariables(command *cobra.Command) []string {
	var pairs []string
	for _, name := range []string{"log-format", "log-level"} {
		pairs = append(pairs, config.GetVariableName(name)+"="+command.Flag(name).Value.String())
	}
	return pairs
}

// listRoleVariables returns, by role, the environment that gives a child the configured values of config.ForwardedFlags.
func listRoleVariables(command *cobra.Command) (map[string][]string, error) {
	variables := map[string][]string{}
	for role, names := range config.ForwardedFlags {
		owner, _, err := command.Root().Find([]string{role})
		if err != nil {
			return nil, err
		}
		flags := pflag.NewFlagSet(role, pflag.ContinueOnError)
		flags.AddFlag(command.Flag(config.FileFlag))
		for _, name := range names {
			flags.AddFlag(owner.Flag(name))
		}
		if err := applyConfiguration(command, flags, role); err != nil {
			return nil, err
		}
		for _, name := range names {
			variables[role] = append(variables[role], config.GetVariableName(name)+"="+flags.Lookup(name).Value.String())
		}
	}
	return variables, nil
}
