package checker

import (
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
)

// CheckIsolation judges the requests that the stores of isolation received while they were cut off from the majority, from
// settleTime after the start. They must serve the ledgers of segments that they knew as stitched, and refuse status. They must reply to
// every request. It returns at most one violation.
func CheckIsolation(history []*Operation, isolation Disturbance, segments []chain.Range, settleTime time.Duration) []Violation {
	start := isolation.Start.Sub(clockStart)
	// A store learns of a watermark within a second of the first reply that shows it.
	var stitched chain.Sequence
	for _, operation := range history {
		if operation.Returned < start-time.Second {
			stitched = max(stitched, operation.AtLeast)
		}
	}
	for _, operation := range history {
		hasEnded := !isolation.End.IsZero() && operation.Returned > isolation.End.Sub(clockStart)
		if operation.Invoked < start+settleTime || hasEnded || !slices.Contains(isolation.Endpoints, operation.Endpoint) {
			continue
		}
		ledger := operation.getRequestedLedger()
		isHeld := operation.Kind == kindLedger && ledger > 0 && slices.ContainsFunc(segments, func(segment chain.Range) bool {
			return segment.Contains(ledger) && segment.Last <= stitched
		})
		var expectation string
		switch {
		case operation.Outcome == OutcomeNoReply:
			expectation = "an answer or a refusal"
		case operation.Kind == kindStatus && operation.isAnswered():
			expectation = "a refusal"
		case isHeld && operation.Outcome != OutcomeOK:
			expectation = "the ledger, which is on a disk of the zone"
		default:
			continue
		}
		const format = "an isolated zone: expected %s, actual %s: %s"
		return []Violation{NewViolation(ViolationUnavailable, format, expectation, operation, operation.Detail)}
	}
	return nil
}
