package checker

import (
	"testing"
	"time"
)

func TestUnavailabilityCountsFromTheLastFault(t *testing.T) {
	const second = time.Second
	disturbances := []Disturbance{{Start: clockStart.Add(10 * second), End: clockStart.Add(20 * second), Endpoints: []string{"faulty"}}}
	for name, test := range map[string]struct {
		endpoint, kind    string
		outcome           Outcome
		invoked, returned time.Duration
		expected          time.Duration
	}{
		"failure before any fault":         {"healthy", kindStatus, OutcomeUnavailable, 1, 2, 0},
		"failure during the fault":         {"healthy", kindStatus, OutcomeUnavailable, 16, 17, 6},
		"failure after the fault":          {"healthy", kindLedger, OutcomeNoReply, 23, 24, 3},
		"answer that the fault delays":     {"healthy", kindLedger, OutcomeOK, 9, 14, 4},
		"timeout that outlasts the fault":  {"healthy", kindLedger, OutcomeNoReply, 12, 22, 10},
		"failure of the faulty store":      {"faulty", kindStatus, OutcomeNoReply, 19, 29, 0},
		"failure after the store's return": {"faulty", kindStatus, OutcomeNoReply, 27, 27, 7},
		"readiness":                        {"healthy", kindReadyz, OutcomeUnavailable, 16, 17, 0},
	} {
		operation := &Operation{
			Endpoint: test.endpoint, Kind: test.kind, Outcome: test.outcome, Invoked: test.invoked * second, Returned: test.returned * second,
		}
		if actual, _ := MeasureUnavailability([]*Operation{operation}, disturbances); actual != test.expected*second {
			t.Errorf("%s: expected %v, actual %v", name, test.expected*second, actual)
		}
	}
}
