package sourceuse

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgersync/internal/wire/protocol"
)

func TestRequestsAreDividedByDemand(t *testing.T) {
	for name, test := range map[string]struct{ demands, expected []int }{
		"all idle":       {[]int{0, 0, 0, 0}, []int{3, 3, 2, 2}},
		"one busy":       {[]int{0, 64, 0, 0}, []int{0, 10, 0, 0}},
		"small demand":   {[]int{64, 1, 64, 0}, []int{5, 1, 4, 0}},
		"more processes": {slices.Repeat([]int{2}, 12), append(slices.Repeat([]int{1}, 10), 0, 0)},
	} {
		var holders []*requestHolder
		for _, demand := range test.demands {
			holders = append(holders, &requestHolder{reported: protocol.RequestUse{Demand: demand}})
		}
		if actual := computeRequestTargets(10, holders); !slices.Equal(test.expected, actual) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}

// Grants and reports arrive in order, each after any delay.
func TestRequestsInFlightNeverExceedTheCap(t *testing.T) {
	type process struct {
		use     protocol.RequestUse
		grants  []int
		reports []protocol.RequestUse
	}
	rapid.Check(t, func(t *rapid.T) {
		const limit = 3
		processes, holders := make([]process, 2), []*requestHolder{{}, {}}
		for range 300 {
			index := rapid.IntRange(0, len(processes)-1).Draw(t, "process")
			p := &processes[index]
			switch rapid.IntRange(0, 3).Draw(t, "event") {
			case 0:
				divideRequests(limit, holders)
				for index, h := range holders {
					processes[index].grants = append(processes[index].grants, h.share)
				}
			case 1:
				p.use.Demand = rapid.IntRange(0, limit).Draw(t, "demand")
				p.use.InFlight = min(p.use.Demand, max(p.use.Share, p.use.InFlight))
				p.reports = append(p.reports, p.use)
			case 2:
				if len(p.grants) > 0 {
					p.use.Share, p.grants = p.grants[0], p.grants[1:]
				}
			case 3:
				if len(p.reports) > 0 {
					holders[index].reported, p.reports = p.reports[0], p.reports[1:]
				}
			}
			if count := processes[0].use.InFlight + processes[1].use.InFlight; count > limit {
				t.Fatalf("requests in flight: expected at most %d, actual %d", limit, count)
			}
		}
	})
}
