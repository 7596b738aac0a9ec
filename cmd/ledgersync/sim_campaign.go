package main

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/sim/campaign"
)

func newSimCampaignCommand() *cobra.Command {
	var options campaign.Options
	var seeds string
	var kinds []string
	command := &cobra.Command{
		Use:   "campaign [--seeds A-B] [FILE...]",
		Short: "Run random scenarios and scenario files in parallel",
		Long: `Campaign draws a small scenario from each seed: a chain, a cluster, a source of trust, an engine,
mirror faults and process faults. It runs these and the given files with sim run, and
repairs a mirror after each halt. A seed always gives the same scenario, but not the same timing.

It exits 0 only if every run passed.`,
		Example: `  ledgersync sim campaign --seeds 1-200 --parallel 16 --output campaign
  ledgersync sim campaign scenarios/faults/*.json`,
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if options.Scenarios, err = campaign.CollectScenarios(seeds, kinds, paths, campaign.DrawScenarioOfKind); err != nil {
				return newUsageError("%w", err)
			}
			return runSimCampaign(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&seeds, "seeds", "", "comma-separated seeds and `ranges` of seeds, such as 1-200,512")
	flags.StringSliceVar(&kinds, "kinds", []string{campaign.KindMixed}, "comma-separated `kinds` of scenario to draw from each seed: "+strings.Join(campaign.ListKinds(), ", "))
	flags.IntVar(&options.Parallelism, "parallel", max(1, runtime.GOMAXPROCS(0)/2), "`count` of scenarios that run at once")
	flags.StringVar(&options.Directory, "output", "", "new or empty `directory` for each run's scenario and report, and the logs of failed runs (default: a temporary one, kept only after a failure)")
	return command
}

func runSimCampaign(command *cobra.Command, options campaign.Options) (err error) {
	if options.Parallelism < 1 {
		return newUsageError("--parallel is %d, expected 1 or more", options.Parallelism)
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return newUsageError("--output %s is not empty", options.Directory)
	}
	var failedNames []string
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "ledgersync-campaign-"); err != nil {
			return err
		}
		defer func() {
			if len(failedNames) == 0 {
				_ = os.RemoveAll(options.Directory)
			}
		}()
	}
	options.Output = command.OutOrStdout()
	results, err := campaign.Run(command.Context(), options)
	if err == nil {
		failedNames, err = campaign.WriteSummary(options.Output, results)
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("%s failed; the scenarios, logs and histories are in %s", strings.Join(failedNames, ", "), options.Directory)
	}
	return err
}
