//go:build !race

// The search has one goroutine for each case, so the race detector would only slow it.

package consensus

import (
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

// searchCase is a cluster and the bounds within which every history of it is explored.
type searchCase struct {
	stores, spareStores, coordinators int
	isNewNode                         bool
	budget                            budget
}

func (c searchCase) explore(planted defect) *search {
	s := &search{model: newModel(c.stores, c.spareStores, c.coordinators), defect: planted, seed: maphash.MakeSeed()}
	s.visited = map[uint64]struct{}{}
	var start world
	if !c.isNewNode {
		start = s.newRunningWorld()
	}
	start.remaining = c.budget
	s.visit(start, "start", 0)
	slices.Reverse(s.trace)
	return s
}

var searchCases = map[string]searchCase{
	"one store": {
		stores: 1, coordinators: 1, budget: budget{restarts: 2, rollbacks: 2, rounds: 2, elections: 1, watermarks: 1},
	},
	"old and empty disks": {
		stores: 3, coordinators: 1, budget: budget{restarts: 2, rollbacks: 2, rounds: 1, watermarks: 2},
	},
	"elections": {
		stores: 3, coordinators: 1, budget: budget{restarts: 1, rollbacks: 1, rounds: 1, elections: 1, watermarks: 1},
	},
	"members rejoin during a cold start": {
		stores: 2, coordinators: 2, budget: budget{restarts: 2, rounds: 1, reconfigurations: 1},
	},
	"two cold starts of a new node": {
		stores: 1, coordinators: 2, isNewNode: true, budget: budget{restarts: 1, rollbacks: 1, rounds: 2, watermarks: 1},
	},
	"two cold starts": {
		stores: 2, coordinators: 1, budget: budget{restarts: 1, rollbacks: 1, rounds: 2, watermarks: 1},
	},
	"stores are added": {
		stores: 3, spareStores: 2, coordinators: 1, budget: budget{rounds: 1, additions: 1, reconfigurations: 1, watermarks: 1},
	},
	"a store is replaced": {
		stores: 2, spareStores: 1, coordinators: 1,
		budget: budget{restarts: 1, rollbacks: 1, rounds: 1, additions: 1, removals: 1, reconfigurations: 1},
	},
	"stores are removed": {
		stores: 3, coordinators: 1, budget: budget{rounds: 1, removals: 1, reconfigurations: 1},
	},
	"a coordinator is forgotten": {
		stores: 1, coordinators: 2, budget: budget{restarts: 1, rollbacks: 1, rounds: 1, removals: 1, reconfigurations: 1, watermarks: 1},
	},
	"a store is forgotten": {
		stores: 2, coordinators: 1, budget: budget{restarts: 1, rollbacks: 1, rounds: 1, replacements: 1, reconfigurations: 1, watermarks: 1},
	},
	"a forgotten store returns": {
		stores: 2, coordinators: 1, budget: budget{rounds: 1, replacements: 1, reconfigurations: 2, watermarks: 1},
	},
	"frozen members are declared lost": {
		stores: 3, coordinators: 1, budget: budget{rounds: 1, declarations: 2, reconfigurations: 1, watermarks: 1},
	},
	"destroyed members are declared lost": {
		stores: 3, coordinators: 1, budget: budget{rounds: 1, declarations: 2, destructions: 2, watermarks: 1},
	},
}

func TestSearchFindsNoLostOrStaleRecord(t *testing.T) {
	t.Parallel()
	for name, c := range searchCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := c.explore(defectNone)
			if s.violation != nil {
				t.Fatalf("%v, after:\n%s", s.violation, strings.Join(s.trace, "\n"))
			}
			if s.generationCount < 2 {
				t.Fatalf("groups that commit in one history: expected at least 2, actual %d", s.generationCount)
			}
			t.Logf("%s: %d worlds", name, len(s.visited))
		})
	}
}

func TestSearchFindsPlantedDefects(t *testing.T) {
	t.Parallel()
	for planted, name := range map[defect]string{
		defectMajority:         "old and empty disks",
		defectRestartKeepsVote: "elections",
		defectNoCheck:          "members rejoin during a cold start",
		defectConfiguredOnly:   "stores are added",
		defectSkipsRemoved:     "stores are removed",
		defectAlwaysUnsafe:     "frozen members are declared lost",
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			s := searchCases[name].explore(planted)
			if s.violation == nil {
				t.Fatalf("expected a violation among the %d worlds", len(s.visited))
			}
			t.Logf("%s, after %d worlds and %d steps: %v", planted, len(s.visited), len(s.trace), s.violation)
		})
	}
}
