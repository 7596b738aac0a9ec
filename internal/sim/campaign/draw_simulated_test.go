package campaign

import (
	"encoding/json"
	"testing"

	"ledgersync/internal/sim/scenario"
)

func TestSimulatedScenariosAreValidAndShareTheirChains(t *testing.T) {
	scenarios, err := CollectScenarios("1-1000", ListSimulatedKinds(), nil, DrawSimulatedScenario)
	if err != nil {
		t.Fatal(err)
	}
	seeds := map[int64]bool{}
	for _, description := range scenarios {
		seeds[description.Chain.Seed] = true
		encoded, err := json.Marshal(description)
		if err == nil {
			_, err = scenario.Parse(encoded)
		}
		if err != nil {
			t.Errorf("%s: %v", description.Name, err)
		}
	}
	if len(seeds) != sharedChainCount {
		t.Errorf("chains: expected %d, actual %d", sharedChainCount, len(seeds))
	}
}
