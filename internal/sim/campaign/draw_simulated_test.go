package campaign

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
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

func TestNetworkDoesNotRetainTheCheckpointThatMustHalt(t *testing.T) {
	haltCount := 0
	for seed := range uint32(5000) {
		description, err := DrawSimulatedScenario(KindMixed, seed)
		require.NoError(t, err)
		if description.Expected.Outcome != scenario.OutcomeHalted || !description.HasNetwork() {
			continue
		}
		haltCount++
		firstLedger := description.GetNoGoodCopyCheckpoint(description.NoGoodCopy[0]).CheckpointRange().First
		firstRetained := description.Chain.Ledgers - chain.Sequence(network.DefaultRetentionLedgers) + 1
		require.Less(t, firstLedger, firstRetained, description.Name)
	}
	require.Positive(t, haltCount)
}
