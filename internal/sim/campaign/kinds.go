package campaign

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/sim/scenario"
)

// KindMixed is the kind of DrawScenario.
const KindMixed = "mixed"

// faultDrawers holds the other kinds. Each adds its faults to a drawn chain, cluster and set of mirrors.
var faultDrawers = map[string]func(*drawer){
	"store-writes": func(d *drawer) { d.drawLastingFault(scenario.ActionFailWrites, scenario.RoleStore) },
	"store-reads":  func(d *drawer) { d.drawLastingFault(scenario.ActionFailReads, scenario.RoleStore) },
	"worker":       (*drawer).drawFailingWorker,
	"one-way":      (*drawer).drawLastingPartition,
	"zone":         (*drawer).drawZoneFaults,
	"source":       (*drawer).drawDegradedMirror,
	"contracts":    (*drawer).drawContracts,
	"restore": func(d *drawer) {
		d.drawClone(choose(d, scenario.CloneFromS3, scenario.CloneFromS3, scenario.CloneFromS3, scenario.CloneFromBackup))
	},
	"clone": func(d *drawer) { d.drawClone(scenario.CloneFromNode) },
}

// ListKinds returns the kinds that DrawScenarioOfKind accepts.
func ListKinds() []string {
	return append([]string{KindMixed}, slices.Sorted(maps.Keys(faultDrawers))...)
}

// DrawScenarioOfKind returns the scenario of kind and seed, within the limits of docs/guarantees.md.
// Each kind has its own random stream, so a new kind changes no other's scenarios.
func DrawScenarioOfKind(kind string, seed uint32) (*scenario.Scenario, error) {
	if kind == KindMixed {
		return DrawScenario(seed), nil
	}
	drawFaults := faultDrawers[kind]
	if drawFaults == nil {
		return nil, fmt.Errorf("kind %.60q is unknown, expected one of %q", kind, ListKinds())
	}
	d := newDrawer(fmt.Sprintf("%s-%d", kind, seed), seed, xxhash.Sum64String(kind))
	drawFaults(d)
	d.drawQueries()
	return &d.Scenario, nil
}

// newDrawer draws a chain, a cluster and mirrors from the random stream that seed and streamID select.
func newDrawer(name string, seed uint32, streamID uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(uint64(seed), streamID)), maxProgress: 1}
	d.Name, d.Expected.Outcome = name, scenario.OutcomeSynced
	d.drawChain(int64(seed))
	d.drawCluster()
	d.drawMirrors()
	return d
}
