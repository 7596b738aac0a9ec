package checker

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

func TestIsolatedZoneMustServeItsLedgersAndRefuseStatus(t *testing.T) {
	isolation := Disturbance{Start: clockStart.Add(10 * time.Second), Endpoints: []string{"isolated"}}
	for _, test := range []struct {
		kind, request string
		outcome       Outcome
		isViolation   bool
	}{
		{kindStatus, "/v1/status", OutcomeUnavailable, false},
		{kindStatus, "/v1/status", OutcomeOK, true},
		{kindLedger, "/v1/ledgers/70", OutcomeOK, false},
		{kindLedger, "/v1/ledgers/70", OutcomeUnavailable, true},
		{kindLedger, "/v1/ledgers/20", OutcomeUnavailable, false},
		{kindLedger, "/v1/ledgers/20", OutcomeNoReply, true},
	} {
		history := []*Operation{
			{Endpoint: "other", Kind: kindStatus, Outcome: OutcomeOK, AtLeast: 127},
			{Endpoint: "isolated", Kind: test.kind, Request: test.request, Outcome: test.outcome, Invoked: time.Minute, Returned: time.Minute},
		}
		violations := CheckIsolation(history, isolation, []chain.Range{{First: 64, Last: 127}}, 5*time.Second)
		if len(violations) > 0 != test.isViolation {
			t.Errorf("%+v: actual violations %v", test, violations)
		}
	}
}
