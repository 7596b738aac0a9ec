package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
)

func init() { simCommands = append(simCommands, newSimGenerateCommand) }

func newSimGenerateCommand() *cobra.Command {
	var scenarioPath, outputDirectory string
	var shard generator.Shard
	command := &cobra.Command{
		Use:   "generate --scenario FILE --output DIR",
		Short: "Generate the history archive of a synthetic chain",
		Long: `Generate writes DIR/archive/, DIR/trusted-hashes.json and DIR/manifest.json for the
"chain" of a scenario file. The same parameters always give the same files.
DIR must be absent, empty or from the same parameters.

For an archive that no machine can hold, run it on each of COUNT machines with its own
--shard. Each executes the whole chain and keeps its share; see sim mirror --peer.`,
		Example: "  ledgersync sim generate --scenario scenario.json --output chain",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSimGenerate(command, scenarioPath, outputDirectory, shard)
		},
	}
	command.Flags().StringVar(&scenarioPath, "scenario", "", "scenario `file`")
	command.Flags().StringVar(&outputDirectory, "output", "", "output `directory`")
	command.Flags().Var(&shard, "shard", "keep only this share of the archive; INDEX starts at 0")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("scenario"), command.MarkFlagRequired("output")))
	return command
}

func runSimGenerate(command *cobra.Command, scenarioPath, outputDirectory string, shard generator.Shard) error {
	description, err := scenario.ReadFile(scenarioPath)
	if err != nil {
		return newUsageError("%w", err)
	}
	start := time.Now()
	reporter := progress.Start(command.ErrOrStderr(), "generate", "ledgers")
	manifest, err := generator.GenerateShard(command.Context(), description.Chain, shard, outputDirectory, generator.ForwardProgress(reporter))
	reporter.Finish()
	if errors.Is(err, generator.ErrDirectoryNotEmpty) {
		return newUsageError("--output: %w", err)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), `Generated %s ledgers with %s transactions (%s failed) in %s.
archive         %s (%s, up to ledger %d)
trusted hashes  %s
ledger hash     %s (ledger %d)
state hash      %s
`, humanize.Comma(int64(manifest.Tip)), humanize.Comma(manifest.TransactionCount), humanize.Comma(manifest.FailedTransactionCount),
		time.Since(start).Round(10*time.Millisecond),
		generator.GetArchiveDirectory(outputDirectory), humanize.Bytes(uint64(manifest.ArchiveBytes)), manifest.Tip.LastCheckpoint(),
		generator.GetTrustedHashesPath(outputDirectory), manifest.TipHash, manifest.Tip, manifest.TipStateHash)
	if err == nil && description.Chain.NeedsMeta() {
		_, err = fmt.Fprintf(command.OutOrStdout(), "data lake       %s (%s, from ledger %d, %s contract transactions)\n",
			generator.GetContractLakeDirectory(outputDirectory), humanize.Bytes(uint64(manifest.LakeBytes)),
			generator.GetFirstLakeLedger(&description.Chain), humanize.Comma(manifest.ContractTransactionCount))
	}
	return err
}
