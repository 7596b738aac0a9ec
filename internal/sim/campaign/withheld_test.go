package campaign

import (
	"testing"

	"ledgersync/internal/sim/scenario"
)

// Such a node cannot reach the tip, so after a cold start it rightly withholds the status that a run waits for.
func TestNoSeedLosesAStoreForGoodBesideAHaltAndAColdStart(t *testing.T) {
	for seed := range uint32(3000) {
		d := &drawer{Scenario: *DrawScenario(seed)}
		for _, fault := range d.listFaults(scenario.RoleStore) {
			if fault.DurationMilliseconds == nil && fault.File == "" && d.withholdsStatusWithoutAStore() {
				t.Errorf("seed %d", seed)
			}
		}
	}
}
