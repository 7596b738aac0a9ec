package runner

import (
	"strings"
	"testing"
	"time"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

func TestOnlyARestartWithoutAMajorityOfTheVotersAllowsAColdStart(t *testing.T) {
	const kill, pause, partition = scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition
	const stores, mixed = "store-0 store-1 store-2", "store-1 store-2 coordinator-0"
	// step is a status with the given voters, which shows every member as connected for connectedDuration, and then a fault.
	type step struct {
		voters            string
		connectedDuration time.Duration
		action, targets   string
	}
	for name, test := range map[string]struct {
		steps    []step
		expected bool
	}{
		"no fault":                         {nil, false},
		"one voter restarts":               {[]step{{stores, 0, kill, "store-0"}}, false},
		"one of two voters restarts":       {[]step{{"store-0 coordinator-0", 0, kill, "store-0"}}, true},
		"two voters restart":               {[]step{{stores, 0, kill, "store-0 store-1"}}, true},
		"two voters pause":                 {[]step{{stores, 0, pause, "store-0 store-1"}}, false},
		"pause during a restart":           {[]step{{stores, 0, kill, "store-0"}, {stores, 0, pause, "store-1"}}, false},
		"permanent loss during a restart":  {[]step{{stores, 0, kill, "store-0"}, {stores, 0, partition, "store-1"}}, true},
		"restart while a vote may move":    {[]step{{stores, 0, kill, "store-0"}, {mixed, 0, kill, "store-1"}}, true},
		"rolling restart":                  {[]step{{stores, 0, kill, "store-0"}, {stores, rejoinDuration, kill, "store-1"}}, false},
		"restart after the vote has moved": {[]step{{stores, 0, kill, "store-0"}, {mixed, rejoinDuration, kill, "store-1"}}, false},
		"coordinators beside a dead voter": {[]step{{stores, 0, kill, "store-0"}, {stores, 0, kill, "coordinator-0 coordinator-1"}}, false},
		"coordinators after a vote has moved": {
			[]step{{stores, 0, kill, "store-0"}, {mixed, rejoinDuration, kill, "coordinator-0 coordinator-1"}}, false,
		},
	} {
		members, status := map[string]*Process{}, &protocol.Status{}
		for _, memberName := range strings.Fields(stores + " coordinator-0 coordinator-1") {
			role, _, _ := strings.Cut(memberName, "-")
			members[memberName] = &Process{Name: memberName, Role: role}
			status.Stores = append(status.Stores, protocol.StoreStatus{Name: memberName, Connected: true})
		}
		i := &injector{outages: map[*Process]voterOutage{}}
		for _, step := range test.steps {
			status.Voters = nil
			for _, voterName := range strings.Fields(step.voters) {
				status.Voters = append(status.Voters, members[voterName].Role+" "+voterName)
			}
			i.affected = map[*Process]*plannedFault{}
			now := time.Now()
			i.endOutages(status, now)
			i.endOutages(status, now.Add(step.connectedDuration))
			fault := &plannedFault{ProcessFault: scenario.ProcessFault{Action: step.action}, before: status, firedAt: now}
			if step.action != partition {
				fault.DurationMilliseconds = new(1000)
			}
			for _, targetName := range strings.Fields(step.targets) {
				fault.targets = append(fault.targets, members[targetName])
				i.affected[members[targetName]] = fault
			}
			i.recordOutages(fault)
		}
		if actual := i.isColdStartAllowed(); actual != test.expected {
			t.Errorf("%s allows a cold start: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
