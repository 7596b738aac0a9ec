package checker

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgersync/internal/stellar/chain"
)

// CountDataQueries counts the requests for stitched ledgers, past accounts and archive files that
// were sent from start to end to other endpoints than excluded, and those of them without an answer.
func CountDataQueries(history []*Operation, start, end time.Time, excluded []string) (queryCount, failedCount int) {
	var stitched chain.Sequence
	for _, operation := range history {
		if operation.Returned < start.Sub(clockStart) {
			stitched = max(stitched, operation.AtLeast)
		}
	}
	for _, operation := range history {
		if operation.Invoked < start.Sub(clockStart) || operation.Invoked > end.Sub(clockStart) || slices.Contains(excluded, operation.Endpoint) {
			continue
		}
		if ledger := operation.getRequestedLedger(); ledger > 0 && ledger <= stitched {
			if queryCount++; !operation.isAnswered() {
				failedCount++
			}
		}
	}
	return queryCount, failedCount
}

// getRequestedLedger returns the ledger that the request names, or 0.
func (o *Operation) getRequestedLedger() chain.Sequence {
	digits, base := "", 10
	switch o.Kind {
	case kindLedger:
		digits = strings.TrimPrefix(o.Request, "/v1/ledgers/")
	case kindAccount:
		_, digits, _ = strings.Cut(o.Request, "?ledger=")
	case kindArchiveFile:
		digits, _, _ = strings.Cut(o.Request[strings.LastIndexByte(o.Request, '-')+1:], ".")
		base = 16
	}
	ledger, _ := strconv.ParseUint(digits, base, 32)
	return chain.Sequence(ledger)
}

// Disturbance is a fault of some processes.
type Disturbance struct {
	// End is zero if the fault never ends.
	Start, End time.Time
	// Endpoints has the base URLs of the stores that it hits.
	Endpoints []string
}

// findLastEvent returns when a disturbance last started or ended before operation returned. It returns false if
// none had started, or if one was active on the endpoint of operation, which then need not answer.
func findLastEvent(operation *Operation, disturbances []Disturbance) (last time.Duration, mustAnswer bool) {
	last = math.MinInt64
	for _, disturbance := range disturbances {
		start, end := disturbance.Start.Sub(clockStart), time.Duration(math.MaxInt64)
		if !disturbance.End.IsZero() {
			end = disturbance.End.Sub(clockStart)
		}
		if start > operation.Returned {
			continue
		}
		if operation.Invoked <= end && slices.Contains(disturbance.Endpoints, operation.Endpoint) {
			return 0, false
		}
		last = max(last, start)
		if end <= operation.Invoked {
			last = max(last, end)
		}
	}
	return last, last != math.MinInt64
}

// MeasureUnavailability returns the longest time from the start or end of a disturbance to the sending of a request for
// status or data that got no answer, or else the longest wait for an answer. It also returns that request, or nil.
func MeasureUnavailability(history []*Operation, disturbances []Disturbance) (longest time.Duration, worst *Operation) {
	for _, operation := range history {
		if operation.Kind != kindStatus && !slices.Contains(operation.listGroups(), GroupData) {
			continue
		}
		lastEvent, mustAnswer := findLastEvent(operation, disturbances)
		if !mustAnswer {
			continue
		}
		duration := operation.Returned - max(operation.Invoked, lastEvent)
		if !operation.isAnswered() {
			duration = max(duration, operation.Invoked-lastEvent)
		}
		if duration > longest {
			longest = duration
			worst = operation
		}
	}
	return longest, worst
}
