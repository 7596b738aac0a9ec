package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/sim/campaign"
	"ledgersync/internal/sim/scenario"
)

func init() { simCommands = append(simCommands, newSimCampaignCommand) }

const maxCampaignSeeds = 100_000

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
			if options.Scenarios, err = collectScenarios(seeds, kinds, paths); err != nil {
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

func collectScenarios(seeds string, kinds, paths []string) ([]*scenario.Scenario, error) {
	var scenarios []*scenario.Scenario
	for _, path := range paths {
		description, err := scenario.ReadFile(path)
		if err != nil {
			return nil, err
		}
		description.Name = filepath.Base(strings.TrimSuffix(path, ".json"))
		scenarios = append(scenarios, description)
	}
	for text := range strings.FieldsFuncSeq(seeds, func(character rune) bool { return character == ',' }) {
		firstText, lastText, isRange := strings.Cut(text, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseUint(firstText, 10, 32)
		last, lastError := strconv.ParseUint(lastText, 10, 32)
		if firstError != nil || lastError != nil || first > last || last-first+uint64(len(scenarios)) >= maxCampaignSeeds {
			return nil, fmt.Errorf("--seeds has %.60q, expected N or A-B with A <= B, and at most %d seeds in all", text, maxCampaignSeeds)
		}
		for seed := first; seed <= last; seed++ {
			for _, kind := range kinds {
				description, err := campaign.DrawScenarioOfKind(kind, uint32(seed))
				if err != nil {
					return nil, fmt.Errorf("--kinds: %w", err)
				}
				scenarios = append(scenarios, description)
			}
		}
	}
	names := map[string]bool{}
	for _, description := range scenarios {
		if names[description.Name] || slices.Contains([]string{".", ".."}, description.Name) {
			return nil, fmt.Errorf("scenario name %q is repeated or cannot name a directory", description.Name)
		}
		names[description.Name] = true
	}
	if len(scenarios) == 0 {
		return nil, errors.New("nothing to run: give --seeds or scenario files")
	}
	return scenarios, nil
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
