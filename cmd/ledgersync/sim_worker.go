package main

import (
	"github.com/spf13/cobra"

	"ledgersync/internal/sim/runner"
)

func newSimWorkerCommand() *cobra.Command {
	var options workerOptions
	var emulation runner.Emulation
	command := &cobra.Command{
		Use:    "worker",
		Short:  "Run a worker whose replay is slowed down to emulate another engine",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			emulation.Directory = options.directory
			emulation.HandleSignals()
			return runWorker(command.Context(), &options, emulation.WrapEngine)
		},
	}
	options.addWorkerFlags(command.Flags())
	command.Flags().DurationVar(&emulation.PerTransaction, "delay-per-transaction", 0, "emulated replay time of a transaction")
	command.Flags().DurationVar(&emulation.PerLedger, "delay-per-ledger", 0, "emulated replay time of a ledger, apart from its transactions")
	command.Flags().Float64Var(&emulation.FailureFraction, "failure-fraction", 0, "share of ledgers at which execution fails")
	return makeConfigurable(command)
}
