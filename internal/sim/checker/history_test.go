package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

// growingRegister is the specification: each read may first see any increase.
var growingRegister = porcupine.Model{
	Init: func() any { return chain.Sequence(0) },
	Step: func(state, _, output any) (bool, any) {
		operation := output.(*Operation)
		next := max(state.(chain.Sequence), operation.AtLeast)
		return next <= operation.AtMost, next
	},
}

func TestCheckHistoryAgreesWithALinearizabilitySearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var history []*Operation
		var operations []porcupine.Operation
		for range rapid.IntRange(1, 6).Draw(t, "count") {
			invoked, atLeast := rapid.Int64Range(0, 12).Draw(t, "invoked"), rapid.Uint32Range(0, 4).Draw(t, "atLeast")
			returned, atMost := invoked+rapid.Int64Range(1, 6).Draw(t, "duration"), atLeast+rapid.Uint32Range(0, 3).Draw(t, "width")
			operation := &Operation{Invoked: time.Duration(invoked), Returned: time.Duration(returned), AtLeast: chain.Sequence(atLeast), AtMost: chain.Sequence(atMost)}
			history, operations = append(history, operation), append(operations, porcupine.Operation{Call: invoked, Return: returned, Output: operation})
		}
		if expected, violations := porcupine.CheckOperations(growingRegister, operations), CheckHistory(history); expected != (len(violations) == 0) {
			t.Fatalf("linearizable: expected %v, actual violations %v", expected, violations)
		}
	})
}

func TestCheckHistoryCatchesAStaleNotFound(t *testing.T) {
	found := &Operation{Invoked: 1, Returned: 2, AtLeast: 100, AtMost: unbounded}
	for name, test := range map[string]struct {
		invoked      time.Duration
		latestLedger chain.Sequence
		expected     []ViolationKind
	}{
		"concurrent with the first reply": {invoked: 2},
		"after the first reply":           {invoked: 3, expected: []ViolationKind{ViolationBackwardWatermark}},
		"below its own latest ledger":     {invoked: 2, latestLedger: 100, expected: []ViolationKind{ViolationGap}},
	} {
		absent := &Operation{Invoked: test.invoked, Returned: 4, AtLeast: test.latestLedger, AtMost: unbounded}
		absent.addAbsence(transactionSample{ledger: 100})
		var actual []ViolationKind
		for _, violation := range CheckHistory([]*Operation{found, absent}) {
			actual = append(actual, violation.Kind)
		}
		if !slices.Equal(test.expected, actual) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}
