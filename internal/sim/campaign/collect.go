package campaign

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/sim/scenario"
)

const maxCampaignSeeds = 100_000

// DrawFunc is DrawScenarioOfKind or DrawSimulatedScenario.
type DrawFunc func(kind string, seed uint32) (*scenario.Scenario, error)

// CollectScenarios reads the files at paths, and draws a scenario of each of kinds from each of seeds, such as "1-200,512".
func CollectScenarios(seeds string, kinds, paths []string, draw DrawFunc) ([]*scenario.Scenario, error) {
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
				description, err := draw(kind, uint32(seed))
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
