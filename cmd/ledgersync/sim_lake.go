package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

func newSimLakeCommand() *cobra.Command {
	var dataDirectory, outputDirectory string
	var ledgersPerBatch int
	command := &cobra.Command{
		Use:     "lake --data DIR",
		Short:   "Write the meta of a generated chain as a SEP-54 data lake",
		Example: "  ledgersync sim lake --data chain --ledgers-per-batch 64",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSimLake(command, dataDirectory, cmp.Or(outputDirectory, lake.GetDirectory(dataDirectory)), ledgersPerBatch)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data", "", "output `directory` of sim generate")
	command.Flags().StringVar(&outputDirectory, "output", "", "`directory` of the lake (default DIR/lake, which sim run reuses)")
	command.Flags().IntVar(&ledgersPerBatch, "ledgers-per-batch", scenario.DefaultLakeBatchSize, "`number` of ledgers in an object")
	cobra.CheckErr(command.MarkFlagRequired("data"))
	return command
}

func runSimLake(command *cobra.Command, dataDirectory, outputDirectory string, ledgersPerBatch int) error {
	if ledgersPerBatch < 1 || ledgersPerBatch > sep54.MaxLedgersPerBatch {
		return newUsageError("--ledgers-per-batch is %d, expected 1 to %d", ledgersPerBatch, sep54.MaxLedgersPerBatch)
	}
	manifest, err := generator.ReadManifest(dataDirectory)
	if err != nil {
		return newUsageError("--data: %w", err)
	}
	reporter := progress.Start(command.ErrOrStderr(), "lake", "ledgers")
	err = lake.Generate(command.Context(), manifest, outputDirectory, ledgersPerBatch, func(ledger chain.Sequence) {
		reporter.Update(progress.State{Done: uint64(ledger), Total: uint64(manifest.Tip)})
	})
	if reporter.Finish(); err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote the meta of ledgers %d..%d to %s.\n", sep54.FirstLedger, manifest.Tip, outputDirectory)
	}
	return err
}
