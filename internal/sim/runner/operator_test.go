package runner

import (
	"strconv"
	"testing"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

func TestOnlyARestartWithoutAMajorityAllowsAColdStart(t *testing.T) {
	const kill, pause, partition = scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition
	for name, test := range map[string]struct {
		coordinatorCount int
		// actions hit the coordinators in turn. Status then lists each as connected for connectedDuration.
		actions           []string
		connectedDuration time.Duration
		expected          bool
	}{
		"no fault":                          {3, nil, 0, false},
		"restart of the only coordinator":   {1, []string{kill}, 0, true},
		"full disk of the only coordinator": {1, []string{scenario.ActionFillDisk}, 0, true},
		"pause of the only coordinator":     {1, []string{pause}, 0, false},
		"pause during a restart":            {1, []string{kill, pause}, 0, true},
		"pause after a restart":             {1, []string{kill, pause}, rejoinDuration, false},
		"failover":                          {3, []string{kill}, 0, false},
		"failover after a lost disk":        {3, []string{scenario.ActionWipeDisk}, 0, false},
		"two faults without a restart":      {3, []string{pause, partition}, 0, false},
		"second fault during a restart":     {3, []string{kill, pause}, 0, true},
		"rolling restart":                   {3, []string{kill, kill, kill}, rejoinDuration, false},
	} {
		i := &injector{outages: map[*cluster.Process]coordinatorOutage{}}
		var coordinators []*cluster.Process
		var statuses []protocol.CoordinatorStatus
		for index := range test.coordinatorCount {
			coordinators = append(coordinators, &cluster.Process{Name: strconv.Itoa(index), Directory: t.TempDir()})
			statuses = append(statuses, protocol.CoordinatorStatus{Name: strconv.Itoa(index), Connected: true})
		}
		for index, action := range test.actions {
			now := time.Now()
			i.affected = nil
			i.endOutages(statuses, now)
			i.endOutages(statuses, now.Add(test.connectedDuration))
			fault := &plannedFault{ProcessFault: scenario.ProcessFault{Action: action}}
			i.affected = map[*cluster.Process]*plannedFault{coordinators[index%len(coordinators)]: fault}
			i.recordOutages(fault, coordinators)
		}
		if actual := i.isColdStartAllowed(test.coordinatorCount); actual != test.expected {
			t.Errorf("%s allows a cold start: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
