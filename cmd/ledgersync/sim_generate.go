package main

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
)

type simGenerateOptions struct {
	scenarioPath, outputDirectory, listenAddress string
	shard                                        generator.Shard
	peerURLs                                     []string
}

func newSimGenerateCommand() *cobra.Command {
	var options simGenerateOptions
	command := &cobra.Command{
		Use:   "generate --scenario FILE --output DIR",
		Short: "Generate the history archive of a synthetic chain",
		Long: `Generate writes DIR/archive/, DIR/trusted-hashes.json and DIR/manifest.json for the
"chain" of a scenario file, and DIR/contract-lake/ if that reaches protocol 20. The same
parameters always give the same files. DIR must be absent, empty or from the same parameters.

For an archive that no machine can hold, run it on each of COUNT machines with its own
--shard and --listen, and once more with their URLs in --peer. The shards sign and keep
their shares, and that last process closes the ledgers, with its temporary state in DIR.
A shard without --listen signs and closes the whole chain. See sim mirror --peer.`,
		Example: `  ledgersync sim generate --scenario scenario.json --output chain
  ledgersync sim generate --scenario scenario.json --output chain --shard 0/2 --listen :9000
  ledgersync sim generate --scenario scenario.json --output state --peer http://a:9000,http://b:9000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimGenerate(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file`")
	flags.StringVar(&options.outputDirectory, "output", "", "output `directory`")
	flags.Var(&options.shard, "shard", "keep only this share of the archive and the lake; INDEX starts at 0")
	flags.StringVar(&options.listenAddress, "listen", "", "`HOST:PORT` on which a shard serves --peer, without authentication")
	flags.StringSliceVar(&options.peerURLs, "peer", nil, "`URL` of each shard with --listen, in order, for which to close the ledgers")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("scenario"), command.MarkFlagRequired("output")))
	return command
}

// checkPeerURLs returns an error for a URL that is not http://HOST:PORT.
func checkPeerURLs(peerURLs []string) error {
	for _, peerURL := range peerURLs {
		if parsed, err := url.Parse(peerURL); err != nil || parsed.Scheme != "http" || parsed.Host == "" {
			return fmt.Errorf("%q is invalid, expected http://HOST:PORT", peerURL)
		}
	}
	return nil
}

// generateChain has the part in the generation of a chain that options select.
func generateChain(command *cobra.Command, options simGenerateOptions, parameters scenario.Chain) (*generator.Manifest, error) {
	switch {
	case len(options.peerURLs) > 0 && options.shard.Count > 0:
		return nil, newUsageError("--peer excludes --shard=%s; run the shard as a process of its own", &options.shard)
	case options.listenAddress != "" && options.shard.Count == 0:
		return nil, newUsageError("--listen=%s needs --shard", options.listenAddress)
	case options.listenAddress != "":
		listener, err := net.Listen("tcp", options.listenAddress)
		if err != nil {
			return nil, fmt.Errorf("--listen=%s: %w", options.listenAddress, err)
		}
		return generator.ServeShard(command.Context(), parameters, options.shard, options.outputDirectory, listener)
	}
	if err := checkPeerURLs(options.peerURLs); err != nil {
		return nil, newUsageError("--peer: %w", err)
	}
	generator.ConfigureHeap(&parameters)
	reporter := progress.Start(command.ErrOrStderr(), "generate", "ledgers")
	defer reporter.Finish()
	report := generator.ForwardProgress(reporter)
	if len(options.peerURLs) > 0 {
		return generator.GenerateWithShards(command.Context(), parameters, options.peerURLs, options.outputDirectory, report)
	}
	return generator.GenerateShard(command.Context(), parameters, options.shard, options.outputDirectory, report)
}

func runSimGenerate(command *cobra.Command, options simGenerateOptions) error {
	description, err := scenario.ReadFile(options.scenarioPath)
	if err != nil {
		return newUsageError("%w", err)
	}
	start, outputDirectory := time.Now(), options.outputDirectory
	manifest, err := generateChain(command, options, description.Chain)
	if errors.Is(err, generator.ErrDirectoryNotEmpty) {
		return newUsageError("--output: %w", err)
	} else if err != nil {
		return err
	}
	if len(options.peerURLs) > 0 {
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"Closed %s ledgers with %s transactions in %s. The shards hold %s of archive and %s of lake.\n",
			humanize.Comma(int64(manifest.Tip)), humanize.Comma(manifest.TransactionCount), time.Since(start).Round(10*time.Millisecond),
			humanize.Bytes(uint64(manifest.ArchiveBytes)), humanize.Bytes(uint64(manifest.LakeBytes)))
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
